package io.lineal.core.table;

/** The options with which a scan of plain files pins exports. A URI follows each prefix. */
public final class ExportScanOptions {
  static final String COMMON_PREFIX = "exports.";

  /** Of a staging table: the number of the last export that the scan has observed. */
  public static final String NUMBER_PREFIX = COMMON_PREFIX + "number.";

  /** Likewise, or {@link #PRUNED}, for a partition below a scanned directory. */
  public static final String PARTITION_PREFIX = COMMON_PREFIX + "partition.";

  public static final String PRUNED = "pruned";

  /** Of a scanned directory's staging table: the last epoch of the exports to its partitions. */
  public static final String EPOCH_PREFIX = COMMON_PREFIX + "epoch.";

  /** Of a directory that contains scanned exports: the patterns that select among them. */
  public static final String SIBLINGS_PREFIX = COMMON_PREFIX + "siblings.";

  private ExportScanOptions() {}
}
