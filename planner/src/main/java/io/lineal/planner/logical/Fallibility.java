package io.lineal.planner.logical;

import io.lineal.core.column.JavaValues;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.Call;
import io.lineal.core.type.DataType;
import java.util.Set;

/**
 * Says which expressions can fail on some rows. Such a predicate moves below an operator that
 * removes rows only as a prefilter, which keeps the rows on which it fails. A recheck above the
 * operator raises the error if one of those rows remains.
 */
public final class Fallibility {
  public static final String PREFILTER = "prefilter";
  public static final String RECHECK = "recheck";

  /** The common functions that accept all values. */
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          """
          = <> < <= > >= <=> in between and or not is_null is_not_null case if coalesce nullif \
          greatest least isnan contains startswith endswith instr locate length \
          lower upper trim ltrim rtrim substring substring_index left right concat concat_ws replace \
          get_json_object from_json get_field size \
          array_contains map_contains_key hash xxhash64 md5 year quarter month weekofyear dayofyear \
          dayofmonth dayofweek weekday hour minute second datediff date_trunc trunc \
          try_cast try_add try_subtract try_multiply try_divide"""
              .split(" "));

  /** These fail only on a malformed pattern, which a literal is for all rows or for none. */
  private static final Set<String> PATTERN_FUNCTIONS =
      Set.of("like", "ilike", "rlike", "split", "regexp_extract", "regexp_replace", "date_format");

  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "negate", "abs");
  private static final Set<DataType> DATE_TIME_TYPES =
      Set.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMP_NTZ);

  private Fallibility() {}

  public static boolean canFail(Expression expression) {
    return expression instanceof Call call
        && !call.function().equals(PREFILTER)
        && (!isTotal(call) || call.arguments().stream().anyMatch(Fallibility::canFail));
  }

  private static boolean isTotal(Call call) {
    if (PATTERN_FUNCTIONS.contains(call.function())) {
      return call.arguments().stream().skip(1).allMatch(Expression.Literal.class::isInstance);
    }
    return switch (call.function()) {
      case "cast" -> {
        DataType source = call.arguments().getFirst().type();
        yield Casts.isLossless(call)
            || call.type().equals(DataType.STRING)
            || (source.isNumeric() && call.type().isFloatingPoint())
            || (DATE_TIME_TYPES.contains(source) && DATE_TIME_TYPES.contains(call.type()));
      }
      case "%", "pmod" -> hasNonzeroDivisor(call);
      case "/" -> call.type().isFloatingPoint() && hasNonzeroDivisor(call);
      default ->
          TOTAL_FUNCTIONS.contains(call.function())
              || (ARITHMETIC.contains(call.function()) && call.type().isFloatingPoint());
    };
  }

  private static boolean hasNonzeroDivisor(Call call) {
    return call.arguments().getLast() instanceof Expression.Literal divisor
        && JavaValues.getValue(divisor) instanceof Number value
        && value.doubleValue() != 0;
  }

  public static Expression createPrefilter(Expression predicate) {
    return Expressions.createPredicate(PREFILTER, predicate);
  }

  public static Expression createRecheck(Expression predicate) {
    return Expressions.isCall(predicate, RECHECK)
        ? predicate
        : Expressions.createPredicate(RECHECK, predicate);
  }

  public static Expression unwrapPrefilter(Expression predicate) {
    return Expressions.isCall(predicate, PREFILTER)
        ? Expressions.getArguments(predicate).getFirst()
        : predicate;
  }
}
