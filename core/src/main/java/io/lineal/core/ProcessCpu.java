package io.lineal.core;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Hands out this process's CPU time once, also if a coordinator and a worker share the process. */
public final class ProcessCpu {
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private static long takenNanos;

  private ProcessCpu() {}

  /** Counts the time of a child process as this process's. */
  public static synchronized void addChildNanos(long nanos) {
    takenNanos -= nanos;
  }

  /** Returns the CPU time since the last call of any caller. */
  public static synchronized long takeNanos() {
    long nanos = Math.max(0, SYSTEM.getProcessCpuTime() - takenNanos);
    takenNanos += nanos;
    return nanos;
  }
}
