package io.lineal.format.csv;

import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvDialect;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.type.Field;
import io.lineal.format.csv.HeaderRule.RowKind;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.text.TextInput;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Fails if the first rows of a CSV file contradict a detected part of its table's layout. */
final class LayoutValidator {
  private final TextInput input;
  private final CsvLayout layout;
  private final ReadOptions options;
  private final CsvPreview preview;
  private final HeaderRule rule;

  /** {@code input} must be at its start. */
  LayoutValidator(TextInput input, CsvLayout layout, ReadOptions options) {
    this.input = input;
    this.layout = layout;
    this.options = options;
    Byte delimiter = FilePrefix.skipPrefix(input, options);
    if (delimiter != null && delimiter != layout.dialect().delimiter()) {
      throw input.createError(
          input.getPosition(), "the line sep= names another delimiter than the table's files have");
    }
    CsvPreview rows = parsePreview(layout.dialect());
    while (DialectDetector.lacksRows(rows) && input.readMore()) {
      rows = parsePreview(layout.dialect());
    }
    preview = rows;
    preview.checkFirstRows(input);
    rule = new HeaderRule(preview, options);
  }

  /** Leaves the input at the first row of data. */
  FileLayout readHeader() {
    CsvDialect dialect = layout.dialect();
    boolean hasHeader = layout.hasHeader();
    boolean hasTrailingDelimiter = layout.hasTrailingDelimiter();
    if (preview.getRows().isEmpty()) {
      // Blank rows may be rows of NULLs.
      List<String> names = FileLayout.createDefaultNames(hasHeader ? 0 : layout.columnCount());
      return new FileLayout(
          dialect, false, names, hasTrailingDelimiter, false, input.getOffset(), Set.of());
    }
    rule.checkTitle(input);
    checkHeader();
    checkTrim();
    checkEscape();
    CsvPreview.Row first = preview.getRows().getFirst();
    List<String> names =
        hasHeader ? readNames(first) : FileLayout.createDefaultNames(countColumns(first));
    // Many programs write tabs and bars without any quoting; one that quotes every field does not.
    boolean mayHaveLiteralQuotes =
        (dialect.delimiter() == '\t' || dialect.delimiter() == '|')
            && options.findCharacter("quote") == null
            && IntStream.range(first.firstField(), first.firstField() + first.fieldCount())
                .anyMatch(field -> preview.getTokenizer().getKind(field) == CsvTokenizer.UNQUOTED);
    input.consumeText(hasHeader ? first.end() : input.getPosition());
    return new FileLayout(
        dialect,
        hasHeader,
        names,
        hasTrailingDelimiter,
        mayHaveLiteralQuotes,
        input.getOffset(),
        Set.of());
  }

  /** Call it only for a file with a header. */
  void checkSecondRow() {
    if (rule.hasSecondRowOfNamesOrUnits()) {
      throw preview.createRowError(
          input,
          1,
          "below the header looks like names or units. %s. If it is the header, set skip_rows"
              .formatted(RowChecker.REMEDY));
    }
  }

  private CsvPreview parsePreview(CsvDialect dialect) {
    return new CsvPreview(
        input, dialect, DialectDetector.MAX_ROW_COUNT, layout.hasTitle(), layout.hasHeader());
  }

  private void checkHeader() {
    if (options.findFlag("header") != null) {
      return;
    }
    boolean hasHeader;
    if (layout.requiredNames() != null) {
      List<String> cells = preview.decodeCells(preview.getRows().getFirst());
      hasHeader = HeaderRule.normalizeNames(cells).equals(layout.requiredNames());
    } else {
      RowKind kind = rule.classifyFirstRow();
      // Without a declared schema, the other files settle an ambiguous first row.
      if (kind == RowKind.AMBIGUOUS && options.hasDeclaredSchema()) {
        throw rule.createAmbiguityError(input);
      }
      hasHeader = kind == RowKind.HEADER;
    }
    if (hasHeader != layout.hasHeader()) {
      throw createFirstRowError(
          "%s. Give every file the same header and delimiter, or set the option header=true or header=false"
              .formatted(
                  layout.hasHeader()
                      ? "differs from the header of the table's other files"
                      : "looks like a header, which the table's other files lack"));
    }
  }

  private void checkTrim() {
    CsvDialect dialect = layout.dialect();
    if (options.findFlag("trim") != null || preview.getColumnCount() < 2) {
      return;
    }
    CsvDialect trimmed =
        new CsvDialect(dialect.delimiter(), dialect.quote(), dialect.escape(), true, false);
    if (parsePreview(trimmed).hasSpacesAfterDelimiters() != dialect.trims()) {
      throw createFirstRowError(
          "starts a file that %s a space after every delimiter, unlike the table's other files. Set the option trim=true or trim=false"
              .formatted(dialect.trims() ? "does not have" : "has"));
    }
  }

  private void checkEscape() {
    if (options.findCharacter("escape") == null
        && !layout.dialect().isEscapeUnknown()
        && !preview.usesEscapeThroughout()) {
      throw createFirstRowError(
          "starts a file with a doubled quote or a single backslash in a quoted value, although other values of the table escape them with a backslash. Set the option escape=\\ or escape=none");
    }
  }

  /**
   * Logs gain trailing fields over time, so with header=false a file may lack the last declared
   * columns. A single field more likely means that the file has another delimiter. Where malformed
   * rows are tolerated, a short row is one, as in Spark.
   */
  private int countColumns(CsvPreview.Row first) {
    List<Field> declared = Objects.requireNonNullElse(options.findSchema(), List.of());
    long lastPartitionCount =
        declared.reversed().stream().takeWhile(options::isPartitionField).count();
    if (first.fieldCount() == declared.size() - lastPartitionCount
        && !layout.hasTrailingDelimiter()) {
      // The directories supply the values of the other columns.
      return first.fieldCount();
    }
    boolean mayLackColumns =
        options.hasDeclaredSchema()
            && options.findFlag("header") != null
            && !layout.hasTrailingDelimiter()
            && !input.toleratesMalformedRows()
            && first.fieldCount() > 1;
    return mayLackColumns
        ? Math.min(first.fieldCount(), layout.columnCount())
        : layout.columnCount();
  }

  private List<String> readNames(CsvPreview.Row header) {
    List<String> names =
        FileLayout.createHeaderNames(preview.decodeCells(header), layout.hasTrailingDelimiter());
    String duplicate = FieldNames.findDuplicate(names);
    if (duplicate != null && !options.hasDeclaredSchema()) {
      throw createFirstRowError(
          "has the name '%s' twice. Rename a column, declare the option schema, or set header=false if the row is data"
              .formatted(duplicate));
    }
    return names;
  }

  private LinealException createFirstRowError(String reason) {
    return preview.createRowError(input, 0, reason);
  }
}
