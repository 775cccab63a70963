package io.lineal.core.table;

import org.jspecify.annotations.Nullable;

/**
 * A local directory below which a job writes, as it was at the job's submit. A process has the same
 * directory if its identity file holds {@code id}.
 *
 * @param id null if the submit could not create the file. A leader then does, and any id matches
 * @param mount describes the mount that held the directory; null for the root file system. It only
 *     tells an unmount from a deletion, once the identity file is missing
 */
public record Volume(String rootUri, @Nullable String id, @Nullable String mount) {
  public static final String IDENTITY_FILE_NAME = ".lineal-volume";

  /** The directory of a warehouse that has the counters of its clusters. */
  public static final String COUNTER_DIRECTORY_NAME = ".lineal-counters";

  /** Starts the name of each file in {@link #COUNTER_DIRECTORY_NAME}. */
  public static final String CLUSTER_MARKER_PREFIX = ".lineal-cluster-";

  /** Starts the error of a worker that lacks a volume, by which the leader recognizes it. */
  public static final String WORKER_ERROR_PREFIX =
      "The worker does not see the coordinator's files in ";

  /** Returns whether a file describes its volume, and is no content of that directory. */
  public static boolean isMarker(String fileName) {
    return fileName.equals(IDENTITY_FILE_NAME) || fileName.startsWith(CLUSTER_MARKER_PREFIX);
  }
}
