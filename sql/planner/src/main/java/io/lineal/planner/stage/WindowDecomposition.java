package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.WindowCall.BoundKind;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Subtotals;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.logical.WindowFunction.OrderDependence;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Expresses window functions by what they need if a window partition is divided into key ranges:
 * functions within a range, and totals of other ranges. Peers are always in one range.
 */
final class WindowDecomposition {
  private static final Set<String> RANKING_FUNCTIONS =
      Set.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile");

  /** For each aggregate function that may be running, the scalar function that merges two parts. */
  private static final Map<String, String> COMBINERS =
      Map.of("count", "+", "count_if", "+", "sum", "+", "min", "least", "max", "greatest");

  /** A part of a window partition, relative to the current row or range. */
  enum Extent {
    PRECEDING(BoundKind.UNBOUNDED_PRECEDING, BoundKind.PRECEDING),
    FOLLOWING(BoundKind.FOLLOWING, BoundKind.UNBOUNDED_FOLLOWING),
    ALL(BoundKind.UNBOUNDED_PRECEDING, BoundKind.UNBOUNDED_FOLLOWING);

    private final BoundKind start;
    private final BoundKind end;

    Extent(BoundKind start, BoundKind end) {
      this.start = start;
      this.end = end;
    }
  }

  /**
   * Totals of other ranges.
   *
   * @param subtotals the calls over each range's part of a window partition
   * @param totals functions over these results, in the order of the ranges
   */
  record Summary(List<Aggregation> subtotals, List<WindowFunction> totals) {}

  /** Columns that the calls need computed. */
  final List<Assignment> operands = new ArrayList<>();

  /** The functions that each range evaluates by itself. */
  final List<WindowFunction> localFunctions = new ArrayList<>();

  /** The aggregates whose frame is the whole window partition. */
  final List<Aggregation> partitionAggregates = new ArrayList<>();

  final Summary rowSummary = new Summary(new ArrayList<>(), new ArrayList<>());

  /** Like {@link #rowSummary}, but over one row for each group of peers. */
  final Summary peerSummary = new Summary(new ArrayList<>(), new ArrayList<>());

  /** The results of all functions but {@link #partitionAggregates}. */
  final List<Assignment> results = new ArrayList<>();

  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final Subtotals subtotals;
  private final Map<Extent, Expression> rowCounts = new LinkedHashMap<>();

  WindowDecomposition(ColumnRegistry registry, ExpressionFactory factory) {
    this.registry = registry;
    this.factory = factory;
    subtotals = new Subtotals(registry, factory);
  }

  /** Returns false if {@code function} has no exact decomposition, which voids this instance. */
  boolean tryAddFunction(WindowFunction function) {
    if (RANKING_FUNCTIONS.contains(function.name())) {
      results.add(
          new Assignment(
              function.column(),
              factory.createCast(decomposeRanking(function), function.column().type())));
      return true;
    }
    if (function.orderDependence() != OrderDependence.NONE
        || function.determinism() != Determinism.DETERMINISTIC) {
      return false;
    }
    Aggregation call =
        factory
            .createAggregation(
                registry, function.name(), function.arguments(), null, function.position())
            .withColumn(function.column());
    boolean fromFirst = function.start().kind() == BoundKind.UNBOUNDED_PRECEDING;
    boolean toLast = function.end().kind() == BoundKind.UNBOUNDED_FOLLOWING;
    if (fromFirst && toLast) {
      partitionAggregates.add(call);
      return true;
    }
    BoundKind innerBound = (fromFirst ? function.end() : function.start()).kind();
    if (!(fromFirst || toLast) || innerBound != BoundKind.CURRENT_ROW || !canMergeExactly(call)) {
      return false;
    }
    addRunningAggregate(function, call, fromFirst ? Extent.PRECEDING : Extent.FOLLOWING);
    return true;
  }

  /**
   * LEAST and GREATEST do not order the signs of zeros, and the sum of two subtotals keeps its
   * scale only if it has room for one more digit.
   */
  private static boolean canMergeExactly(Aggregation call) {
    DataType type = call.column().type();
    return COMBINERS.containsKey(call.signature().name())
        && Subtotals.isCombinable(call)
        && !type.containsFloatingPoint()
        && type.precision() < DataType.MAX_DECIMAL_PRECISION;
  }

  private void addRunningAggregate(WindowFunction function, Aggregation call, Extent extent) {
    Aggregation subtotal = subtotals.createSubtotal(call, operands);
    Expression local =
        addLocalFunction(
            function.withCall(
                registry.createAlias(subtotal.column()), function.name(), subtotal.arguments()));
    Expression other = factory.createCast(addTotal(rowSummary, subtotal, extent), local.type());
    Expression merged =
        factory.createCall(Objects.requireNonNull(COMBINERS.get(function.name())), local, other);
    results.add(subtotals.assignResult(call, factory.createCall("coalesce", merged, local, other)));
  }

  private Expression decomposeRanking(WindowFunction function) {
    SourcePosition position = function.position();
    Expression one = Expressions.createBigint(1);
    return switch (function.name()) {
      case "dense_rank" ->
          factory.createCall(
              "+",
              addLocalRanking(function, "dense_rank"),
              addCount(peerSummary, Extent.PRECEDING, position));
      case "percent_rank" ->
          factory.createCall(
              "/",
              factory.createCall("-", computeRanking(function, "rank"), one),
              factory.createCall(
                  "greatest", one, factory.createCall("-", countRows(Extent.ALL, position), one)));
      case "cume_dist" ->
          factory.createCall(
              "/",
              factory.createCall(
                  "+", countRowsThroughPeers(position), countRows(Extent.PRECEDING, position)),
              countRows(Extent.ALL, position));
      case "ntile" ->
          computeBucket(
              factory.createCall("-", computeRanking(function, "row_number"), one),
              countRows(Extent.ALL, position),
              function.arguments().getFirst());
      default -> computeRanking(function, function.name());
    };
  }

  /** If the rows do not divide evenly, the first buckets get one more. */
  private Expression computeBucket(
      Expression rowIndex, Expression rowCount, Expression bucketCount) {
    Expression one = Expressions.createBigint(1);
    Expression smallSize = factory.createCall("div", rowCount, bucketCount);
    Expression largeSize = factory.createCall("+", smallSize, one);
    Expression largeCount = factory.createCall("%", rowCount, bucketCount);
    Expression bucketIndex =
        factory.createCall(
            "case",
            factory.createCall("<", rowIndex, factory.createCall("*", largeCount, largeSize)),
            factory.createCall("div", rowIndex, largeSize),
            factory.createCall("div", factory.createCall("-", rowIndex, largeCount), smallSize));
    return factory.createCall("+", bucketIndex, one);
  }

  /** Returns {@code row_number} or {@code rank} within the whole window partition. */
  private Expression computeRanking(WindowFunction function, String name) {
    return factory.createCall(
        "+", addLocalRanking(function, name), countRows(Extent.PRECEDING, function.position()));
  }

  private Expression addLocalRanking(WindowFunction function, String name) {
    ColumnReference column = registry.createColumn("", DataType.INT, List.of(function.column()));
    return addLocalFunction(function.withCall(column, name, List.of()));
  }

  private Expression countRowsThroughPeers(SourcePosition position) {
    return addLocalFunction(
        createFunction(
            createCount(position), true, BoundKind.UNBOUNDED_PRECEDING, BoundKind.CURRENT_ROW));
  }

  private Expression addLocalFunction(WindowFunction function) {
    localFunctions.add(function);
    return function.column();
  }

  private Expression countRows(Extent extent, SourcePosition position) {
    return rowCounts.computeIfAbsent(extent, _ -> addCount(rowSummary, extent, position));
  }

  private Expression addCount(Summary summary, Extent extent, SourcePosition position) {
    Aggregation count = createCount(position);
    return count.fillEmptyResult(addTotal(summary, count, extent));
  }

  private Aggregation createCount(SourcePosition position) {
    return factory.createAggregation(registry, "count", List.of(), null, position);
  }

  /** Returns the total of the ranges in {@code extent}, which is NULL if there is none. */
  private Expression addTotal(Summary summary, Aggregation subtotal, Extent extent) {
    summary.subtotals().add(subtotal);
    summary
        .totals()
        .add(createFunction(subtotals.createTotal(subtotal), false, extent.start, extent.end));
    return summary.totals().getLast().column();
  }

  static WindowFunction createFunction(
      Aggregation call, boolean rangeFrame, BoundKind start, BoundKind end) {
    return new WindowFunction(
        call.column(),
        call.signature().name(),
        call.arguments(),
        rangeFrame,
        new WindowFunction.Bound(start, start == BoundKind.FOLLOWING ? 1 : 0, null),
        new WindowFunction.Bound(end, end == BoundKind.PRECEDING ? 1 : 0, null),
        false,
        Determinism.DETERMINISTIC,
        OrderDependence.NONE,
        call.position());
  }
}
