package io.lineal.execution.python;

import com.sun.management.OperatingSystemMXBean;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.settings.SettingParsers;
import io.lineal.core.task.Cancellation;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The Python processes of this JVM. A batch waits for one in a blocking read, so a monitor thread
 * kills it if the batch is cancelled. It also bounds their memory and their idle time.
 */
final class PythonPool {
  static final PythonPool INSTANCE = new PythonPool();

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_IDLE_COUNT = 2 * Runtime.getRuntime().availableProcessors();
  private static final String MEMORY_VARIABLE = "LINEAL_PYTHON_MEMORY";

  /** Only functions of the same {@code scope} reuse a process, whose modules they can change. */
  private record Idle(PythonProcess process, String scope, long startNanos) {}

  private final Deque<Idle> idleProcesses = new ArrayDeque<>();
  private final Map<PythonProcess, Runnable> cancellationChecks = new HashMap<>();
  private boolean isMonitored;

  private PythonPool() {}

  /** Returns a process that is killed once the current thread's work is cancelled. */
  PythonProcess acquireProcess(String scope) {
    long memoryLimitBytes = findMemoryLimit();
    PythonProcess idle = takeIdleProcess(scope);
    PythonProcess process = idle != null ? idle : new PythonProcess();
    synchronized (this) {
      cancellationChecks.put(process, Cancellation.getCheck());
      if (!isMonitored) {
        isMonitored = true;
        Thread.ofPlatform()
            .daemon()
            .name("python-monitor")
            .start(() -> monitorProcesses(memoryLimitBytes));
      }
    }
    return process;
  }

  private synchronized @Nullable PythonProcess takeIdleProcess(String scope) {
    for (Idle idle : idleProcesses.reversed()) {
      if (idle.scope().equals(scope) && idle.process().isUsable()) {
        idleProcesses.remove(idle);
        return idle.process();
      }
    }
    return null;
  }

  /** Takes back a process that has answered all messages. */
  synchronized void releaseProcess(PythonProcess process, String scope) {
    cancellationChecks.remove(process);
    idleProcesses.addLast(new Idle(process, scope, System.nanoTime()));
  }

  synchronized void discardProcess(PythonProcess process) {
    cancellationChecks.remove(process);
    process.killProcess(new IllegalStateException("The Python process was discarded"));
  }

  private void monitorProcesses(long memoryLimitBytes) {
    do {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    } while (checkProcesses(memoryLimitBytes));
  }

  /** Returns false once there is no process. */
  private synchronized boolean checkProcesses(long memoryLimitBytes) {
    cancellationChecks.forEach(
        (process, check) -> {
          try {
            check.run();
          } catch (RuntimeException e) {
            process.killProcess(e);
          }
        });
    while (!idleProcesses.isEmpty()
        && (idleProcesses.size() > MAX_IDLE_COUNT
            || System.nanoTime() - idleProcesses.getFirst().startNanos()
                > IDLE_TIMEOUT.toNanos())) {
      discardProcess(idleProcesses.removeFirst().process());
    }
    if (!cancellationChecks.isEmpty()) {
      limitMemory(memoryLimitBytes);
    }
    isMonitored = !cancellationChecks.isEmpty() || !idleProcesses.isEmpty();
    return isMonitored;
  }

  /** In a container, the kernel would kill the worker together with its children. */
  private void limitMemory(long limitBytes) {
    Map<PythonProcess, Long> sizes = new HashMap<>();
    cancellationChecks.keySet().stream()
        .filter(PythonProcess::isUsable)
        .forEach(process -> sizes.put(process, process.readResidentBytes()));
    long totalBytes =
        sizes.values().stream().mapToLong(Long::longValue).sum()
            + idleProcesses.stream().mapToLong(idle -> idle.process().readResidentBytes()).sum();
    if (totalBytes <= limitBytes) {
      return;
    }
    if (!idleProcesses.isEmpty()) {
      idleProcesses.forEach(idle -> discardProcess(idle.process()));
      idleProcesses.clear();
      return;
    }
    var largest = Collections.max(sizes.entrySet(), Map.Entry.comparingByValue());
    largest
        .getKey()
        .killProcess(
            new LinealException(
                ErrorCode.OUT_OF_MEMORY,
                "A Python process was stopped at %d MiB, because those of the worker exceeded %d MiB. Give the worker a smaller heap or fewer cores, or raise %s"
                    .formatted(largest.getValue() >> 20, limitBytes >> 20, MEMORY_VARIABLE)));
  }

  /** The default is what the heap leaves of the machine or container, less a tenth for the JVM. */
  private static long findMemoryLimit() {
    String text = System.getenv(MEMORY_VARIABLE);
    if (text != null) {
      return SettingParsers.parseSize(text);
    }
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(totalBytes / 10 * 9 - Runtime.getRuntime().maxMemory(), totalBytes / 10);
  }
}
