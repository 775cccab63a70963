package io.lineal.worker;

import io.lineal.core.ProcessCpu;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the process's CPU time among the running batches, in proportion to the time of their
 * threads. Time between batches goes to the next ones. Thread-safe.
 */
final class CpuClock {
  /** A heartbeat asks for every batch, and one sample serves them all. */
  private static final long MAX_SAMPLE_AGE_NANOS = 50_000_000;

  private static final class Account {
    long sampledThreadNanos;
    long newThreadNanos;
    long processNanos;
  }

  private final Map<Thread, Account> accounts = new HashMap<>();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long sampleTimeNanos = System.nanoTime();

  long getThreadNanos() {
    return threads.getCurrentThreadCpuTime();
  }

  long getThreadNanos(Thread thread) {
    return threads.getThreadCpuTime(thread.threadId());
  }

  void discardIdleTime() {
    var _ = ProcessCpu.takeNanos();
  }

  /** Charges the current thread until {@link #finishBatch}. */
  synchronized void startBatch() {
    Account account = new Account();
    account.sampledThreadNanos = getThreadNanos();
    accounts.put(Thread.currentThread(), account);
  }

  synchronized void finishBatch() {
    accounts.remove(Thread.currentThread());
  }

  synchronized boolean hasRunningBatch() {
    return !accounts.isEmpty();
  }

  /** Returns the share of the batch on {@code thread} so far, or 0 if it runs none. */
  synchronized long getProcessNanos(Thread thread) {
    if (thread.equals(Thread.currentThread())
        || System.nanoTime() - sampleTimeNanos > MAX_SAMPLE_AGE_NANOS) {
      divideProcessTime();
    }
    Account account = accounts.get(thread);
    return account == null ? 0 : account.processNanos;
  }

  private void divideProcessTime() {
    sampleTimeNanos = System.nanoTime();
    long totalNanos = 0;
    for (Map.Entry<Thread, Account> entry : accounts.entrySet()) {
      Account account = entry.getValue();
      account.newThreadNanos =
          Math.max(0, getThreadNanos(entry.getKey()) - account.sampledThreadNanos);
      account.sampledThreadNanos += account.newThreadNanos;
      totalNanos += account.newThreadNanos;
    }
    if (totalNanos > 0) {
      double ratio = (double) ProcessCpu.takeNanos() / totalNanos;
      accounts
          .values()
          .forEach(account -> account.processNanos += Math.round(ratio * account.newThreadNanos));
    }
  }
}
