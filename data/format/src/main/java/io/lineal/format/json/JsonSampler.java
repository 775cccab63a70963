package io.lineal.format.json;

import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.file.SchemaGuesses.MixedText;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.format.scan.ParallelReads;
import io.lineal.format.scan.ParseMode;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.TableSample;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.TextSampling;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Infers the schema of JSON files from samples of their objects. */
public final class JsonSampler {
  private record FileTypes(String uri, Observer observer, TextSampling.Extent extent) {
    ObservedType types() {
      return observer.types;
    }
  }

  private static final class Observer implements TolerantLines.RowSink {
    final ObservedType types;
    boolean hasMalformedLine;

    Observer(ReadOptions options) {
      types = ObservedType.createRoot(options.findSchema());
    }

    @Override
    public void readObject(JsonScanner scanner) {
      types.observeValue(scanner);
    }

    @Override
    public void appendNullRow() {
      hasMalformedLine = true;
    }

    @Override
    public void truncateRows(int rowCount) {
      // It has been given no part of a malformed line.
    }
  }

  private JsonSampler() {}

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    ToLongFunction<PinnedFile> byteCounts = TextSampling.divideSample(files, options);
    List<FileTypes> samples =
        ParallelReads.readFiles(
            store, files, file -> observeFile(file, options, byteCounts.applyAsLong(file)));
    ObservedType merged = ObservedType.createRoot(options.findSchema());
    samples.forEach(sample -> merged.mergeType(sample.types()));
    Map<String, String> detected = new TreeMap<>();
    List<Field> schema =
        Objects.requireNonNullElseGet(
            options.findSchema(), () -> inferSchema(merged, samples, options, detected));
    Map<String, MixedText> mixedTexts = new TreeMap<>();
    if (!options.hasDeclaredSchema()) {
      merged.visitStrings(
          "",
          (path, observed) -> {
            if (options.declaresType(path)) {
              return;
            } else if (observed.isUntyped()) {
              detected.put(ReadOptions.UNKNOWN_TYPE_PREFIX + path, "true");
            } else if (observed.hasOnlyNumbersOrOnlyObjects()) {
              detected.put(ReadOptions.EMPTY_AS_NULL_PREFIX + path, "true");
            }
            if (!(options.infersSparkTypes() && observed.hasOnlyNumbersOrOnlyObjects())) {
              mixedTexts.compute(path, (_, _) -> observed.findMixedText(describeRemedy(path)));
            }
          });
    }
    return new TableSample(
        schema,
        detected,
        samples.stream().map(sample -> summarizeFile(sample, schema)).toList(),
        new SchemaGuesses(mixedTexts, null),
        null);
  }

  /** As in Spark, the corrupt record is a column only if a line is malformed. */
  private static List<Field> inferSchema(
      ObservedType merged,
      List<FileTypes> samples,
      ReadOptions options,
      Map<String, String> detected) {
    List<Field> fields =
        new ArrayList<>(
            options.infersSparkTypes()
                ? merged.inferSparkFields(
                    "",
                    path ->
                        detected.put(
                            ReadOptions.EMPTY_OBJECT_PREFIX + path.toLowerCase(Locale.ROOT),
                            "true"))
                : merged.inferFields());
    if (options.getMode() == ParseMode.PERMISSIVE
        && samples.stream().anyMatch(sample -> sample.observer().hasMalformedLine)
        && fields.stream().noneMatch(options::isCorruptRecordField)) {
      fields.addFirst(options.getCorruptRecordField());
    }
    if (options.infersSparkTypes()) {
      fields.sort(Comparator.comparing(Field::name));
    }
    return fields;
  }

  private static String describeRemedy(String path) {
    return "Declare the type with the option schema, or set the option format.%s=text to use text order"
        .formatted(path);
  }

  private static FileTypes observeFile(PinnedFile file, ReadOptions options, long byteCount) {
    Observer observer = new Observer(options);
    try (TextInput input = new TextInput(file, options)) {
      JsonRecords records =
          options.toleratesMalformedRows()
              ? new JsonRecords(input, new TolerantLines(input, observer, false, true, false))
              : new JsonRecords(input, observer::readObject);
      return new FileTypes(
          file.getUri(),
          observer,
          TextSampling.readSample(input, records, options, byteCount, _ -> {}));
    }
  }

  private static FileSummary summarizeFile(FileTypes sample, List<Field> schema) {
    long rowCount = sample.extent().recordCount();
    List<Catalog.ColumnStatistics> statistics =
        schema.stream()
            .map(
                field ->
                    field.type().getLayout() == Layout.LONG
                        ? Long.BYTES * rowCount
                        : sample.types().getFieldBytes(field.name()) + Integer.BYTES * rowCount)
            .map(byteCount -> new Catalog.ColumnStatistics(byteCount, null, null, null))
            .toList();
    return new FileSummary(
        sample.uri(), schema, sample.extent().storedBytes(), rowCount, statistics);
  }
}
