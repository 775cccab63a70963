package io.lineal.functions.regex;

import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Matches a pattern without operators, such as most delimiters, by substring search. */
final class LiteralMatcher implements RegexMatcher {
  private static final Pattern LITERAL =
      Pattern.compile("(?:\\\\\\p{Punct}|[^\\\\.\\[()|^$*+?{])++");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private final Slice literal;
  private final Slice remainder = new Slice();

  private LiteralMatcher(String text) {
    literal = Slice.wrapBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns null if the pattern is not a literal. */
  static @Nullable LiteralMatcher compilePattern(String pattern) {
    return LITERAL.matcher(pattern).matches()
        ? new LiteralMatcher(ESCAPE.matcher(pattern).replaceAll("$1"))
        : null;
  }

  @Override
  public void resetText(Slice text) {
    remainder.setRange(text.bytes, text.start, text.end);
  }

  @Override
  public boolean findNext() {
    int index = Utf8.findBytes(remainder.bytes, remainder.start, remainder.end, literal);
    remainder.start = index < 0 ? remainder.end : index + literal.getLength();
    return index >= 0;
  }

  @Override
  public int getStart(int group) {
    return remainder.start - literal.getLength();
  }

  @Override
  public int getEnd(int group) {
    return remainder.start;
  }
}
