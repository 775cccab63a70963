package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.format.FileFormats;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Determines the format of a table of plain files, and checks the names of those listed later. */
final class FormatDetector {
  private static final int MAGIC_BYTES = 4;

  /** The suffixes of files that are being written, and of backup copies. */
  private static final List<String> TEMPORARY_SUFFIXES =
      List.of(
          ".tmp",
          ".temp",
          ".part",
          ".partial",
          ".filepart",
          ".crdownload",
          ".inprogress",
          ".bak",
          "~");

  private final @Nullable String option;
  private final Set<String> suffixes = new HashSet<>();
  private final Map<FileFormat, String> examplesByFormat = new LinkedHashMap<>();
  private final List<String> unrecognizedUris = new ArrayList<>();
  private @Nullable String temporaryUri;
  private boolean hasFinishedFile;
  private boolean allowsAnyExtension;

  /** {@code option} is the table option {@code format}, or null to use the file names. */
  FormatDetector(@Nullable String option) {
    this.option = option;
  }

  void addName(String uri) {
    if (!isTemporary(uri)) {
      hasFinishedFile = true;
    } else if (temporaryUri == null) {
      temporaryUri = uri;
    }
    if (option == null && suffixes.add(getLastTwoExtensions(uri))) {
      FileFormat format = FileFormats.findByExtension(uri);
      if (format != null) {
        examplesByFormat.putIfAbsent(format, uri);
      } else if (Uris.getFileName(uri).contains(".")) {
        unrecognizedUris.add(uri);
      }
    }
  }

  /** Decides by the names that were added so far, which include that of {@code firstFile}. */
  FileFormat detectFormat(Store store, InputFile firstFile) {
    checkNames();
    if (option != null) {
      FileFormat format = FileFormats.findByExtension("." + option);
      if (format == null) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Table option format=%s is an unsupported format; use one of %s"
                .formatted(option, String.join(", ", FileFormats.listOptionValues())));
      }
      return format;
    }
    if (examplesByFormat.isEmpty()) {
      FileFormat format = findFormatByMagic(store, firstFile);
      if (format == null) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "The name of %s does not tell its format; append ?format=csv or ?format=json to the table's path"
                .formatted(firstFile.uri()));
      }
      examplesByFormat.put(format, firstFile.uri());
      allowsAnyExtension = true;
    }
    return examplesByFormat.keySet().iterator().next();
  }

  /** Throws if the names so far do not fit into one table. */
  void checkNames() {
    // Reading such a file may repeat rows, and skipping it may lose some.
    if (temporaryUri != null && hasFinishedFile) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s has the name of an unfinished file or a backup copy. Rename it, or exclude it with a glob"
              .formatted(temporaryUri));
    }
    if (examplesByFormat.size() > 1) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The files of one table have different formats, such as %s; select some with a glob like DIRECTORY/*.parquet"
              .formatted(examplesByFormat.values()));
    }
    if (!allowsAnyExtension && !examplesByFormat.isEmpty() && !unrecognizedUris.isEmpty()) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s lacks the extension of the table's other files, such as %s. Exclude it with a glob, or set the option format to read it too"
              .formatted(unrecognizedUris.getFirst(), examplesByFormat.values()));
    }
  }

  private static boolean isTemporary(String uri) {
    for (String suffix : TEMPORARY_SUFFIXES) {
      if (uri.endsWith(suffix)) {
        return true;
      }
    }
    return false;
  }

  private static String getLastTwoExtensions(String uri) {
    String name = Uris.getFileName(uri);
    int lastIndex = name.lastIndexOf('.');
    int previousIndex = name.lastIndexOf('.', lastIndex - 1);
    return name.substring(Math.max(0, previousIndex < 0 ? lastIndex : previousIndex));
  }

  /** Hive names its files without an extension. Throws for the magic of an unsupported format. */
  private static @Nullable FileFormat findFormatByMagic(Store store, InputFile file) {
    if (file.size() < MAGIC_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(MAGIC_BYTES);
    store.readRange(file.uri(), file.version(), 0, header);
    String start = new String(header.array(), StandardCharsets.ISO_8859_1);
    if (start.startsWith("ORC")) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s has the unsupported format ORC; convert it to Parquet, Avro, CSV or JSON Lines"
              .formatted(file.uri()));
    }
    return FileFormats.findByMagic(start);
  }
}
