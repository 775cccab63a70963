package io.lineal.functions.regex;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a valid pattern to steps if it is printable ASCII and uses only quantified characters
 * and classes, groups that are at most optional, alternatives, ^ and $. java.util.regex decides
 * what each class contains. The subset must not exceed what RegexTest generates.
 */
final class RegexCompiler {
  /** Bounds the recursion depth, and excludes non-ASCII characters and class intersections. */
  private static final Pattern SUPPORTED_TEXT = Pattern.compile("(?!.*&&)[ -~]{0,1000}");

  /** Atoms are ASCII, so they treat all other characters alike, except line terminators. */
  private static final String NON_ASCII_SAMPLE = "é";

  private static final String IGNORE_CASE = "(?i)";
  private static final String ESCAPE = "\\\\(?:[dDwWsStnrf]|\\p{Punct}| )";
  private static final Pattern ATOM =
      Pattern.compile(
          ESCAPE + "|\\[\\^?+(?:" + ESCAPE + "|[^\\\\\\[\\]])++]|[ -~&&[^\\\\\\[()|^$*+?{]]");
  private static final Pattern QUANTIFIER =
      Pattern.compile("(?:([*+?])|\\{(\\d{1,6})(,(\\d{1,6})?)?})([?+]?)");
  private static final Pattern GROUP_START =
      Pattern.compile("\\((\\?:)?(?:\\?<[a-zA-Z]\\w*>)?(?!\\?)");

  /** A part of a pattern, which builds its steps in front of the given successor. */
  private interface Fragment extends UnaryOperator<RegexStep> {}

  private final String pattern;
  private final int flags;
  private int position;
  private int groupCount;

  private RegexCompiler(String pattern) {
    this.pattern = pattern;
    flags = pattern.startsWith(IGNORE_CASE) ? Pattern.CASE_INSENSITIVE : 0;
    position = flags == 0 ? 0 : IGNORE_CASE.length();
  }

  /** Returns null for a pattern outside the subset. */
  static @Nullable RegexStep compilePattern(String pattern) {
    RegexCompiler compiler = new RegexCompiler(pattern);
    Fragment fragment =
        SUPPORTED_TEXT.matcher(pattern).matches() ? compiler.readAlternatives() : null;
    return fragment == null || compiler.position < pattern.length()
        ? null
        : fragment.apply(RegexStep.createAccept());
  }

  /** Stops before the first construct that it does not support. */
  private Fragment readAlternatives() {
    List<Fragment> sequence = new ArrayList<>();
    for (Fragment item = readItem(); item != null; item = readItem()) {
      sequence.add(item);
    }
    Fragment first =
        next -> {
          RegexStep step = next;
          for (Fragment item : sequence.reversed()) {
            step = item.apply(step);
          }
          return step;
        };
    if (!skipCharacter('|')) {
      return first;
    }
    Fragment others = readAlternatives();
    return next -> RegexStep.createBranch(first.apply(next), others.apply(next));
  }

  private @Nullable Fragment readItem() {
    if (skipCharacter('^')) {
      return next -> RegexStep.createAssertion(RegexStep.Kind.TEXT_START, next);
    }
    if (skipCharacter('$')) {
      return next -> RegexStep.createAssertion(RegexStep.Kind.TEXT_END, next);
    }
    int start = position;
    Matcher groupStart = readToken(GROUP_START);
    if (groupStart != null) {
      Fragment group = readGroup(groupStart.group(1) == null);
      position = group == null ? start : position;
      return group;
    }
    Matcher atom = readToken(ATOM);
    return atom == null ? null : readRun(findCharacters(atom.group()));
  }

  private @Nullable Fragment readGroup(boolean isCapturing) {
    int group = isCapturing ? ++groupCount : 0;
    Fragment body = readAlternatives();
    if (!skipCharacter(')')) {
      return null;
    }
    Fragment required =
        isCapturing
            ? next ->
                RegexStep.createCapture(
                    2 * group, body.apply(RegexStep.createCapture(2 * group + 1, next)))
            : body;
    return skipCharacter('?')
        ? next -> RegexStep.createBranch(required.apply(next), next)
        : required;
  }

  private Fragment readRun(boolean[] characters) {
    Matcher quantifier = readToken(QUANTIFIER);
    if (quantifier == null) {
      return next -> RegexStep.createRun(RegexStep.Kind.POSSESSIVE_RUN, characters, 1, 1, next);
    }
    String symbol = quantifier.group(1);
    int minimum =
        symbol == null ? Integer.parseInt(quantifier.group(2)) : symbol.equals("+") ? 1 : 0;
    int maximum;
    if (symbol == null) {
      maximum =
          quantifier.group(3) == null
              ? minimum
              : quantifier.group(4) == null
                  ? Integer.MAX_VALUE
                  : Integer.parseInt(quantifier.group(4));
    } else {
      maximum = symbol.equals("?") ? 1 : Integer.MAX_VALUE;
    }
    RegexStep.Kind kind =
        switch (quantifier.group(5)) {
          case "?" -> RegexStep.Kind.LAZY_RUN;
          case "+" -> RegexStep.Kind.POSSESSIVE_RUN;
          default -> RegexStep.Kind.GREEDY_RUN;
        };
    return next -> RegexStep.createRun(kind, characters, minimum, maximum, next);
  }

  private boolean[] findCharacters(String atom) {
    Matcher matcher = Pattern.compile(atom, flags).matcher("");
    boolean[] characters = new boolean[RegexStep.ALPHABET_SIZE];
    for (int i = 0; i < characters.length; i++) {
      characters[i] = matcher.reset(i < 128 ? Character.toString(i) : NON_ASCII_SAMPLE).matches();
    }
    return characters;
  }

  private @Nullable Matcher readToken(Pattern token) {
    Matcher matcher = token.matcher(pattern).region(position, pattern.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    position = matcher.end();
    return matcher;
  }

  private boolean skipCharacter(char expected) {
    boolean isPresent = position < pattern.length() && pattern.charAt(position) == expected;
    position += isPresent ? 1 : 0;
    return isPresent;
  }
}
