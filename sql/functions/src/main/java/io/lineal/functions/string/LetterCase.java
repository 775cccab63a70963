package io.lineal.functions.string;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The case mappings of the Unicode standard, which Spark takes from ICU, where Java's differ. */
final class LetterCase {
  private static final String CASED = "[\\p{IsLowercase}\\p{IsUppercase}\\p{IsTitlecase}]";
  private static final String IGNORABLE = "[\\p{Mn}\\p{Me}\\p{Cf}\\p{Lm}\\p{Sk}'.:·‘’]*";
  private static final Pattern FINAL_SIGMA =
      Pattern.compile("(" + CASED + IGNORABLE + ")Σ(?!" + IGNORABLE + CASED + ")");

  private LetterCase() {}

  /** Java finds a final sigma by word boundaries, and Unicode by the adjacent letters. */
  static String toLowerCase(String text) {
    String resolved =
        text.contains("Σ") ? FINAL_SIGMA.matcher(text).replaceAll("$1ς").replace('Σ', 'σ') : text;
    return resolved.toLowerCase(Locale.ROOT);
  }

  static String capitalizeWords(String text) {
    return Arrays.stream(text.split(" ", -1))
        .map(word -> word.isEmpty() ? word : capitalizeWord(word))
        .collect(Collectors.joining(" "));
  }

  private static String capitalizeWord(String word) {
    int first = word.codePointAt(0);
    int lowerCaseLength = Character.toString(first).toLowerCase(Locale.ROOT).length();
    return toTitleCase(first) + toLowerCase(word).substring(lowerCaseLength);
  }

  /** Java has no mapping to several characters, such as ß to Ss, so this derives it. */
  private static String toTitleCase(int character) {
    String upper = Character.toString(character).toUpperCase(Locale.ROOT);
    if (upper.codePointCount(0, upper.length()) == 1
        || Character.isTitleCase(Character.toTitleCase(character))) {
      return Character.toString(Character.toTitleCase(character));
    }
    int end = Character.isUpperCase(upper.charAt(0)) ? 1 : 2;
    // An iota that follows a Greek letter stays a subscript.
    return upper.substring(0, end)
        + upper.substring(end).toLowerCase(Locale.ROOT).replace('\u03b9', '\u0345');
  }
}
