package io.lineal.format;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.table.Catalog;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.avro.AvroSampler;
import io.lineal.format.csv.CsvSampler;
import io.lineal.format.json.JsonSampler;
import io.lineal.format.parquet.read.ParquetSampler;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.Samples;
import io.lineal.format.schema.StatisticsMerger;
import io.lineal.format.schema.TableSample;
import io.lineal.format.text.LineReader;
import io.lineal.format.text.TextSampling;
import io.lineal.storage.Store;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema and size estimates of plain files, from a sample of them.
 *
 * @param schema the stored columns, without partition columns
 * @param options the value for {@link TableScan#options}: the user's options and the detected ones
 * @param statistics one entry per column of {@code schema}, extrapolated to all files
 */
public record FileSample(
    List<Field> schema,
    Map<String, String> options,
    long rowCount,
    List<Catalog.ColumnStatistics> statistics,
    SchemaGuesses guesses,
    @Nullable CsvLayout csvLayout) {
  private static final int PARQUET_FILE_COUNT = 64;
  private static final int TEXT_FILE_COUNT = 16;
  private static final Pattern COMPRESSION_SUFFIX =
      Pattern.compile("(?i)\\.(gz|gzip|zst|zstd|bz2)$");

  public FileSample(
      List<Field> schema,
      Map<String, String> options,
      long rowCount,
      List<Catalog.ColumnStatistics> statistics) {
    this(schema, options, rowCount, statistics, SchemaGuesses.NONE, null);
  }

  /** Samples files that are in no partition directories. */
  public static FileSample read(
      Store store,
      FileFormat format,
      Map<String, String> options,
      List<InputFile> files,
      ZoneId timeZone) {
    return read(store, format, options, files, timeZone, List.of());
  }

  /**
   * Validates {@code options} and reads a sample of {@code files}.
   *
   * @param timeZone the zone of text timestamps without an offset, unless an option names another
   */
  public static FileSample read(
      Store store,
      FileFormat format,
      Map<String, String> options,
      List<InputFile> files,
      ZoneId timeZone,
      List<String> partitionNames) {
    Map<String, String> values = new TreeMap<>(options);
    ReadOptions parsed = new ReadOptions(values);
    parsed.checkNames(format);
    values.putIfAbsent("time_zone", timeZone.getId());
    partitionNames.forEach(
        name -> values.put(ReadOptions.PARTITION_PREFIX + name.toLowerCase(Locale.ROOT), "true"));
    List<InputFile> nonEmptyFiles = files.stream().filter(file -> file.size() > 0).toList();
    TableSample sample =
        switch (format) {
          case PARQUET ->
              ParquetSampler.sampleFiles(
                  store,
                  Samples.selectEvenly(
                      nonEmptyFiles, parsed.getSampleFileCount(PARQUET_FILE_COUNT)),
                  parsed);
          case CSV -> CsvSampler.sampleFiles(store, selectCsvFiles(nonEmptyFiles, parsed), parsed);
          case AVRO ->
              AvroSampler.sampleFiles(
                  store,
                  Samples.selectEvenly(nonEmptyFiles, parsed.getSampleFileCount(TEXT_FILE_COUNT)),
                  parsed);
          case TEXT ->
              LineReader.sampleFiles(
                  store,
                  Samples.selectEvenly(nonEmptyFiles, parsed.getSampleFileCount(TEXT_FILE_COUNT)),
                  parsed);
          case JSON_LINES ->
              JsonSampler.sampleFiles(
                  store,
                  TextSampling.isSampledWhole(nonEmptyFiles, parsed)
                      ? nonEmptyFiles
                      : Samples.selectEvenly(
                          nonEmptyFiles, parsed.getSampleFileCount(TEXT_FILE_COUNT)),
                  parsed);
        };
    if (sample.schema().isEmpty() && !parsed.hasDeclaredSchema()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot infer a schema, because %s has no columns or rows. Declare it with the option schema"
              .formatted(files.isEmpty() ? "the table" : files.getFirst().uri()));
    }
    parsed.checkColumnFormats(sample.schema());
    values.putAll(sample.detectedOptions());
    return extrapolateSummaries(
        sample,
        selectSchema(sample, parsed),
        values,
        files.stream().mapToLong(InputFile::size).sum());
  }

  /** Spark takes the columns from the largest file, so that is the first. */
  private static List<InputFile> selectCsvFiles(List<InputFile> files, ReadOptions options) {
    List<InputFile> selected =
        TextSampling.isSampledWhole(files, options)
            ? files
            : Samples.selectEvenly(files, options.getSampleFileCount(TEXT_FILE_COUNT));
    return options.followsSpark()
        ? Stream.concat(
                files.stream().max(Comparator.comparingLong(InputFile::size)).stream(),
                selected.stream())
            .distinct()
            .toList()
        : selected;
  }

  /**
   * Returns whether a column's name shows how the first row was read: it comes from the header, or
   * from the column's index if the files have none.
   */
  public boolean confirmsFirstRow(int column) {
    return csvLayout != null
        && column < schema.size()
        && CsvSampler.isHeaderName(schema.get(column).name(), column) == csvLayout.hasHeader();
  }

  /** Throws for a file of 0 bytes, unless that is valid in its format or an option allows it. */
  public void checkEmptyFiles(FileFormat format, List<InputFile> files) {
    if (new ReadOptions(options).getFlag("skip_empty_files", false)) {
      return;
    }
    for (InputFile file : files) {
      if (file.size() == 0
          && (format == FileFormat.PARQUET
              || format == FileFormat.AVRO
              || COMPRESSION_SUFFIX.matcher(file.uri()).find())) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "%s has 0 bytes, so it is truncated or a placeholder. Restore the file, or set the option skip_empty_files=true"
                .formatted(file.uri()));
      }
    }
  }

  /** Returns the format that a file name's extension denotes, or null if it denotes none. */
  public static @Nullable FileFormat detectFormat(String uri) {
    String name = COMPRESSION_SUFFIX.matcher(uri).replaceFirst("").toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "parquet", "parq", "pq" -> FileFormat.PARQUET;
      case "csv", "tsv" -> FileFormat.CSV;
      case "json", "jsonl", "ndjson" -> FileFormat.JSON_LINES;
      case "avro" -> FileFormat.AVRO;
      case "text" -> FileFormat.TEXT;
      default -> null;
    };
  }

  /** Adds the declared column of the corrupt record, which the samplers omit. */
  private static List<Field> selectSchema(TableSample sample, ReadOptions options) {
    List<Field> declared = Objects.requireNonNullElse(options.findDeclaredSchema(), List.of());
    List<Field> schema =
        declared.stream().anyMatch(options::isCorruptRecordField)
            ? declared.stream().filter(field -> !options.isMovedLast(field)).toList()
            : sample.schema();
    for (Field field : schema) {
      if (options.isCorruptRecordField(field) && !field.type().equals(DataType.STRING)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "The column %s receives malformed rows, so it must be a STRING, not %s"
                .formatted(field.name(), field.type()));
      }
    }
    return schema;
  }

  private static FileSample extrapolateSummaries(
      TableSample sample, List<Field> schema, Map<String, String> options, long totalBytes) {
    List<FileSummary> summaries = sample.files();
    long sampledBytes = summaries.stream().mapToLong(FileSummary::byteCount).sum();
    double scale = (double) totalBytes / Math.max(sampledBytes, 1);
    List<Catalog.ColumnStatistics> statistics = new ArrayList<>();
    for (int i = 0; i < schema.size(); i++) {
      Cancellation.checkCancelled();
      Field field = schema.get(i);
      List<Catalog.ColumnStatistics> parts = new ArrayList<>();
      for (FileSummary summary : summaries) {
        List<Field> fields = summary.fields();
        // Most files have the table's columns, and a search for each would be quadratic.
        int index =
            i < fields.size() && fields.get(i).name().equals(field.name())
                ? i
                : FieldNames.findField(fields, field.name());
        if (index >= 0) {
          parts.add(summary.statistics().get(index));
        }
      }
      statistics.add(StatisticsMerger.mergeStatistics(parts, field.type(), scale));
    }
    return new FileSample(
        schema,
        options,
        Math.round(scale * summaries.stream().mapToLong(FileSummary::rowCount).sum()),
        statistics,
        sampledBytes == totalBytes ? sample.guesses() : sample.guesses().removeMasks(),
        sample.csvLayout());
  }
}
