package io.lineal.functions.regex;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the matchers with java.util.regex. Extend the generators before the compiled subset. */
class RegexTest {
  private static final List<String> ASCII_CHARACTERS =
      IntStream.range(0, 128).mapToObj(Character::toString).toList();

  /** Has each UTF-8 length, the line terminators, and letters whose other case is ASCII. */
  private static final List<String> OTHER_CHARACTERS =
      "éÉäñ€а一，\u00a0\u017f\u212a\u0663\ufffd\u0085\u2028\u2029😀"
          .codePoints()
          .mapToObj(Character::toString)
          .toList();

  private static final List<String> ATOMS =
      List.of("a", "b", "B", ".", "\\d", "\\S", "\\s", "[ab]", "[^a]", "[a-c1]", "\\.", "-", "\\n");
  private static final List<String> QUANTIFIERS =
      List.of("", "", "", "*", "+", "?", "*?", "+?", "??", "*+", "{2}", "{1,2}", "{0,}?");
  private static final List<String> OTHER_QUANTIFIERS =
      List.of("++", "?+", "{0}", "{2,}", "{2}?", "{2}+", "{0,2}?", "{1,3}+", "{2,}+", "{1,999999}");
  private static final List<String> SYNTAX_TOKENS =
      List.of(
          "[ [^ ] ] \\ - & && ^ $ . | ( (?: (?<n> (?i) ) ) ? * + { } {1} {1, 2 a b w".split(" "));

  @Test
  void findsTheSameGroupsAsJavaUtilRegex() {
    Random random = new Random(1);
    assertThat(comparePatterns(random, 4000, () -> generatePattern(random, 2, false)))
        .isGreaterThan(2000);
  }

  @Test
  void findsTheSameGroupsWithAnyCharacterInAtomsAndClasses() {
    Random random = new Random(2);
    assertThat(comparePatterns(random, 12_000, () -> generatePattern(random, 1, true)))
        .isGreaterThan(2000);
  }

  /** Reaches constructs that the structured generator does not produce. */
  @Test
  void findsTheSameGroupsForSequencesOfSyntaxTokens() {
    Random random = new Random(3);
    Supplier<String> token =
        () ->
            random.nextInt(8) == 0
                ? generateCharacter(random)
                : chooseElement(random, SYNTAX_TOKENS);
    assertThat(comparePatterns(random, 30_000, () -> joinGenerated(1 + random.nextInt(7), token)))
        .isGreaterThan(2000);
  }

  @Test
  void findsTheSameMatchesForEachShortAtomAndEachCharacter() {
    List<String> characters =
        Stream.concat(ASCII_CHARACTERS.stream(), OTHER_CHARACTERS.stream()).toList();
    for (String format : List.of("%s", "%s+", "\\%s", "[%s]", "[^%s]", "[\\%s]", "(?i)[ -%s]")) {
      for (String character : characters) {
        comparePattern(format.formatted(character), characters);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a)+",
        "(a)??",
        "(?=a)",
        "(?<!a)b",
        "(a)\\1",
        "\\bx",
        "[a[b]]",
        "[]a]",
        "\\Qa\\E",
        "é",
        "a(?i)b",
        "^*a",
        "\\p{L}",
        "[é]",
        "[^a-zä]",
        "[a-я]",
        "[a-c&&b]"
      })
  void leavesOtherConstructsToJavaUtilRegex(String pattern) {
    assertThat(RegexCompiler.compilePattern(pattern)).isNull();
  }

  /** Returns how many of the patterns were compiled to steps. */
  private static int comparePatterns(Random random, int patternCount, Supplier<String> patterns) {
    int compiledCount = 0;
    for (int i = 0; i < patternCount; i++) {
      String pattern = (random.nextInt(8) == 0 ? "(?i)" : "") + patterns.get();
      List<String> texts =
          IntStream.range(0, 24).mapToObj(j -> generateText(random, j, pattern)).toList();
      compiledCount += comparePattern(pattern, texts) ? 1 : 0;
    }
    return compiledCount;
  }

  /** Skips an invalid pattern. Returns whether the pattern was compiled to steps. */
  private static boolean comparePattern(String pattern, List<String> texts) {
    Pattern reference;
    try {
      reference = Pattern.compile(pattern);
    } catch (PatternSyntaxException e) {
      return false;
    }
    boolean isCompiled = RegexCompiler.compilePattern(pattern) != null;
    Regex regex = new Regex(pattern);
    for (String text : texts) {
      assertThat(listBoundaries(regex, text))
          .as("%s in %s", pattern, text)
          .isEqualTo(listBoundaries(reference, text));
    }
    return isCompiled;
  }

  private static String generateText(Random random, int textIndex, String pattern) {
    String alphabet =
        switch (textIndex / 4) {
          case 0 -> pattern;
          case 1 -> pattern + String.join("", OTHER_CHARACTERS);
          case 2 -> "aab1 é€\u00a0\u212a";
          case 3 -> "aab" + generateCharacter(random) + generateCharacter(random);
          default -> "aaabbB1. -\n\r";
        };
    List<String> characters = alphabet.codePoints().mapToObj(Character::toString).toList();
    return joinGenerated(random.nextInt(9), () -> chooseElement(random, characters));
  }

  private static String generatePattern(Random random, int depth, boolean usesAnyCharacter) {
    StringBuilder pattern = new StringBuilder();
    for (int i = random.nextInt(4); i >= 0; i--) {
      switch (random.nextInt(depth == 0 ? 9 : 12)) {
        case 0 -> pattern.append(chooseElement(random, List.of("^", "$", "|", "|")));
        case 9, 10, 11 ->
            pattern
                .append(
                    chooseElement(
                        random, List.of("(", "(?:", "(?<g" + random.nextInt(1 << 30) + ">")))
                .append(generatePattern(random, depth - 1, usesAnyCharacter))
                .append(chooseElement(random, List.of(")", ")", ")", ")?", ")?", ")*")));
        default ->
            pattern
                .append(
                    usesAnyCharacter && random.nextBoolean()
                        ? generateAtom(random)
                        : chooseElement(random, ATOMS))
                .append(
                    chooseElement(
                        random, random.nextInt(4) == 0 ? OTHER_QUANTIFIERS : QUANTIFIERS));
      }
    }
    return pattern.toString();
  }

  private static String generateAtom(Random random) {
    Supplier<String> member =
        () ->
            switch (random.nextInt(6)) {
              case 0 -> "\\" + chooseElement(random, ASCII_CHARACTERS);
              case 1 -> "\\" + "dDwWsStnrf".charAt(random.nextInt(10));
              default -> generateCharacter(random);
            };
    if (random.nextBoolean()) {
      return member.get();
    }
    Supplier<String> range =
        () -> member.get() + (random.nextInt(4) == 0 ? "-" + member.get() : "");
    return (random.nextBoolean() ? "[" : "[^") + joinGenerated(1 + random.nextInt(3), range) + "]";
  }

  private static String generateCharacter(Random random) {
    return chooseElement(random, random.nextInt(4) == 0 ? OTHER_CHARACTERS : ASCII_CHARACTERS);
  }

  private static String chooseElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String joinGenerated(int partCount, Supplier<String> parts) {
    return Stream.generate(parts).limit(partCount).collect(Collectors.joining());
  }

  /** A position inside a surrogate pair counts as the pair's end, since UTF-8 cannot split it. */
  private static int toByteIndex(String text, int characterIndex) {
    if (characterIndex <= 0) {
      return characterIndex;
    }
    int end = characterIndex + (Character.isHighSurrogate(text.charAt(characterIndex - 1)) ? 1 : 0);
    return text.substring(0, end).getBytes(StandardCharsets.UTF_8).length;
  }

  private static List<Integer> listBoundaries(Pattern pattern, String text) {
    List<Integer> boundaries = new ArrayList<>();
    for (Matcher matcher = pattern.matcher(text); matcher.find(); ) {
      for (int group = 0; group <= matcher.groupCount(); group++) {
        boundaries.add(toByteIndex(text, matcher.start(group)));
        boundaries.add(toByteIndex(text, matcher.end(group)));
      }
    }
    return boundaries;
  }

  private static List<Integer> listBoundaries(Regex regex, String text) {
    byte[] bytes = ("<" + text + ">").getBytes(StandardCharsets.UTF_8);
    regex.resetText(new Slice().setRange(bytes, 1, bytes.length - 1));
    List<Integer> boundaries = new ArrayList<>();
    while (regex.findNext()) {
      for (int group = 0; group <= regex.getGroupCount(); group++) {
        boundaries.add(Math.max(regex.getStart(group) - 1, -1));
        boundaries.add(Math.max(regex.getEnd(group) - 1, -1));
      }
    }
    return boundaries;
  }
}
