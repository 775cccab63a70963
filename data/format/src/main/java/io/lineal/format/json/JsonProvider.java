package io.lineal.format.json;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.FormatProvider;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.scan.ScanMemory;
import io.lineal.format.schema.TableSample;
import io.lineal.format.text.TextSampling;
import io.lineal.format.text.TolerantReader;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Set;

/** JSON Lines files. */
public final class JsonProvider implements FormatProvider {

  @Override
  public Description getDescription() {
    return new Description(
        FileFormat.JSON_LINES,
        List.of("json", "jsonl", "ndjson"),
        null,
        ReadOptions.TYPED_TEXT_NAMES,
        Set.of(Capability.EMPTY_FILES, Capability.COLUMNS_PER_ROW));
  }

  @Override
  public TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    if (options.values().containsKey("infer_types") && !options.infersSparkTypes()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "For JSON files, the option infer_types can only be 'spark'");
    }
    return JsonSampler.sampleFiles(store, TextSampling.selectFiles(files, options), options);
  }

  @Override
  public FileReader openFile(FileRequest request, ScanMemory memory) {
    return TolerantReader.open(request, JsonReader::open);
  }
}
