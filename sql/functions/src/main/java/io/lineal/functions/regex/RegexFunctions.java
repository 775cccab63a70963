package io.lineal.functions.regex;

import static io.lineal.functions.catalog.FunctionProperties.FAILS_ON_PATTERN;
import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.MalformedUtf8;
import io.lineal.functions.string.Utf8;
import io.lineal.functions.value.ColumnOperations;
import java.util.function.ToIntBiFunction;

/** Functions of (text, pattern, ...) with the syntax of java.util.regex. */
public final class RegexFunctions {

  private RegexFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Regular expression functions");
    defineLong(
        family,
        "rlike(STRING, STRING) -> BOOLEAN",
        (_, matcher) -> matcher.findNext() ? 1 : 0,
        "regexp",
        "regexp_like");
    defineLong(
        family, "regexp_count(STRING, STRING) -> INT", (_, matcher) -> countMatches(matcher));
    defineLong(
        family,
        "regexp_instr(STRING, STRING) -> INT",
        (text, matcher) ->
            matcher.findNext()
                ? Utf8.countCharacters(text.bytes, text.start, matcher.getStart(0)) + 1
                : 0);
    family
        .define(
            "regexp_extract(STRING, STRING, INT?) -> STRING",
            FAILS_ON_PATTERN.with(Trait.PROPAGATES_NULL))
        .implementNode(RegexFunctions::createExtraction);
    family
        .define("regexp_extract_all(STRING, STRING, INT?) -> ARRAY<STRING>", FALLIBLE)
        .implementPerCall(site -> createArrayKernel(site, RegexFunctions::appendAllMatches));
    family
        .define("regexp_substr(STRING, STRING) -> STRING", FALLIBLE)
        .implementPerCall(RegexFunctions::createFirstMatch);
    family
        .define("regexp_replace(STRING, STRING, STRING, INT?) -> STRING", FAILS_ON_PATTERN)
        .implementPerCall(RegexFunctions::createReplace);
    family
        .define("split(STRING, STRING, INT?) -> ARRAY<STRING>", FAILS_ON_PATTERN)
        .implementPerCall(site -> createArrayKernel(site, RegexFunctions::appendParts));
    return family;
  }

  private interface ElementWriter {
    void appendElements(Arguments row, Regex matcher, BytesColumnBuilder elements);
  }

  private static void defineLong(
      FunctionFamily family,
      String signature,
      ToIntBiFunction<Slice, Regex> function,
      String... aliases) {
    family
        .define(signature, FAILS_ON_PATTERN)
        .addAliases(aliases)
        .implementPerCall(
            site -> {
              CompiledArgument<Regex> pattern = compilePattern(site);
              return Kernels.computeLong(
                  row -> {
                    Regex matcher = startSearch(pattern, row);
                    return function.applyAsInt(matcher.getText(), matcher);
                  });
            });
  }

  private static CompiledArgument<Regex> compilePattern(CallSite site) {
    return new CompiledArgument<>(site, 1, Regex::new);
  }

  private static Regex startSearch(CompiledArgument<Regex> pattern, Arguments row) {
    Regex matcher = pattern.getValue(row);
    matcher.resetText(row.getSlice(0));
    return matcher;
  }

  private static Kernel createArrayKernel(CallSite site, ElementWriter writer) {
    CompiledArgument<Regex> pattern = compilePattern(site);
    return Kernels.buildColumn(
        (row, output) -> {
          ArrayColumnBuilder array = (ArrayColumnBuilder) output;
          writer.appendElements(
              row, startSearch(pattern, row), (BytesColumnBuilder) array.getElementBuilder());
          array.finishRow();
        });
  }

  /** Calls that take different groups of one pattern, as log parsers do, share a single search. */
  private static Node createExtraction(CallSite site) {
    return KernelNode.createPrepared(
        site,
        2,
        DataType.createArray(DataType.INT),
        RegexFunctions::createGroupSearch,
        Kernels.computeBytes(
            (row, output) -> {
              int boundsArgument = row.getSite().getArgumentCount();
              if (row.getElementCount(boundsArgument) > 0) {
                int group = boundsArgument > 2 ? row.getInt(2) : 1;
                Regex.requireGroup(group, row.getElementCount(boundsArgument) / 2 - 1);
                long[] offsets = ColumnOperations.getLongs(row.getElements(boundsArgument));
                int index = row.getElementStart(boundsArgument) + 2 * group;
                Slice text = MalformedUtf8.replaceAsJava(row.getSlice(0));
                output.appendBytes(
                    text.bytes,
                    text.start + (int) offsets[index],
                    text.start + (int) offsets[index + 1]);
              }
            }));
  }

  /** Gives the start and end of each group within the text, or an empty array without a match. */
  private static Kernel createGroupSearch(CallSite site) {
    CompiledArgument<Regex> pattern = compilePattern(site);
    return Kernels.buildColumn(
        (row, output) -> {
          ArrayColumnBuilder array = (ArrayColumnBuilder) output;
          LongColumnBuilder offsets = (LongColumnBuilder) array.getElementBuilder();
          Regex matcher = startSearch(pattern, row);
          int textStart = matcher.getText().start;
          int groupLimit = matcher.findNext() ? matcher.getGroupCount() : -1;
          for (int group = 0; group <= groupLimit; group++) {
            offsets.appendLong(Math.max(matcher.getStart(group) - textStart, 0));
            offsets.appendLong(Math.max(matcher.getEnd(group) - textStart, 0));
          }
          array.finishRow();
        });
  }

  private static int countMatches(Regex matcher) {
    int count = 0;
    while (matcher.findNext()) {
      count++;
    }
    return count;
  }

  private static void appendAllMatches(Arguments row, Regex matcher, BytesColumnBuilder elements) {
    int group = row.getInt(2, 1);
    while (matcher.findNext()) {
      matcher.requireGroup(group);
      elements.appendBytes(
          matcher.getText().bytes,
          Math.max(matcher.getStart(group), 0),
          matcher.getEnd(group) - matcher.getStart(group));
    }
  }

  private static void appendParts(Arguments row, Regex matcher, BytesColumnBuilder elements) {
    int limit = row.getInt(2, -1);
    if (row.getSlice(1).getLength() == 0) {
      appendCharacters(row.getSlice(0), limit, elements);
      return;
    }
    Slice text = matcher.getText();
    int start = text.start;
    for (int partCount = 1; partCount != limit && matcher.findNextAtCharacter(); ) {
      // An empty match produces no empty part at the start.
      if (matcher.getEnd(0) > text.start) {
        elements.appendBytes(text.bytes, start, matcher.getStart(0) - start);
        start = matcher.getEnd(0);
        partCount++;
      }
    }
    elements.appendBytes(text.bytes, start, text.end - start);
  }

  /** The last of {@code limit} parts is the remaining text. */
  private static void appendCharacters(Slice text, int limit, BytesColumnBuilder elements) {
    int partCount = 0;
    do {
      int end =
          ++partCount == limit
              ? text.end
              : Utf8.skipCharacters(text.bytes, text.start, text.end, 1);
      elements.appendBytes(text.bytes, text.start, end - text.start);
      text.start = end;
    } while (text.start < text.end);
  }

  private static Kernel createFirstMatch(CallSite site) {
    CompiledArgument<Regex> pattern = compilePattern(site);
    return Kernels.computeBytes(
        (row, output) -> {
          Regex matcher = startSearch(pattern, row);
          if (matcher.findNext() && matcher.getEnd(0) > matcher.getStart(0)) {
            output.appendBytes(matcher.getText().bytes, matcher.getStart(0), matcher.getEnd(0));
          } else {
            row.setNullResult();
          }
        });
  }

  private static Kernel createReplace(CallSite site) {
    CompiledArgument<Regex> pattern = compilePattern(site);
    CompiledArgument<Replacement> replacement =
        CompiledArgument.createWithRow(site, 2, (text, _) -> Replacement.parse(text));
    return Kernels.computeBytes(
        (row, output) -> {
          if (row.getInt(3, 1) < 1) {
            throw RowErrors.createInvalidArgument("the position must be positive");
          }
          Regex matcher = pattern.getValue(row);
          Slice text = MalformedUtf8.replaceAsJava(row.getSlice(0));
          int copied = text.start;
          text.start = Utf8.skipCharacters(text.bytes, text.start, text.end, row.getInt(3, 1) - 1L);
          matcher.resetText(text);
          while ((text.start < text.end || row.getInt(3, 1) == 1)
              && matcher.findNextAtCharacter()) {
            output.appendBytes(text.bytes, copied, matcher.getStart(0));
            replacement.getValue(row).writeReplacement(matcher, text.bytes, output);
            copied = matcher.getEnd(0);
          }
          output.appendBytes(text.bytes, copied, text.end);
        });
  }
}
