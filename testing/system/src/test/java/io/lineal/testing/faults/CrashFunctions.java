package io.lineal.testing.faults;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.user.UserFunction;
import java.io.File;
import java.io.IOException;

/** User functions that crash or block the worker that calls them. */
public final class CrashFunctions {
  private CrashFunctions() {}

  @UserFunction(name = "crash_worker", determinism = Determinism.DETERMINISTIC)
  public static long crashWorker(long value) {
    Runtime.getRuntime().halt(1);
    return value;
  }

  /** Only the call that creates {@code markerFile} crashes. */
  @UserFunction(name = "crash_worker_once", determinism = Determinism.DETERMINISTIC)
  public static long crashWorkerOnce(long value, String markerFile) throws IOException {
    return new File(markerFile).createNewFile() ? crashWorker(value) : value;
  }

  /** Creates the file {@code file.PID}, and blocks until {@code file} exists. */
  @UserFunction(name = "wait_for_file", determinism = Determinism.DETERMINISTIC)
  public static long waitForFile(long value, String file) throws IOException, InterruptedException {
    while (!new File(file).exists()) {
      var _ = new File(file + "." + ProcessHandle.current().pid()).createNewFile();
      Thread.sleep(20);
    }
    return value;
  }
}
