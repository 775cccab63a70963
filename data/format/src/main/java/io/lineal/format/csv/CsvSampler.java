package io.lineal.format.csv;

import io.lineal.core.Heap;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.file.SchemaGuesses.LayoutGuess;
import io.lineal.core.file.SchemaGuesses.MixedText;
import io.lineal.core.table.Catalog;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.format.csv.TypeDetector.Spelling;
import io.lineal.format.scan.ParallelReads;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.scan.SampleMemory;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.TableSample;
import io.lineal.format.schema.TypeWidening;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.TextSampling;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Infers the schema and the spellings of CSV files from samples of their rows. */
public final class CsvSampler {
  /** The sampled values of one field as text, and their size before any was truncated. */
  private record SampledColumn(BytesColumn values, long byteCount) {}

  /** {@code columnsByName} ignores case. */
  private record FileRows(
      String uri,
      List<String> names,
      Map<String, List<SampledColumn>> columnsByName,
      TextSampling.Extent extent) {
    Stream<SampledColumn> findColumn(String name) {
      Cancellation.checkCancelled();
      return columnsByName.getOrDefault(name, List.of()).stream();
    }
  }

  /** The heap that a column takes while its file is sampled, without its values. */
  private static final int COLUMN_BYTES = 2 << 10;

  private final CsvLayout layout;
  private final ReadOptions options;
  private final List<FileRows> samples;

  private CsvSampler(Store store, List<InputFile> files, CsvLayout layout, ReadOptions options) {
    this.layout = layout;
    this.options = options;
    ToLongFunction<PinnedFile> byteCounts = TextSampling.divideSample(files, options);
    samples =
        ParallelReads.readFiles(
                store, files, file -> readRows(file, layout, options, byteCounts.applyAsLong(file)))
            .stream()
            .filter(sample -> !sample.names().isEmpty())
            .toList();
  }

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    if (options.followsSpark()) {
      return new CsvSampler(store, files, SparkLayout.createLayout(store, files, options), options)
          .inferSchema(null);
    }
    LayoutDetector detector = new LayoutDetector(store, files, options);
    try {
      return new CsvSampler(store, files, detector.detectLayout(), options)
          .inferSchema(detector.findGuess());
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.CORRUPT_INPUT || e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        // A row of data that was taken for a header is the more likely cause.
        detector.checkAmbiguity();
      }
      throw e;
    }
  }

  /** Returns whether {@code name}, at {@code index} of an inferred schema, comes from a header. */
  public static boolean isHeaderName(String name, int index) {
    return !name.equals(FileLayout.createDefaultName(index));
  }

  private static FileRows readRows(
      PinnedFile file, CsvLayout tableLayout, ReadOptions options, long byteCount) {
    try (TextInput input = new TextInput(file, options)) {
      FileLayout layout = readHeader(input, tableLayout, options);
      List<String> names =
          options.hasDeclaredSchema()
              ? ColumnMatcher.matchNames(input, layout.names(), tableLayout, options, List.of())
              : layout.names();
      SampleMemory.reserveForGrowth((long) COLUMN_BYTES * names.size());
      Heap.checkAvailableBytes(
          "The sample of %d columns of %s".formatted(names.size(), file.getUri()),
          (long) COLUMN_BYTES * names.size());
      long[] byteCounts = new long[names.size()];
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
                int[] rows =
                    IntStream.range(0, rowCount)
                        .filter(row -> !input.getMalformedRecords().containsKey(row))
                        .toArray();
                for (int i = 0; i < columns.size(); i++) {
                  byteCounts[i] +=
                      appendValues(
                          builders.get(i),
                          (BytesColumn) columns.get(i).convertRows(input, records, rowCount),
                          rows);
                }
                checker.checkTotals(rowCount);
              });
      Map<String, List<SampledColumn>> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      for (int i = 0; i < names.size(); i++) {
        columnsByName
            .computeIfAbsent(names.get(i), _ -> new ArrayList<>(1))
            .add(new SampledColumn(builders.get(i).build(), byteCounts[i]));
      }
      return new FileRows(file.getUri(), names, columnsByName, extent);
    }
  }

  /** Appends the start of each of {@code rows}, and returns their whole size. */
  private static long appendValues(BytesColumnBuilder builder, BytesColumn values, int[] rows) {
    long byteCount = 0;
    for (int row : rows) {
      int start = values.offsets()[row];
      int length = values.offsets()[row + 1] - start;
      if (values.isNull(row)) {
        builder.appendNull();
      } else {
        builder.appendBytes(values.bytes(), start, Math.min(length, TextSampling.MAX_VALUE_BYTES));
        byteCount += length;
      }
    }
    return byteCount;
  }

  private static FileLayout readHeader(
      TextInput input, CsvLayout tableLayout, ReadOptions options) {
    if (options.followsSpark()) {
      return new SparkLayout(input, tableLayout, options).readHeader(false);
    }
    LayoutValidator validator = new LayoutValidator(input, tableLayout, options);
    FileLayout layout = validator.readHeader();
    if (layout.hasHeader() && options.checksRows() && !options.hasDeclaredSchema()) {
      validator.checkSecondRow();
    }
    return layout;
  }

  private TableSample inferSchema(@Nullable LayoutGuess guess) {
    Map<String, String> detected = new TreeMap<>();
    List<Field> declared = options.findSchema();
    List<Field> schema = new ArrayList<>();
    Map<String, MixedText> mixedTexts = new TreeMap<>();
    for (Field field : declared != null ? declared : listColumns()) {
      String name = field.name();
      if (declared == null && options.infersSparkTypes()) {
        DataType type = SparkTypes.inferType(name, collectValues(name), options);
        schema.add(new Field(name, type == null ? DataType.STRING : type));
        if (type == null && !options.declaresType(name)) {
          detected.put(ReadOptions.UNKNOWN_TYPE_PREFIX + name, "true");
        }
        continue;
      } else if (declared == null
          ? !options.getFlag("infer_types", true)
          : options.toleratesMalformedRows()) {
        // The sample must not decide which values are malformed, so only options give a spelling.
        schema.add(field);
        continue;
      }
      TypeDetector detector =
          new TypeDetector(name, collectValues(name), layout.dialect().delimiter(), options);
      if (declared != null
          && options.followsSpark()
          && (field.type().kind() == TypeKind.DECIMAL || detector.fitsColumnParser(field.type()))) {
        // Detection applies only where Spark would fail, and Spark reads 2,5 as the DECIMAL 25.
        schema.add(field);
        continue;
      }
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
        new SchemaGuesses(mixedTexts, guess),
        layout);
  }

  /** Returns the columns of all files, except an empty one after the header's last delimiter. */
  private List<Field> listColumns() {
    if (options.followsSpark()) {
      return Objects.requireNonNull(layout.positionalHeader()).stream()
          .map(name -> new Field(name, DataType.STRING))
          .toList();
    }
    List<Field> fields = new ArrayList<>();
    for (FileRows sample : samples) {
      if (sample.names().stream().flatMap(samples.getFirst()::findColumn).findAny().isEmpty()) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "The headers of %s and %s share no name. Give every file the same header, or set the option header=false"
                .formatted(samples.getFirst().uri(), sample.uri()));
      }
      TypeWidening.mergeFields(
          fields, sample.names().stream().map(name -> new Field(name, DataType.STRING)).toList());
    }
    while (fields.size() > 1
        && layout.hasHeader()
        && fields.getLast().name().equals(FileLayout.createDefaultName(fields.size() - 1))
        && collectValues(fields.getLast().name()).stream()
            .allMatch(part -> part.offsets()[part.rowCount()] == 0)) {
      fields.removeLast();
    }
    return fields;
  }

  private List<BytesColumn> collectValues(String name) {
    return samples.stream()
        .flatMap(sample -> sample.findColumn(name))
        .map(SampledColumn::values)
        .toList();
  }

  private static FileSummary summarizeFile(FileRows sample, List<Field> schema) {
    long rowCount = sample.extent().recordCount();
    List<Catalog.ColumnStatistics> statistics =
        schema.stream()
            .map(
                field ->
                    field.type().getLayout() == Layout.BYTES
                        ? sample.findColumn(field.name()).mapToLong(SampledColumn::byteCount).sum()
                            + Integer.BYTES * rowCount
                        : Long.BYTES * rowCount)
            .map(byteCount -> new Catalog.ColumnStatistics(byteCount, null, null, null))
            .toList();
    return new FileSummary(
        sample.uri(), schema, sample.extent().storedBytes(), rowCount, statistics);
  }
}
