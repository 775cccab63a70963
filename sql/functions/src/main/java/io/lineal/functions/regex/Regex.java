package io.lineal.functions.regex;

import io.lineal.core.Heap;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.MalformedUtf8;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A compiled pattern that chooses the matcher for each text. Not thread-safe. */
final class Regex implements RegexMatcher {
  private final Pattern pattern;
  private final int groupCount;
  private final RegexMatcher generalMatcher;
  private final @Nullable Utf8RegexMatcher utf8Matcher;
  private final Slice text = new Slice();
  private RegexMatcher matcher;

  Regex(String source) {
    LiteralMatcher literalMatcher = LiteralMatcher.compilePattern(source);
    if (literalMatcher == null) {
      CompiledArgument.checkPatternMemory(source);
    }
    pattern = Heap.convertValue(2L * source.length(), () -> Pattern.compile(source));
    groupCount = pattern.matcher("").groupCount();
    generalMatcher = literalMatcher == null ? new JavaRegexMatcher(pattern) : literalMatcher;
    RegexStep firstStep = literalMatcher == null ? RegexCompiler.compilePattern(source) : null;
    utf8Matcher = firstStep == null ? null : new Utf8RegexMatcher(firstStep, groupCount);
    matcher = generalMatcher;
  }

  int getGroupCount() {
    return groupCount;
  }

  void requireGroup(int group) {
    requireGroup(group, groupCount);
  }

  static void requireGroup(int group, int groupCount) {
    if (group < 0 || group > groupCount) {
      throw RowErrors.createInvalidArgument(
          "the group index " + group + " is outside 0 to " + groupCount);
    }
  }

  int getGroupIndex(String name) {
    Integer group = pattern.namedGroups().get(name);
    if (group == null) {
      throw RowErrors.createInvalidArgument("the pattern has no group named '" + name + "'");
    }
    return group;
  }

  /**
   * Returns the text that the positions of a match refer to, in which malformed bytes are replaced.
   */
  Slice getText() {
    return text;
  }

  @Override
  public void resetText(Slice newText) {
    text.setRange(newText.bytes, newText.start, newText.end);
    if (utf8Matcher != null && Utf8RegexMatcher.supportsText(text)) {
      matcher = utf8Matcher;
    } else {
      matcher = generalMatcher;
      MalformedUtf8.replaceAsJava(text);
    }
    matcher.resetText(text);
  }

  @Override
  public boolean findNext() {
    return matcher.findNext();
  }

  @Override
  public boolean findNextAtCharacter() {
    return matcher.findNextAtCharacter();
  }

  @Override
  public int getStart(int group) {
    return matcher.getStart(group);
  }

  @Override
  public int getEnd(int group) {
    return matcher.getEnd(group);
  }
}
