package io.lineal.execution.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that the first batch to need it computes while the others wait. A failure is not kept.
 */
public final class SharedValue<T> {
  private @Nullable T value;

  public synchronized T getValue(Supplier<T> compute) {
    if (value == null) {
      value = compute.get();
    }
    return value;
  }
}
