package io.lineal.format.csv;

import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvDialect;
import io.lineal.format.text.TextInput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The first rows of a file under one dialect. Blank rows and the title are left out. */
final class CsvPreview {
  static final int MAX_TITLE_ROW_COUNT = 20;

  /** A range of the window, and the indexes of its fields in the tokenizer. */
  record Row(int start, int end, int firstField, int fieldCount, boolean followsBlankRow) {}

  private final CsvDialect dialect;
  private final CsvTokenizer tokenizer;
  private final byte[] bytes;
  private final List<Row> rows = new ArrayList<>();
  private final List<Row> titleRows;

  /** The tokenizer's result for the record after {@code rows}; negative if it did not parse. */
  private int lastResult;

  private final int unparsedByteCount;
  private final int parsedRowCount;

  /**
   * Parses the window of {@code input} from its position. If the input tolerates malformed rows, it
   * omits them, except for a first row that {@code mayHaveHeader}.
   */
  CsvPreview(
      TextInput input,
      CsvDialect dialect,
      int maxRowCount,
      boolean skipsTitle,
      boolean mayHaveHeader) {
    this.dialect = dialect;
    tokenizer = new CsvTokenizer(dialect);
    bytes = input.getBytes();
    boolean followsBlankRow = false;
    int start = input.getPosition();
    while (start < input.getLimit() && rows.size() < maxRowCount) {
      int firstField = tokenizer.getFieldCount();
      lastResult =
          input.toleratesMalformedRows() && !(mayHaveHeader && rows.isEmpty())
              ? tokenizer.parseLine(bytes, start, input.getLimit())
              : tokenizer.parseRecord(bytes, start, input.getLimit());
      if (lastResult < 0) {
        tokenizer.truncateFields(firstField);
        break;
      } else if (tokenizer.hasQuoteError()) {
        tokenizer.truncateFields(firstField);
      } else if (tokenizer.areBlank(bytes, firstField)) {
        tokenizer.truncateFields(firstField);
        followsBlankRow = true;
      } else {
        int fieldCount = tokenizer.getFieldCount() - firstField;
        rows.add(new Row(start, lastResult, firstField, fieldCount, followsBlankRow));
        followsBlankRow = false;
      }
      start = lastResult;
    }
    unparsedByteCount = input.getLimit() - start;
    int titleRowCount = skipsTitle ? countTitleRows() : 0;
    titleRows = List.copyOf(rows.subList(0, titleRowCount));
    rows.subList(0, titleRowCount).clear();
    parsedRowCount = rows.size();
    if (input.toleratesMalformedRows() && !rows.isEmpty()) {
      int fieldCount = findCommonFieldCount();
      rows.subList(mayHaveHeader ? 1 : 0, rows.size())
          .removeIf(row -> row.fieldCount() != fieldCount);
    }
  }

  /** Returns the most frequent number of fields; the larger one of a tie, as rows get truncated. */
  private int findCommonFieldCount() {
    return Collections.max(
            rows.stream()
                .collect(Collectors.groupingBy(Row::fieldCount, Collectors.counting()))
                .entrySet(),
            Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
        .getKey();
  }

  /** Returns the number of rows, including those omitted for their number of fields. */
  int getParsedRowCount() {
    return parsedRowCount;
  }

  CsvDialect getDialect() {
    return dialect;
  }

  CsvTokenizer getTokenizer() {
    return tokenizer;
  }

  List<Row> getRows() {
    return rows;
  }

  boolean hasTitle() {
    return !titleRows.isEmpty();
  }

  /**
   * Returns whether the title can be rows of a narrower table: a line other than a comment has a
   * typed value or a name of the header, or has several values and is not the first.
   */
  boolean mayTitleBeData() {
    List<String> names = decodeCells(rows.getFirst());
    for (Row row : titleRows) {
      boolean isRow =
          (countUsedFields(row) > 1 && !row.equals(titleRows.getFirst()))
              || decodeCells(row).stream()
                  .filter(cell -> !cell.isEmpty())
                  .anyMatch(
                      cell ->
                          HeaderRule.isTyped(cell)
                              || names.stream().anyMatch(cell::equalsIgnoreCase));
      if (isRow && !decodeCell(row, 0).startsWith("#")) {
        return true;
      }
    }
    return false;
  }

  /** A syntax error explains more than the header that it may hide. */
  void checkFirstRows(TextInput input) {
    if (rows.size() < 2 && lastResult < 0) {
      throw CsvRecords.createQuoteError(input, tokenizer, lastResult);
    }
  }

  LinealException createRowError(TextInput input, int rowIndex, String reason) {
    Row row = rows.get(rowIndex);
    return input.createError(
        row.start(),
        "the row %s %s".formatted(TextInput.quoteText(bytes, row.start(), row.end() - 1), reason));
  }

  int getLastResult() {
    return lastResult;
  }

  /** Returns the size of the record that extends past the window; 0 if there is none. */
  int getIncompleteByteCount() {
    return lastResult == CsvTokenizer.INCOMPLETE ? unparsedByteCount : 0;
  }

  int getColumnCount() {
    return rows.isEmpty() ? 0 : rows.getFirst().fieldCount();
  }

  /** Returns a value without surrounding white space; empty if the row is too short. */
  String decodeCell(Row row, int column) {
    return column < row.fieldCount() ? tokenizer.decodeCell(bytes, row.firstField() + column) : "";
  }

  List<String> decodeCells(Row row) {
    return CsvTokenizer.decodeRow(row.fieldCount(), i -> decodeCell(row, i));
  }

  /** Returns the number of leading rows that fit the first row's columns. */
  int countRegularRows() {
    int count = getColumnCount();
    return (int)
        rows.stream()
            .takeWhile(row -> row.fieldCount() >= count && countUsedFields(row) <= count)
            .count();
  }

  /**
   * Returns whether the first row has a value after a delimiter, and a space precedes each such
   * value. Quoted values below the first row need none, because trimming does not change them.
   */
  boolean hasSpacesAfterDelimiters() {
    return !rows.isEmpty()
        && countUsedFields(rows.getFirst()) > 1
        && rows.stream().allMatch(this::hasSpacesAfterDelimiters);
  }

  /** Returns false if a quoted value has a quote or escape character that is not escaped by it. */
  boolean usesEscapeThroughout() {
    for (int field = 0; field < tokenizer.getFieldCount(); field++) {
      int end = tokenizer.getKind(field) == CsvTokenizer.UNQUOTED ? 0 : tokenizer.getEnd(field);
      for (int i = tokenizer.getStart(field); i < end; i++) {
        if (bytes[i] == dialect.escape() && tokenizer.isEscape(bytes, i)) {
          i++;
        } else if (bytes[i] == dialect.escape() || bytes[i] == dialect.quote()) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean hasSpacesAfterDelimiters(Row row) {
    return IntStream.range(row.firstField() + 1, row.firstField() + countUsedFields(row))
        .filter(field -> tokenizer.getStart(field) < tokenizer.getEnd(field))
        .allMatch(
            field ->
                tokenizer.getKind(field) == CsvTokenizer.UNQUOTED
                    ? bytes[tokenizer.getStart(field) - 1] == ' '
                    : !row.equals(rows.getFirst()) || bytes[tokenizer.getStart(field) - 2] == ' ');
  }

  /** Returns the number of fields up to the last one that is not empty. */
  private int countUsedFields(Row row) {
    int count = row.fieldCount();
    while (count > 0 && tokenizer.areBlank(bytes, row.firstField() + count - 1, 1)) {
      count--;
    }
    return count;
  }

  /**
   * A title row is narrower than the table, or has text in its first field alone, because a
   * spreadsheet pads it. Data can look the same, so a title must also be set apart: by a blank row,
   * by a leading {@code #}, or by having no delimiter.
   */
  private int countTitleRows() {
    List<Row> candidates = rows.subList(0, Math.min(rows.size(), MAX_TITLE_ROW_COUNT));
    int width = candidates.stream().mapToInt(this::countUsedFields).max().orElse(0);
    List<Row> titles =
        candidates.stream()
            .takeWhile(
                row ->
                    row.fieldCount() < width
                        || (countUsedFields(row) == 1 && HeaderRule.isName(decodeCell(row, 0))))
            .toList();
    int count = titles.size();
    boolean precedesTable =
        width > 1
            && count + 1 < candidates.size()
            && rows.get(count).fieldCount() == rows.get(count + 1).fieldCount();
    return precedesTable
            && (rows.get(count).followsBlankRow()
                || titles.stream()
                    .allMatch(row -> row.fieldCount() == 1 || decodeCell(row, 0).startsWith("#")))
        ? count
        : 0;
  }
}
