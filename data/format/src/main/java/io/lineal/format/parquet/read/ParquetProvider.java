package io.lineal.format.parquet.read;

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

/** Parquet files. */
public final class ParquetProvider implements FormatProvider {
  /** A sample reads only footers, so it can have more files than that of another format. */
  private static final int SAMPLE_FILE_COUNT = 64;

  @Override
  public Description getDescription() {
    return new Description(
        FileFormat.PARQUET,
        List.of("parquet", "parq", "pq"),
        "PAR1",
        List.of("truncate_nanoseconds"),
        Set.of());
  }

  @Override
  public TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    return ParquetSampler.sampleFiles(
        store, Samples.selectEvenly(files, options.getSampleFileCount(SAMPLE_FILE_COUNT)), options);
  }

  @Override
  public FileReader openFile(FileRequest request, ScanMemory memory) {
    return new ParquetReader(request, memory);
  }
}
