package io.lineal.format.json;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.format.text.ByteSearch;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads JSON tokens from the window of a {@link TextInput}, which holds the whole current record.
 */
final class JsonScanner {
  /** The kinds of scalar token. */
  enum Scalar {
    NULL,
    BOOLEAN,
    INTEGER,
    FRACTION
  }

  /** What an error in the text does. */
  enum ErrorHandling {
    /** It fails the job, with a position that takes a pass over the file to find. */
    REPORT,
    /** It throws {@link MalformedTextException}. */
    SIGNAL,
    /** The same, and the innermost field of an object that contains the error is NULL. */
    NULL_FIELD
  }

  /** It has no stack trace, because every line of a file may cause one. */
  static final class MalformedTextException extends RuntimeException {
    MalformedTextException() {
      super(null, null, false, false);
    }
  }

  private static final int MAX_DEPTH = 100;
  private static final ByteSearch STRING_ENDS = ByteSearch.createWithLineFeed('"', '\\');
  private static final ByteSearch SINGLE_QUOTED_ENDS = ByteSearch.createWithLineFeed('\'', '\\');
  private static final int NULL_WORD = 'n' | 'u' << 8 | 'l' << 16 | 'l' << 24;
  private static final int TRUE_WORD = 't' | 'r' << 8 | 'u' << 16 | 'e' << 24;
  private static final int ALSE_WORD = 'a' | 'l' << 8 | 's' << 16 | 'e' << 24;

  /** Python's encoder writes these. */
  private static final List<String> SPECIAL_NUMBERS = List.of("NaN", "Infinity", "-Infinity");

  private static final List<String> SPARK_SPECIAL_NUMBERS =
      List.of("NaN", "Infinity", "-Infinity", "+Infinity", "+INF", "-INF");

  private final TextInput input;
  private final boolean allowsLineFeeds;
  private final ByteWriter unescaped = new ByteWriter();
  private byte[] bytes;
  private int position;
  private int depth;
  private ErrorHandling errorHandling = ErrorHandling.REPORT;
  private boolean hasNulledField;

  private byte[] text;
  private int textStart;
  private int textEnd;

  JsonScanner(TextInput input, boolean allowsLineFeeds) {
    this.input = input;
    this.allowsLineFeeds = allowsLineFeeds;
    bytes = input.getBytes();
    text = bytes;
  }

  /** Moves to an index of the input's current window. */
  void moveTo(int index) {
    bytes = input.getBytes();
    position = index;
  }

  /** Moves to an index outside any value, also after an error. */
  void restartAt(int index, ErrorHandling handling) {
    moveTo(index);
    depth = 0;
    hasNulledField = false;
    errorHandling = handling;
  }

  boolean nullsMalformedFields() {
    return errorHandling == ErrorHandling.NULL_FIELD;
  }

  /** Returns whether {@link #tryReadValue} has skipped a value since the last restart. */
  boolean hasNulledField() {
    return hasNulledField;
  }

  /** Skips the next value, whose syntax must be valid, if {@code reader} finds it malformed. */
  boolean tryReadValue(Runnable reader) {
    int start = position;
    int startDepth = depth;
    try {
      reader.run();
      return true;
    } catch (MalformedTextException e) {
      position = start;
      depth = startDepth;
      hasNulledField = true;
      skipValue();
      return false;
    }
  }

  byte[] getBytes() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  /** Returns the array that holds the last string read, without escapes. */
  byte[] getText() {
    return text;
  }

  int getTextStart() {
    return textStart;
  }

  int getTextEnd() {
    return textEnd;
  }

  String decodeText() {
    int length = textEnd - textStart;
    return length < Heap.LARGE_BYTES
        ? new String(text, textStart, length, StandardCharsets.UTF_8)
        : Heap.convertValue(
            length, () -> new String(text, textStart, length, StandardCharsets.UTF_8));
  }

  /** Skips whitespace and returns the next byte without consuming it. */
  byte peekToken() {
    byte next = bytes[position];
    while (next <= ' '
        && (next == ' '
            || next == '\t'
            || next == '\r'
            || (next == '\n' && allowsLineFeeds && position < input.getLimit()))) {
      next = bytes[++position];
    }
    return next;
  }

  /**
   * Consumes an opening bracket, and returns whether an item follows; if not, it consumes {@code
   * closing}.
   */
  boolean startItems(char closing) {
    position++;
    if (peekToken() == closing) {
      position++;
      return false;
    }
    if (++depth > MAX_DEPTH) {
      throw createError(position, "the value is nested more than " + MAX_DEPTH + " levels deep");
    }
    return true;
  }

  /** Consumes the comma before another item, or {@code closing}. */
  boolean continueItems(char closing) {
    byte next = peekToken();
    if (next != ',' && next != closing) {
      throw createSyntaxError("',' or '" + closing + "'");
    }
    position++;
    depth -= next == ',' ? 0 : 1;
    return next == ',';
  }

  /** Consumes {@code expected} if it comes next. */
  boolean trySkipBytes(byte[] expected) {
    int end = position + expected.length;
    if (end > input.getLimit()
        || !Arrays.equals(bytes, position, end, expected, 0, expected.length)) {
      return false;
    }
    position = end;
    return true;
  }

  /** Spark's default option allowSingleQuotes lets them enclose a string. */
  boolean isSingleQuoteNext() {
    return bytes[position] == '\'' && input.followsSpark();
  }

  /** Reads a key as the current text, and its colon. */
  void readKey() {
    if (peekToken() != '"' && !isSingleQuoteNext()) {
      throw createSyntaxError("a key in double quotes");
    }
    readString();
    if (peekToken() != ':') {
      throw createSyntaxError("':'");
    }
    position++;
  }

  /** Reads the string whose quote is next as the current text. */
  void readString() {
    int start = position + 1;
    if (bytes[position] == '\'') {
      position = SINGLE_QUOTED_ENDS.findNext(bytes, start);
      readEscapedString(start, '\'', SINGLE_QUOTED_ENDS);
      return;
    }
    position = STRING_ENDS.findNext(bytes, start);
    if (bytes[position] == '"') {
      text = bytes;
      textStart = start;
      textEnd = position++;
    } else {
      readEscapedString(start, '"', STRING_ENDS);
    }
  }

  Scalar readScalar() {
    int word = LittleEndian.getInt(bytes, position);
    if (word == NULL_WORD || word == TRUE_WORD) {
      position += 4;
      return word == NULL_WORD ? Scalar.NULL : Scalar.BOOLEAN;
    }
    if (bytes[position] == 'f' && LittleEndian.getInt(bytes, position + 1) == ALSE_WORD) {
      position += 5;
      return Scalar.BOOLEAN;
    }
    return readNumber();
  }

  void skipValue() {
    switch (peekToken()) {
      case '"' -> readString();
      case '{' -> {
        for (boolean hasItem = startItems('}'); hasItem; hasItem = continueItems('}')) {
          readKey();
          skipValue();
        }
      }
      case '[' -> {
        for (boolean hasItem = startItems(']'); hasItem; hasItem = continueItems(']')) {
          skipValue();
        }
      }
      default -> {
        if (isSingleQuoteNext()) {
          readString();
        } else {
          readScalar();
        }
      }
    }
  }

  RuntimeException createError(int index, String reason) {
    return errorHandling == ErrorHandling.REPORT
        ? input.createError(index, reason)
        : new MalformedTextException();
  }

  RuntimeException createSyntaxError(String expected) {
    int end = TextInput.LINE_ENDS.findNext(bytes, position);
    return createError(
        position,
        "expected "
            + expected
            + ", but found "
            + (end == position
                ? "the end of the line"
                : TextInput.quoteText(bytes, position, end)));
  }

  private Scalar readNumber() {
    int firstDigit = bytes[position] == '-' ? position + 1 : position;
    int integerEnd = skipDigits(firstDigit);
    if (integerEnd == firstDigit) {
      if ((input.followsSpark() ? SPARK_SPECIAL_NUMBERS : SPECIAL_NUMBERS)
          .stream().anyMatch(name -> trySkipBytes(name.getBytes(StandardCharsets.US_ASCII)))) {
        return Scalar.FRACTION;
      }
      throw createSyntaxError("a JSON value");
    }
    if (bytes[firstDigit] == '0' && integerEnd > firstDigit + 1) {
      throw createSyntaxError("a number without a leading zero");
    }
    position = integerEnd;
    if (bytes[position] == '.') {
      requireDigits(position + 1);
    }
    if ((bytes[position] | 0x20) == 'e') {
      requireDigits(
          bytes[position + 1] == '-' || bytes[position + 1] == '+' ? position + 2 : position + 1);
    }
    return position == integerEnd ? Scalar.INTEGER : Scalar.FRACTION;
  }

  private void requireDigits(int start) {
    position = skipDigits(start);
    if (position == start) {
      throw createSyntaxError("a digit");
    }
  }

  /** Tests eight bytes at a time; a byte is a digit if its exclusive or with '0' is below 10. */
  private int skipDigits(int start) {
    for (int index = start; ; index += Long.BYTES) {
      long values = LittleEndian.getLong(bytes, index) ^ 0x3030303030303030L;
      long others = ((values + 0x7676767676767676L) | values) & 0x8080808080808080L;
      if (others != 0) {
        return index + (Long.numberOfTrailingZeros(others) >>> 3);
      }
    }
  }

  private void readEscapedString(int start, char quote, ByteSearch ends) {
    unescaped.setSize(0);
    unescaped.writeBytes(bytes, start, position - start);
    while (bytes[position] == '\\') {
      readEscape();
      int end = ends.findNext(bytes, position);
      unescaped.writeBytes(bytes, position, end - position);
      position = end;
    }
    if (bytes[position] != quote) {
      throw createSyntaxError("a closing quote");
    }
    position++;
    text = unescaped.getBytes();
    textStart = 0;
    textEnd = unescaped.getSize();
  }

  private void readEscape() {
    int index = "\"\\/bfnrt".indexOf(bytes[position + 1]);
    if (index >= 0) {
      unescaped.writeByte("\"\\/\b\f\n\r\t".charAt(index));
      position += 2;
      return;
    }
    if (bytes[position + 1] == '\'' && input.followsSpark()) {
      unescaped.writeByte('\'');
      position += 2;
      return;
    }
    // Consecutive escapes are encoded together, because two can form a surrogate pair.
    StringBuilder units = new StringBuilder();
    do {
      if (bytes[position + 1] != 'u'
          || !IntStream.range(position + 2, position + 6)
              .allMatch(i -> HexFormat.isHexDigit(bytes[i]))) {
        throw createSyntaxError("a JSON escape sequence");
      }
      units.append(
          (char)
              HexFormat.fromHexDigits(
                  new String(bytes, position + 2, 4, StandardCharsets.US_ASCII)));
      position += 6;
    } while (bytes[position] == '\\' && bytes[position + 1] == 'u');
    // An unpaired surrogate becomes '?', as in Spark.
    byte[] encoded = units.toString().getBytes(StandardCharsets.UTF_8);
    unescaped.writeBytes(encoded, 0, encoded.length);
  }
}
