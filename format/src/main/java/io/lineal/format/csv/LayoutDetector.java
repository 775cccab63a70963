package io.lineal.format.csv;

import io.lineal.core.error.LinealException;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.text.ByteSearch;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds a CSV file's dialect and header from its first window, so every batch finds the same. */
final class LayoutDetector {
  static final ByteSearch LINE_ENDS = ByteSearch.createWithLineFeed('\r', '\r');

  private static final int MAX_ROW_COUNT = 50;
  static final Pattern TYPED_VALUE =
      Pattern.compile("[+-]?\\.?\\d[\\d.,:/ TZeE+-]*(?<![eE])|(?i:true|false)");

  private static final Pattern SPECIAL_NUMBER = Pattern.compile("(?i)nan|[+-]?inf(?:inity)?");

  private static final Pattern MISSING_VALUE = Pattern.compile("(?i)#?n/?a|none");

  /** Values that are also common as the column names of a pivoted table. */
  private static final Pattern YEAR_OR_DATE = Pattern.compile("(?:19|20)\\d\\d(?:-\\d\\d){0,2}");

  private record Row(int start, int end, List<String> cells, boolean followsBlankRow) {
    boolean hasTypedValue() {
      return cells.stream().anyMatch(TYPED_VALUE.asMatchPredicate());
    }
  }

  private final TextInput input;
  private final ReadOptions options;
  private final @Nullable List<Field> declaredSchema;

  private LayoutDetector(TextInput input, ReadOptions options) {
    this.input = input;
    this.options = options;
    this.declaredSchema = options.findSchema();
  }

  /** Leaves {@code input}, which must be at its start, at the first row of data. */
  static CsvLayout detectLayout(TextInput input, ReadOptions options) {
    return new LayoutDetector(input, options).readLayout();
  }

  private CsvLayout readLayout() {
    checkFirstCharacter();
    Integer skippedRowCount = options.findSkippedRowCount();
    for (int i = 0;
        skippedRowCount != null && i < skippedRowCount && input.getPosition() < input.getLimit();
        i++) {
      skipLine();
    }
    Byte delimiter = readDelimiter();
    DialectDetector.Fit fit = DialectDetector.detectDialect(input, options, delimiter);
    List<Row> rows = readRows(fit.dialect());
    while (rows.isEmpty() && input.readMore()) {
      fit = DialectDetector.detectDialect(input, options, delimiter);
      rows = readRows(fit.dialect());
    }
    if (rows.isEmpty()) {
      return new CsvLayout(fit.dialect(), false, List.of(), false, input.getOffset());
    }
    Boolean header = options.findFlag("header");
    int headerIndex =
        skippedRowCount != null || Boolean.FALSE.equals(header)
            ? 0
            : countTitleRows(rows, fit.fieldCount());
    Row first = rows.get(headerIndex);
    boolean hasHeader =
        header != null ? header : headerIndex > 0 || isHeader(first, rows.subList(1, rows.size()));
    boolean isGuess = header == null || options.getFlag(ReadOptions.DETECTED_HEADER, false);
    if (isGuess && declaredSchema != null) {
      checkHeader(first, hasHeader, declaredSchema);
    }
    CsvDialect dialect = fit.dialect();
    if (hasHeader && first.start() > input.getPosition()) {
      // Spaces after delimiters are detected in the first line, which must not be a title.
      input.consumeText(first.start());
      dialect = DialectDetector.detectDialect(input, options, dialect.delimiter()).dialect();
      first = readRows(dialect).getFirst();
    }
    List<String> names = createNames(first, hasHeader);
    input.consumeText(hasHeader ? first.end() : input.getPosition());
    return new CsvLayout(
        dialect, hasHeader, names, first.cells().getLast().isEmpty(), input.getOffset());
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
    String start =
        new String(
            input.getBytes(),
            input.getPosition(),
            Math.min(6, input.getLimit() - input.getPosition()),
            StandardCharsets.ISO_8859_1);
    if (!start.matches("sep=\\p{ASCII}[\r\n]")
        || start.charAt(4) == '\r'
        || start.charAt(4) == '\n') {
      return declared;
    }
    skipLine();
    return Objects.requireNonNullElse(declared, (byte) start.charAt(4));
  }

  private void skipLine() {
    input.skipLine(LINE_ENDS);
    int position = input.getPosition();
    if (position < input.getLimit()
        && input.getBytes()[position - 1] == '\r'
        && input.getBytes()[position] == '\n') {
      input.consumeText(position + 1);
    }
  }

  /** Returns the first rows that are not blank. */
  private List<Row> readRows(CsvDialect dialect) {
    CsvTokenizer tokenizer = new CsvTokenizer(dialect);
    byte[] bytes = input.getBytes();
    List<Row> rows = new ArrayList<>();
    boolean followsBlankRow = false;
    for (int start = input.getPosition();
        start < input.getLimit() && rows.size() < MAX_ROW_COUNT; ) {
      tokenizer.truncateFields(0);
      int end = tokenizer.parseRecord(bytes, start, input.getLimit());
      if (end < 0) {
        if (rows.isEmpty() && (end == CsvTokenizer.MALFORMED || input.isAtEnd())) {
          throw CsvRecords.createQuoteError(input, tokenizer, end);
        }
        break;
      }
      if (tokenizer.areBlank(bytes, 0)) {
        followsBlankRow |= start > 0 && !(bytes[start] == '\n' && bytes[start - 1] == '\r');
      } else {
        List<String> cells =
            IntStream.range(0, tokenizer.getFieldCount())
                .mapToObj(i -> tokenizer.decodeCell(bytes, i))
                .toList();
        rows.add(new Row(start, end, cells, followsBlankRow));
        followsBlankRow = false;
      }
      start = end;
    }
    return rows;
  }

  /** Rows above the first full one are a title only if that one is evidently a header. */
  private int countTitleRows(List<Row> rows, int fieldCount) {
    int index = 0;
    while (index < rows.size() && !isFull(rows.get(index), fieldCount)) {
      index++;
    }
    if (index == 0
        || index == rows.size()
        || rows.get(index).hasTypedValue()
        || isDeclaredHeader(rows.getFirst())) {
      return 0;
    }
    Row header = rows.get(index);
    boolean isEvident =
        header.followsBlankRow()
            || rows.getFirst().cells().getFirst().startsWith("#")
            || isDeclaredHeader(header)
            || (index + 1 < rows.size()
                && isHeaderBetween(rows.get(index - 1), header, rows.get(index + 1)));
    return isEvident ? index : 0;
  }

  /** The alternative is a row of data with one more field than {@code previous}, its header. */
  private static boolean isHeaderBetween(Row previous, Row row, Row next) {
    List<String> cells = row.cells();
    int lastIndex = cells.size() - 1;
    boolean addsTrailingDelimiter =
        cells.getLast().isEmpty() && previous.cells().size() == lastIndex;
    return !addsTrailingDelimiter
        && !cells.subList(0, lastIndex).contains("")
        && IntStream.range(0, cells.size())
            .anyMatch(i -> isNameOfTypedColumn(row, List.of(next), i));
  }

  /** Returns false for text that stands for a number in a row of data, such as NaN or n/a. */
  static boolean mayBeName(String cell) {
    return !CsvColumn.isNullMarker(cell)
        && !SPECIAL_NUMBER.matcher(cell).matches()
        && !MISSING_VALUE.matcher(cell).matches();
  }

  /**
   * A spreadsheet pads a title to the table's width, while an exported index column has no name.
   */
  private static boolean isFull(Row row, int fieldCount) {
    List<String> cells = row.cells();
    long filledCount = cells.stream().filter(cell -> !cell.isEmpty()).count();
    return cells.size() == fieldCount
        && (2 * filledCount > fieldCount
            || (cells.getFirst().isEmpty() && filledCount == fieldCount - 1));
  }

  private boolean isDeclaredHeader(Row row) {
    return declaredSchema != null
        && row.cells().stream().anyMatch(cell -> FieldNames.findField(declaredSchema, cell) >= 0);
  }

  private boolean isHeader(Row first, List<Row> others) {
    List<String> cells = first.cells();
    if (declaredSchema != null) {
      return isHeaderOfSchema(first, declaredSchema);
    }
    if (!first.hasTypedValue()
        || (!others.isEmpty()
            && IntStream.range(0, cells.size())
                .anyMatch(i -> isNameOfTypedColumn(first, others, i)))) {
      return true;
    }
    List<String> typedCells = cells.stream().filter(TYPED_VALUE.asMatchPredicate()).toList();
    if (typedCells.size() < cells.size()
        && typedCells.stream().allMatch(YEAR_OR_DATE.asMatchPredicate())) {
      throw createAmbiguousHeaderError(first);
    }
    return false;
  }

  /** Declared columns match any row by position, so nothing else would notice a wrong guess. */
  private void checkHeader(Row first, boolean hasHeader, List<Field> schema) {
    if (hasHeader ? !isHeaderOfSchema(first, schema) : hasAllNames(first, schema)) {
      throw input.createError(
          first.start(),
          "%s is expected here, but the row looks like %s. Give every file a header or none, or set the option header=true or header=false"
              .formatted(hasHeader ? "a header" : "data", hasHeader ? "data" : "a header"));
    }
  }

  private static boolean hasAllNames(Row row, List<Field> schema) {
    return schema.stream()
        .allMatch(field -> row.cells().stream().anyMatch(field.name()::equalsIgnoreCase));
  }

  private boolean isHeaderOfSchema(Row row, List<Field> schema) {
    List<String> cells = row.cells();
    if (isDeclaredHeader(row)) {
      if (row.hasTypedValue() && !hasAllNames(row, schema)) {
        throw createAmbiguousHeaderError(row);
      }
      return true;
    }
    return !row.hasTypedValue()
        && IntStream.range(0, Math.min(cells.size(), schema.size()))
            .anyMatch(i -> schema.get(i).type().isNumeric() && mayBeName(cells.get(i)));
  }

  private LinealException createAmbiguousHeaderError(Row row) {
    return input.createError(
        row.start(),
        "the first row can be a header or data, because it has the value '%s'. Set the option header=true or header=false"
            .formatted(
                row.cells().stream()
                    .filter(TYPED_VALUE.asMatchPredicate())
                    .findFirst()
                    .orElseThrow()));
  }

  private static boolean isNameOfTypedColumn(Row first, List<Row> others, int column) {
    String cell = first.cells().get(column);
    return mayBeName(cell)
        && !TYPED_VALUE.matcher(cell).matches()
        && others.stream()
            .allMatch(
                row ->
                    column < row.cells().size()
                        && TYPED_VALUE.matcher(row.cells().get(column)).matches());
  }

  private List<String> createNames(Row row, boolean isHeader) {
    List<String> names =
        IntStream.range(0, row.cells().size())
            .mapToObj(
                i ->
                    isHeader && !row.cells().get(i).isEmpty()
                        ? row.cells().get(i)
                        : CsvLayout.createDefaultName(i))
            .toList();
    String duplicate = FieldNames.findDuplicate(names);
    if (duplicate != null && declaredSchema == null) {
      throw input.createError(
          row.start(),
          "the header has the name '"
              + duplicate
              + "' twice. Rename a column, declare the option schema, or set header=false if the row is data");
    }
    return names;
  }
}
