package io.lineal.backup;

import io.lineal.core.table.JobLayout;
import io.lineal.storage.Uris;
import io.lineal.table.location.ExportDirectory;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the files that need more than a plain copy by their URIs. */
final class FileKinds {
  /** The state that the standalone runs of a warehouse share. */
  static final String STANDALONE_DIRECTORY = "/_lineal";

  private static final Pattern VERSION = Pattern.compile(".*\\.metadata\\.json(\\.gz)?");
  private static final Pattern NUMBERED_VERSION =
      Pattern.compile("(.*)/metadata/v(\\d{1,18})(\\.gz)?\\.metadata\\.json(\\.gz)?");

  /** A checksum or a hint could belong to a version that the backup omits. */
  private static final Pattern OMITTED_NAME =
      Pattern.compile(
          ".*\\.metadata\\.json\\.crc|\\.?version-hint\\.text(\\.crc)?|\\.lineal-\\p{XDigit}{16}\\.tmp");

  private static final Pattern JOB_DIRECTORY =
      Pattern.compile("/" + JobLayout.JOB_DIRECTORY_PREFIX + JobLayout.GENERATED_JOB_ID + "/");
  private static final Pattern RUN_DIRECTORY =
      Pattern.compile(STANDALONE_DIRECTORY + "/runs/[^/]+/(log/|checkpoints$)");

  /** Version {@code number} of the table in a directory. */
  record TableVersion(String tableUri, long number) {}

  private FileKinds() {}

  static boolean isOmitted(String uri) {
    return OMITTED_NAME.matcher(Uris.getFileName(uri)).matches();
  }

  /** Also accepts the metadata files of other catalogs. */
  static boolean isVersion(String uri) {
    return VERSION.matcher(Uris.getFileName(uri)).matches();
  }

  static @Nullable TableVersion parseVersion(String uri) {
    Matcher version = NUMBERED_VERSION.matcher(uri);
    return isVersion(uri) && version.matches()
        ? new TableVersion(version.group(1), Long.parseLong(version.group(2)))
        : null;
  }

  static boolean isInJobDirectory(String uri) {
    return JOB_DIRECTORY.matcher(uri).find();
  }

  /** Accepts a job's data files, manifests and consistency records. */
  static boolean isStagedFile(String uri) {
    return isInJobDirectory(uri) && !JobLayout.isTransactionObject(uri);
  }

  static boolean isInRunLog(String uri) {
    return findRunPart(uri).equals("log/");
  }

  static boolean isRunCheckpointDirectory(String uri) {
    return findRunPart(uri).equals("checkpoints");
  }

  /** Returns the directories that an export replaces together with the object {@code uri}. */
  static List<String> listExportDirectories(String uri) {
    if (Uris.getFileName(uri).equals(ExportDirectory.SUCCESS_NAME)) {
      return List.of(Uris.getParentUri(uri));
    }
    return ExportDirectory.listStagingAndDestination(uri);
  }

  private static String findRunPart(String uri) {
    Matcher part = RUN_DIRECTORY.matcher(uri);
    return part.find() ? part.group(1) : "";
  }
}
