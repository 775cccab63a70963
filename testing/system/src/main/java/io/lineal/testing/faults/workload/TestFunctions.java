package io.lineal.testing.faults.workload;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.user.UserFunction;
import java.util.concurrent.ThreadLocalRandom;

/** The user functions of the workloads. Jobs receive this class in a jar. */
public final class TestFunctions {
  private static final int ROWS_PER_DELAY = 200;

  private TestFunctions() {}

  /** Returns true, but slowly, so that faults hit a small job that uses little CPU time. */
  @UserFunction(name = "delay_row", determinism = Determinism.DETERMINISTIC)
  public static boolean delayRow(long key) throws InterruptedException {
    if (key % ROWS_PER_DELAY == 0) {
      Thread.sleep(1);
    }
    return true;
  }

  /** Declares no class, so it counts as random. */
  @UserFunction(name = "undeclared_salt")
  public static long drawUndeclaredSalt(long key) {
    return ThreadLocalRandom.current().nextLong(64);
  }

  /** Claims a determinism that it lacks. Only the fingerprints of recomputed tasks reveal it. */
  @UserFunction(name = "mislabelled_salt", determinism = Determinism.DETERMINISTIC)
  public static long drawMislabelledSalt(long key) {
    return ThreadLocalRandom.current().nextLong(64);
  }
}
