package io.lineal.execution.key;

import io.lineal.core.column.Column;
import org.jspecify.annotations.Nullable;

/** Reference equality of columns, which decides whether per-entry results can be reused. */
final class Identity {
  private Identity() {}

  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(@Nullable Column first, @Nullable Column second) {
    return first == second;
  }
}
