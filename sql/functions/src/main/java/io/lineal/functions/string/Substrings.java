package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.text.TextBuffer;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions that return a part of their argument. */
final class Substrings {
  /** Reaches the end of the text from any INT position. */
  static final long UNBOUNDED_LENGTH = 1L << 40;

  private Substrings() {}

  static void defineFunctions(FunctionFamily family) {
    family.defineBytes(
        "substring(STRING, INT, INT?) -> STRING",
        TOTAL,
        (row, output) ->
            writeSubstring(
                row.getSlice(0), row.getInt(1), row.getInt(2, Integer.MAX_VALUE), output),
        "substr");

    family.defineBytes(
        "left(STRING, INT) -> STRING",
        TOTAL,
        (row, output) -> writeSubstring(row.getSlice(0), 1, row.getInt(1), output));
    family.defineBytes(
        "right(STRING, INT) -> STRING",
        TOTAL,
        (row, output) ->
            writeSubstring(row.getSlice(0), -Math.max(row.getInt(1), 0), row.getInt(1), output));
    family.defineBytes(
        "split_part(STRING, STRING, INT) -> STRING",
        FALLIBLE.with(Trait.EVALUATES_ALL_ARGUMENTS),
        Substrings::writePart);
    family.defineBytes(
        "substring_index(STRING, STRING, INT) -> STRING", TOTAL, Substrings::writeUpToDelimiter);
    family
        .defineBytes(
            "overlay(STRING, STRING, INT, INT?) -> STRING", FALLIBLE, Substrings::writeOverlay)
        .refuseTypes(Substrings::mixesBinaryAndText);
    family.defineBytes(
        "trim(STRING) -> STRING", TOTAL, (row, output) -> writeTrimmed(row, 0, true, true, output));
    family.defineBytes(
        "trim(STRING, STRING) -> STRING",
        TOTAL,
        (row, output) -> writeTrimmed(row, 1, true, true, output));
    family.defineBytes(
        "btrim(STRING, STRING?) -> STRING",
        TOTAL,
        (row, output) -> writeTrimmed(row, 0, true, true, output));
    family.defineBytes(
        "ltrim(STRING, STRING?) -> STRING",
        TOTAL,
        (row, output) -> writeTrimmed(row, row.getArgumentCount() - 1, true, false, output));
    family.defineBytes(
        "rtrim(STRING, STRING?) -> STRING",
        TOTAL,
        (row, output) -> writeTrimmed(row, row.getArgumentCount() - 1, false, true, output));
  }

  static void writeSubstring(Slice text, long position, long length, TextBuffer output) {
    long first =
        position > 0 ? position - 1 : position < 0 ? Utf8.countCharacters(text) + position : 0;
    int start = Utf8.skipCharacters(text.bytes, text.start, text.end, Math.max(first, 0));
    output.appendBytes(
        text.bytes,
        start,
        Utf8.skipCharacters(text.bytes, start, text.end, Math.max(length + Math.min(first, 0), 0)));
  }

  private static void writePart(Arguments row, TextBuffer output) {
    Slice delimiter = MalformedUtf8.replaceAsJava(row.getSlice(1));
    Slice text =
        delimiter.getLength() == 0 ? row.getSlice(0) : MalformedUtf8.replaceAsJava(row.getSlice(0));
    long part = row.getLong(2);
    if (part == 0) {
      throw RowErrors.createInvalidArgument("the part number must not be 0");
    }
    if (part < 0) {
      part += countParts(text, delimiter) + 1;
    }
    for (int start = text.start; part > 0; part--) {
      int end = findDelimiter(text, start, delimiter);
      if (part == 1) {
        output.appendBytes(text.bytes, start, end < 0 ? text.end : end);
      } else if (end < 0) {
        return;
      }
      start = end + delimiter.getLength();
    }
  }

  private static int countParts(Slice text, Slice delimiter) {
    int count = 1;
    for (int index = findDelimiter(text, text.start, delimiter); index >= 0; count++) {
      index = findDelimiter(text, index + delimiter.getLength(), delimiter);
    }
    return count;
  }

  private static int findDelimiter(Slice text, int start, Slice delimiter) {
    return delimiter.getLength() == 0 ? -1 : Utf8.findBytes(text.bytes, start, text.end, delimiter);
  }

  /** Unlike split_part, it counts overlapping delimiters. */
  private static void writeUpToDelimiter(Arguments row, TextBuffer output) {
    Slice text = row.getSlice(0);
    Slice delimiter = row.getSlice(1);
    long count = row.getLong(2);
    if (count == 0 || delimiter.getLength() == 0) {
      return;
    }
    int index = count > 0 ? text.start - 1 : text.end - delimiter.getLength() + 1;
    for (long remaining = Math.abs(count); remaining > 0; remaining--) {
      index =
          count > 0
              ? findDelimiter(text, index + 1, delimiter)
              : Utf8.findLastBytes(
                  text.bytes, text.start, index - 1 + delimiter.getLength(), delimiter);
      if (index < 0) {
        text.appendTo(output);
        return;
      }
    }
    output.appendBytes(
        text.bytes,
        count > 0 ? text.start : index + delimiter.getLength(),
        count > 0 ? index : text.end);
  }

  private static void writeOverlay(Arguments row, TextBuffer output) {
    Slice replacement = row.getSlice(1);
    int length = row.getInt(3, -1) < 0 ? Utf8.countCharacters(replacement) : row.getInt(3);
    writeSubstring(row.getSlice(0), 1, row.getLong(2) - 1, output);
    replacement.appendTo(output);
    writeSubstring(row.getSlice(0), row.getLong(2) + length, UNBOUNDED_LENGTH, output);
  }

  /** The other argument, if there is one, lists the characters to remove instead of spaces. */
  private static void writeTrimmed(
      Arguments row, int textArgument, boolean trimsStart, boolean trimsEnd, TextBuffer output) {
    Slice text = row.getSlice(textArgument);
    Slice characters = row.getArgumentCount() > 1 ? row.getSlice(1 - textArgument) : null;
    while (trimsStart && text.start < text.end) {
      int next = Utf8.skipCharacters(text.bytes, text.start, text.end, 1);
      if (!isTrimmed(text.bytes, text.start, next, characters)) {
        break;
      }
      text.start = next;
    }
    if (trimsEnd) {
      text.end = findTrimmedEnd(text, characters);
    }
    text.appendTo(output);
  }

  private static int findTrimmedEnd(Slice text, @Nullable Slice characters) {
    if (characters == null || Utf8.isAscii(text)) {
      int end = text.end;
      while (end > text.start && isTrimmed(text.bytes, end - 1, end, characters)) {
        end--;
      }
      return end;
    }
    // Only a forward scan finds the character boundaries of text that may be malformed.
    int end = text.start;
    for (int start = text.start; start < text.end; ) {
      int next = Utf8.skipCharacters(text.bytes, start, text.end, 1);
      end = isTrimmed(text.bytes, start, next, characters) ? end : next;
      start = next;
    }
    return end;
  }

  private static boolean isTrimmed(byte[] bytes, int start, int end, @Nullable Slice characters) {
    return characters == null
        ? bytes[start] == ' '
        : Utf8.findBytes(
                characters.bytes,
                characters.start,
                characters.end,
                new Slice().setRange(bytes, start, end))
            >= 0;
  }

  /** The position of such an overlay could count bytes or characters. */
  static boolean mixesBinaryAndText(List<DataType> types) {
    List<DataType> operands = types.subList(0, 2);
    return operands.contains(DataType.BINARY)
        && !operands.contains(DataType.NULL)
        && !operands.get(0).equals(operands.get(1));
  }
}
