package io.lineal.format.text;

import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.FormatProvider;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.scan.ScanMemory;
import io.lineal.format.schema.Samples;
import io.lineal.format.schema.TableSample;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Set;

/** Text files with one row per line. */
public final class LineProvider implements FormatProvider {

  @Override
  public Description getDescription() {
    return new Description(
        FileFormat.getFormat("TEXT"),
        List.of("text"),
        null,
        ReadOptions.TEXT_NAMES,
        Set.of(Capability.EMPTY_FILES));
  }

  @Override
  public TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    return LineReader.sampleFiles(
        store,
        Samples.selectEvenly(
            files, options.getSampleFileCount(ReadOptions.DEFAULT_SAMPLE_FILE_COUNT)),
        options);
  }

  @Override
  public FileReader openFile(FileRequest request, ScanMemory memory) {
    return TolerantReader.open(request, LineReader::open);
  }
}
