package io.lineal.planner.logical;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.SourcePosition;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
    SourcePosition position) {
  /** See {@link WindowCall.Bound}. */
  public record Bound(WindowCall.BoundKind kind, long rowOffset, @Nullable ColumnReference value) {
    Bound mapColumn(UnaryOperator<ColumnReference> mapping) {
      return value == null ? this : new Bound(kind, rowOffset, mapping.apply(value));
    }
  }

  private static final Set<String> RANKS =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");
  private static final Set<String> POSITIONAL =
      Set.of("row_number", "ntile", "lag", "lead", "first_value", "last_value", "nth_value");

  public static WindowFunction createRowNumber(ColumnRegistry registry, SourcePosition position) {
    return new WindowFunction(
        registry.createResult(DataType.INT, List.of(), position),
        "row_number",
        List.of(),
        false,
        new Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, 0, null),
        new Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, 0, null),
        false,
        Determinism.DETERMINISTIC,
        position);
  }

  public List<ColumnReference> getInputColumns() {
    return Lists.concat(
        arguments, Stream.of(start.value(), end.value()).filter(Objects::nonNull).toList());
  }

  /** Returns whether the result depends on the order of rows with equal sort keys. */
  public boolean dependsOnTieOrder() {
    return POSITIONAL.contains(name) || (!rangeFrame && isFrameBounded());
  }

  /** Returns whether the result depends on which rows have equal sort keys. */
  public boolean dependsOnPeers() {
    return RANKS.contains(name) || (rangeFrame && isFrameBounded());
  }

  private boolean isFrameBounded() {
    return start.kind() != WindowCall.BoundKind.UNBOUNDED_PRECEDING
        || end.kind() != WindowCall.BoundKind.UNBOUNDED_FOLLOWING;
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
        position);
  }
}
