package io.lineal.format.csv;

import io.lineal.core.column.Page;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.RecordSource;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a CSV file as field ranges, a group at a time. */
final class CsvRecords implements RecordSource {
  /** Keeps the field ranges of a group of wide rows in the CPU cache. */
  private static final int MAX_GROUP_FIELDS = 64 << 10;

  /** The amount of text after a split from which its quoting state is inferred. */
  private static final int LOOKAHEAD_BYTES = 128 << 10;

  /** What parsing the lookahead under an assumed quoting state shows. */
  private enum Evidence {
    CONTRADICTED,
    CONSISTENT,
    NO_RECORD_END
  }

  private final TextInput input;
  private final FileLayout layout;
  private final CsvTokenizer tokenizer;
  private final int columnCount;

  /** The option skip_empty_rows; null if it is not set. */
  private final @Nullable Boolean skipsEmptyRows;

  private final boolean isSingleLine;
  private final boolean followsSpark;
  private final boolean skipsBlankLines;
  private boolean hasInvalidText;

  CsvRecords(TextInput input, FileLayout layout, ReadOptions options) {
    isSingleLine = options.hasSingleLineRows();
    followsSpark = options.followsSpark();
    this.input = input;
    this.layout = layout;
    tokenizer = new CsvTokenizer(layout.dialect(), input);
    columnCount = layout.names().size();
    Boolean option = options.findFlag("skip_empty_rows");
    skipsBlankLines = followsSpark && option == null;
    // Spark skips blank lines, and reads bare delimiters as NULLs.
    skipsEmptyRows =
        (option == null && (followsSpark || input.toleratesMalformedRows()))
            ? Boolean.valueOf(columnCount == 1)
            : option;
  }

  /** Returns the fields of the last group, row by row. */
  CsvTokenizer getFields() {
    return tokenizer;
  }

  int getColumnCount() {
    return columnCount;
  }

  /** Returns whether a row of the last group has bytes that are not UTF-8. */
  boolean hasInvalidText() {
    return hasInvalidText;
  }

  /** Spark skips a line of spaces and control characters, even if they are delimiters. */
  static boolean isBlankLine(byte[] bytes, int start, int end) {
    int index = TextInput.skipByteOrderMark(bytes, start);
    while (index < end && bytes[index] >= 0 && bytes[index] <= ' ') {
      index++;
    }
    return index >= end;
  }

  @Override
  public boolean isSplittable() {
    return input.isSeekable();
  }

  @Override
  public boolean isSeekExact() {
    return layout.dialect().quote() == ReadOptions.NO_CHARACTER || isSingleLine;
  }

  @Override
  public int readRecords(long endOffset) {
    while (input.getOffset() < endOffset) {
      int start = input.getPosition();
      int rowCount = parseGroup(input.clampOffset(endOffset));
      if (rowCount > 0) {
        return rowCount;
      }
      if (input.getPosition() == start && !input.readMore()) {
        if (start < input.getLimit()) {
          throw createQuoteError(input, tokenizer, CsvTokenizer.INCOMPLETE);
        }
        break;
      }
    }
    return 0;
  }

  /**
   * A line break is either between rows or within quotes. Parsing ahead under both assumptions
   * nearly always contradicts one; otherwise the rows are parsed from the start of the file.
   */
  @Override
  public void seekRecord(long offset) {
    if (offset <= layout.dataOffset()) {
      input.seekTo(layout.dataOffset());
      return;
    }
    input.seekTo(offset - 1);
    input.skipLine(TextInput.LINE_ENDS);
    if (isSingleLine) {
      return;
    }
    while (input.getLimit() - input.getPosition() < LOOKAHEAD_BYTES && !input.isAtEnd()) {
      input.readMore();
    }
    int length = Math.min(input.getLimit() - input.getPosition(), LOOKAHEAD_BYTES);
    byte[] text = new byte[1 + length + TextInput.PADDING];
    text[0] = layout.dialect().quote();
    System.arraycopy(input.getBytes(), input.getPosition(), text, 1, length);
    text[1 + length] = '\n';
    Evidence outside = weighEvidence(text, 1, 1 + length);
    Evidence inside = weighEvidence(text, 0, 1 + length);
    if (outside == Evidence.CONTRADICTED && inside == Evidence.CONSISTENT) {
      input.seekTo(input.getOffset() + tokenizer.parseRecord(text, 0, 1 + length) - 1);
    } else if (outside == Evidence.CONTRADICTED || inside == Evidence.CONSISTENT) {
      input.seekTo(layout.dataOffset());
      input.setReadAheadEnd(offset);
      while (input.getOffset() < offset && readRecords(offset) > 0) {
        tokenizer.truncateFields(0);
      }
    }
  }

  static LinealException createQuoteError(TextInput input, CsvTokenizer tokenizer, int result) {
    return input.createError(
        tokenizer.getErrorPosition(),
        switch (result) {
          case CsvTokenizer.INCOMPLETE ->
              "the quote is never closed. Set the option quote=none if quotes are ordinary text";
          case CsvTokenizer.UNCLOSED ->
              "the quote is not closed on its line. Set the option multi_line=true if values have line breaks, or quote=none if quotes are ordinary text";
          case CsvTokenizer.UNKNOWN_ESCAPE ->
              "the backslash can be an escape character, as Spark writes it, or text. Set the option escape=\\ or escape=none";
          default ->
              "text follows a closing quote. Double the quotes within a value, or set the option escape=\\ or quote=none";
        });
  }

  /**
   * Parses the complete rows of the window that start before {@code end}, up to the size of a
   * group.
   */
  private int parseGroup(int end) {
    byte[] bytes = input.getBytes();
    int position = input.getPosition();
    int rowCount = 0;
    boolean isTolerant = input.toleratesMalformedRows();
    hasInvalidText = false;
    tokenizer.truncateFields(0);
    while (position < end
        && rowCount < Page.TARGET_ROW_COUNT
        && tokenizer.getFieldCount() < MAX_GROUP_FIELDS) {
      int first = tokenizer.getFieldCount();
      int next =
          isSingleLine
              ? tokenizer.parseLine(bytes, position, input.getLimit())
              : tokenizer.parseRecord(bytes, position, input.getLimit());
      if (next == CsvTokenizer.INCOMPLETE) {
        break;
      } else if (next < 0) {
        throw createQuoteError(input, tokenizer, next);
      } else if (!isTolerant && tokenizer.hasQuoteError()) {
        throw createQuoteError(input, tokenizer, tokenizer.getQuoteError());
      }
      boolean isValidText = !isTolerant || input.isValidLine(position, next);
      hasInvalidText |= !isValidText;
      if (skipsBlankLines && isBlankLine(bytes, position, next) && !isValueOfSpaces(first)) {
        tokenizer.truncateFields(first);
      } else if (skipsEmptyRows == null && mayBeNullRow(bytes, first)) {
        throw input.createError(
            position,
            "%s can be a row of NULLs or padding. Set the option skip_empty_rows=false to read it as a row, or skip_empty_rows=true to skip it"
                .formatted(
                    columnCount == 1
                        ? "a blank line in a file of one column"
                        : "a line of bare delimiters"));
      } else if (isSkipped(bytes, first) && !(isTolerant && isTruncatedNullRow(first))) {
        tokenizer.truncateFields(first);
      } else if (isTolerant && isMalformed(bytes, first, isValidText)) {
        tokenizer.resizeFields(first + columnCount, next);
        input.markRecord(rowCount, position);
        input.markMalformed(rowCount++);
      } else if (hasColumnCount(bytes, first)) {
        tokenizer.resizeFields(first + columnCount, next);
        if (layout.mayHaveLiteralQuotes()) {
          checkQuotes(bytes, position, next, first);
        }
        input.markRecord(rowCount++, position);
      } else {
        throw createFieldCountError(position, next - 1, first);
      }
      position = next;
    }
    input.consumeText(position);
    return rowCount;
  }

  /** With multiLine, Spark skips only empty lines. */
  private boolean isValueOfSpaces(int firstField) {
    return !isSingleLine
        && columnCount == 1
        && tokenizer.getStart(firstField) < tokenizer.getEnd(firstField);
  }

  /** In Spark, only the number of fields makes a line malformed. */
  private boolean isMalformed(byte[] bytes, int firstField, boolean isValidText) {
    return !hasColumnCount(bytes, firstField)
        || (!followsSpark && (tokenizer.hasQuoteError() || !isValidText));
  }

  private boolean isSkipped(byte[] bytes, int firstField) {
    return !(skipsBlankLines
            && (tokenizer.getFieldCount() - firstField > 1 || isValueOfSpaces(firstField)))
        && tokenizer.areBlank(bytes, firstField)
        && !(Boolean.FALSE.equals(skipsEmptyRows) && mayBeNullRow(bytes, firstField));
  }

  /** Too few bare delimiters are malformed where enough of them are a row. */
  private boolean isTruncatedNullRow(int firstField) {
    return Boolean.FALSE.equals(skipsEmptyRows) && tokenizer.getFieldCount() - firstField > 1;
  }

  private boolean mayBeNullRow(byte[] bytes, int firstField) {
    return columnCount > 0
        && tokenizer.areBlank(bytes, firstField)
        && tokenizer.getFieldCount() - firstField >= columnCount;
  }

  /** An extra field shifts the values before it, even if it is empty. */
  private boolean hasColumnCount(byte[] bytes, int firstField) {
    int fieldCount = tokenizer.getFieldCount() - firstField;
    return fieldCount == layout.getFieldCount()
        ? tokenizer.areBlank(bytes, firstField + columnCount)
        : layout.validFieldCounts().contains(fieldCount)
            || (!followsSpark && mayBeNullRow(bytes, firstField));
  }

  /**
   * Fails if a row with a quoted value is also well-formed with its quotes as text. Escaped quotes
   * within a single line show that the writer quotes.
   */
  private void checkQuotes(byte[] bytes, int rowStart, int rowEnd, int firstField) {
    for (int field = firstField; field < firstField + columnCount; field++) {
      byte kind = tokenizer.getKind(field);
      if (kind == CsvTokenizer.UNQUOTED || tokenizer.getStart(field) == tokenizer.getEnd(field)) {
        continue;
      }
      String delimiter = Pattern.quote(Character.toString(layout.dialect().delimiter()));
      List<List<String>> lines =
          new String(bytes, rowStart, rowEnd - rowStart, StandardCharsets.ISO_8859_1)
              .lines()
              .map(line -> List.of(line.split(delimiter, -1)))
              .filter(cells -> !cells.stream().allMatch(String::isBlank))
              .toList();
      if (lines.size() == 1
          ? kind == CsvTokenizer.QUOTED && lines.getFirst().size() == layout.getFieldCount()
          : lines.stream().allMatch(this::fillsColumns)) {
        throw input.createError(
            tokenizer.getStart(field) - 1,
            "the quote can enclose a value or be part of it. Set the option quote=\" or quote=none");
      }
    }
  }

  private boolean fillsColumns(List<String> cells) {
    return cells.size() >= columnCount
        && cells.stream().skip(columnCount).allMatch(String::isBlank);
  }

  private LinealException createFieldCountError(int rowStart, int rowEnd, int firstField) {
    int fieldCount = tokenizer.getFieldCount() - firstField;
    return input.createError(
        fieldCount <= columnCount ? rowEnd : tokenizer.getStart(firstField + columnCount),
        "the row %s has %d fields separated by '%c', but the %s has %d columns%s. Correct the row, or set the option delimiter, skip_rows or trailing_delimiter"
            .formatted(
                TextInput.quoteText(input.getBytes(), rowStart, rowEnd),
                fieldCount,
                (char) (layout.dialect().delimiter() & 0xFF),
                layout.hasHeader() ? "header" : "table",
                columnCount,
                layout.hasTrailingDelimiter() ? ", and each row must end with a delimiter" : ""));
  }

  /** Parses from index 1, or from index 0, where a quote stands for the unseen start of a value. */
  private Evidence weighEvidence(byte[] text, int start, int limit) {
    int position = start;
    while (position < limit) {
      tokenizer.truncateFields(0);
      int next = tokenizer.parseRecord(text, position, limit);
      if (next == CsvTokenizer.INCOMPLETE) {
        break;
      }
      boolean isRemainderOfRow =
          position == 0 && tokenizer.getFieldCount() <= layout.getFieldCount();
      if (next < 0 || !(isRemainderOfRow || isSkipped(text, 0) || hasColumnCount(text, 0))) {
        return Evidence.CONTRADICTED;
      }
      position = next;
    }
    return position == start ? Evidence.NO_RECORD_END : Evidence.CONSISTENT;
  }
}
