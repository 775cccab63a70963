package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FAILS_ON_PATTERN;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.TextBuffer;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.numeric.NumberText;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** String functions. Positions count characters from 1. */
public final class StringFunctions {
  private StringFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("String functions");
    family
        .define(
            "like(STRING, STRING, STRING?) -> BOOLEAN",
            FAILS_ON_PATTERN.with(Trait.COMPARES_VALUES))
        .implementPerCall(site -> createLike(site, false));
    family
        .define("ilike(STRING, STRING, STRING?) -> BOOLEAN", FAILS_ON_PATTERN)
        .implementPerCall(site -> createLike(site, true));
    Substrings.defineFunctions(family);
    Concatenation.defineFunctions(family);
    TextCodes.defineFunctions(family);
    Ciphers.defineFunctions(family);
    XmlFunctions.defineFunctions(family);
    defineSearches(family);
    family
        .define("lower(STRING) -> STRING", TOTAL)
        .addAliases("lcase")
        .implementKernel(createCaseConversion('A', LetterCase::toLowerCase));
    family
        .define("upper(STRING) -> STRING", TOTAL)
        .addAliases("ucase")
        .implementKernel(createCaseConversion('a', text -> text.toUpperCase(Locale.ROOT)));
    family.defineLong(
        "length(STRING) -> INT",
        TOTAL,
        row -> Utf8.countCharacters(row.getSlice(0)),
        "len",
        "char_length",
        "character_length");
    family.defineLong("length(BINARY) -> INT", TOTAL, row -> row.getSlice(0).getLength());
    defineByteFunctions(family, "STRING");
    defineByteFunctions(family, "BINARY");
    family.defineBytes(
        "replace(STRING, STRING, STRING?) -> STRING", TOTAL, StringFunctions::writeReplaced);
    StringTransforms.defineFunctions(family);
    Encodings.defineFunctions(family);
    Formatting.defineFunctions(family);
    NumberText.defineParser(family);
    BinaryFunctions.defineFunctions(family);
    return family;
  }

  /** Defines the functions that treat text as its bytes. */
  private static void defineByteFunctions(FunctionFamily family, String type) {
    family.defineLong(
        "octet_length(" + type + ") -> INT", TOTAL, row -> row.getSlice(0).getLength());
    family.defineLong(
        "bit_length(" + type + ") -> INT",
        TOTAL,
        row -> Math.multiplyExact(row.getSlice(0).getLength(), Byte.SIZE));
    String predicate = "(" + type + ", " + type + ") -> BOOLEAN";
    family.defineLong(
        "startswith" + predicate,
        TOTAL,
        row -> Utf8.startsWith(row.getSlice(0), row.getSlice(1)) ? 1 : 0);
    family.defineLong(
        "endswith" + predicate,
        TOTAL,
        row -> Utf8.endsWith(row.getSlice(0), row.getSlice(1)) ? 1 : 0);
    family.defineLong(
        "contains" + predicate,
        TOTAL,
        row -> {
          Slice text = row.getSlice(0);
          return Utf8.findBytes(text.bytes, text.start, text.end, row.getSlice(1)) >= 0 ? 1 : 0;
        });
  }

  private static void defineSearches(FunctionFamily family) {
    family.defineLong(
        "instr(STRING, STRING) -> INT",
        TOTAL,
        row -> findPosition(row.getSlice(0), row.getSlice(1), 1));
    family
        .define("locate(STRING, STRING, INT?) -> INT", TOTAL)
        .addAliases("position")
        .acceptNulls()
        .implementKernel(Kernels.computeLong(StringFunctions::locatePattern));
    family.defineLong(
        "find_in_set(STRING, STRING) -> INT",
        TOTAL,
        row -> findInSet(row.getSlice(0).copyBytes(), row.getSlice(1)));
  }

  private static long findInSet(byte[] value, Slice list) {
    Slice element = new Slice();
    for (int position = 1, start = list.start; start <= list.end; position++) {
      int comma = Utf8.findByte(list.bytes, start, list.end, ',');
      if (element.setRange(list.bytes, start, comma < 0 ? list.end : comma).hasSameBytes(value)) {
        return position;
      }
      start = element.end + 1;
    }
    return 0;
  }

  /** As in Spark, a NULL start position gives 0. */
  private static long locatePattern(Arguments row) {
    if (row.getArgumentCount() > 2 && row.isNull(2)) {
      return 0;
    }
    return row.isNull(0) || row.isNull(1)
        ? row.setNullResult()
        : findPosition(row.getSlice(1), row.getSlice(0), row.getInt(2, 1));
  }

  private static long findPosition(Slice text, Slice pattern, int firstPosition) {
    if (firstPosition < 1 || pattern.getLength() == 0) {
      return firstPosition < 1 ? 0 : 1;
    }
    long position = firstPosition;
    int start = Utf8.skipCharacters(text.bytes, text.start, text.end, firstPosition - 1L);
    for (int index; (index = Utf8.findBytes(text.bytes, start, text.end, pattern)) >= 0; ) {
      int characterCount = Utf8.countCharacters(text.bytes, start, index);
      position += characterCount;
      start = Utf8.skipCharacters(text.bytes, start, text.end, characterCount);
      // In malformed text, equal bytes can begin inside a character, which is no match.
      if (start == index) {
        return position;
      }
    }
    return 0;
  }

  private static Kernel createLike(CallSite site, boolean ignoresCase) {
    if (site.getArgumentCount() > 2 && !site.isConstant(2)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "The ESCAPE character of LIKE must be a constant");
    }
    CompiledArgument<LikePattern> pattern =
        new CompiledArgument<>(
            site,
            1,
            // The pattern must get the same substitutions for malformed bytes as the lowered text.
            ignoresCase ? MalformedUtf8::decodeAsUnicode : Slice::toString,
            (text, row) ->
                new LikePattern(
                    ignoresCase ? LetterCase.toLowerCase(text) : text,
                    row.getArgumentCount() > 2 ? row.getString(2) : "\\"));
    if (!ignoresCase) {
      return Kernels.computeLong(row -> pattern.getValue(row).matchesText(row.getSlice(0)) ? 1 : 0);
    }
    Kernel lowerCase = createCaseConversion('A', LetterCase::toLowerCase);
    return arguments -> {
      BytesColumn lowered = (BytesColumn) lowerCase.computeColumn(arguments);
      return Kernels.computeLong(
              row ->
                  pattern
                          .getValue(row)
                          .matchesText(row.getSlice(0).setValue(lowered, row.getRowIndex()))
                      ? 1
                      : 0)
          .computeColumn(arguments);
    };
  }

  /** An ASCII page is converted in one pass and keeps its offsets. */
  private static Kernel createCaseConversion(char firstLetter, UnaryOperator<String> conversion) {
    return Kernels.addFastPath(
        arguments -> {
          BytesColumn input = (BytesColumn) arguments.getColumn(0);
          int start = input.offsets()[0];
          int end = input.offsets()[input.rowCount()];
          if (!Utf8.isAscii(input.bytes(), start, end)) {
            return null;
          }
          byte[] bytes = new byte[end - start];
          Utf8.convertAsciiCase(input.bytes(), start, end - start, firstLetter, bytes);
          int[] offsets =
              start == 0
                  ? input.offsets()
                  : Arrays.stream(input.offsets(), 0, input.rowCount() + 1)
                      .map(offset -> offset - start)
                      .toArray();
          return new BytesColumn(input.rowCount(), bytes, offsets, input.nulls());
        },
        Kernels.computeBytes(
            (row, output) ->
                output.appendString(
                    conversion.apply(MalformedUtf8.decodeAsUnicode(row.getSlice(0))))));
  }

  private static void writeReplaced(Arguments row, TextBuffer output) {
    Slice text = row.getSlice(0);
    Slice pattern = row.getSlice(1);
    while (pattern.getLength() > 0) {
      int index = Utf8.findBytes(text.bytes, text.start, text.end, pattern);
      if (index < 0) {
        break;
      }
      output.appendBytes(text.bytes, text.start, index);
      if (row.getArgumentCount() > 2) {
        row.getSlice(2).appendTo(output);
      }
      text.start = index + pattern.getLength();
    }
    text.appendTo(output);
  }
}
