package io.lineal.format.avro;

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

/** Avro container files. */
public final class AvroProvider implements FormatProvider {

  @Override
  public Description getDescription() {
    return new Description(
        FileFormat.getFormat("AVRO"), List.of("avro"), "Obj\1", List.of(), Set.of());
  }

  @Override
  public TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    return AvroSampler.sampleFiles(
        store,
        Samples.selectEvenly(
            files, options.getSampleFileCount(ReadOptions.DEFAULT_SAMPLE_FILE_COUNT)),
        options);
  }

  @Override
  public FileReader openFile(FileRequest request, ScanMemory memory) {
    return new AvroReader(request);
  }
}
