package io.lineal.format.json;

import io.lineal.core.table.Catalog;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.SchemaGuesses;
import io.lineal.core.table.SchemaGuesses.MixedText;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.ParallelReads;
import io.lineal.format.schema.TableSample;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.TextSampling;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Infers the schema of JSON files from samples of their objects. */
public final class JsonSampler {
  private record FileTypes(String uri, ObservedType types, TextSampling.Extent extent) {}

  private JsonSampler() {}

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    long byteCount = TextSampling.getBytesPerFile(options, files.size());
    List<FileTypes> samples =
        ParallelReads.readFiles(store, files, file -> observeFile(file, options, byteCount));
    ObservedType merged = new ObservedType("");
    samples.forEach(sample -> merged.mergeType(sample.types()));
    List<Field> schema = Objects.requireNonNullElseGet(options.findSchema(), merged::inferFields);
    Map<String, String> detected = new TreeMap<>();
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
            mixedTexts.compute(path, (_, _) -> observed.findMixedText(describeRemedy(path)));
          });
    }
    return new TableSample(
        schema,
        detected,
        samples.stream().map(sample -> summarizeFile(sample, schema)).toList(),
        new SchemaGuesses(mixedTexts, null),
        null);
  }

  private static String describeRemedy(String path) {
    return "Declare the type with the option schema, or set the option format.%s=text to use text order"
        .formatted(path);
  }

  private static FileTypes observeFile(PinnedFile file, ReadOptions options, long byteCount) {
    ObservedType types = new ObservedType("");
    try (TextInput input = new TextInput(file, options)) {
      return new FileTypes(
          file.getUri(),
          types,
          TextSampling.readSample(
              input, new JsonRecords(input, types::observeValue), options, byteCount, _ -> {}));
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
