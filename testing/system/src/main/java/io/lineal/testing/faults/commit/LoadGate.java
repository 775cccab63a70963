package io.lineal.testing.faults.commit;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Lets a fault block the requests for which no promise holds during it, such as a submit that a
 * restore will forget or a read of an unmounted table. Running jobs are never blocked.
 */
public final class LoadGate {
  /** Releases a lock. */
  public interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final ReadWriteLock requestLock = new ReentrantReadWriteLock(true);
  private final ReadWriteLock readerLock = new ReentrantReadWriteLock(true);
  private final Set<Long> runningMarkers = ConcurrentHashMap.newKeySet();
  private final AtomicInteger restoreCount = new AtomicInteger();
  private volatile boolean hasPendingFaults;
  private volatile boolean hasPendingMaintenance;
  private volatile boolean hasPendingJobs = true;

  /** Covers a submit, a cancellation, or the recording of an outcome and its result. */
  public Permit startRequest() {
    return acquireLock(requestLock.readLock());
  }

  /** Covers a read of a table or a scan for stray files. */
  public Permit startRead() {
    return acquireLock(readerLock.readLock());
  }

  /** Covers a job from its submit to its outcome, and first waits while requests are blocked. */
  public Permit startJob(long marker) {
    try (var _ = startRequest()) {
      runningMarkers.add(marker);
    }
    return () -> runningMarkers.remove(marker);
  }

  /** A status from before a restore of the log must be requested again. */
  public int getRestoreCount() {
    return restoreCount.get();
  }

  /** Returns whether the load must continue, because some kind of fault has not occurred yet. */
  public boolean hasPendingFaults() {
    return hasPendingFaults;
  }

  /** Returns whether the load must continue, because a maintenance script has not run yet. */
  public boolean hasPendingMaintenance() {
    return hasPendingMaintenance;
  }

  public void setPendingMaintenance(boolean pending) {
    hasPendingMaintenance = pending;
  }

  /** Reports that the requested jobs have started, so that no further round of faults starts. */
  public void markJobsStarted() {
    hasPendingJobs = false;
  }

  public boolean hasPendingJobs() {
    return hasPendingJobs;
  }

  void setPendingFaults(boolean pending) {
    hasPendingFaults = pending;
  }

  Permit blockRequests() {
    return acquireLock(requestLock.writeLock());
  }

  Permit blockReads() {
    return acquireLock(readerLock.writeLock());
  }

  void recordRestore() {
    restoreCount.incrementAndGet();
  }

  /** Waits for the jobs that run now, and not for later ones. */
  void waitForRunningJobs() throws InterruptedException {
    Set<Long> markers = Set.copyOf(runningMarkers);
    while (markers.stream().anyMatch(runningMarkers::contains)) {
      Thread.sleep(50);
    }
  }

  private static Permit acquireLock(Lock lock) {
    lock.lock();
    return lock::unlock;
  }
}
