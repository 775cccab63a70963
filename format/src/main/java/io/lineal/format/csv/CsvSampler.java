package io.lineal.format.csv;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.SchemaGuesses;
import io.lineal.core.table.SchemaGuesses.LayoutGuess;
import io.lineal.core.table.SchemaGuesses.MixedText;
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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Infers the schema and the spellings of CSV files from samples of their rows. */
public final class CsvSampler {
  /** The sampled values of a file as text, by field. */
  private record FileRows(
      String uri,
      CsvLayout layout,
      @Nullable LayoutGuess guess,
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

  /**
   * Takes an ambiguous first row for a header, on the condition {@link ReadOptions#HEADER_ERROR}.
   */
  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    try {
      return readSample(store, files, options);
    } catch (AmbiguousHeaderException ambiguity) {
      if (options.hasDeclaredSchema()) {
        throw ambiguity;
      }
      Map<String, String> values = new TreeMap<>(options.values());
      values.put("header", "true");
      values.put(ReadOptions.DETECTED_HEADER, ambiguity.getHeader());
      values.put(ReadOptions.HEADER_ERROR, String.valueOf(ambiguity.getMessage()));
      try {
        return readSample(store, files, new ReadOptions(values));
      } catch (LinealException e) {
        throw e.getCode() == ErrorCode.CORRUPT_INPUT || e.getCode() == ErrorCode.INVALID_ARGUMENT
            ? ambiguity
            : e;
      }
    }
  }

  /** Returns whether {@code name}, at {@code index} of an inferred schema, comes from a header. */
  public static boolean isHeaderName(String name, int index) {
    return !name.equals(CsvLayout.createDefaultName(index));
  }

  private static TableSample readSample(
      Store store, List<InputFile> files, ReadOptions userOptions) {
    TableRules rules = TableRules.detectRules(store, files, userOptions);
    ReadOptions options = rules.options();
    long byteCount = TextSampling.getBytesPerFile(options, files.size());
    List<FileRows> samples =
        ParallelReads.readFiles(store, files, file -> readRows(file, rules, byteCount));
    return new CsvSampler(
            options, samples.stream().filter(sample -> !sample.names().isEmpty()).toList())
        .inferSchema();
  }

  private static FileRows readRows(PinnedFile file, TableRules rules, long byteCount) {
    ReadOptions options = rules.options();
    try (TextInput input = new TextInput(file, options)) {
      LayoutDetector detector = new LayoutDetector(input, options);
      CsvLayout layout = detector.readLayout(rules.columnCount());
      LayoutGuess guess = detector.findGuess(layout.hasHeader());
      if (layout.hasHeader() && options.checksRows() && !options.hasDeclaredSchema()) {
        detector.checkSecondRow();
      }
      List<String> names =
          options.hasDeclaredSchema()
              ? ColumnMatcher.matchNames(input, layout, options, List.of())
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
                checker.checkRepeatedHeader(rowCount);
                for (int i = 0; i < columns.size(); i++) {
                  builders
                      .get(i)
                      .appendRange(
                          columns.get(i).convertRows(input, records, rowCount), 0, rowCount);
                }
                checker.checkTotals(rowCount);
              });
      return new FileRows(
          file.getUri(),
          layout,
          guess,
          names,
          builders.stream().map(BytesColumnBuilder::build).toList(),
          extent);
    }
  }

  private TableSample inferSchema() {
    Map<String, String> detected = new TreeMap<>(options.values());
    List<Field> declared = options.findSchema();
    Set<Byte> delimiters =
        samples.stream()
            .map(sample -> sample.layout().dialect().delimiter())
            .collect(Collectors.toSet());
    List<Field> schema = new ArrayList<>();
    Map<String, MixedText> mixedTexts = new TreeMap<>();
    for (Field field : declared != null ? declared : listColumns()) {
      String name = field.name();
      TypeDetector detector = new TypeDetector(name, collectValues(name), delimiters, options);
      Spelling spelling = detector.detectSpelling(declared == null ? null : field.type());
      schema.add(new Field(name, spelling.type()));
      if (declared == null && detector.hasUnknownType()) {
        detected.put(ReadOptions.UNKNOWN_TYPE_PREFIX + name, "true");
      }
      if (declared == null && spelling.type().equals(DataType.STRING)) {
        mixedTexts.compute(name, (_, _) -> detector.findMixedText());
      }
      if (spelling.format() != null) {
        detected.put(ReadOptions.COLUMN_FORMAT_PREFIX + name, spelling.format());
      } else if (field.type().isNumeric() && detector.hasUnknownSeparator()) {
        detected.put(ReadOptions.UNKNOWN_SEPARATOR_PREFIX + name, "true");
      }
    }
    return new TableSample(
        schema,
        detected,
        samples.stream().map(sample -> summarizeFile(sample, schema)).toList(),
        new SchemaGuesses(mixedTexts, findGuess()));
  }

  private @Nullable LayoutGuess findGuess() {
    String error = options.values().get(ReadOptions.HEADER_ERROR);
    return error != null
        ? new LayoutGuess(new LinealException(ErrorCode.CORRUPT_INPUT, error), false)
        : samples.stream()
            .flatMap(sample -> Stream.ofNullable(sample.guess()))
            .min(Comparator.comparing(LayoutGuess::isDisplayable))
            .orElse(null);
  }

  /** Returns the columns of all files, except an empty one after the header's last delimiter. */
  private List<Field> listColumns() {
    List<Field> fields = new ArrayList<>();
    for (FileRows sample : samples) {
      if (sample.names().stream().flatMap(samples.getFirst()::findColumn).findAny().isEmpty()) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "The headers of %s and %s share no name. Give every file the same header, or set the option header=false"
                .formatted(samples.getFirst().uri(), sample.uri()));
      }
      sample
          .names()
          .forEach(name -> TypeWidening.mergeField(fields, new Field(name, DataType.STRING)));
    }
    while (fields.size() > 1
        && samples.getFirst().layout().hasHeader()
        && fields.getLast().name().equals(CsvLayout.createDefaultName(fields.size() - 1))
        && collectValues(fields.getLast().name()).stream()
            .allMatch(part -> part.offsets()[part.rowCount()] == 0)) {
      fields.removeLast();
    }
    return fields;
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
