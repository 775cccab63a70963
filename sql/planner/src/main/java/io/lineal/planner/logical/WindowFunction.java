package io.lineal.planner.logical;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call over a window.
 *
 * @param determinism the class of the function itself, whatever the ties in the window's order
 */
public record WindowFunction(
    ColumnReference column,
    String name,
    List<ColumnReference> arguments,
    boolean rangeFrame,
    Bound start,
    Bound end,
    boolean ignoreNulls,
    Determinism determinism,
    OrderDependence orderDependence,
    SourcePosition position) {
  /** See {@link WindowCall.Bound}. */
  public record Bound(WindowCall.BoundKind kind, long rowOffset, @Nullable ColumnReference value) {
    Bound mapColumn(UnaryOperator<ColumnReference> mapping) {
      return value == null ? this : new Bound(kind, rowOffset, mapping.apply(value));
    }
  }

  /** What a function's result for a row depends on, besides the values in its frame. */
  public enum OrderDependence {
    NONE,
    /** Which rows have equal sort keys, as for RANK. */
    PEERS,
    /** The position of each row, also among rows with equal sort keys, as for ROW_NUMBER. */
    POSITIONS
  }

  public static WindowFunction createRowNumber(ColumnRegistry registry, SourcePosition position) {
    return createRanking("row_number", OrderDependence.POSITIONS, registry, position);
  }

  public static WindowFunction createRank(ColumnRegistry registry) {
    return createRanking("rank", OrderDependence.PEERS, registry, SourcePosition.NONE);
  }

  /** Like {@link #createRowNumber}, with a BIGINT result. */
  public static WindowFunction createRunningCount(ColumnRegistry registry) {
    return createCount(registry, false);
  }

  /** Counts the rows of the partition up to the last peer of the current row. */
  public static WindowFunction createPeerCount(ColumnRegistry registry) {
    return createCount(registry, true);
  }

  private static WindowFunction createCount(ColumnRegistry registry, boolean rangeFrame) {
    return new WindowFunction(
        registry.createResult(DataType.BIGINT, List.of(), SourcePosition.NONE),
        "count",
        List.of(),
        rangeFrame,
        new Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, 0, null),
        new Bound(WindowCall.BoundKind.CURRENT_ROW, 0, null),
        false,
        Determinism.DETERMINISTIC,
        OrderDependence.NONE,
        SourcePosition.NONE);
  }

  private static WindowFunction createRanking(
      String name, OrderDependence dependence, ColumnRegistry registry, SourcePosition position) {
    return new WindowFunction(
        registry.createResult(DataType.INT, List.of(), position),
        name,
        List.of(),
        false,
        new Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, 0, null),
        new Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, 0, null),
        false,
        Determinism.DETERMINISTIC,
        dependence,
        position);
  }

  public List<ColumnReference> getInputColumns() {
    return Lists.concat(
        arguments, Stream.of(start.value(), end.value()).filter(Objects::nonNull).toList());
  }

  /** Returns whether the result depends on the order of rows with equal sort keys. */
  public boolean dependsOnTieOrder() {
    return orderDependence == OrderDependence.POSITIONS || (!rangeFrame && isFrameBounded());
  }

  /** Returns whether the result depends on which rows have equal sort keys. */
  public boolean dependsOnPeers() {
    return orderDependence == OrderDependence.PEERS || (rangeFrame && isFrameBounded());
  }

  private boolean isFrameBounded() {
    return start.kind() != WindowCall.BoundKind.UNBOUNDED_PRECEDING
        || end.kind() != WindowCall.BoundKind.UNBOUNDED_FOLLOWING;
  }

  /** Returns another call with the same frame, and the same dependence on the order of rows. */
  public WindowFunction withCall(
      ColumnReference newColumn, String newName, List<ColumnReference> newArguments) {
    return new WindowFunction(
        newColumn,
        newName,
        newArguments,
        rangeFrame,
        start,
        end,
        ignoreNulls,
        determinism,
        orderDependence,
        position);
  }

  WindowFunction mapColumns(UnaryOperator<ColumnReference> mapping) {
    return new WindowFunction(
        mapping.apply(column),
        name,
        Lists.map(arguments, mapping),
        rangeFrame,
        start.mapColumn(mapping),
        end.mapColumn(mapping),
        ignoreNulls,
        determinism,
        orderDependence,
        position);
  }
}
