package io.lineal.format.csv;

import io.lineal.core.Heap;
import io.lineal.core.file.CsvDialect;
import io.lineal.format.text.ByteSearch;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Finds the fields of records in a {@link TextInput} window, and collects their byte ranges. */
final class CsvTokenizer {
  /** The result for a record that extends past the limit. */
  static final int INCOMPLETE = -1;

  /** The result for a record with text after a closing quote. */
  static final int MALFORMED = -2;

  /** The result for a record with an escape sequence, if the escape character is unknown. */
  static final int UNKNOWN_ESCAPE = -3;

  /** The quote error of a line that ends within quotes. */
  static final int UNCLOSED = -4;

  static final byte UNQUOTED = 0;
  static final byte QUOTED = 1;
  static final byte ESCAPED = 2;

  /** The heap of a short String, and of the references to it. */
  private static final int CELL_BYTES = 64;

  /** The JDK decodes this many bytes without a large allocation. */
  private static final int CHUNK_BYTES = (int) (Heap.LARGE_BYTES / 4);

  private final CsvDialect dialect;
  private final boolean trimsTabs;
  private final boolean normalizesCrLf;
  private final ByteSearch fieldEnds;
  private final ByteSearch quoteEnds;

  /** The start and end of each field, without its quotes. */
  private int[] ranges = new int[256];

  private byte[] kinds = new byte[128];
  private int fieldCount;
  private int errorPosition;

  /** {@link #MALFORMED} or {@link #UNCLOSED} for the first such field of the last line, or 0. */
  private int quoteError;

  CsvTokenizer(CsvDialect dialect) {
    this(dialect, false, false);
  }

  /** Spark also trims tabs, and reads CRLF within quotes as LF if the first line ends with it. */
  CsvTokenizer(CsvDialect dialect, TextInput input) {
    this(dialect, input.followsSpark(), input.followsSpark() && input.startsWithCrLfLine());
  }

  private CsvTokenizer(CsvDialect dialect, boolean followsSpark, boolean normalizesCrLf) {
    this.normalizesCrLf = normalizesCrLf;
    trimsTabs = followsSpark && dialect.trims() && dialect.delimiter() != '\t';
    this.dialect = dialect;
    fieldEnds = ByteSearch.createWithLineFeed(dialect.delimiter(), '\r');
    quoteEnds = ByteSearch.createWithLineFeed(dialect.quote(), dialect.escape());
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Discards the fields from {@code count}. */
  void truncateFields(int count) {
    fieldCount = count;
  }

  int getStart(int field) {
    return ranges[2 * field];
  }

  int getEnd(int field) {
    return ranges[2 * field + 1];
  }

  byte getKind(int field) {
    return kinds[field];
  }

  /** Returns the position of the unexpected text, escape or unclosed quote in the last record. */
  int getErrorPosition() {
    return errorPosition;
  }

  /**
   * Appends the fields of the record at {@code start}, and returns the position after its line
   * break, which is LF, CRLF or CR. Concatenated files have a byte order mark before a record.
   */
  int parseRecord(byte[] bytes, int start, int limit) {
    int position = TextInput.skipByteOrderMark(bytes, start);
    while (true) {
      reserveField();
      if (dialect.trims()) {
        position = skipSpaces(bytes, position);
      }
      int end =
          bytes[position] == dialect.quote()
              ? parseQuotedField(bytes, position, limit)
              : parseUnquotedField(bytes, position);
      if (end < 0) {
        return end;
      }
      position = end + 1;
      if (bytes[end] != dialect.delimiter()) {
        // A CR at the limit may be followed by an LF that is not yet in the window.
        position += bytes[end] == '\r' && bytes[position] == '\n' ? 1 : 0;
        return position > limit ? INCOMPLETE : position;
      }
    }
  }

  /**
   * Like {@link #parseRecord}, but the record ends with its line, so that a quote that is never
   * closed affects no other row. The result is not {@link #MALFORMED}; see {@link #hasQuoteError}.
   */
  int parseLine(byte[] bytes, int start, int limit) {
    int lineEnd = TextInput.LINE_ENDS.findNext(bytes, start);
    int next = TextInput.skipLineBreak(bytes, lineEnd);
    quoteError = 0;
    if (next > limit) {
      return INCOMPLETE;
    }
    int result = parseRecord(bytes, start, next);
    // As in Spark, an unclosed quote takes the rest of the line, and a value with text after its
    // closing quote is read as it is, up to the next delimiter.
    while (result == MALFORMED) {
      quoteError = MALFORMED;
      int end = fieldEnds.findNext(bytes, errorPosition);
      int openingQuote = getStart(--fieldCount) - 1;
      addField(openingQuote, end, UNQUOTED);
      result = end == lineEnd ? next : parseRecord(bytes, end + 1, next);
    }
    if (result == INCOMPLETE) {
      quoteError = quoteError == 0 ? UNCLOSED : quoteError;
      addField(errorPosition + 1, lineEnd, ESCAPED);
      return next;
    }
    return result;
  }

  /** Returns whether the last line had an unclosed quote, or text after a closing quote. */
  boolean hasQuoteError() {
    return quoteError != 0;
  }

  int getQuoteError() {
    return quoteError;
  }

  /** Discards fields, or appends empty ones at {@code position}, until there are {@code count}. */
  void resizeFields(int count, int position) {
    while (fieldCount < count) {
      reserveField();
      addField(position, position, UNQUOTED);
    }
    fieldCount = count;
  }

  private void reserveField() {
    if (fieldCount == kinds.length) {
      kinds = Heap.copyArray(kinds, 2 * fieldCount);
      ranges = Heap.copyArray(ranges, 4 * fieldCount);
    }
  }

  /** Returns whether the fields from {@code first} are all unquoted and hold only spaces. */
  boolean areBlank(byte[] bytes, int first) {
    return areBlank(bytes, first, fieldCount - first);
  }

  boolean areBlank(byte[] bytes, int first, int count) {
    for (int field = first; field < first + count; field++) {
      if (kinds[field] != UNQUOTED || skipSpaces(bytes, getStart(field)) < getEnd(field)) {
        return false;
      }
    }
    return true;
  }

  /** Returns a field's value without its escapes. */
  byte[] decodeField(byte[] bytes, int field) {
    int end = getEnd(field);
    byte[] value = Heap.allocateBytes(end - getStart(field));
    int length = 0;
    for (int position = getStart(field); position < end; position++) {
      position +=
          kinds[field] == ESCAPED && (isEscape(bytes, position) || isNormalized(bytes, position))
              ? 1
              : 0;
      value[length++] = bytes[position];
    }
    return length == value.length ? value : Heap.copyArray(value, length);
  }

  /** Returns a field's value as text, without surrounding white space. */
  String decodeCell(byte[] bytes, int field) {
    return decodeText(bytes, field).strip();
  }

  String decodeText(byte[] bytes, int field) {
    byte[] value = decodeField(bytes, field);
    // The JDK copies ASCII once, and decodes other text through buffers of four times its size.
    return value.length <= CHUNK_BYTES
            || IntStream.range(0, value.length).allMatch(i -> value[i] >= 0)
        ? Heap.allocateObject(value.length, () -> new String(value, StandardCharsets.UTF_8))
        : decodeInChunks(value);
  }

  private static String decodeInChunks(byte[] value) {
    List<String> chunks = new ArrayList<>();
    long charCount = 0;
    boolean isLatin1 = true;
    for (int start = 0; start < value.length; ) {
      int end = start + Math.min(CHUNK_BYTES, value.length - start);
      // A character has at most three continuation bytes.
      for (int i = 0; i < 3 && end < value.length && (value[end] & 0xC0) == 0x80; i++) {
        end++;
      }
      Heap.checkAvailableBytes("A long CSV value", Heap.LARGE_BYTES);
      String chunk = new String(value, start, end - start, StandardCharsets.UTF_8);
      chunks.add(chunk);
      charCount += chunk.length();
      isLatin1 = isLatin1 && chunk.chars().allMatch(character -> character <= 0xFF);
      start = end;
    }
    return Heap.allocateObject(
        "A long CSV value", (isLatin1 ? 1 : 2) * charCount, () -> String.join("", chunks));
  }

  /** Returns the results of {@code decoder} for the field indexes 0 to {@code count} - 1. */
  static List<String> decodeRow(int count, IntFunction<String> decoder) {
    return Heap.allocateObject(
        "A CSV row of " + count + " fields",
        (long) CELL_BYTES * count,
        () -> IntStream.range(0, count).mapToObj(decoder).toList());
  }

  private int parseUnquotedField(byte[] bytes, int start) {
    int end = fieldEnds.findNext(bytes, start);
    int valueEnd = end;
    while (dialect.trims() && valueEnd > start && isSpace(bytes[valueEnd - 1])) {
      valueEnd--;
    }
    addField(start, valueEnd, UNQUOTED);
    return end;
  }

  private int parseQuotedField(byte[] bytes, int openingQuote, int limit) {
    byte kind = QUOTED;
    int position = quoteEnds.findNext(bytes, openingQuote + 1);
    while (position < limit && (bytes[position] != dialect.quote() || isEscape(bytes, position))) {
      boolean isEscape = isEscape(bytes, position);
      if (isEscape && dialect.isEscapeUnknown() && bytes[position] != dialect.quote()) {
        errorPosition = position;
        return UNKNOWN_ESCAPE;
      }
      kind = isEscape || isNormalized(bytes, position - 1) ? ESCAPED : kind;
      position = quoteEnds.findNext(bytes, position + (isEscape ? 2 : 1));
    }
    if (position >= limit) {
      errorPosition = openingQuote;
      return INCOMPLETE;
    }
    addField(openingQuote + 1, position, kind);
    int end = skipSpaces(bytes, position + 1);
    errorPosition = end;
    return bytes[end] == dialect.delimiter() || bytes[end] == '\n' || bytes[end] == '\r'
        ? end
        : MALFORMED;
  }

  boolean isEscape(byte[] bytes, int position) {
    byte next = bytes[position + 1];
    return bytes[position] == dialect.quote()
        ? next == dialect.quote()
        : bytes[position] == dialect.escape()
            && (next == dialect.quote() || next == dialect.escape());
  }

  int skipSpaces(byte[] bytes, int start) {
    int position = start;
    while (isSpace(bytes[position])) {
      position++;
    }
    return position;
  }

  private boolean isNormalized(byte[] bytes, int position) {
    return normalizesCrLf && bytes[position] == '\r' && bytes[position + 1] == '\n';
  }

  private boolean isSpace(byte character) {
    return character == ' ' ? dialect.delimiter() != ' ' : character == '\t' && trimsTabs;
  }

  private void addField(int start, int end, byte kind) {
    ranges[2 * fieldCount] = start;
    ranges[2 * fieldCount + 1] = end;
    kinds[fieldCount++] = kind;
  }
}
