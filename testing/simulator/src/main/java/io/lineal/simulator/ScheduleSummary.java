package io.lineal.simulator;

import io.lineal.simulator.model.Counter;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.model.Simulation;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;

/** The outcome of the schedules of a range of seeds. */
public final class ScheduleSummary {
  private final long[] scheduleCounts = new long[Counter.values().length];
  private final long[] totalCounts = new long[Counter.values().length];
  private final NavigableMap<Long, RuntimeException> failures = new TreeMap<>();

  /** Runs the schedules of the seeds from {@code firstSeed}, on {@code threadCount} threads. */
  public static ScheduleSummary runSchedules(
      long firstSeed,
      long seedCount,
      int threadCount,
      RemovedProtection removedProtection,
      boolean checkInvariants) {
    return runSchedules(
        LongStream.range(firstSeed, firstSeed + seedCount),
        threadCount,
        removedProtection,
        checkInvariants);
  }

  static ScheduleSummary runSchedules(
      LongStream seeds,
      int threadCount,
      RemovedProtection removedProtection,
      boolean checkInvariants) {
    ScheduleSummary summary = new ScheduleSummary();
    try (ForkJoinPool pool = new ForkJoinPool(threadCount)) {
      pool.submit(
              () ->
                  seeds
                      .parallel()
                      .forEach(
                          seed -> summary.runSchedule(seed, removedProtection, checkInvariants)))
          .join();
    }
    return summary;
  }

  private void runSchedule(
      long seed, RemovedProtection removedProtection, boolean checkInvariants) {
    RandomSchedule schedule = new RandomSchedule(seed, removedProtection, checkInvariants);
    try {
      schedule.runSchedule();
      addCounts(schedule.getSimulation());
    } catch (RuntimeException e) {
      addFailure(seed, e);
    }
  }

  private synchronized void addCounts(Simulation simulation) {
    for (Counter counter : Counter.values()) {
      totalCounts[counter.ordinal()] += simulation.getCount(counter);
      scheduleCounts[counter.ordinal()] += Long.signum(simulation.getCount(counter));
    }
  }

  private synchronized void addFailure(long seed, RuntimeException failure) {
    failures.put(seed, failure);
  }

  /** Returns the number of passing schedules in which the counter is positive. */
  public synchronized long getScheduleCount(Counter counter) {
    return scheduleCounts[counter.ordinal()];
  }

  public synchronized long getTotalCount(Counter counter) {
    return totalCounts[counter.ordinal()];
  }

  /** Returns the failures by seed. */
  public synchronized NavigableMap<Long, RuntimeException> getFailures() {
    return new TreeMap<>(failures);
  }
}
