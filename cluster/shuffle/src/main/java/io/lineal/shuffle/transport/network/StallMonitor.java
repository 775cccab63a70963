package io.lineal.shuffle.transport.network;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread that checks all waits for peers, every {@link StallPolicy#CHECK_INTERVAL}. A timed
 * wait of a virtual thread would wake the JDK's timer thread at its start and again at its end.
 */
public final class StallMonitor {
  private static final System.Logger LOG = System.getLogger(StallMonitor.class.getName());
  private static final Set<Runnable> CHECKS = new LinkedHashSet<>();

  static {
    Thread.ofPlatform().name("stall-monitor").daemon().start(StallMonitor::runChecks);
  }

  private StallMonitor() {}

  /** {@code check} must not block. It may run once more after its removal. */
  public static synchronized void addCheck(Runnable check) {
    CHECKS.add(check);
  }

  public static synchronized void removeCheck(Runnable check) {
    CHECKS.remove(check);
  }

  private static synchronized List<Runnable> listChecks() {
    return List.copyOf(CHECKS);
  }

  private static void runChecks() {
    while (true) {
      try {
        LockSupport.parkNanos(StallPolicy.CHECK_INTERVAL.toNanos());
        listChecks().forEach(Runnable::run);
      } catch (OutOfMemoryError _) {
        // The batch that exhausted the heap soon releases it, and all waits depend on this thread.
      } catch (RuntimeException e) {
        LOG.log(System.Logger.Level.ERROR, "The check of a wait failed", e);
      }
    }
  }
}
