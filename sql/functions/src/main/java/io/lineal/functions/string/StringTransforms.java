package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.text.TextBuffer;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.Selections;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import java.util.List;

/** The less common functions, which work on decoded strings. */
final class StringTransforms {
  private StringTransforms() {}

  static void defineFunctions(FunctionFamily family) {
    family.defineObject(
        "initcap(STRING) -> STRING",
        TOTAL,
        row -> LetterCase.capitalizeWords(MalformedUtf8.decodeAsUnicode(row.getSlice(0))));
    // An implicit cast of BINARY would fail on the bytes that these functions exist for.
    for (String type : List.of("STRING", "BINARY")) {
      family.defineLong(
          "is_valid_utf8(" + type + ") -> BOOLEAN",
          TOTAL,
          row -> MalformedUtf8.isValid(row.getSlice(0)) ? 1 : 0);
      family.defineObject(
          "make_valid_utf8(" + type + ") -> STRING",
          TOTAL,
          row -> MalformedUtf8.decodeAsUnicode(row.getSlice(0)));
    }
    family.defineBytes("reverse(STRING) -> STRING", TOTAL, StringTransforms::writeReversed);
    family
        .define("reverse(ARRAY<T>) -> ARRAY<T>", TOTAL)
        .implementKernel(Kernels.buildColumn(StringTransforms::appendReversed));
    family.defineObject(
        "translate(STRING, STRING, STRING) -> STRING",
        TOTAL,
        StringTransforms::translateCharacters);
    family.defineLong(
        "ascii(STRING) -> INT", TOTAL, row -> row.getString(0).codePoints().findFirst().orElse(0));
    family.defineObject(
        "char(BIGINT) -> STRING",
        TOTAL,
        row -> row.getLong(0) < 0 ? "" : Character.toString(row.getInt(0) & 0xff),
        "chr");
    family.defineLong(
        "levenshtein(STRING, STRING, INT?) -> INT",
        FALLIBLE,
        row -> {
          long distance = computeEditDistance(getCodePoints(row, 0), getCodePoints(row, 1));
          return distance <= row.getInt(2, Integer.MAX_VALUE) ? distance : -1;
        });
    family
        .define("elt(INT, STRING, STRING...) -> STRING", FALLIBLE)
        .acceptNulls()
        .implementKernel(Kernels.buildColumn(StringTransforms::appendChosen));
    family
        .define("elt(INT, BINARY, BINARY...) -> BINARY", FALLIBLE)
        .acceptNulls()
        .implementKernel(Kernels.buildColumn(StringTransforms::appendChosen));
  }

  private static void writeReversed(Arguments row, TextBuffer output) {
    Slice text = row.getSlice(0);
    int targetEnd = output.allocateBytes(text.getLength()) + text.getLength();
    for (int start = text.start; start < text.end; ) {
      int length = Utf8.skipCharacters(text.bytes, start, text.end, 1) - start;
      targetEnd -= length;
      System.arraycopy(text.bytes, start, output.getBytes(), targetEnd, length);
      start += length;
    }
  }

  private static void appendReversed(Arguments row, ColumnBuilder output) {
    ArrayColumnBuilder array = (ArrayColumnBuilder) output;
    for (int i = row.getElementEnd(0) - 1; i >= row.getElementStart(0); i--) {
      array.getElementBuilder().appendRow(row.getElements(0), i);
    }
    array.finishRow();
  }

  private static String translateCharacters(Arguments row) {
    String sources = row.getString(1);
    int[] targets = row.getString(2).codePoints().toArray();
    StringBuilder result = new StringBuilder();
    row.getString(0)
        .codePoints()
        .forEach(
            character -> {
              int index = sources.indexOf(character);
              if (index < 0) {
                result.appendCodePoint(character);
              } else if (sources.codePointCount(0, index) < targets.length) {
                result.appendCodePoint(targets[sources.codePointCount(0, index)]);
              }
            });
    return result.toString();
  }

  private static int[] getCodePoints(Arguments row, int argument) {
    return MalformedUtf8.requireValid(row.getSlice(argument)).toString().codePoints().toArray();
  }

  private static int computeEditDistance(int[] left, int[] right) {
    int[] distances = Selections.selectAll(right.length + 1);
    for (int character : left) {
      int diagonal = distances[0]++;
      for (int j = 1; j <= right.length; j++) {
        int substitution = diagonal + (character == right[j - 1] ? 0 : 1);
        diagonal = distances[j];
        distances[j] = Math.min(substitution, Math.min(distances[j], distances[j - 1]) + 1);
      }
    }
    return distances[right.length];
  }

  private static void appendChosen(Arguments row, ColumnBuilder output) {
    if (row.isNull(0)) {
      row.setNullResult();
    } else if (row.getInt(0) < 1 || row.getInt(0) >= row.getArgumentCount()) {
      throw RowErrors.createInvalidArgument(
          "the index must be 1 to " + (row.getArgumentCount() - 1));
    } else {
      output.appendRow(row.getColumn(row.getInt(0)), row.getRowIndex());
    }
  }
}
