package io.lineal.table.maintenance;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileOptions;
import io.lineal.core.settings.SettingParsers;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** The options of {@code rewrite_data_files}, with the defaults of Iceberg. */
record CompactionOptions(
    long targetBytes,
    long minBytes,
    long maxBytes,
    long minInputFileCount,
    long maxFileCount,
    long deleteFileThreshold,
    double deleteRatioThreshold,
    boolean rewritesAll) {
  /**
   * These divide Spark's work. Here all files are rewritten by one stage, and committed together.
   */
  private static final Set<String> TUNING_NAMES =
      Set.of(
          "compression-factor",
          "max-concurrent-file-group-rewrites",
          "max-file-group-input-files",
          "max-file-group-size-bytes",
          "partial-progress.enabled",
          "partial-progress.max-commits",
          "partial-progress.max-failed-commits",
          "rewrite-job-order",
          "shuffle-partitions-per-file",
          "use-starting-sequence-number");

  static CompactionOptions parseOptions(Map<String, String> given, TableMetadata table) {
    Map<String, String> options = new TreeMap<>(given);
    options.keySet().removeAll(TUNING_NAMES);
    boolean hasTarget =
        options.containsKey("target-file-size-bytes")
            || table.properties().containsKey(TableProperties.WRITE_TARGET_FILE_SIZE_BYTES);
    long targetBytes =
        takeCount(
            options,
            "target-file-size-bytes",
            table.propertyAsLong(
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                FileOptions.DEFAULT.targetFileBytes()));
    // The files of Iceberg's default size are not too large for the smaller default of Lineal.
    long maxBytes =
        (long)
            (1.8
                * (hasTarget ? targetBytes : TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT));
    CompactionOptions parsed =
        new CompactionOptions(
            targetBytes,
            takeCount(options, "min-file-size-bytes", (long) (0.75 * targetBytes)),
            takeCount(options, "max-file-size-bytes", maxBytes),
            takeCount(options, "min-input-files", 5),
            takeCount(options, "max-files-to-rewrite", Long.MAX_VALUE),
            takeCount(options, "delete-file-threshold", Long.MAX_VALUE),
            takeValue(options, "delete-ratio-threshold", 0.3, Double::valueOf),
            takeValue(options, "rewrite-all", false, SettingParsers::parseBoolean));
    if (!options.isEmpty()) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The options %s of rewrite_data_files are not supported".formatted(options.keySet()));
    }
    if (parsed.minBytes >= targetBytes || parsed.maxBytes <= targetBytes) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "target-file-size-bytes (%d) must be between min-file-size-bytes (%d) and max-file-size-bytes (%d)"
              .formatted(targetBytes, parsed.minBytes, parsed.maxBytes));
    }
    return parsed;
  }

  /**
   * Returns the size at which the writer starts another file. The margin avoids a small remainder.
   */
  long getRolloverBytes() {
    return targetBytes + (long) Math.min((maxBytes - targetBytes) / 2.0, 0.4 * targetBytes);
  }

  private static long takeCount(Map<String, String> options, String name, long defaultValue) {
    return takeValue(
        options,
        name,
        defaultValue,
        text -> {
          long count = Long.parseLong(text);
          if (count < 0) {
            throw new IllegalArgumentException("it is negative");
          }
          return count;
        });
  }

  private static <T> T takeValue(
      Map<String, String> options, String name, T defaultValue, Function<String, T> parser) {
    String text = options.remove(name);
    try {
      return text == null ? defaultValue : parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Option %s cannot be '%s': %s".formatted(name, text, e.getMessage()),
          e);
    }
  }
}
