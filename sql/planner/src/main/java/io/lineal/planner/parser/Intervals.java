package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.IntervalField;
import io.lineal.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses interval literals: {@code 1 day 2 hours}, or a range such as {@code 1-6 year to month}.
 */
final class Intervals {
  private static final Map<String, Long> MONTHS = Map.of("year", 12L, "month", 1L);
  private static final Map<String, Long> MICROS =
      Map.of(
          "week", 604_800_000_000L,
          "day", 86_400_000_000L,
          "hour", 3_600_000_000L,
          "minute", 60_000_000L,
          "second", 1_000_000L,
          "millisecond", 1_000L,
          "microsecond", 1L);
  private static final List<String> RANGE_UNITS =
      List.of("year", "month", "day", "hour", "minute", "second");
  private static final Pattern RANGE = Pattern.compile("([+-]?)([+-]?)(\\d.*) (\\w+) to (\\w+)");
  private static final Pattern PART =
      Pattern.compile("([+-]?\\d{1,20}(?:\\.\\d{1,9})?)\\s+([a-z]+)\\s*");

  private BigDecimal amount = BigDecimal.ZERO;
  private final SortedSet<IntervalField> fields = new TreeSet<>();

  private Intervals() {}

  static boolean isUnit(Token token) {
    String unit = getSingular(token.image);
    return Keywords.isWord(token) && (MONTHS.containsKey(unit) || MICROS.containsKey(unit));
  }

  /** Returns whether {@code token} starts a further pair of amount and unit. */
  static boolean isPart(Token token) {
    Token value = token.kind == SparkGrammarConstants.MINUS ? token.next : token;
    return (Keywords.isNumber(value) || value.kind == SparkGrammarConstants.STRING_VALUE)
        && isUnit(value.next);
  }

  /** Refuses a string that has units of its own in front of a unit. */
  static void checkAmount(Token amount) {
    if (amount.image.chars().anyMatch(Character::isLetter)) {
      throw ScriptParser.createError(
          ErrorCode.SQL_INVALID,
          amount,
          "Interval amount '%s' is invalid; in front of a unit, write only numbers"
              .formatted(amount.image));
    }
  }

  static Syntax parse(String text, Token keyword) {
    Intervals interval = new Intervals();
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    try {
      Matcher range = RANGE.matcher(normalized);
      if (range.matches()) {
        interval.addRange(range);
      } else {
        interval.addParts(normalized.replaceFirst("^interval\\s+", ""));
      }
      if (interval.fields.isEmpty()) {
        throw new IllegalArgumentException();
      }
      DataType type = IntervalField.createType(interval.fields.first(), interval.fields.last());
      return Literals.createConstant(
          type,
          type.kind() == TypeKind.INTERVAL_YEAR_MONTH
              ? interval.amount.intValueExact()
              : interval.amount.longValueExact());
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw ScriptParser.createError(
          ErrorCode.SQL_INVALID,
          keyword,
          "Interval '%s' is invalid; write either years and months, or weeks to microseconds, as in"
                  .formatted(text.strip())
              + " INTERVAL 1 DAY 2 HOURS");
    }
  }

  private void addParts(String text) {
    Matcher part = PART.matcher(text);
    for (int start = 0; start < text.length(); start = part.end()) {
      if (!part.region(start, text.length()).lookingAt()) {
        throw new IllegalArgumentException();
      }
      addAmount(new BigDecimal(part.group(1)), getSingular(part.group(2)));
    }
  }

  private void addRange(Matcher range) {
    List<String> amounts = List.of(range.group(3).split("[ :-]", -1));
    int firstUnit = RANGE_UNITS.indexOf(range.group(4));
    if (firstUnit < 0 || RANGE_UNITS.indexOf(range.group(5)) - firstUnit + 1 != amounts.size()) {
      throw new IllegalArgumentException();
    }
    for (int i = 0; i < amounts.size(); i++) {
      addParts(amounts.get(i) + " " + RANGE_UNITS.get(firstUnit + i));
    }
    if (range.group(1).equals("-") != range.group(2).equals("-")) {
      amount = amount.negate();
    }
  }

  private void addAmount(BigDecimal value, String unit) {
    Long factor = MONTHS.containsKey(unit) ? MONTHS.get(unit) : MICROS.get(unit);
    if (factor == null) {
      throw new IllegalArgumentException();
    }
    BigDecimal part = value.multiply(BigDecimal.valueOf(factor));
    IntervalField field =
        switch (unit) {
          case "week" -> IntervalField.DAY;
          case "millisecond", "microsecond" -> IntervalField.SECOND;
          default -> IntervalField.valueOf(unit.toUpperCase(Locale.ROOT));
        };
    fields.add(field);
    if (part.remainder(BigDecimal.valueOf(field.getUnit())).signum() != 0) {
      fields.add(MONTHS.containsKey(unit) ? IntervalField.MONTH : IntervalField.SECOND);
    }
    amount = amount.add(part);
  }

  private static String getSingular(String unit) {
    String lowerCase = unit.toLowerCase(Locale.ROOT);
    return lowerCase.endsWith("s") ? lowerCase.substring(0, lowerCase.length() - 1) : lowerCase;
  }
}
