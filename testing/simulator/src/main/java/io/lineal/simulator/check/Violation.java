package io.lineal.simulator.check;

import org.jspecify.annotations.Nullable;

/** A broken invariant or promise. */
public final class Violation extends RuntimeException {
  public Violation(String message) {
    super(message);
  }

  /** Throws unless the condition holds. The message is formatted only on failure. */
  public static void checkThat(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new Violation(String.format(format, arguments));
    }
  }
}
