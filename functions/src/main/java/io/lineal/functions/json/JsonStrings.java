package io.lineal.functions.json;

import io.lineal.core.text.TextBuffer;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Escapes and unescapes the text of JSON strings. */
final class JsonStrings {
  private static final String ESCAPE_LETTERS = "\"\\bfnrt/'";
  private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t/'";
  private static final int UNICODE_ESCAPE_LENGTH = 6;

  private JsonStrings() {}

  /** Returns the length of the escape sequence whose backslash is at {@code index}, or -1. */
  static int getEscapeLength(byte[] bytes, int index, int end) {
    if (index + UNICODE_ESCAPE_LENGTH <= end && bytes[index + 1] == 'u') {
      for (int i = 2; i < UNICODE_ESCAPE_LENGTH; i++) {
        if (!HexFormat.isHexDigit(bytes[index + i])) {
          return -1;
        }
      }
      return UNICODE_ESCAPE_LENGTH;
    }
    return index + 1 < end && ESCAPE_LETTERS.indexOf(bytes[index + 1]) >= 0 ? 2 : -1;
  }

  static void writeUnescaped(Slice text, TextBuffer output) {
    byte[] bytes = text.bytes;
    for (int index = text.start; index < text.end; ) {
      if (bytes[index] != '\\') {
        output.appendByte(bytes[index++]);
      } else if (bytes[index + 1] != 'u') {
        output.appendByte(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(bytes[index + 1])));
        index += 2;
      } else {
        // Consecutive escapes are encoded together, because two may form a surrogate pair.
        StringBuilder characters = new StringBuilder();
        for (;
            index < text.end && bytes[index] == '\\' && bytes[index + 1] == 'u';
            index += UNICODE_ESCAPE_LENGTH) {
          characters.append(
              (char)
                  HexFormat.fromHexDigits(
                      new String(bytes, index + 2, 4, StandardCharsets.US_ASCII)));
        }
        output.appendString(characters.toString());
      }
    }
  }

  static void writeQuoted(Slice text, TextBuffer output) {
    output.appendByte('"');
    for (int i = text.start; i < text.end; i++) {
      byte value = text.bytes[i];
      if (value != '"' && value != '\\' && (value < 0 || value >= ' ')) {
        output.appendByte(value);
      } else if (ESCAPED_CHARACTERS.indexOf(value) >= 0) {
        output.appendByte('\\');
        output.appendByte(ESCAPE_LETTERS.charAt(ESCAPED_CHARACTERS.indexOf(value)));
      } else {
        output.appendString("\\u00" + HexFormat.of().withUpperCase().toHexDigits(value));
      }
    }
    output.appendByte('"');
  }

  /**
   * Consumes a value and writes it as Spark does: compact, with fractions in the form of doubles.
   */
  static void writeNormalized(JsonScanner scanner, TextBuffer output) {
    int first = scanner.peekByte();
    if (scanner.isAtString()) {
      writeQuoted(scanner.readString(), output);
    } else if (first == '{' || first == '[') {
      output.appendByte(first);
      for (int count = 0; scanner.advanceToMember(); count++) {
        output.appendString(count > 0 ? "," : "");
        if (first == '{') {
          writeQuoted(scanner.readName(), output);
          output.appendByte(':');
        }
        writeNormalized(scanner, output);
      }
      output.appendByte(first == '{' ? '}' : ']');
    } else {
      Slice value = scanner.readRawValue();
      if (first <= '9' && isFraction(value)) {
        output.appendString(Double.toString(Double.parseDouble(value.toString())));
      } else {
        value.appendTo(output);
      }
    }
  }

  /** Consumes a value and writes the text of a string, or the normalized form of anything else. */
  static void writeText(JsonScanner scanner, TextBuffer output) {
    if (scanner.isAtString()) {
      scanner.readString().appendTo(output);
    } else {
      writeNormalized(scanner, output);
    }
  }

  private static boolean isFraction(Slice number) {
    return Utf8.findByte(number.bytes, number.start, number.end, '.') >= 0
        || Utf8.findEither(number.bytes, number.start, number.end, 'e', 'E') >= 0;
  }
}
