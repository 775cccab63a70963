package io.lineal.worker;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Measures CPU time for batch reports. Thread-safe. */
final class CpuClock {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private long reportedProcessNanos;

  long getThreadNanos() {
    return threads.getCurrentThreadCpuTime();
  }

  /** Returns the CPU time of the whole process since the previous call. */
  synchronized long takeProcessNanos() {
    long previousNanos = reportedProcessNanos;
    reportedProcessNanos = system.getProcessCpuTime();
    return reportedProcessNanos - previousNanos;
  }
}
