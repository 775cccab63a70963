package io.lineal.testing.faults;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.user.UserFunction;

/** A user function that crashes the worker that calls it. */
public final class CrashFunctions {
  private CrashFunctions() {}

  @UserFunction(name = "crash_worker", determinism = Determinism.DETERMINISTIC)
  public static long crashWorker(long value) {
    Runtime.getRuntime().halt(1);
    return value;
  }
}
