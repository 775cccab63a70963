package io.lineal.format.csv;

import io.lineal.core.error.LinealException;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.TextProfile;
import io.lineal.format.text.TextInput;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells a header from a first row of data, where only one of the two is plausible. */
final class HeaderRule {
  enum RowKind {
    HEADER,
    DATA,
    AMBIGUOUS
  }

  /** A cell has the first kind whose pattern matches. */
  private enum CellKind {
    MISSING(TextProfile.MISSING_VALUE.pattern()),
    /** Years and dates also name the columns of pivoted tables. */
    PERIOD("(?:19|20)\\d\\d(?:[-/]\\d\\d?){0,2}|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}"),
    VALUE("[+-]?\\.?\\d[\\d.,:/ TZeE+-]*(?<![eE])|(?i:true|false)"),
    NAME("(?s)[\\p{L}_#].*|\\D+"),
    OTHER("(?s).*");

    private final Pattern pattern;

    CellKind(String regex) {
      pattern = Pattern.compile(regex);
    }

    static CellKind classifyCell(String cell) {
      return Stream.of(values())
          .filter(kind -> kind.pattern.matcher(cell).matches())
          .findFirst()
          .orElseThrow();
    }

    boolean isTyped() {
      return this == PERIOD || this == VALUE;
    }
  }

  private final CsvPreview preview;
  private final ReadOptions options;

  HeaderRule(CsvPreview preview, ReadOptions options) {
    this.preview = preview;
    this.options = options;
  }

  static boolean isName(String cell) {
    return CellKind.classifyCell(cell) == CellKind.NAME;
  }

  static boolean isTyped(String cell) {
    return CellKind.classifyCell(cell).isTyped();
  }

  /** Returns a header in a form that ignores column order and letter case. */
  static List<String> normalizeNames(List<String> cells) {
    return cells.stream()
        .filter(cell -> !cell.isEmpty())
        .map(cell -> cell.toLowerCase(Locale.ROOT))
        .sorted()
        .toList();
  }

  void checkTitle(TextInput input) {
    if (preview.hasTitle() && (classifyFirstRow() != RowKind.HEADER || preview.mayTitleBeData())) {
      throw preview.createRowError(
          input,
          0,
          "follows lines that can be a title or data. Set the option skip_rows, delimiter or header=false");
    }
  }

  LinealException createAmbiguityError(TextInput input) {
    return preview.createRowError(
        input,
        0,
        "can be a header or data. Set the option header=true or header=false, and skip_rows for a title");
  }

  RowKind classifyFirstRow() {
    List<Field> declared = options.findSchema();
    if (declared != null) {
      if (countDeclaredNames(declared, 0) == declared.size()) {
        return RowKind.HEADER;
      }
      boolean mayBeTitle =
          IntStream.range(1, Math.min(preview.getRows().size(), CsvPreview.MAX_TITLE_ROW_COUNT))
              .anyMatch(row -> countDeclaredNames(declared, row) == declared.size());
      return mayBeTitle || countDeclaredNames(declared, 0) > 0 || hasNameAboveTypedColumn(0)
          ? RowKind.AMBIGUOUS
          : RowKind.DATA;
    }
    if (hasNameAboveTypedColumn(0)) {
      return streamColumns().allMatch(this::mayBeColumnName) ? RowKind.HEADER : RowKind.AMBIGUOUS;
    }
    return streamColumns().anyMatch(this::isTypedFromFirstRow) && !areColumnIndexes(decodeCells(0))
        ? RowKind.DATA
        : RowKind.AMBIGUOUS;
  }

  /** Such a row would count as data and make every column a STRING. */
  boolean hasSecondRowOfNamesOrUnits() {
    if (preview.getRows().size() < 3) {
      return false;
    }
    List<String> cells = decodeCells(1);
    return cells.stream().map(CellKind::classifyCell).noneMatch(CellKind::isTyped)
        && (hasNameAboveTypedColumn(1) || String.join("", cells).matches("-+"));
  }

  private long countDeclaredNames(List<Field> declared, int row) {
    Set<String> cells = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    cells.addAll(decodeCells(row));
    return declared.stream().map(Field::name).filter(cells::contains).count();
  }

  private boolean hasNameAboveTypedColumn(int row) {
    return streamColumns()
        .anyMatch(
            column ->
                classifyCell(row, column) == CellKind.NAME
                    && streamKindsBelow(row, column).allMatch(CellKind::isTyped)
                    && streamKindsBelow(row, column).findAny().isPresent());
  }

  /** An exported index column has no name, nor has the field after a trailing delimiter. */
  private boolean mayBeColumnName(int column) {
    CellKind kind = classifyCell(0, column);
    return kind == CellKind.MISSING
        ? decodeCell(0, column).isEmpty()
            && (column == 0 || streamKindsBelow(0, column).findAny().isEmpty())
        : !kind.isTyped();
  }

  private boolean isTypedFromFirstRow(int column) {
    CellKind kind = classifyCell(0, column);
    return (kind == CellKind.VALUE
            || (kind == CellKind.PERIOD && streamKindsBelow(0, column).anyMatch(kind::equals)))
        && streamKindsBelow(0, column).allMatch(CellKind::isTyped);
  }

  /** pandas names the columns 0, 1, 2 and so on by default, after its unnamed index column. */
  private static boolean areColumnIndexes(List<String> cells) {
    List<String> names = cells.stream().dropWhile(String::isEmpty).toList();
    return cells.size() > 1
        && IntStream.range(0, names.size()).allMatch(i -> names.get(i).equals(String.valueOf(i)));
  }

  private Stream<CellKind> streamKindsBelow(int row, int column) {
    return IntStream.range(row + 1, preview.getRows().size())
        .mapToObj(i -> classifyCell(i, column))
        .filter(kind -> kind != CellKind.MISSING);
  }

  private IntStream streamColumns() {
    return IntStream.range(0, preview.getColumnCount());
  }

  private CellKind classifyCell(int row, int column) {
    return CellKind.classifyCell(decodeCell(row, column));
  }

  private String decodeCell(int row, int column) {
    return preview.decodeCell(preview.getRows().get(row), column);
  }

  private List<String> decodeCells(int row) {
    return preview.decodeCells(preview.getRows().get(row));
  }
}
