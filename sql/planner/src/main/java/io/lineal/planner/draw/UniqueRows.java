package io.lineal.planner.draw;

import io.lineal.core.expression.Expression;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import java.util.List;
import java.util.Map;

/** Finds the joins in which one input identifies each row, as with a scalar subquery. */
public final class UniqueRows {
  private UniqueRows() {}

  /** Returns whether each row of {@code join} comes from a different row of its left input. */
  public static boolean isIdentifiedByLeft(Join join) {
    return switch (join.kind()) {
      case SEMI, ANTI, MARK, SINGLE -> true;
      case INNER, LEFT ->
          isUnique(join.right(), Lists.map(EquiCondition.findAll(join), EquiCondition::right));
      case FULL -> false;
    };
  }

  static boolean isIdentifiedByRight(Join join) {
    return join.kind() == JoinKind.INNER
        && isUnique(join.left(), Lists.map(EquiCondition.findAll(join), EquiCondition::left));
  }

  /** Returns whether {@code join} has no condition, and one input has at most one row. */
  static boolean appendsSingleRow(Join join) {
    return join.getExpressions().isEmpty()
        && (isIdentifiedByLeft(join) || isIdentifiedByRight(join));
  }

  /** Returns whether no two rows of {@code plan} are equal in all of {@code values}. */
  static boolean isUnique(LogicalNode plan, List<Expression> values) {
    return switch (plan) {
      case Aggregate aggregate -> values.containsAll(aggregate.keys());
      case Scan scan -> {
        CachedTable cached = CachedTable.findTable(scan.table());
        List<Integer> indexes = cached == null ? null : cached.layout().uniqueColumnIndexes();
        yield indexes != null && values.containsAll(Lists.select(scan.columns(), indexes));
      }
      case Values rows -> rows.rows().size() <= 1;
      case Limit limit when limit.limit() <= 1 -> true;
      case Project project ->
          isUnique(project.input(), findSources(values, project.getDefinitions()));
      case SharedRead read ->
          isUnique(
              read.source().getPlan(),
              findSources(values, Lists.zipToMap(read.columns(), read.sourceColumns())));
      case Join join -> isIdentifiedByLeft(join) && isUnique(join.left(), values);
      case Filter _, Sort _, Limit _, Window _, BroadcastHint _ ->
          isUnique(plan.getInputs().getFirst(), values);
      default -> false;
    };
  }

  private static List<Expression> findSources(
      List<Expression> values, Map<? extends Expression, Expression> definitions) {
    return Lists.map(values, value -> definitions.getOrDefault(value, value));
  }
}
