package io.lineal.core.table;

import java.text.ParsePosition;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The directories that a job owns. It writes nowhere else, so logging the job logs its ownership.
 * Job ids must be unique across all clusters that share a table (F29).
 */
public final class JobLayout {
  /** Below a checkpoint directory of a job, with an object for each step of its catalog update. */
  public static final String CATALOG_PROGRESS = "/catalog";

  /** Starts the name of each job directory inside a table. */
  public static final String JOB_DIRECTORY_PREFIX = "lineal-";

  /** Starts the name of the file by which a coordinator tests that it can write a directory. */
  public static final String WRITE_PROBE_PREFIX = ".lineal-write-probe-";

  /** The regular expression of the ids that a coordinator generates. */
  public static final String GENERATED_JOB_ID = "\\d{8}-\\d{9}-\\p{XDigit}{10}";

  /** Finds the end of the URI of a file that is directly in a job's directory. */
  public static final Pattern JOB_FILE =
      Pattern.compile("/" + JOB_DIRECTORY_PREFIX + GENERATED_JOB_ID + "/[^/]+$");

  /** S3 serves 3,500 PUT and 5,500 GET requests per second for each prefix. */
  public static final int CHECKPOINT_PREFIX_COUNT = 16;

  /** Between a job's directory and the index of one of its transactions. */
  public static final String TRANSACTION = "/_transaction-";

  private static final String CHECKPOINTS = "/checkpoints";
  private static final String RESULTS = "/results";
  private static final String SPLITS = "/splits";
  private static final Pattern CHECKPOINT_NAME =
      Pattern.compile("/stage-\\d+-execution-(\\d+-\\d+)-part-\\d+\\.segment(\\.\\d+)?$");
  private static final Pattern JOB_ID = Pattern.compile("[A-Za-z0-9][\\w-]*");

  private static final DateTimeFormatter JOB_ID_PREFIX =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmssSSS-", Locale.ROOT).withZone(ZoneOffset.UTC);

  private JobLayout() {}

  public static String getDataDirectory(TableTarget target, String jobId) {
    return target.dataLocation() + "/" + JOB_DIRECTORY_PREFIX + checkJobId(jobId);
  }

  /** Returns the directory of the job's manifests, manifest lists and consistency records. */
  public static String getMetadataDirectory(TableTarget target, String jobId) {
    return target.location() + "/metadata/" + JOB_DIRECTORY_PREFIX + checkJobId(jobId);
  }

  /**
   * Returns the directory of the job's transaction {@code index}. Iceberg's orphan file removal
   * skips a name with a leading underscore. Data files outside their table stay when that is moved,
   * so the evidence of their commit stays with them.
   */
  public static String getTransactionDirectory(TableTarget firstTarget, String jobId, int index) {
    String jobDirectory =
        hasExternalData(firstTarget)
            ? getDataDirectory(firstTarget, jobId)
            : getMetadataDirectory(firstTarget, jobId);
    return jobDirectory + TRANSACTION + index;
  }

  /** Has a directory for each job that is committing to the table, and has read another. */
  public static String getAnnouncementRoot(String tableLocation) {
    return tableLocation + "/metadata/_lineal-committing";
  }

  /** Has the announcements of the table's readers and committed writers. */
  public static String getAnnouncementArchive(String tableLocation) {
    return tableLocation + "/metadata/_lineal-committed";
  }

  /** Has the announcements of the jobs that have read other data, and replace or drop the view. */
  public static String getViewAnnouncementRoot(String parentUri, String viewUuid) {
    return parentUri + "/_lineal-views/" + viewUuid;
  }

  /** Has the announcements of the jobs that have read the table, and replace or drop the view. */
  public static String getViewAnnouncementCopy(String tableLocation, String viewUuid) {
    return getAnnouncementArchive(tableLocation) + "/view-" + viewUuid;
  }

  public static String getViewTransactionDirectory(
      String announcementRoot, String jobId, int attempt) {
    return announcementRoot + "/transactions/" + checkJobId(jobId) + "-" + attempt;
  }

  /** Returns the start of a generated job id. Ids sort by their submit times. */
  public static String formatJobIdPrefix(Instant submitTime) {
    return JOB_ID_PREFIX.format(submitTime);
  }

  /** Returns the time in a generated job id, by the clock of the leader that accepted the job. */
  public static Optional<Instant> findSubmitTime(String jobId) {
    return jobId.matches(GENERATED_JOB_ID)
        ? Optional.of(Instant.from(JOB_ID_PREFIX.parse(jobId, new ParsePosition(0))))
        : Optional.empty();
  }

  public static String getAnnouncementDirectory(TableTarget target, String jobId) {
    return getAnnouncementRoot(target.location()) + "/" + checkJobId(jobId);
  }

  /** Returns whether an object belongs to a transaction, and is not a temporary file. */
  public static boolean isTransactionObject(String uri) {
    return uri.contains(TRANSACTION) && uri.matches(".*" + TRANSACTION + "\\d+/[a-z]+\\.json");
  }

  /** Returns the parents of all checkpoint, result and split directories below {@code rootUri}. */
  public static List<String> listJobDataRoots(String rootUri) {
    return List.of(rootUri + CHECKPOINTS, rootUri + RESULTS, rootUri + SPLITS);
  }

  /**
   * Returns the directories over which the job's checkpoints are spread. The part that varies comes
   * before the job id, so the partitions that S3 has made for earlier jobs serve this one too.
   */
  public static List<String> listCheckpointDirectories(String rootUri, String jobId) {
    return IntStream.range(0, CHECKPOINT_PREFIX_COUNT)
        .mapToObj(
            index ->
                rootUri + CHECKPOINTS + "/" + Integer.toHexString(index) + "/" + checkJobId(jobId))
        .toList();
  }

  /** Returns the name of one object of a segment's checkpoint. A second name has a suffix. */
  public static String formatCheckpointName(int stageId, String executionId, long part) {
    return "stage-" + stageId + "-execution-" + executionId + "-part-" + part + ".segment";
  }

  /** Returns the id of the execution whose checkpoint includes the object, if it is part of one. */
  public static Optional<String> findCheckpointExecution(String uri) {
    Matcher name = CHECKPOINT_NAME.matcher(uri);
    return name.find() ? Optional.of(name.group(1)) : Optional.empty();
  }

  /** Returns the directory in which releases up to 0.2.0 kept all of a job's checkpoints. */
  public static String getLegacyCheckpointDirectory(String rootUri, String jobId) {
    return rootUri + CHECKPOINTS + "/" + checkJobId(jobId);
  }

  /** Returns the object in a job's last transaction that shows its catalog update to be applied. */
  public static String getCatalogMarkerUri(String transactionUri) {
    return transactionUri + "/catalog.json";
  }

  public static String getResultDirectory(String rootUri, String jobId) {
    return rootUri + RESULTS + "/" + checkJobId(jobId);
  }

  /** Returns the directory of the job's {@code SplitManifest}s. */
  public static String getSplitDirectory(String rootUri, String jobId) {
    return rootUri + SPLITS + "/" + checkJobId(jobId);
  }

  private static String checkJobId(String jobId) {
    if (!JOB_ID.matcher(jobId).matches()) {
      throw new IllegalArgumentException("jobId '" + jobId + "' does not match " + JOB_ID);
    }
    return jobId;
  }

  /** Returns whether the data files are outside the table's directory. */
  public static boolean hasExternalData(TableTarget target) {
    return !(target.dataLocation() + "/").startsWith(target.location() + "/");
  }
}
