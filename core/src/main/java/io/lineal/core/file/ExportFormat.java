package io.lineal.core.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.lineal.core.Serialization;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of INSERT OVERWRITE DIRECTORY. It is a property of the table that stages them, whose
 * columns for a text format are all strings, and for JSON only the line.
 *
 * @param codec a value of {@code write.parquet.compression-codec}; for text {@code gzip} or {@code
 *     uncompressed}
 * @param csv null for other formats, and see {@link #removeCsvOptions}
 * @param isAtomic false if the user accepts that readers can see a part of the files
 * @param partitionNames name the directories. The table's last columns have their values as strings
 * @param maxFileRowCount no limit unless it is positive
 */
public record ExportFormat(
    FileFormat format,
    String codec,
    @Nullable Csv csv,
    boolean isAtomic,
    Mode mode,
    List<String> partitionNames,
    long maxFileRowCount) {
  /** Which of the directory's files the export deletes. */
  public enum Mode {
    REPLACE,
    /** Those in the partition directories that get rows. */
    REPLACE_PARTITIONS,
    APPEND
  }

  /** Spark's options. */
  public record Csv(
      boolean hasHeader,
      String delimiter,
      char quote,
      char escape,
      boolean quotesAll,
      String nullValue,
      String emptyValue,
      boolean trimsStart,
      boolean trimsEnd) {}

  private static final String PROPERTY = "lineal.export.format";

  /** Returns null unless these are the properties of an export's table. */
  public static @Nullable ExportFormat findFormat(Map<String, String> properties) {
    try {
      String json = properties.get(PROPERTY);
      return json == null ? null : Serialization.JSON.readValue(json, ExportFormat.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the most rows that a file of the table with these properties may have. */
  public static long getMaxFileRowCount(Map<String, String> properties) {
    ExportFormat format = findFormat(properties);
    return format == null || format.maxFileRowCount <= 0 ? Long.MAX_VALUE : format.maxFileRowCount;
  }

  public static boolean isFormatProperty(String key) {
    return key.equals(PROPERTY);
  }

  public Map<String, String> createProperties() {
    return Map.of(PROPERTY, Serialization.JSON.valueToTree(this).toString());
  }

  /**
   * Returns the format without the options that only tasks need, which are literals of the script.
   *
   * @param headerNames the columns if the publisher writes a file without rows, and otherwise none
   */
  public ExportFormat removeCsvOptions(List<String> headerNames) {
    Csv headerOptions =
        csv == null || !csv.hasHeader() || headerNames.isEmpty()
            ? null
            : new Csv(
                true,
                csv.delimiter(),
                csv.quote(),
                csv.escape(),
                csv.quotesAll(),
                "",
                headerNames.stream().anyMatch(name -> name.trim().isEmpty())
                    ? csv.emptyValue()
                    : "",
                csv.trimsStart(),
                csv.trimsEnd());
    return new ExportFormat(
        format, codec, headerOptions, isAtomic, mode, partitionNames, maxFileRowCount);
  }

  public boolean isGzipText() {
    return format != FileFormat.PARQUET && codec.equals("gzip");
  }

  public String getExtension() {
    return (format == FileFormat.PARQUET ? ".parquet" : format == FileFormat.CSV ? ".csv" : ".json")
        + (isGzipText() ? ".gz" : "");
  }
}
