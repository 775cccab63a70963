package io.lineal.planner.draw;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.Call;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.plan.PythonFunction.Kind;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.PythonMap;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.SeededCalls;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The order in which the rows of a Python map are numbered. Columns that may differ between jobs
 * come last, where they only order rows that are otherwise equal. A column that shifts equally in
 * all rows, as one computed from {@code current_timestamp}, changes no number at any index.
 */
record PythonRowOrder(ColumnRegistry registry) {
  /** The most stable first. */
  private enum Stability {
    INPUT_COLUMN,
    ADDED_COLUMN,
    FLOATING_POINT,
    TIMESTAMP,
    RANDOM
  }

  List<Ordering> createOrderings(PythonMap map) {
    return map.columns().stream()
        .sorted(Comparator.comparing(column -> estimateStability(column, map)))
        .map(Ordering::createAscending)
        .toList();
  }

  private Stability estimateStability(ColumnReference column, PythonMap map) {
    if (Streams.stream(Traverser.forGraph(this::listSources).breadthFirst(column))
        .flatMap(source -> Expressions.findVolatileCalls(registry.getSources(source)).stream())
        .anyMatch(PythonRowOrder::isRandom)) {
      return Stability.RANDOM;
    } else if (containsTimestamp(column.type())) {
      return Stability.TIMESTAMP;
    } else if (column.type().containsFloatingPoint()) {
      return Stability.FLOATING_POINT;
    }
    return selectArguments(map.call(), column).isEmpty()
        ? Stability.ADDED_COLUMN
        : Stability.INPUT_COLUMN;
  }

  /** A Python map is assumed to copy the argument that has the name of {@code column}. */
  private Collection<ColumnReference> listSources(ColumnReference column) {
    return Expressions.getColumns(
        Lists.flatMap(
            registry.getSources(column),
            source ->
                isMapCall(source)
                    ? selectArguments((Call) source, column)
                    : List.<Expression>of(source)));
  }

  private List<Expression> selectArguments(Call call, ColumnReference column) {
    List<String> names = PythonFunction.parseArguments(call.arguments()).argumentNames();
    // The names end with those of the arguments, after those of the grouping keys.
    int offset = call.arguments().size() - names.size();
    return Lists.findIndexes(names, registry.getName(column)::equals).stream()
        .filter(index -> index + offset > 0)
        .map(index -> call.arguments().get(index + offset))
        .toList();
  }

  private static boolean isMapCall(Expression expression) {
    PythonFunction function = PythonFunction.findFunction(expression);
    return function != null
        && (function.findKind() == Kind.MAP || function.findKind() == Kind.GROUPED_MAP);
  }

  /** A Python function counts only after {@code asNondeterministic}. */
  private static boolean isRandom(Call call) {
    PythonFunction function = PythonFunction.findFunction(call);
    return function == null
        ? !SeededCalls.isSeeded(call)
        : !function.isMovable() && !isMapCall(call);
  }

  private static boolean containsTimestamp(DataType type) {
    return type.equals(DataType.TIMESTAMP)
        || type.equals(DataType.TIMESTAMP_NTZ)
        || type.children().stream().anyMatch(field -> containsTimestamp(field.type()));
  }
}
