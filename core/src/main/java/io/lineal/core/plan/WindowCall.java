package io.lineal.core.plan;

import io.lineal.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A ranking, offset, value or aggregate function over a window. The arguments are input columns,
 * constants included: {@code lag} and {@code lead} have (value, offset, default).
 */
public record WindowCall(
    String function, List<Integer> arguments, Frame frame, boolean ignoreNulls, DataType type) {
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /**
   * One end of a frame. For PRECEDING and FOLLOWING, a ROWS frame uses {@code rowOffset}, and a
   * RANGE frame uses {@code valueColumn}: the sort key with the offset applied, in the key's type.
   */
  public record Bound(BoundKind kind, long rowOffset, @Nullable Integer valueColumn) {}

  public record Frame(boolean range, Bound start, Bound end) {}
}
