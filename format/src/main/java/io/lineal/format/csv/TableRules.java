package io.lineal.format.csv;

import io.lineal.core.table.InputFile;
import io.lineal.core.type.Field;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.ParallelReads;
import io.lineal.format.text.TextInput;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What all files of a CSV table must have in common, from the first rows of a sample of them.
 *
 * @param options the user's options and the detected ones, against which each file is checked
 * @param columnCount the number of columns in a file without a header; 0 if it is unknown
 */
record TableRules(ReadOptions options, int columnCount) {
  /** One row with an extra field may have an unquoted delimiter in a value. */
  static final int TRAILING_DELIMITER_ROW_COUNT = 2;

  /**
   * @param trims null if the file has no delimiter
   * @param trailingFields for the first rows of data, whether they end with an extra, empty field
   */
  private record FileStart(
      String uri,
      CsvLayout layout,
      @Nullable Boolean trims,
      List<Boolean> trailingFields,
      List<List<String>> firstRows) {}

  static TableRules detectRules(Store store, List<InputFile> files, ReadOptions userOptions) {
    Map<String, String> values = new TreeMap<>(userOptions.values());
    if (userOptions.findFlag("header") == null) {
      values.putAll(detectHeader(store, files, userOptions));
    }
    ReadOptions options = new ReadOptions(new TreeMap<>(values));
    List<Field> declared = options.findSchema();
    int declaredCount = declared == null ? 0 : declared.size();
    List<FileStart> starts =
        ParallelReads.readFiles(store, files, file -> readStart(file, options, declaredCount))
            .stream()
            .filter(start -> !start.layout().names().isEmpty())
            .toList();
    List<Boolean> trailingFields =
        starts.stream()
            .flatMap(start -> start.trailingFields().stream())
            .limit(TRAILING_DELIMITER_ROW_COUNT)
            .toList();
    values.putIfAbsent(
        "trailing_delimiter",
        Boolean.toString(
            trailingFields.size() == TRAILING_DELIMITER_ROW_COUNT
                && !trailingFields.contains(false)));
    starts.stream()
        .map(FileStart::trims)
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(trims -> values.put(ReadOptions.DETECTED_TRIM, trims.toString()));
    if (starts.isEmpty()) {
      return new TableRules(new ReadOptions(values), declaredCount);
    }
    FileStart first = starts.getFirst();
    List<String> commonRow = findCommonFirstRow(starts);
    if (declared == null && "".equals(options.findDetectedHeader()) && commonRow != null) {
      values.put(
          ReadOptions.HEADER_ERROR,
          "The row %s starts %s and every other sampled file, so it can be a header or data. Set the option header=true or header=false"
              .formatted(commonRow, first.uri()));
    }
    if (declared != null && first.layout().hasHeader()) {
      List<List<String>> headers = starts.stream().map(start -> start.layout().names()).toList();
      values.put(
          ReadOptions.POSITIONAL_HEADER,
          ColumnMatcher.detectPositionalHeader(first.uri(), headers, declared));
    }
    return new TableRules(new ReadOptions(values), first.layout().names().size());
  }

  /** The first file that is unambiguous decides, and each other file must agree when it is read. */
  private static Map<String, String> detectHeader(
      Store store, List<InputFile> files, ReadOptions options) {
    for (InputFile file : files) {
      try (TextInput input = new TextInput(new PinnedFile(store, file), options)) {
        String header = new LayoutDetector(input, options).detectHeader();
        if (header != null) {
          return Map.of(
              "header", Boolean.toString(!header.isEmpty()), ReadOptions.DETECTED_HEADER, header);
        }
      }
    }
    return Map.of();
  }

  private static FileStart readStart(PinnedFile file, ReadOptions options, int declaredCount) {
    try (TextInput input = new TextInput(file, options)) {
      LayoutDetector detector = new LayoutDetector(input, options);
      CsvLayout layout = detector.readLayout(declaredCount);
      return new FileStart(
          file.getUri(),
          layout,
          detector.detectTrim(),
          detector.listTrailingFields(layout.hasHeader(), layout.names().size()),
          detector.listFirstRows());
    }
  }

  /** Returns the first row of all files; null if they have different ones, or can be copies. */
  private static @Nullable List<String> findCommonFirstRow(List<FileStart> starts) {
    List<List<List<String>>> distinctStarts =
        starts.stream()
            .map(FileStart::firstRows)
            .filter(rows -> !rows.isEmpty())
            .distinct()
            .toList();
    List<List<String>> firstRows = distinctStarts.stream().map(List::getFirst).distinct().toList();
    return distinctStarts.size() > 1 && firstRows.size() == 1 ? firstRows.getFirst() : null;
  }
}
