package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.FileFormat;
import io.lineal.core.table.InputFile;
import io.lineal.format.FileSample;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Determines the format of a table of plain files. */
final class FormatDetector {
  private static final byte[] PARQUET_MAGIC = {'P', 'A', 'R', '1'};

  private FormatDetector() {}

  /** {@code option} is the table option {@code format}, or null to use the file names. */
  static FileFormat detectFormat(Store store, List<InputFile> files, @Nullable String option) {
    if (option != null) {
      FileFormat format = FileSample.detectFormat("." + option);
      if (format == null) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Table option format=%s is invalid; use parquet, csv or json".formatted(option));
      }
      return format;
    }
    Map<FileFormat, String> examplesByFormat = new EnumMap<>(FileFormat.class);
    Set<String> suffixes = new HashSet<>();
    for (InputFile file : files) {
      FileFormat format =
          suffixes.add(getLastTwoExtensions(file.uri()))
              ? FileSample.detectFormat(file.uri())
              : null;
      if (format != null) {
        examplesByFormat.putIfAbsent(format, file.uri());
      }
    }
    if (examplesByFormat.size() > 1) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The files of one table have different formats, such as %s; select some with a glob like DIRECTORY/*.parquet"
              .formatted(examplesByFormat.values()));
    }
    if (examplesByFormat.isEmpty() && !hasParquetMagic(store, files.getFirst())) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The name of %s does not tell its format; append ?format=csv or ?format=json to the table's path"
              .formatted(files.getFirst().uri()));
    }
    return examplesByFormat.keySet().stream().findFirst().orElse(FileFormat.PARQUET);
  }

  private static String getLastTwoExtensions(String uri) {
    String name = Uris.getFileName(uri);
    int lastIndex = name.lastIndexOf('.');
    int previousIndex = name.lastIndexOf('.', lastIndex - 1);
    return name.substring(Math.max(0, previousIndex < 0 ? lastIndex : previousIndex));
  }

  /** Hive names its Parquet files without an extension. */
  private static boolean hasParquetMagic(Store store, InputFile file) {
    if (file.size() < PARQUET_MAGIC.length) {
      return false;
    }
    ByteBuffer header = ByteBuffer.allocate(PARQUET_MAGIC.length);
    store.readRange(file.uri(), file.version(), 0, header);
    return Arrays.equals(header.array(), PARQUET_MAGIC);
  }
}
