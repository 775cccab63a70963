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
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
      RowChecker checker = new RowChecker(input, layout, records, options);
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
                checker.checkRows(rowCount);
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
    if (declared == null && options.checksRows()) {
      samples.forEach(this::checkSecondHeader);
    }
    List<Field> fields = declared != null ? declared : listColumns();
    NumberFormatDetector numberFormats = detectNumberFormats(fields);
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
      if (field.type().isNumeric()
          && spelling.format() == null
          && options.findFormat(field.name(), field.type()) == null
          && numberFormats.hasUnknownSeparator(detector)) {
        detected.put(ReadOptions.UNKNOWN_SEPARATOR_PREFIX + field.name(), "true");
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

  /** A second line of names or units would count as a row and make every column a STRING. */
  private void checkSecondHeader(FileRows sample) {
    if (!sample.layout().hasHeader() || sample.extent().recordCount() < 3) {
      return;
    }
    List<String> cells = sample.columns().stream().map(part -> part.getString(0).strip()).toList();
    if (cells.stream().anyMatch(LayoutDetector.TYPED_VALUE.asMatchPredicate())) {
      return;
    }
    for (int i = 0; i < cells.size(); i++) {
      if (LayoutDetector.mayBeName(cells.get(i)) && isTypedAfterFirstRows(sample.names().get(i))) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "The row %s below the header of %s looks like names or units, because '%s' is above numbers or dates. %s. If it is the header, set skip_rows"
                .formatted(cells, sample.uri(), cells.get(i), RowChecker.REMEDY));
      }
    }
  }

  /** Returns whether a column has values after the first row of its files, and all are typed. */
  private boolean isTypedAfterFirstRows(String name) {
    boolean hasValue = false;
    for (BytesColumn part : collectValues(name)) {
      for (int row = 1; row < part.rowCount(); row++) {
        String cell = part.getString(row).strip();
        if (LayoutDetector.TYPED_VALUE.matcher(cell).matches()) {
          hasValue = true;
        } else if (!CsvColumn.isNullMarker(cell)) {
          return false;
        }
      }
    }
    return hasValue;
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

  private NumberFormatDetector detectNumberFormats(List<Field> fields) {
    return new NumberFormatDetector(
        samples.stream()
            .map(sample -> sample.layout().dialect().delimiter())
            .collect(Collectors.toSet()),
        fields.stream()
            .filter(field -> field.type().isNumeric() || !options.hasDeclaredSchema())
            .map(this::createDetector)
            .toList(),
        options);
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
}
