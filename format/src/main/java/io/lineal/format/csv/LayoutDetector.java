package io.lineal.format.csv;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.SchemaGuesses.LayoutGuess;
import io.lineal.format.csv.HeaderRule.RowKind;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.text.ByteSearch;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds a CSV file's dialect and header from its first window, so every batch finds the same. */
final class LayoutDetector {
  static final ByteSearch LINE_ENDS = ByteSearch.createWithLineFeed('\r', '\r');

  private final TextInput input;
  private final ReadOptions options;
  private final CsvPreview preview;
  private final HeaderRule rule;

  /** {@code input} must be at its start. */
  LayoutDetector(TextInput input, ReadOptions options) {
    this.input = input;
    this.options = options;
    checkFirstCharacter();
    int skippedRowCount = Objects.requireNonNullElse(options.findSkippedRowCount(), 0);
    for (int i = 0; i < skippedRowCount && input.getPosition() < input.getLimit(); i++) {
      input.skipLine(LINE_ENDS);
    }
    preview = new DialectDetector(input, options).detectDialect(readDelimiter());
    rule = new HeaderRule(preview, options);
    // A syntax error explains more than the header that it may hide.
    if (preview.getRows().size() < 2 && preview.getLastResult() < 0) {
      throw CsvRecords.createQuoteError(input, preview.getTokenizer(), preview.getLastResult());
    }
  }

  /**
   * Returns the value for {@link ReadOptions#DETECTED_HEADER} that this file proves, or null if it
   * has no rows or an ambiguous first row.
   */
  @Nullable String detectHeader() {
    return switch (preview.getRows().isEmpty() ? RowKind.AMBIGUOUS : rule.classifyFirstRow()) {
      case HEADER -> joinNames();
      case DATA -> "";
      case AMBIGUOUS -> null;
    };
  }

  /** Returns whether the file's values are trimmed, or null if it has no delimiter. */
  @Nullable Boolean detectTrim() {
    return preview.getColumnCount() > 1 ? preview.getDialect().trims() : null;
  }

  /** Returns the cells of the file's first two rows. */
  List<List<String>> listFirstRows() {
    return preview.getRows().stream().limit(2).map(preview::decodeCells).toList();
  }

  /** Returns for the first rows of data whether they end with an empty field beyond the columns. */
  List<Boolean> listTrailingFields(boolean hasHeader, int columnCount) {
    return preview.getRows().stream()
        .skip(hasHeader ? 1 : 0)
        .limit(TableRules.TRAILING_DELIMITER_ROW_COUNT)
        .map(row -> row.fieldCount() > columnCount && preview.decodeCells(row).getLast().isEmpty())
        .toList();
  }

  /**
   * Leaves the input at the first row of data.
   *
   * @param tableColumnCount the number of columns in a file without a header; 0 if it is unknown
   */
  CsvLayout readLayout(int tableColumnCount) {
    CsvDialect dialect = preview.getDialect();
    boolean isTrailingDelimiterSet = options.getFlag("trailing_delimiter", false);
    if (preview.getRows().isEmpty()) {
      // Blank rows may be rows of NULLs.
      int columnCount = options.getFlag("header", false) ? 0 : tableColumnCount;
      List<String> names = createNames(Collections.nCopies(columnCount, ""), false);
      return new CsvLayout(dialect, false, names, isTrailingDelimiterSet, false, input.getOffset());
    }
    boolean hasHeader = resolveHeader();
    checkTrim();
    CsvPreview.Row first = preview.getRows().getFirst();
    List<String> cells = preview.decodeCells(first);
    if (!hasHeader && tableColumnCount > 0) {
      cells = Collections.nCopies(tableColumnCount, "");
    } else if (isTrailingDelimiterSet && cells.size() > 1 && cells.getLast().isEmpty()) {
      cells = cells.subList(0, cells.size() - 1);
    }
    List<String> names = createNames(cells, hasHeader);
    // Until the table's rule is detected, and in the plans of earlier releases, the file decides.
    boolean hasTrailingDelimiter =
        options.getFlag(
            "trailing_delimiter",
            listTrailingFields(hasHeader, names.size()).equals(List.of(true, true)));
    // Many programs write tabs and bars without any quoting; one that quotes every field does not.
    boolean mayHaveLiteralQuotes =
        (dialect.delimiter() == '\t' || dialect.delimiter() == '|')
            && options.findCharacter("quote") == null
            && IntStream.range(first.firstField(), first.firstField() + first.fieldCount())
                .anyMatch(field -> preview.getTokenizer().getKind(field) == CsvTokenizer.UNQUOTED);
    input.consumeText(hasHeader ? first.end() : input.getPosition());
    return new CsvLayout(
        dialect, hasHeader, names, hasTrailingDelimiter, mayHaveLiteralQuotes, input.getOffset());
  }

  private void checkTrim() {
    Boolean expected = options.findFlag(ReadOptions.DETECTED_TRIM);
    Boolean actual = detectTrim();
    if (expected != null && actual != null && !expected.equals(actual)) {
      throw createRowError(
          0,
          "starts a file that %s a space after every delimiter, unlike the table's other files. Set the option trim=true or trim=false"
              .formatted(actual ? "has" : "does not have"));
    }
  }

  /** Returns what the file's layout assumes; null if an option or the schema confirms all of it. */
  @Nullable LayoutGuess findGuess(boolean hasHeader) {
    if (options.hasDeclaredSchema() || preview.getRows().isEmpty()) {
      return null;
    }
    CsvPreview.Row row = preview.getRows().getFirst();
    String text = TextInput.quoteText(input.getBytes(), row.start(), row.end() - 1);
    String uri = input.getFile().getUri();
    if (preview.hasTitle()) {
      return new LayoutGuess(
          new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              "The lines above the row %s of %s can be a title or data, and the script names no column that confirms the title. Set the option skip_rows to their number and header=true, or set skip_rows=0"
                  .formatted(text, uri)),
          false);
    }
    return options.findDetectedHeader() == null
        ? null
        : new LayoutGuess(
            new LinealException(
                ErrorCode.INVALID_ARGUMENT,
                "The row %s of %s can be a header or data, and the script names no column that confirms either. It looks like %s: if so, append ?header=%s to the table's path; otherwise ?header=%s"
                    .formatted(text, uri, hasHeader ? "a header" : "data", hasHeader, !hasHeader)),
            true);
  }

  /** Call it only for a file with a header. */
  void checkSecondRow() {
    if (rule.hasSecondRowOfNamesOrUnits()) {
      throw createRowError(
          1,
          "below the header looks like names or units. %s. If it is the header, set skip_rows"
              .formatted(RowChecker.REMEDY));
    }
  }

  private boolean resolveHeader() {
    if (preview.hasTitle()
        && (rule.classifyFirstRow() != RowKind.HEADER || preview.mayTitleBeData())) {
      throw createRowError(
          0,
          "follows lines that can be a title or data. Set the option skip_rows, delimiter or header=false");
    }
    Boolean header = options.findFlag("header");
    String detected = options.findDetectedHeader();
    if (header != null && detected == null) {
      return header;
    }
    // Without a declared schema, another file settles an ambiguous first row.
    boolean comparesNames = detected != null && !options.hasDeclaredSchema();
    if (comparesNames && Objects.equals(detected, joinNames())) {
      return true;
    }
    RowKind kind = rule.classifyFirstRow();
    if (kind == RowKind.AMBIGUOUS && !comparesNames) {
      throw new AmbiguousHeaderException(
          createRowError(
              0,
              "can be a header or data. Set the option header=true or header=false, and skip_rows for a title"),
          joinNames());
    }
    boolean isHeader = kind == RowKind.HEADER;
    if (header != null && (isHeader != header || (comparesNames && header))) {
      throw createRowError(
          0,
          "%s. Give every file the same header, or set the option header=true or header=false"
              .formatted(
                  header
                      ? "differs from the header of the table's other files"
                      : "looks like a header, which the table's other files lack"));
    }
    return isHeader;
  }

  /** Returns the first row in a form that ignores column order and letter case. */
  private String joinNames() {
    return preview.decodeCells(preview.getRows().getFirst()).stream()
        .filter(cell -> !cell.isEmpty())
        .map(cell -> cell.toLowerCase(Locale.ROOT))
        .sorted()
        .collect(Collectors.joining(",", "[", "]"));
  }

  /** ASCII text in UTF-16 without a byte order mark is also valid UTF-8. */
  private void checkFirstCharacter() {
    int start = input.getPosition();
    for (int i = start; i < Math.min(start + 2, input.getLimit()); i++) {
      if (input.getBytes()[i] == 0) {
        throw input.createError(
            i,
            "the text starts with a zero byte. Name its character set with the option encoding, such as UTF-16LE or UTF-16BE");
      }
    }
  }

  /**
   * Returns the declared delimiter, or the one in the line {@code sep=;} that Excel understands.
   */
  private @Nullable Byte readDelimiter() {
    Byte declared = options.findCharacter("delimiter");
    int length = Math.min("sep=;\n".length(), input.getLimit() - input.getPosition());
    String start =
        new String(input.getBytes(), input.getPosition(), length, StandardCharsets.ISO_8859_1);
    if (!start.matches("sep=[\\p{ASCII}&&[^\r\n]][\r\n]")) {
      return declared;
    }
    input.skipLine(LINE_ENDS);
    return Objects.requireNonNullElse(declared, (byte) start.charAt(4));
  }

  private List<String> createNames(List<String> cells, boolean isHeader) {
    List<String> names =
        IntStream.range(0, cells.size())
            .mapToObj(
                i ->
                    isHeader && !cells.get(i).isEmpty()
                        ? cells.get(i)
                        : CsvLayout.createDefaultName(i))
            .toList();
    String duplicate = FieldNames.findDuplicate(names);
    if (duplicate != null && !options.hasDeclaredSchema()) {
      throw createRowError(
          0,
          "has the name '%s' twice. Rename a column, declare the option schema, or set header=false if the row is data"
              .formatted(duplicate));
    }
    return names;
  }

  private LinealException createRowError(int index, String reason) {
    CsvPreview.Row row = preview.getRows().get(index);
    return input.createError(
        row.start(),
        "the row %s %s"
            .formatted(TextInput.quoteText(input.getBytes(), row.start(), row.end() - 1), reason));
  }
}
