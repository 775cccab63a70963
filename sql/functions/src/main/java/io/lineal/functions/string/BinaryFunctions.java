package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.EXPANDING;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.text.TextBuffer;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Slice;

/** The overloads of string functions whose positions count bytes. */
final class BinaryFunctions {
  private static final Slice ZERO_BYTE = Slice.wrapBytes(new byte[1]);

  private BinaryFunctions() {}

  static void defineFunctions(FunctionFamily family) {
    family.defineBytes(
        "substring(BINARY, INT, INT?) -> BINARY",
        TOTAL,
        (row, output) ->
            writeRange(row.getSlice(0), row.getInt(1), row.getInt(2, Integer.MAX_VALUE), output));
    family.defineBytes(
        "left(BINARY, INT) -> BINARY",
        TOTAL,
        (row, output) -> writeRange(row.getSlice(0), 1, row.getInt(1), output));
    family
        .defineBytes(
            "overlay(BINARY, BINARY, INT, INT?) -> BINARY", TOTAL, BinaryFunctions::writeOverlay)
        .refuseTypes(Substrings::mixesBinaryAndText);
    family.defineBytes(
        "lpad(BINARY, INT, BINARY?) -> BINARY",
        EXPANDING,
        (row, output) -> {
          writePadding(row, output);
          writeRange(row.getSlice(0), 1, row.getInt(1), output);
        });
    family.defineBytes(
        "rpad(BINARY, INT, BINARY?) -> BINARY",
        EXPANDING,
        (row, output) -> {
          writeRange(row.getSlice(0), 1, row.getInt(1), output);
          writePadding(row, output);
        });

    family.defineBytes(
        "reverse(BINARY) -> BINARY",
        TOTAL,
        (row, output) -> {
          Slice value = row.getSlice(0);
          for (int i = value.end; i > value.start; i--) {
            output.appendBytes(value.bytes, i - 1, i);
          }
        });
  }

  private static void writeRange(Slice value, long position, long length, TextBuffer output) {
    long first = position > 0 ? position - 1 : position < 0 ? value.getLength() + position : 0;
    int start = Math.clamp(first, 0, value.getLength());
    output.appendBytes(
        value.bytes,
        value.start + start,
        value.start + Math.clamp(first + length, start, value.getLength()));
  }

  private static void writeOverlay(Arguments row, TextBuffer output) {
    Slice replacement = row.getSlice(1);
    int length = row.getInt(3, -1) < 0 ? replacement.getLength() : row.getInt(3);
    writeRange(row.getSlice(0), 1, row.getLong(2) - 1, output);
    replacement.appendTo(output);
    writeRange(row.getSlice(0), row.getLong(2) + length, Substrings.UNBOUNDED_LENGTH, output);
  }

  private static void writePadding(Arguments row, TextBuffer output) {
    Slice padding = row.getArgumentCount() > 2 ? row.getSlice(2) : ZERO_BYTE;
    long missingCount = row.getLong(1) - row.getSlice(0).getLength();
    if (missingCount > 0 && padding.getLength() > 0) {
      Concatenation.writeRepeated(padding, missingCount / padding.getLength(), output);
      writeRange(padding, 1, missingCount % padding.getLength(), output);
    }
  }
}
