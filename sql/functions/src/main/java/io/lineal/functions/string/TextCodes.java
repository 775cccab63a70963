package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import com.google.common.base.Ascii;
import io.lineal.core.Heap;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Functions that classify the characters of a string: by kind, by sound or into words. */
final class TextCodes {
  /** The digit of each letter from A to Z; 0 for a vowel, and 7 for H and W. */
  private static final String SOUNDEX_DIGITS = "01230127022455012623017202";

  /** Splits one text, and checks the heap as its sentences, words and spaces accumulate. */
  private static final class TextSplitter {
    /** A short String, with the references to it. */
    private static final int PART_BYTES = 96;

    private static final long CHECK_INTERVAL = Math.ceilDiv(Heap.LARGE_BYTES, PART_BYTES);

    private long partCount;

    List<String> splitText(String text, BreakIterator boundaries) {
      boundaries.setText(text);
      List<String> parts = new ArrayList<>();
      for (int start = 0, end = boundaries.next();
          end != BreakIterator.DONE;
          start = end, end = boundaries.next()) {
        if (++partCount % CHECK_INTERVAL == 0) {
          // The second term is for the growth and the copy of a list.
          Heap.checkAvailableBytes(
              "The result of SENTENCES", PART_BYTES * CHECK_INTERVAL + Long.BYTES * partCount);
        }
        parts.add(text.substring(start, end));
      }
      return parts;
    }
  }

  private TextCodes() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("mask(STRING, STRING?, STRING?, STRING?, STRING?) -> STRING", FALLIBLE)
        .requireLosslessCasts(0, 1, 2, 3, 4)
        .acceptNulls()
        .implementKernel(Kernels.computeObject(TextCodes::maskText));
    family
        .define("sentences(STRING, STRING?, STRING?) -> ARRAY<ARRAY<STRING>>", TOTAL)
        .acceptNulls()
        .implementKernel(Kernels.computeObject(TextCodes::splitSentences));
    family
        .defineObject("soundex(STRING) -> STRING", TOTAL, row -> computeSoundex(row.getString(0)))
        .requireLosslessCasts(0);
  }

  /** The arguments replace capitals, small letters, digits and the rest. NULL keeps them. */
  private static @Nullable String maskText(Arguments row) {
    if (row.isNull(0)) {
      return null;
    }
    @Nullable String[] masks = {"X", "x", "n", null};
    for (int i = 1; i < row.getArgumentCount(); i++) {
      String mask = row.isNull(i) ? null : row.getString(i);
      if (mask != null && mask.length() != 1) {
        throw RowErrors.createInvalidArgument("a mask must be one character");
      }
      masks[i - 1] = mask;
    }
    StringBuilder text = new StringBuilder();
    for (char character : row.getString(0).toCharArray()) {
      String mask =
          masks[
              switch (Character.getType(character)) {
                case Character.UPPERCASE_LETTER -> 0;
                case Character.LOWERCASE_LETTER -> 1;
                case Character.DECIMAL_DIGIT_NUMBER -> 2;
                default -> 3;
              }];
      text.append(mask == null ? character : mask.charAt(0));
    }
    return text.toString();
  }

  /** The arguments after the text are the language and the country. */
  private static @Nullable List<List<String>> splitSentences(Arguments row) {
    if (row.isNull(0)) {
      return null;
    }
    IntFunction<String> option =
        index -> index < row.getArgumentCount() && !row.isNull(index) ? row.getString(index) : "";
    Locale locale =
        option.apply(1).isEmpty() ? Locale.US : Locale.of(option.apply(1), option.apply(2));
    TextSplitter splitter = new TextSplitter();
    return splitter.splitText(row.getString(0), BreakIterator.getSentenceInstance(locale)).stream()
        .map(
            sentence ->
                splitter.splitText(sentence, BreakIterator.getWordInstance(locale)).stream()
                    .filter(word -> Character.isLetterOrDigit(word.charAt(0)))
                    .toList())
        .toList();
  }

  /** Returns {@code text} itself unless it starts with an ASCII letter. */
  private static String computeSoundex(String text) {
    String letters = Ascii.toUpperCase(text);
    if (text.isEmpty() || !Ascii.isUpperCase(letters.charAt(0))) {
      return text;
    }
    StringBuilder code = new StringBuilder(letters.substring(0, 1));
    char previous = getDigit(letters.charAt(0));
    for (int i = 1; i < letters.length() && code.length() < 4; i++) {
      char digit = getDigit(letters.charAt(i));
      if (digit != '7') {
        code.append(digit != '0' && digit != previous ? String.valueOf(digit) : "");
        previous = digit;
      }
    }
    return code + "0".repeat(4 - code.length());
  }

  private static char getDigit(char letter) {
    return Ascii.isUpperCase(letter) ? SOUNDEX_DIGITS.charAt(letter - 'A') : '0';
  }
}
