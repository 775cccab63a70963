package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileOptions;
import io.lineal.core.file.FileOptions.Codec;
import io.lineal.core.table.WriteOrder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** Interprets the properties and the sort order that a table will have when it is written. */
record WriteProperties(
    String tableName, Map<String, String> properties, Schema schema, SortOrder sortOrder) {
  private static final String DELTA_ENCODINGS = "lineal.parquet.delta-encodings";

  /** Matches KEY=VALUE in lower case. None of these changes the rows that a reader gets. */
  private static final Pattern INAPPLICABLE =
      Pattern.compile(
          String.join(
              "|",
              "write\\.format\\.default=(?!parquet$).*",
              "write\\.(delete|update|merge)\\.(mode=merge-on-read|distribution-mode=.*)",
              "write\\.(object-storage\\.enabled|spark\\.accept-any-schema)=true",
              "write\\.(location-provider\\.impl|(metadata|object-storage|folder-storage)\\.path)=.*",
              "write\\.parquet\\.(compression-codec=(brotli|lzo)|page-version=v2)",
              "write\\.parquet\\.bloom-filter-enabled\\.column\\..*=true",
              "write\\.parquet\\.(stats|dict-encoding)-enabled\\.column\\..*=false"));

  /** A page or a dictionary is one array, also after the rows that fill it. */
  private static final int MAX_PAGE_BYTES = 256 << 20;

  FileOptions createFileOptions() {
    if (properties.containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      throw IcebergErrors.createUnsupportedException(
          tableName, "has the property encryption.key-id, but encrypted files cannot be written");
    }
    FileOptions defaults = FileOptions.DEFAULT;
    Codec codec = parseCodec();
    return new FileOptions(
        codec,
        parseLevel(codec),
        parseSize(
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
            defaults.targetFileBytes(),
            Long.MAX_VALUE),
        parseSize(
            TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, defaults.rowGroupBytes(), Long.MAX_VALUE),
        properties.containsKey(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES)
            ? 1 << 30
            : defaults.rowGroupRowCount(),
        (int)
            parseSize(
                TableProperties.PARQUET_PAGE_SIZE_BYTES, defaults.pageBytes(), MAX_PAGE_BYTES),
        (int)
            parseSize(
                TableProperties.PARQUET_PAGE_ROW_LIMIT, defaults.pageRowCount(), Integer.MAX_VALUE),
        (int)
            parseSize(
                TableProperties.PARQUET_DICT_SIZE_BYTES,
                defaults.dictionaryBytes(),
                MAX_PAGE_BYTES),
        switch (getWord(DELTA_ENCODINGS, "false")) {
          case "true" -> true;
          case "false" -> false;
          default -> throw createInvalidException(DELTA_ENCODINGS, "true or false");
        },
        listBoundLengths());
  }

  WriteOrder createOrder() {
    String key = TableProperties.WRITE_DISTRIBUTION_MODE;
    return new WriteOrder(
        switch (getWord(key, "hash")) {
          case "none" -> false;
          case "hash", "range" -> true;
          default -> throw createInvalidException(key, "none, hash or range");
        },
        sortOrder.fields().stream()
            .map(
                field ->
                    new WriteOrder.SortField(
                        PartitionSpecs.convertField(
                            tableName, schema, field.transform().toString(), field.sourceId()),
                        field.direction() == SortDirection.DESC,
                        field.nullOrder() == NullOrder.NULLS_FIRST))
            .toList(),
        false);
  }

  List<String> listIgnoredProperties() {
    return properties.keySet().stream()
        .filter(
            key ->
                INAPPLICABLE.matcher(key + "=" + getWord(key, "")).matches()
                    || requestsNestedMetrics(key))
        .map(key -> key + "=" + properties.get(key))
        .sorted()
        .toList();
  }

  private boolean requestsNestedMetrics(String key) {
    String prefix = TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX;
    return key.startsWith(prefix)
        && schema.asStruct().field(key.substring(prefix.length())) == null
        && !getWord(key, "").equals("none");
  }

  /**
   * Refuses a misspelled column or mode among the {@code declared} properties, for which Iceberg
   * would store the bounds that they were meant to omit.
   */
  void checkMetricsModes(Map<String, String> declared) {
    String prefix = TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX;
    declared.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)
              && (key.equals(prefix) || schema.findField(key.substring(prefix.length())) == null)) {
            throw new LinealException(
                ErrorCode.SQL_INVALID,
                "Property %s names no column of table %s; letter case matters"
                    .formatted(key, tableName));
          }
          if (key.startsWith(prefix) || key.equals(TableProperties.DEFAULT_WRITE_METRICS_MODE)) {
            try {
              MetricsModes.fromString(value);
            } catch (IllegalArgumentException _) {
              throw createInvalidException(key, "none, counts, truncate(N) or full");
            }
          }
        });
  }

  private List<Integer> listBoundLengths() {
    MetricsConfig config = MetricsConfig.from(properties, schema, sortOrder);
    return schema.columns().stream()
        .map(
            column ->
                switch (config.columnMode(column.name())) {
                  case MetricsModes.Full _ -> FileOptions.FULL_BOUNDS;
                  case MetricsModes.Truncate truncate -> truncate.length();
                  case MetricsModes.Counts _ -> FileOptions.NO_BOUNDS;
                  default -> FileOptions.NO_METRICS;
                })
        .toList();
  }

  private Codec parseCodec() {
    return switch (getWord(TableProperties.PARQUET_COMPRESSION, "zstd")) {
      case "zstd", "brotli", "lzo" -> Codec.ZSTD;
      case "snappy" -> Codec.SNAPPY;
      case "gzip" -> Codec.GZIP;
      // Parquet has deprecated the Hadoop framing of lz4 in favor of lz4_raw.
      case "lz4", "lz4_raw" -> Codec.LZ4_RAW;
      case "uncompressed", "none" -> Codec.UNCOMPRESSED;
      default ->
          throw createInvalidException(
              TableProperties.PARQUET_COMPRESSION, "zstd, snappy, gzip, lz4 or uncompressed");
    };
  }

  private @Nullable Integer parseLevel(Codec codec) {
    String key = TableProperties.PARQUET_COMPRESSION_LEVEL;
    if (!properties.containsKey(key)) {
      return null;
    }
    return switch (codec) {
      case ZSTD -> (int) parseNumber(key, -(1 << 17), 22);
      case GZIP -> (int) parseNumber(key, -1, 9);
      case SNAPPY, LZ4_RAW, UNCOMPRESSED -> null;
    };
  }

  private long parseSize(String key, long defaultValue, long maximum) {
    return properties.containsKey(key) ? parseNumber(key, 1, maximum) : defaultValue;
  }

  private long parseNumber(String key, long minimum, long maximum) {
    String expected = "an integer from %d to %d".formatted(minimum, maximum);
    try {
      long value = Long.parseLong(getWord(key, ""));
      if (value < minimum || value > maximum) {
        throw createInvalidException(key, expected);
      }
      return value;
    } catch (NumberFormatException _) {
      throw createInvalidException(key, expected);
    }
  }

  private String getWord(String key, String defaultValue) {
    return properties.getOrDefault(key, defaultValue).toLowerCase(Locale.ROOT);
  }

  private LinealException createInvalidException(String key, String expected) {
    return new LinealException(
        ErrorCode.SQL_INVALID,
        "Property %s of table %s is '%s', but must be %s"
            .formatted(key, tableName, properties.get(key), expected));
  }
}
