package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A deduplication in any spelling, as a choice of input rows: of the rows with equal {@code keys},
 * the first {@code limit} by {@code orderings} are kept. For example, {@code SELECT id, max_by(url,
 * ts) GROUP BY id} keeps one row per {@code id} by {@code ts DESC NULLS LAST}, and emits {@code id,
 * if(ts IS NOT NULL, url, NULL)}.
 *
 * @param outputs each column of the operator, over the columns of a kept row
 */
public record SourceSelection(
    Kind kind,
    LogicalNode input,
    List<ColumnReference> keys,
    List<Ordering> orderings,
    int limit,
    List<Assignment> outputs) {

  /** Says which of the rows are kept that tie in the keys and the orderings. */
  public enum Kind {
    /** Any, since rows with equal keys have equal outputs, except for the one ordering. */
    DISTINCT,
    /** Any, since the operator's result may depend on the order of its input. */
    ANY_TIE,
    /** The first by the values of the other columns, as in ROW_NUMBER. */
    ORDERED_TIES,
    /** All, as in RANK. */
    ALL_TIES
  }

  /**
   * Returns null unless {@code plan} is a deduplication. A TopN's row number must be 1 or unused.
   */
  static @Nullable SourceSelection matchOperator(
      LogicalNode plan, ColumnRegistry registry, ExpressionFactory factory) {
    return switch (plan) {
      case TopN top when !top.partitionKeys().isEmpty() && top.limit() > 0 ->
          new SourceSelection(
              Kind.ORDERED_TIES,
              top.input(),
              top.partitionKeys(),
              top.orderings(),
              top.limit(),
              Lists.append(
                  Assignment.createIdentities(top.input().getColumns()),
                  new Assignment(top.rowNumber(), Expressions.createInt(1))));
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          matchAggregate(aggregate, registry, factory);
      default -> null;
    };
  }

  /** Returns the first operator at or below {@code plan} that does more than rename columns. */
  static LogicalNode skipRenames(LogicalNode plan) {
    return plan instanceof Project project
            && project.getExpressions().stream().allMatch(ColumnReference.class::isInstance)
        ? skipRenames(project.input())
        : plan;
  }

  /** Returns null unless {@code filter} keeps only the rows with rank 1 in the window below it. */
  static @Nullable SourceSelection matchRank(Filter filter) {
    if (!(skipRenames(filter.input()) instanceof Window window)
        || window.partitionKeys().isEmpty()
        || window.functions().size() != 1) {
      return null;
    }
    WindowFunction call = window.functions().getFirst();
    List<Expression> operands = List.of(call.column(), Expressions.createInt(1));
    Expression first =
        Expressions.substituteColumns(filter.conjuncts().getFirst(), expandColumns(filter.input()));
    return Set.of("rank", "dense_rank").contains(call.name())
            && (Expressions.isCall(first, "=") || Expressions.isCall(first, "<="))
            && Expressions.getArguments(first).equals(operands)
        ? new SourceSelection(
            Kind.ALL_TIES,
            window.input(),
            window.partitionKeys(),
            window.orderings(),
            1,
            Lists.append(
                Assignment.createIdentities(window.input().getColumns()),
                new Assignment(call.column(), operands.getLast())))
        : null;
  }

  private static @Nullable SourceSelection matchAggregate(
      Aggregate aggregate, ColumnRegistry registry, ExpressionFactory factory) {
    List<Assignment> outputs = new ArrayList<>();
    for (ColumnReference key : aggregate.keys()) {
      if (key.type().containsFloatingPoint() && !key.type().isFloatingPoint()) {
        return null;
      }
      outputs.add(new Assignment(key, normalizeZero(key, factory)));
    }
    List<Ordering> orderings = new ArrayList<>();
    for (Aggregation call : aggregate.aggregations()) {
      Expression value = pickValue(call, orderings);
      if (value == null || !value.type().equals(call.column().type())) {
        return null;
      }
      outputs.add(new Assignment(call.column(), value));
    }
    orderings = Lists.removeDuplicates(orderings);
    // No order of a group's rows makes one of several both the first and the last.
    List<String> names = Lists.map(aggregate.aggregations(), call -> call.signature().name());
    if (orderings.size() > 1 || names.containsAll(List.of("first", "last"))) {
      return null;
    }
    // A DISTINCT below a seeded draw gives each group the least key of its rows.
    boolean isDistinct =
        aggregate.aggregations().stream()
            .allMatch(
                call ->
                    call.signature().name().equals("min")
                        && registry.getName(call.column()).equals(ColumnRegistry.ROW_KEY_NAME));
    return new SourceSelection(
        isDistinct ? Kind.DISTINCT : Kind.ANY_TIE,
        aggregate.input(),
        removeDerivedKeys(aggregate),
        orderings,
        1,
        outputs);
  }

  /** A group's key is 0.0 where its row has -0.0. */
  private static Expression normalizeZero(ColumnReference key, ExpressionFactory factory) {
    if (!key.type().isFloatingPoint()) {
      return key;
    }
    Expression zero = factory.createCast(Expressions.createInt(0), key.type());
    return factory.createCast(factory.createCall("+", key, zero), key.type());
  }

  /**
   * Returns the result of {@code call} as a value of the group's first row, and adds the ordering
   * that makes it the first. Returns null if no single row has the result.
   */
  private static @Nullable Expression pickValue(Aggregation call, List<Ordering> orderings) {
    String name = call.signature().name();
    if (call.filter() != null || call.distinct() || call.arguments().isEmpty()) {
      return null;
    }
    ColumnReference value = call.arguments().getFirst();
    ColumnReference key = call.arguments().getLast();
    if (name.equals("first") || name.equals("last")) {
      return call.arguments().size() == 1 ? value : null;
    }
    boolean isByKey = name.equals("min_by") || name.equals("max_by");
    // MIN and MAX tell -0.0 from 0.0, which tie in an ordering.
    boolean isExtremum =
        (name.equals("min") || name.equals("max")) && !key.type().containsFloatingPoint();
    if (!isByKey && !isExtremum) {
      return null;
    }
    orderings.add(new Ordering(key, name.startsWith("max"), false));
    return isByKey
        ? Expressions.createIf(Expressions.createPredicate("is_not_null", key), value)
        : value;
  }

  /** In {@code DISTINCT url, parse_url(url, 'HOST')}, rows with equal URLs have equal hosts. */
  private static List<ColumnReference> removeDerivedKeys(Aggregate aggregate) {
    Map<ColumnReference, Expression> values = expandColumns(aggregate.input());
    List<ColumnReference> keys = new ArrayList<>(aggregate.keys());
    for (ColumnReference key : aggregate.keys()) {
      Map<Expression, Expression> knownValues = new HashMap<>();
      // A function can tell the equal keys -0.0 and 0.0 apart.
      Lists.filter(keys, other -> !other.equals(key) && !other.type().containsFloatingPoint())
          .forEach(other -> knownValues.put(values.getOrDefault(other, other), Expressions.TRUE));
      Expression remainder =
          Expressions.replaceSubexpressions(values.getOrDefault(key, key), knownValues);
      if (keys.size() > 1 && Expressions.getColumns(remainder).isEmpty()) {
        keys.remove(key);
      }
    }
    return keys;
  }

  /**
   * Returns the definitions of the columns in the filters and projections that top {@code plan}.
   */
  private static Map<ColumnReference, Expression> expandColumns(LogicalNode plan) {
    if (!(plan instanceof Project project)) {
      return plan instanceof Filter filter ? expandColumns(filter.input()) : Map.of();
    }
    Map<ColumnReference, Expression> inputValues = expandColumns(project.input());
    Map<ColumnReference, Expression> values = new HashMap<>(project.getDefinitions());
    values.replaceAll((_, value) -> Expressions.substituteColumns(value, inputValues));
    // Substituting large values into each other would grow exponentially.
    values.values().removeIf(Expressions::isLarge);
    return values;
  }
}
