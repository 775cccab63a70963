package io.lineal.format.csv;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.InputFile;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.format.csv.TypeDetector.Spelling;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.ParallelReads;
import io.lineal.format.schema.TableSample;
import io.lineal.format.schema.TypeWidening;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.TextSampling;
import io.lineal.format.text.ValueFormats;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Infers the schema and the spellings of CSV files from samples of their rows. */
public final class CsvSampler {
  /** The sampled values of a file as text, by field. */
  private record FileRows(
      String uri,
      CsvLayout layout,
      List<String> names,
      List<BytesColumn> columns,
      TextSampling.Extent extent) {
    Stream<BytesColumn> findColumn(String name) {
      return IntStream.range(0, names.size())
          .filter(i -> names.get(i).equalsIgnoreCase(name))
          .mapToObj(columns::get);
    }
  }

  private static final Pattern TOTALS_LABEL =
      Pattern.compile("\\s*(?:grand )?totals?:?\\s*", Pattern.CASE_INSENSITIVE);

  private final ReadOptions options;
  private final List<FileRows> samples;

  private CsvSampler(ReadOptions options, List<FileRows> samples) {
    this.options = options;
    this.samples = samples;
  }

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    long byteCount = TextSampling.getBytesPerFile(options, files.size());
    List<FileRows> samples =
        ParallelReads.readFiles(store, files, file -> readRows(file, options, byteCount));
    return new CsvSampler(
            options, samples.stream().filter(sample -> !sample.names().isEmpty()).toList())
        .inferSchema();
  }

  private static FileRows readRows(PinnedFile file, ReadOptions options, long byteCount) {
    try (TextInput input = new TextInput(file, options)) {
      CsvLayout layout = LayoutDetector.detectLayout(input, options);
      List<String> names =
          options.hasDeclaredSchema()
              ? CsvReader.matchNames(input, layout, options, List.of())
              : layout.names();
      CsvRecords records = new CsvRecords(input, layout, options);
      List<CsvColumn> columns =
          IntStream.range(0, names.size())
              .mapToObj(i -> new CsvColumn(new Field(names.get(i), DataType.STRING), i, options))
              .toList();
      List<BytesColumnBuilder> builders =
          Stream.generate(BytesColumnBuilder::new).limit(names.size()).toList();
      TextSampling.Extent extent =
          TextSampling.readSample(
              input,
              records,
              options,
              byteCount,
              rowCount -> {
                for (int i = 0; i < columns.size(); i++) {
                  builders
                      .get(i)
                      .appendRange(
                          columns.get(i).convertRows(input, records, rowCount), 0, rowCount);
                }
              });
      return new FileRows(
          file.getUri(),
          layout,
          names,
          builders.stream().map(BytesColumnBuilder::build).toList(),
          extent);
    }
  }

  private TableSample inferSchema() {
    Map<String, String> detected = new TreeMap<>();
    if (!samples.isEmpty()) {
      checkHeaders();
      detected.put("header", Boolean.toString(samples.getFirst().layout().hasHeader()));
    }
    List<Field> declared = options.findSchema();
    if (declared == null) {
      samples.forEach(CsvSampler::checkTotalsRow);
    }
    List<Field> fields = declared != null ? declared : listColumns();
    List<Spelling> spellings = detectSpellings(fields, listNumberFormats(false));
    if (spellings.stream()
        .anyMatch(spelling -> ValueFormats.DECIMAL_COMMA.equals(spelling.format()))) {
      // In a file with decimal commas, 1.234 has a thousands separator.
      spellings = detectSpellings(fields, listNumberFormats(true));
    }
    List<Field> schema = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      schema.add(new Field(fields.get(i).name(), spellings.get(i).type()));
      String format = spellings.get(i).format();
      if (format != null) {
        detected.put(ReadOptions.COLUMN_FORMAT_PREFIX + fields.get(i).name(), format);
      }
    }
    return new TableSample(
        schema, detected, samples.stream().map(sample -> summarizeFile(sample, schema)).toList());
  }

  private void checkHeaders() {
    FileRows first = samples.getFirst();
    for (FileRows sample : samples) {
      if (sample.layout().hasHeader() != first.layout().hasHeader()
          || sample.names().stream().flatMap(first::findColumn).findAny().isEmpty()) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "%s and %s do not start with a common header. Give every file the same header, or set the option header=false"
                .formatted(first.uri(), sample.uri()));
      }
    }
  }

  /**
   * Returns the columns of all files, except an empty last one that a trailing delimiter produces.
   */
  private List<Field> listColumns() {
    List<Field> fields = new ArrayList<>();
    samples.forEach(
        sample ->
            sample
                .names()
                .forEach(
                    name -> TypeWidening.mergeField(fields, new Field(name, DataType.STRING))));
    while (fields.size() > 1
        && fields.getLast().name().equals(CsvLayout.createDefaultName(fields.size() - 1))
        && collectValues(fields.getLast().name()).stream()
            .allMatch(part -> part.offsets()[part.rowCount()] == 0)) {
      fields.removeLast();
    }
    return fields;
  }

  private List<Spelling> detectSpellings(List<Field> fields, List<@Nullable String> numberFormats) {
    return fields.stream()
        .map(
            field ->
                new TypeDetector(field.name(), collectValues(field.name()), options)
                    .detectSpelling(
                        options.hasDeclaredSchema() ? field.type() : null, numberFormats))
        .toList();
  }

  /**
   * Elsewhere than in files with semicolons, a value such as 1,2 is more often a list than a
   * number.
   */
  private List<@Nullable String> listNumberFormats(boolean hasDecimalCommas) {
    String separator =
        options.values().getOrDefault("decimal_separator", hasDecimalCommas ? "," : "");
    boolean hasSemicolons =
        samples.stream().allMatch(sample -> sample.layout().dialect().delimiter() == ';');
    return switch (separator) {
      case "," -> Arrays.asList(ValueFormats.DECIMAL_COMMA, null);
      case "." -> Arrays.asList(null, ValueFormats.GROUPED_DECIMAL_POINT);
      case "" ->
          hasSemicolons
              ? Arrays.asList(null, ValueFormats.DECIMAL_COMMA, ValueFormats.GROUPED_DECIMAL_POINT)
              : Arrays.asList(null, ValueFormats.GROUPED_DECIMAL_POINT);
      default ->
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              "Invalid value '"
                  + separator
                  + "' for option decimal_separator; expected '.' or ','");
    };
  }

  private List<BytesColumn> collectValues(String name) {
    return samples.stream().flatMap(sample -> sample.findColumn(name)).toList();
  }

  private static FileSummary summarizeFile(FileRows sample, List<Field> schema) {
    long rowCount = sample.extent().recordCount();
    List<Catalog.ColumnStatistics> statistics =
        schema.stream()
            .map(
                field ->
                    field.type().getLayout() == Layout.BYTES
                        ? sample
                                .findColumn(field.name())
                                .mapToLong(part -> part.offsets()[part.rowCount()])
                                .sum()
                            + Integer.BYTES * rowCount
                        : Long.BYTES * rowCount)
            .map(byteCount -> new Catalog.ColumnStatistics(byteCount, null, null, null))
            .toList();
    return new FileSummary(
        sample.uri(), schema, sample.extent().storedBytes(), rowCount, statistics);
  }

  /** Reading a spreadsheet's row of totals as data would double every sum. */
  private static void checkTotalsRow(FileRows sample) {
    BytesColumn labels = sample.columns().getFirst();
    int lastRow = labels.rowCount() - 1;
    IntPredicate isLabel = row -> TOTALS_LABEL.matcher(labels.getString(row)).matches();
    if (lastRow > 0 && isLabel.test(lastRow) && IntStream.range(0, lastRow).noneMatch(isLabel)) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "The last row of %s starts with '%s' and looks like a row of totals. Remove it, or declare the option schema to read it as data"
              .formatted(sample.uri(), labels.getString(lastRow)));
    }
  }
}
