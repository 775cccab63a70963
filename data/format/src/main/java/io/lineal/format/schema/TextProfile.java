package io.lineal.format.schema;

import io.lineal.core.file.SchemaGuesses.MixedText;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Counts the values of an inferred STRING column that a person would read as numbers or dates. */
public final class TextProfile {
  /** The usual markers of a missing value, which count neither as numbers nor as text. */
  public static final Pattern MISSING_VALUE =
      Pattern.compile("(?i)|null|\\\\N|nan|[+-]?inf(?:inity)?|#?n/?a|none|[-\u2013\u2014?.]+");

  private static final String NUMBER_AFFIX =
      "(?:[-+\u2212\u2013()<>~%'=\"\\p{Sc}\\h]|USD|EUR|GBP|CHF|JPY){0,5}";

  /** Matches 08, $1,234.50, (7.25), 7.25-, 12% and digits of any script, but not 1.2.3. */
  private static final String NUMBER =
      NUMBER_AFFIX
          + "(?:\\p{Nd}++(?:[.,'\u2019_\\h]\\p{Nd}{3}|,\\p{Nd}{2}(?=,)){0,12}(?:[.,\uFF0E]\\p{Nd}*+)?"
          + "|\\.\\p{Nd}++)(?:[eE][+-]?\\d++)?"
          + NUMBER_AFFIX;

  private static final String TIME = "\\d\\d?:\\d\\d(?::\\d\\d)?";

  private static final String DATE =
      "\\d{4}[-/]\\d\\d?|\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}|\\d\\d?/\\d\\d?/\\d\\d"
          + "|(?:\\d\\d?[ /-]MONTH|MONTH \\d\\d?,?)[ /-]\\d\\d(?:\\d\\d)?"
              .replace("MONTH", "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}*");

  private static final Pattern NUMBER_OR_DATE =
      Pattern.compile("%s|%s|(?:%s)(?:,?[ T:]%s.{0,40})?".formatted(NUMBER, TIME, DATE, TIME));
  private static final Pattern IP_ADDRESS = Pattern.compile("[12]?\\d\\d?(?:\\.[012]?\\d\\d?){3}");

  /** Values with one such mask have their most significant digit first, and no negative sign. */
  private static final Pattern ORDERED_MASK =
      Pattern.compile("[0+.,%\\p{Sc}\\s]+|0000-00-00(?:[ T][0:.]+)?");

  /** Months and times of day have no type of their own, and are compared as text. */
  private static final Pattern TEXT_MASK = Pattern.compile("0000[-/]00|00:00(?::00)?");

  /** Counts rows, and distinct values up to a limit. */
  private static final class ValueCounter {
    private static final int MAX_DISTINCT_COUNT = 64;

    private final Set<Integer> hashes = new HashSet<>();
    private long rowCount;

    void addValue(String value) {
      rowCount++;
      addHash(value.hashCode());
    }

    void mergeCounter(ValueCounter other) {
      rowCount += other.rowCount;
      other.hashes.forEach(this::addHash);
    }

    private void addHash(int hash) {
      if (hashes.size() < MAX_DISTINCT_COUNT) {
        hashes.add(hash);
      }
    }
  }

  /** Longer values are text, which saves matching and masking them. */
  private static final int MAX_TYPED_LENGTH = 400;

  private static final int MAX_QUOTED_LENGTH = 80;

  private final ValueCounter typedValues = new ValueCounter();
  private final ValueCounter textValues = new ValueCounter();

  /** The masks of the values; two suffice to show that they differ. */
  private final Set<String> masks = new HashSet<>();

  public static boolean resemblesNumberOrDate(String value) {
    return value.length() <= MAX_TYPED_LENGTH
        && NUMBER_OR_DATE.matcher(value).matches()
        && !IP_ADDRESS.matcher(value).matches();
  }

  /** Adds a value other than NULL. */
  public void addValue(String value) {
    if (resemblesNumberOrDate(value.strip())) {
      addTypedValue(value);
      return;
    }
    addMask("");
    if (!MISSING_VALUE.matcher(value.strip()).matches()) {
      textValues.addValue(value);
    }
  }

  /** Adds a value that the caller has parsed as a number or date. */
  public void addTypedValue(String value) {
    typedValues.addValue(value);
    addMask(value);
  }

  public void mergeProfile(TextProfile other) {
    typedValues.mergeCounter(other.typedValues);
    textValues.mergeCounter(other.textValues);
    other.masks.forEach(this::addMask);
  }

  /**
   * Returns whether at least half of the rows, or most distinct values, are numbers or dates. The
   * second condition covers a sparse column with a placeholder such as {@code unknown}.
   */
  public boolean isMostlyTyped() {
    return typedValues.rowCount > 0
        && findCommonMask(TEXT_MASK) == null
        && (typedValues.rowCount >= textValues.rowCount
            || typedValues.hashes.size() > textValues.hashes.size());
  }

  /** See {@link MixedText} for the parameters. */
  public MixedText createMixedText(String value, String remedy) {
    String shortValue =
        value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value;
    return new MixedText(shortValue, remedy, findCommonMask(ORDERED_MASK));
  }

  private void addMask(String value) {
    if (masks.size() < 2) {
      masks.add(MixedText.maskDigits(value));
    }
  }

  private @Nullable String findCommonMask(Pattern pattern) {
    return masks.size() == 1
        ? masks.stream().filter(pattern.asMatchPredicate()).findFirst().orElse(null)
        : null;
  }
}
