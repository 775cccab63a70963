package io.lineal.format.csv;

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
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** CSV files. */
public final class CsvProvider implements FormatProvider {
  private static final List<String> CSV_NAMES =
      List.of(
          "delimiter",
          "quote",
          "escape",
          "header",
          "skip_rows",
          "trim",
          "trailing_delimiter",
          "null_value",
          "decimal_separator",
          "skip_empty_rows",
          "check_rows",
          "multi_line");

  @Override
  public Description getDescription() {
    return new Description(
        FileFormat.CSV,
        List.of("csv", "tsv"),
        null,
        Stream.concat(ReadOptions.TYPED_TEXT_NAMES.stream(), CSV_NAMES.stream()).toList(),
        Set.of(Capability.EMPTY_FILES));
  }

  @Override
  public TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    List<InputFile> selected = TextSampling.selectFiles(files, options);
    if (options.followsSpark()) {
      // Spark takes the columns from the largest file, so that is the first.
      Stream<InputFile> largest =
          files.stream().max(Comparator.comparingLong(InputFile::size)).stream();
      selected = Stream.concat(largest, selected.stream()).distinct().toList();
    }
    return CsvSampler.sampleFiles(store, selected, options);
  }

  @Override
  public FileReader openFile(FileRequest request, ScanMemory memory) {
    return TolerantReader.open(request, CsvReader::open);
  }
}
