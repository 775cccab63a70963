import io.lineal.functions.user.UserFunction;
import io.lineal.core.plan.Determinism;

/** Lengthens a job without more data: see write-long-job.sh. */
public final class BusyFunction {
  private static final long BUSY_NANOS = 96_000;

  /** Occupies the core for a fixed time, and returns its argument. */
  @UserFunction(name = "busy", determinism = Determinism.DETERMINISTIC)
  public static long occupyCore(long value) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < BUSY_NANOS) {
      Thread.onSpinWait();
    }
    return value;
  }
}
