package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.planner.logical.CastProperties;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the keys by which the result of an aggregation is shuffled next. A key that is computed
 * after the aggregation, such as a salt, is predicted to have its constant alternative. A wrong
 * prediction only moves more rows between workers.
 */
final class DownstreamKeys {
  private final IdentityHashMap<Aggregate, List<Expression>> keysByAggregate =
      new IdentityHashMap<>();
  private final boolean isEnabled;
  private final boolean isForced;

  DownstreamKeys(Settings settings, boolean hasRemoteWorkers) {
    ShuffleSettings.CopartitionMode mode = settings.getValue(ShuffleSettings.COPARTITION);
    isForced = mode == ShuffleSettings.CopartitionMode.ALWAYS;
    isEnabled = isForced || (mode == ShuffleSettings.CopartitionMode.AUTO && hasRemoteWorkers);
  }

  /** Returns whether the predictions are used regardless of their cost. */
  boolean isForced() {
    return isForced;
  }

  /** Returns grouping keys of {@code aggregate} and integer literals; empty if none is known. */
  List<Expression> getKeys(Aggregate aggregate) {
    return keysByAggregate.getOrDefault(aggregate, List.of());
  }

  /** Records that the rows of {@code plan}, which is not planned yet, get a hash shuffle. */
  void announceShuffle(LogicalNode plan, List<? extends Expression> keys, StageContext context) {
    List<Expression> predicted = new ArrayList<>();
    keys.forEach(key -> predicted.add(predictValue(key)));
    if (!isEnabled || predicted.contains(null) || Expressions.getColumns(predicted).isEmpty()) {
      return;
    }
    switch (plan) {
      case Aggregate aggregate -> keysByAggregate.put(aggregate, predicted);
      case Filter filter -> announceShuffle(filter.input(), predicted, context);
      case Project project ->
          announceShuffle(project.input(), findSources(predicted, project), context);
      case Join join -> {
        if (join.kind() != JoinKind.FULL) {
          announceToProbe(join.left(), join.right(), predicted, context);
        }
        if (join.kind() == JoinKind.INNER) {
          announceToProbe(join.right(), join.left(), predicted, context);
        }
      }
      default -> {}
    }
  }

  private static List<Expression> findSources(List<? extends Expression> values, Project project) {
    Map<ColumnReference, Expression> definitions = project.getDefinitions();
    return Lists.map(values, value -> definitions.getOrDefault(value, value));
  }

  /** A join keeps the rows of {@code probe} in their tasks if it broadcasts {@code build}. */
  private void announceToProbe(
      LogicalNode probe, LogicalNode build, List<Expression> keys, StageContext context) {
    if (probe.getColumns().containsAll(Expressions.getColumns(keys))
        && context.broadcasts().isSmall(build)) {
      announceShuffle(probe, keys, context);
    }
  }

  /** Returns a column or an integer literal that often has the hash of {@code key}, or null. */
  private static @Nullable Expression predictValue(Expression key) {
    if (key instanceof ColumnReference || isIntegerLiteral(key)) {
      return key;
    }
    List<Expression> arguments = Expressions.getArguments(key);
    // A shared plan's filter sets keys to NULL, and keeps those rows on their worker itself.
    if (Expressions.isCall(key, "case")
        && arguments.size() == 3
        && Expressions.isNull(arguments.getLast())) {
      return predictValue(arguments.get(1));
    }
    if (!(key instanceof Call call) || !call.type().isIntegral()) {
      return null;
    }
    if (CastProperties.isLossless(call) && arguments.getFirst().type().isIntegral()) {
      return predictValue(arguments.getFirst());
    }
    // Conditions are BOOLEAN, so the integer literals are results.
    List<Expression> constants = Lists.filter(arguments, DownstreamKeys::isIntegerLiteral);
    boolean hasAlternatives = List.of("case", "if", "coalesce").contains(call.function());
    return hasAlternatives && constants.size() == 1 ? constants.getFirst() : null;
  }

  private static boolean isIntegerLiteral(Expression expression) {
    return expression instanceof Literal literal
        && literal.value() != null
        && literal.type().isIntegral();
  }
}
