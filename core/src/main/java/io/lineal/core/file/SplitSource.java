package io.lineal.core.file;

/**
 * The files of a scan, in order. Task {@code i} of {@code n} reads the i-th of n equal ranges of
 * their concatenated bytes.
 *
 * <p>The planner always produces a {@link FileList}. Before a job is logged, the leader replaces
 * each large one by a {@link SplitManifest}.
 */
public sealed interface SplitSource permits FileList, SplitManifest {
  int fileCount();

  /** Returns the sum of the files' sizes. */
  long byteCount();
}
