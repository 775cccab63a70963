package io.lineal.format.csv;

import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.InputFile;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ParallelReads;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The layout of CSV files in Spark, which detects nothing. The header is a file's first record that
 * is not blank, and the fields of all files match the columns by position.
 */
final class SparkLayout {
  /** The fields of a record, and the index of the window after it; no fields at the file's end. */
  private record Row(List<String> cells, int end) {}

  private final TextInput input;
  private final CsvLayout layout;
  private final ReadOptions options;

  /** {@code input} must be at its start. */
  SparkLayout(TextInput input, CsvLayout layout, ReadOptions options) {
    this.input = input;
    this.layout = layout;
    this.options = options;
    FilePrefix.skipPrefix(input, options);
  }

  /** Without a declared schema, the first of {@code files} that has a row names the columns. */
  static CsvLayout createLayout(Store store, List<InputFile> files, ReadOptions options) {
    CsvLayout stated = LayoutDetector.createDefaultLayout(options, 0);
    List<Field> declared = options.findSchema();
    List<String> names =
        declared != null
            ? declared.stream().map(Field::name).toList()
            : files.stream()
                .map(
                    file ->
                        ParallelReads.readFiles(
                                store, List.of(file), pinned -> readNames(pinned, stated, options))
                            .getFirst())
                .filter(candidate -> !candidate.isEmpty())
                .findFirst()
                .orElse(List.of());
    return new CsvLayout(
        stated.dialect(),
        false,
        stated.hasHeader(),
        stated.hasTrailingDelimiter(),
        names.size(),
        null,
        names);
  }

  private static List<String> readNames(PinnedFile file, CsvLayout layout, ReadOptions options) {
    try (TextInput input = new TextInput(file, options)) {
      SparkLayout reader = new SparkLayout(input, layout, options);
      List<String> cells = reader.peekRow().cells();
      FileLayout.checkInferredWidth(file.getUri(), cells.size());
      return layout.hasHeader()
          ? reader.requireUniqueNames(reader.createNames(cells))
          : FileLayout.createDefaultNames(cells.size());
    }
  }

  /** A generated name can equal another, as for the header {@code ,_c0} or {@code q,q,q1}. */
  private List<String> requireUniqueNames(List<String> names) {
    Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names) {
      if (!seen.add(name)) {
        throw input.createError(
            input.getPosition(),
            "the name '%s', which an empty or repeated name of the header gets, is also that of another column. Declare a schema"
                .formatted(name));
      }
    }
    return names;
  }

  /**
   * Leaves the input at the first row of data. The result has the table's names for the fields.
   *
   * @param readsAllColumns in Spark, only then is a row with another number of fields malformed
   */
  FileLayout readHeader(boolean readsAllColumns) {
    List<String> names = Objects.requireNonNull(layout.positionalHeader());
    List<String> headerNames = names;
    int headerFieldCount = names.size();
    if (layout.hasHeader()) {
      Row header = peekRow();
      List<String> storedNames = createNames(header.cells());
      headerFieldCount = storedNames.size();
      if (!options.hasDeclaredSchema()) {
        headerNames = storedNames;
        checkOrder(headerNames, names);
      }
      input.consumeText(header.end());
    }
    long dataOffset = input.getOffset();
    // The file may be from before or after a column was appended.
    List<String> allNames =
        Stream.concat(names.stream(), headerNames.stream().skip(names.size())).toList();
    Set<Integer> fieldCounts = Set.of();
    if (input.toleratesMalformedRows()) {
      if (!readsAllColumns && !layout.hasTrailingDelimiter()) {
        fieldCounts = Set.copyOf(List.of(names.size(), headerFieldCount));
        names = allNames;
      }
    } else if (headerNames.size() != names.size()
        && peekRow().cells().size() == headerNames.size()) {
      names = allNames.subList(0, headerNames.size());
    } else if (!layout.hasTrailingDelimiter()) {
      names = selectNames(names, peekRow().cells().size());
    }
    return new FileLayout(
        layout.dialect(),
        layout.hasHeader(),
        names,
        layout.hasTrailingDelimiter(),
        false,
        dataOffset,
        fieldCounts);
  }

  /**
   * Spark's default mode reads a file that lacks the last columns, or that also stores the declared
   * partition columns after them. A single field more likely means another delimiter.
   */
  private List<String> selectNames(List<String> names, int fieldCount) {
    List<String> allNames =
        Stream.concat(
                names.stream(),
                Objects.requireNonNullElse(options.findDeclaredSchema(), List.<Field>of()).stream()
                    .filter(options::isMovedLast)
                    .map(Field::name))
            .toList();
    return fieldCount > 1 && fieldCount <= allNames.size()
        ? allNames.subList(0, fieldCount)
        : names;
  }

  /** Spark would mix the values of two columns, with only a warning in its log. */
  private void checkOrder(List<String> header, List<String> names) {
    for (int index = 0; index < header.size(); index++) {
      String name = header.get(index);
      boolean isMoved =
          (index >= names.size() || !names.get(index).equalsIgnoreCase(name))
              && names.stream().anyMatch(name::equalsIgnoreCase);
      if (isMoved) {
        throw input.createError(
            input.getPosition(),
            "the header %s has '%s' at another index than the table's columns %s, which match by position. Declare a schema to accept that, or set the option conventions=lineal to match by name"
                .formatted(header, name, names));
      }
    }
  }

  /** A name keeps its spaces. An empty one is {@code _cN}, and a repeated one gets its index. */
  private List<String> createNames(List<String> cells) {
    String nullValue = options.values().get("null_value");
    boolean omitsLast =
        layout.hasTrailingDelimiter() && !cells.isEmpty() && cells.getLast().isEmpty();
    Map<String, Integer> counts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    cells.forEach(cell -> counts.merge(cell, 1, Integer::sum));
    return IntStream.range(0, cells.size() - (omitsLast ? 1 : 0))
        .mapToObj(
            index -> {
              String cell = cells.get(index);
              if (cell.isEmpty() || cell.equals(nullValue)) {
                return FileLayout.createDefaultName(index);
              }
              return counts.getOrDefault(cell, 0) > 1 ? cell + index : cell;
            })
        .toList();
  }

  /** Returns the next record that is not blank, and consumes nothing. */
  private Row peekRow() {
    CsvTokenizer tokenizer = new CsvTokenizer(layout.dialect(), input);
    boolean isSingleLine = options.hasSingleLineRows();
    int distance = 0;
    while (true) {
      byte[] bytes = input.getBytes();
      int start = input.getPosition() + distance;
      tokenizer.truncateFields(0);
      int end =
          isSingleLine
              ? tokenizer.parseLine(bytes, start, input.getLimit())
              : tokenizer.parseRecord(bytes, start, input.getLimit());
      if (end == CsvTokenizer.INCOMPLETE && input.readMore()) {
        continue;
      } else if (start >= input.getLimit()) {
        return new Row(List.of(), start);
      } else if (end < 0 || (tokenizer.hasQuoteError() && !input.toleratesMalformedRows())) {
        throw CsvRecords.createQuoteError(
            input, tokenizer, end < 0 ? end : tokenizer.getQuoteError());
      } else if (!CsvRecords.isBlankLine(bytes, start, end)) {
        return new Row(
            CsvTokenizer.decodeRow(tokenizer.getFieldCount(), i -> tokenizer.decodeText(bytes, i)),
            end);
      }
      distance = end - input.getPosition();
    }
  }
}
