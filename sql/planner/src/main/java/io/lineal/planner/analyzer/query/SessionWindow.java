package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.WindowCall.BoundKind;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.logical.WindowFunction.Bound;
import io.lineal.planner.logical.WindowFunction.OrderDependence;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/**
 * The key {@code session_window(time, gap)} of a GROUP BY. Among the rows with equal other keys, a
 * session ends one gap after its last row, unless another row comes by then.
 *
 * @param time in microseconds
 */
record SessionWindow(
    TimeWindow.Arithmetic math, ColumnReference time, long gapMicros, ColumnReference column) {
  static final String NAME = "session_window";

  static TimeWindow analyzeKey(
      List<Expression> arguments, SqlNode node, ExpressionAnalyzer analyzer) {
    if (arguments.size() != 2) {
      throw SqlErrors.createInvalid(node, "session_window takes a time and a gap");
    }
    if (!(arguments.getLast() instanceof Expression.Literal)) {
      throw SqlErrors.createUnsupported(node, "A gap of session_window that is not a literal");
    }
    long gapMicros = TimeWindow.parseMicros(arguments.getLast(), node);
    TimeWindow.Arithmetic math =
        new TimeWindow.Arithmetic(
            analyzer, node, TimeWindow.getTimeType(arguments.getFirst(), node));
    ColumnReference time = analyzer.builder().deferColumn(math.toMicros(arguments.getFirst()));
    ColumnReference column =
        analyzer.context().registry().createColumn(NAME, math.createBounds(time, time));
    // As in Spark, a gap that is not positive removes every row.
    Expression condition = math.createCall("<", time, math.createCall("+", time, gapMicros));
    return new TimeWindow(
        arguments, column, condition, new SessionWindow(math, time, gapMicros, column));
  }

  /** Adds {@code column} to the plan, given the one grouping set that the query must have. */
  void addColumn(List<List<Expression>> keySets) {
    PlanBuilder builder = math.analyzer().builder();
    List<Expression> otherKeys =
        Lists.filter(keySets.getFirst(), key -> !builder.findSourceColumns(key).contains(column));
    if (keySets.size() > 1 || otherKeys.stream().anyMatch(Expressions::isVolatile)) {
      throw SqlErrors.createUnsupported(
          math.node(), "session_window with grouping sets or a nondeterministic key");
    }
    List<ColumnReference> keys = builder.computeColumns(otherKeys, math.node());
    List<Ordering> order = List.of(Ordering.createAscending(time));
    ColumnReference previousTime =
        addMaximum(time, keys, order, new Bound(BoundKind.PRECEDING, 1, null));
    Expression continuesSession =
        math.createCall("<=", time, math.createCall("+", previousTime, gapMicros));
    Expression firstTime =
        math.createCall(
            "if", continuesSession, new Expression.Literal(null, DataType.BIGINT), time);
    // Of rows with one time, the first may start a session, so the frame includes its peers.
    ColumnReference start =
        addMaximum(firstTime, keys, order, new Bound(BoundKind.CURRENT_ROW, 0, null));
    ColumnReference lastTime =
        addMaximum(
            time,
            Lists.append(keys, start),
            List.of(),
            new Bound(BoundKind.UNBOUNDED_FOLLOWING, 0, null));
    Expression bounds = math.createBounds(start, math.createCall("+", lastTime, gapMicros));
    builder.setPlan(Plans.addColumns(builder.getPlan(), List.of(new Assignment(column, bounds))));
  }

  private ColumnReference addMaximum(
      Expression value, List<ColumnReference> keys, List<Ordering> order, Bound frameEnd) {
    PlanBuilder builder = math.analyzer().builder();
    List<ColumnReference> arguments = builder.computeColumns(List.of(value), math.node());
    SourcePosition position = SqlErrors.getPosition(math.node());
    WindowFunction maximum =
        new WindowFunction(
            math.analyzer().context().registry().createResult(DataType.BIGINT, arguments, position),
            "max",
            arguments,
            frameEnd.kind() == BoundKind.CURRENT_ROW,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, 0, null),
            frameEnd,
            false,
            Determinism.DETERMINISTIC,
            OrderDependence.NONE,
            position);
    builder.addWindowCall(new WindowOperators.BoundCall(keys, order, maximum));
    return maximum.column();
  }
}
