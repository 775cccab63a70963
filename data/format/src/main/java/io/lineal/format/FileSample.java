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
import io.lineal.format.csv.CsvSampler;
import io.lineal.format.scan.FormatProvider;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.StatisticsMerger;
import io.lineal.format.schema.TableSample;
import io.lineal.storage.Store;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
    FormatProvider provider = FileFormats.getProvider(format);
    parsed.checkNames(format, provider.getDescription().optionNames());
    values.putIfAbsent("time_zone", timeZone.getId());
    partitionNames.forEach(
        name -> values.put(ReadOptions.PARTITION_PREFIX + name.toLowerCase(Locale.ROOT), "true"));
    List<InputFile> nonEmptyFiles = files.stream().filter(file -> file.size() > 0).toList();
    TableSample sample = provider.sampleFiles(store, nonEmptyFiles, parsed);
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
          && (!FileFormats.hasCapability(format, FormatProvider.Capability.EMPTY_FILES)
              || FileFormats.COMPRESSION_SUFFIX.matcher(file.uri()).find())) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "%s has 0 bytes, so it is truncated or a placeholder. Restore the file, or set the option skip_empty_files=true"
                .formatted(file.uri()));
      }
    }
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
