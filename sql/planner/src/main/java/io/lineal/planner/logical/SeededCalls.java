package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Recognizes {@code rand(seed)} and {@code randn(seed)}. Both are volatile calls whose value is a
 * function of their argument. The planner replaces the constant seed by a key for each row.
 */
public final class SeededCalls {
  private static final Set<String> FUNCTIONS = Set.of("rand", "randn");

  private SeededCalls() {}

  public static boolean isSeeded(Expression expression) {
    return expression instanceof Call call
        && FUNCTIONS.contains(call.function())
        && call.arguments().size() == 1;
  }

  public static boolean hasConstantSeed(Call call) {
    return call.arguments().getFirst() instanceof Literal;
  }

  public static List<Call> findCalls(Collection<? extends Expression> expressions) {
    return Lists.filter(Expressions.findVolatileCalls(expressions), SeededCalls::isSeeded);
  }

  /** Returns a constant seed. As in Spark, NULL is 0. */
  public static long getSeed(Call call) {
    String seed = ((Literal) call.arguments().getFirst()).value();
    return seed == null ? 0 : Long.parseLong(seed);
  }
}
