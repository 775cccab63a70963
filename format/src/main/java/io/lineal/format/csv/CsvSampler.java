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
      if (options.findFlag("header") == null) {
        detected.put(ReadOptions.DETECTED_HEADER, "true");
      }
    }
    List<Field> declared = options.findSchema();
    if (declared == null) {
      samples.forEach(CsvSampler::checkTotalsRow);
      samples.forEach(CsvSampler::checkRepeatedHeader);
    }
    List<Field> fields = declared != null ? declared : listColumns();
    List<@Nullable String> numberFormats = listNumberFormats(fields);
    List<Field> schema = new ArrayList<>();
    for (Field field : fields) {
      TypeDetector detector = createDetector(field);
      Spelling spelling =
          detector.detectSpelling(declared == null ? null : field.type(), numberFormats);
      schema.add(new Field(field.name(), spelling.type()));
      if (spelling.format() != null) {
        detected.put(ReadOptions.COLUMN_FORMAT_PREFIX + field.name(), spelling.format());
      }
      if (detector.hasUnknownDateOrder(spelling)) {
        detected.put(ReadOptions.UNKNOWN_DATE_ORDER_PREFIX + field.name(), "true");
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

  private TypeDetector createDetector(Field field) {
    return new TypeDetector(field.name(), collectValues(field.name()), options);
  }

  private List<@Nullable String> listNumberFormats(List<Field> fields) {
    String declared = options.values().get("decimal_separator");
    String separator = declared != null ? declared : detectDecimalSeparator(fields);
    return switch (separator) {
      case "," -> Arrays.asList(ValueFormats.DECIMAL_COMMA, null);
      case "." -> Arrays.asList(null, ValueFormats.GROUPED_DECIMAL_POINT);
      case "" ->
          Arrays.asList(null, ValueFormats.DECIMAL_COMMA, ValueFormats.GROUPED_DECIMAL_POINT);
      default ->
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              "Invalid value '"
                  + separator
                  + "' for option decimal_separator; expected '.' or ','");
    };
  }

  /**
   * Returns the separator that some column shows, or an empty string. Elsewhere than in files with
   * semicolons, a value such as 1,2 is more often a list than a number.
   */
  private String detectDecimalSeparator(List<Field> fields) {
    if (samples.stream().anyMatch(sample -> sample.layout().dialect().delimiter() != ';')) {
      return ".";
    }
    String separator = "";
    for (Field field : fields) {
      if (field.type().isNumeric() || !options.hasDeclaredSchema()) {
        TypeDetector detector = createDetector(field);
        boolean fitsComma = detector.hasNumberFormat(Arrays.asList(ValueFormats.DECIMAL_COMMA));
        if (fitsComma
            != detector.hasNumberFormat(Arrays.asList(null, ValueFormats.GROUPED_DECIMAL_POINT))) {
          if (fitsComma) {
            return ",";
          }
          separator = ".";
        }
      }
    }
    return separator;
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

  /** The header of a second, appended file would count as a row and make every column a STRING. */
  private static void checkRepeatedHeader(FileRows sample) {
    List<String> names = sample.names();
    boolean isCheckable = sample.layout().hasHeader() && names.size() > 1;
    for (int row = 0; isCheckable && row < sample.columns().getFirst().rowCount(); row++) {
      int column = 0;
      while (column < names.size() && hasName(sample, row, column)) {
        column++;
      }
      if (column == names.size()) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "%s repeats its header %s in a later row. Remove that row, or declare the option schema to read it as data"
                .formatted(sample.uri(), names));
      }
    }
  }

  private static boolean hasName(FileRows sample, int row, int column) {
    String cell = sample.columns().get(column).getString(row).replace("\uFEFF", "").strip();
    return sample
        .names()
        .get(column)
        .equals(cell.isEmpty() ? CsvLayout.createDefaultName(column) : cell);
  }
}
