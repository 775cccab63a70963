package io.lineal.format.scan;

import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.format.schema.TableSample;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Infers the schema of one file format, and reads its files. {@code FileFormats} lists them. */
public interface FormatProvider {
  enum Capability {
    /** A file of 0 bytes has no rows. In other formats it lacks its header, so it is truncated. */
    EMPTY_FILES,

    /** Each row names its own columns, so a row outside the sample can have others. */
    COLUMNS_PER_ROW
  }

  /**
   * How a format is recognized, and what it supports.
   *
   * @param extensions of its files, in lower case; also the values of the option {@code format}
   * @param magic the first bytes of each file in ISO 8859-1, or null if they vary
   * @param optionNames its table options beyond {@link ReadOptions#COMMON_NAMES}. A name that ends
   *     with a dot is a prefix
   */
  record Description(
      FileFormat format,
      List<String> extensions,
      @Nullable String magic,
      List<String> optionNames,
      Set<Capability> capabilities) {}

  Description getDescription();

  /** Selects some of the non-empty {@code files}, and returns their schema and statistics. */
  TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options);

  FileReader openFile(FileRequest request, ScanMemory memory);
}
