package io.lineal.testing.sql;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.user.UserFunction;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** User functions that return their second argument and count their calls by call site. */
public final class CountingFunctions {
  static final Map<Integer, Integer> CALL_COUNTS = new ConcurrentHashMap<>();

  private CountingFunctions() {}

  @UserFunction(name = "count_random", acceptsNulls = true)
  public static Long countRandomCall(Integer callSite, Long value) {
    CALL_COUNTS.merge(callSite, 1, Integer::sum);
    return value;
  }

  @UserFunction(
      name = "count_deterministic",
      determinism = Determinism.DETERMINISTIC,
      acceptsNulls = true)
  public static Long countDeterministicCall(Integer callSite, Long value) {
    return countRandomCall(callSite, value);
  }

  @UserFunction(name = "is_number", determinism = Determinism.DETERMINISTIC)
  public static boolean isNumber(String text) {
    return text.matches("\\d+");
  }

  @UserFunction(name = "parse_number", determinism = Determinism.DETERMINISTIC)
  public static long parseNumber(String text) {
    return Long.parseLong(text);
  }
}
