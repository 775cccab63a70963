package io.lineal.functions.json;

import io.lineal.core.text.TextBuffer;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.Utf8;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Navigates one JSON value in place. Like Spark, it accepts single quotes and unescaped control
 * characters. Only {@link #skipValue} validates; the other methods expect valid text.
 */
final class JsonScanner {
  private static final int MAX_DEPTH = 1000;
  private static final Slice TRUE = Slice.wrapBytes("true".getBytes(StandardCharsets.US_ASCII));
  private static final Slice FALSE = Slice.wrapBytes("false".getBytes(StandardCharsets.US_ASCII));
  private static final Slice NULL = Slice.wrapBytes("null".getBytes(StandardCharsets.US_ASCII));

  private final Slice token = new Slice();
  private final TextBuffer unescaped = new TextBuffer(0);
  private byte[] bytes = new byte[0];
  private int position;
  private int end;
  private boolean hasEscape;

  JsonScanner resetText(Slice text) {
    bytes = text.bytes;
    position = text.start;
    end = text.end;
    return this;
  }

  int getPosition() {
    return position;
  }

  void setPosition(int newPosition) {
    position = newPosition;
  }

  /** Skips whitespace; returns the next byte without consuming it, or 0 at the end. */
  int peekByte() {
    for (; position < end; position++) {
      byte value = bytes[position];
      if (value > ' ' || (value != ' ' && value != '\n' && value != '\t' && value != '\r')) {
        return value;
      }
    }
    return 0;
  }

  boolean isAtString() {
    int next = peekByte();
    return next == '"' || next == '\'';
  }

  /** Consumes an opening bracket or a comma and returns true, or a closing bracket and false. */
  boolean advanceToMember() {
    int separator = peekByte();
    position++;
    if (separator == '}' || separator == ']') {
      return false;
    }
    int next = peekByte();
    boolean isEmpty = next == '}' || next == ']';
    position += isEmpty ? 1 : 0;
    return !isEmpty;
  }

  /** Consumes a field name with its colon. */
  Slice readName() {
    Slice name = readString();
    skipByte(':');
    return name;
  }

  /** Consumes a string; returns its unescaped text, which is valid until the next read. */
  Slice readString() {
    int start = position + 1;
    skipString();
    token.setRange(bytes, start, position - 1);
    if (hasEscape) {
      unescaped.truncateTo(0);
      JsonStrings.writeUnescaped(token, unescaped);
      token.setRange(unescaped.getBytes(), 0, unescaped.getLength());
    }
    return token;
  }

  /** Consumes a value; returns its text as written. */
  Slice readRawValue() {
    peekByte();
    int start = position;
    skipValue();
    return token.setRange(bytes, start, position);
  }

  /** Consumes a value; returns false if it is malformed. */
  boolean skipValue() {
    return skipValue(0);
  }

  /** Like {@link #skipValue()}, and indexes the fields of an object. */
  boolean indexValue(FieldIndex nameOffsets) {
    nameOffsets.clear();
    int start = position;
    return peekByte() == '{' ? skipMembers('}', 0, nameOffsets, start) : skipValue();
  }

  private boolean skipValue(int depth) {
    return switch (peekByte()) {
      case '"', '\'' -> skipString();
      case '{' -> depth < MAX_DEPTH && skipMembers('}', depth, null, 0);
      case '[' -> depth < MAX_DEPTH && skipMembers(']', depth, null, 0);
      case 't' -> skipKeyword(TRUE);
      case 'f' -> skipKeyword(FALSE);
      case 'n' -> skipKeyword(NULL);
      default -> skipNumber();
    };
  }

  private boolean skipMembers(
      char closingBracket, int depth, @Nullable FieldIndex offsets, int origin) {
    position++;
    if (skipByte(closingBracket)) {
      return true;
    }
    do {
      if (offsets != null && isAtString()) {
        offsets.addOffset(position - origin);
      }
      if ((closingBracket == '}' && !(isAtString() && skipString() && skipByte(':')))
          || !skipValue(depth + 1)) {
        return false;
      }
    } while (skipByte(','));
    return skipByte(closingBracket);
  }

  private boolean skipString() {
    byte quote = bytes[position];
    hasEscape = false;
    for (int index = position + 1; ; ) {
      index = Utf8.findEither(bytes, index, end, quote, '\\');
      if (index < 0) {
        return false;
      }
      if (bytes[index] == quote) {
        position = index + 1;
        return true;
      }
      int escapeLength = JsonStrings.getEscapeLength(bytes, index, end);
      if (escapeLength < 0) {
        return false;
      }
      hasEscape = true;
      index += escapeLength;
    }
  }

  private boolean skipKeyword(Slice keyword) {
    position += keyword.end;
    return position <= end && Utf8.matchesAt(bytes, position - keyword.end, keyword);
  }

  private boolean skipNumber() {
    skipAdjacent('-', '-');
    int start = position;
    if (!skipDigits()
        || (bytes[start] == '0' && position > start + 1)
        || (skipAdjacent('.', '.') && !skipDigits())) {
      return false;
    }
    if (!skipAdjacent('e', 'E')) {
      return true;
    }
    skipAdjacent('+', '-');
    return skipDigits();
  }

  private boolean skipDigits() {
    int start = position;
    int index = start;
    while (index < end && bytes[index] >= '0' && bytes[index] <= '9') {
      index++;
    }
    position = index;
    return index > start;
  }

  private boolean skipAdjacent(char first, char second) {
    boolean isPresent = position < end && (bytes[position] == first || bytes[position] == second);
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  private boolean skipByte(char expected) {
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }
}
