package io.lineal.simulator;

import io.lineal.simulator.engine.VirtualEventLoop;
import io.lineal.simulator.model.Counter;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.timed.Calibration;
import io.lineal.simulator.timed.ExchangeStudy;
import io.lineal.simulator.timed.LeaderBenchmark;
import io.lineal.simulator.timed.LossStudy;
import io.lineal.simulator.timed.MessageStudy;
import io.lineal.simulator.timed.PreemptionStudy;
import java.util.EnumSet;
import java.util.Map;
import java.util.NavigableMap;

/** The simulator's command line; docs/internals/simulator.md describes it. */
public final class SimulatorMain {
  private static final String USAGE =
      """
      Usage: schedules FIRST_SEED SEED_COUNT THREAD_COUNT
             trace SEED [REMOVED_PROTECTION]
             protections SEED_COUNT THREAD_COUNT
             preemption TERABYTES WORKER_COUNT SEED_COUNT [SETTING VALUE]
             losses PHASE_COUNT
             calibration
             exchange
             messages
             leader""";

  private static final int MAX_PRINTED_FAILURE_COUNT = 30;

  private SimulatorMain() {}

  public static void main(String[] arguments) {
    String form = arguments.length == 0 ? "" : arguments[0] + "/" + (arguments.length - 1);
    boolean passed =
        switch (form) {
          case "schedules/3" ->
              runSchedules(
                  Long.parseLong(arguments[1]),
                  Long.parseLong(arguments[2]),
                  Integer.parseInt(arguments[3]));
          case "trace/1" -> printTrace(Long.parseLong(arguments[1]), RemovedProtection.NONE);
          case "trace/2" ->
              printTrace(Long.parseLong(arguments[1]), RemovedProtection.valueOf(arguments[2]));
          case "protections/2" ->
              removeProtections(Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
          case "preemption/3", "preemption/5" -> {
            new PreemptionStudy(
                    1e12 * Double.parseDouble(arguments[1]), Integer.parseInt(arguments[2]))
                .printStudy(
                    Integer.parseInt(arguments[3]),
                    arguments.length == 4 ? Map.of() : Map.of(arguments[4], arguments[5]));
            yield true;
          }
          case "losses/1" -> {
            LossStudy.printStudy(Integer.parseInt(arguments[1]));
            yield true;
          }
          case "calibration/0" -> {
            Calibration.printComparison();
            yield true;
          }
          case "exchange/0" -> {
            ExchangeStudy.printStudy();
            yield true;
          }
          case "messages/0" -> {
            MessageStudy.printMeasurements();
            yield true;
          }
          case "leader/0" -> {
            LeaderBenchmark.printMeasurements();
            yield true;
          }
          default -> {
            System.err.println(USAGE);
            yield false;
          }
        };
    System.exit(passed ? 0 : 1);
  }

  private static boolean runSchedules(long firstSeed, long seedCount, int threadCount) {
    ScheduleSummary summary =
        ScheduleSummary.runSchedules(
            firstSeed, seedCount, threadCount, RemovedProtection.NONE, true);
    System.out.printf("%-28s %12s %14s%n", "", "schedules", "occurrences");
    for (Counter counter : Counter.values()) {
      System.out.printf(
          "%-28s %,12d %,14d%n",
          counter, summary.getScheduleCount(counter), summary.getTotalCount(counter));
    }
    summary.getFailures().entrySet().stream()
        .limit(MAX_PRINTED_FAILURE_COUNT)
        .forEach(
            failure -> System.out.println("Seed " + failure.getKey() + ": " + failure.getValue()));
    System.out.printf("%,d of %,d schedules failed%n", summary.getFailures().size(), seedCount);
    return summary.getFailures().isEmpty();
  }

  private static boolean printTrace(long seed, RemovedProtection removedProtection) {
    RandomSchedule schedule = new RandomSchedule(seed, removedProtection, true);
    VirtualEventLoop loop = schedule.getSimulation().getLoop();
    schedule.setObserver(step -> System.out.println(loop.getNowMillis() + " " + step));
    schedule.runSchedule();
    return true;
  }

  /** Counts the failures with all checks, and with only those that a user could make. */
  private static boolean removeProtections(long seedCount, int threadCount) {
    boolean allDetected = true;
    for (RemovedProtection protection : EnumSet.complementOf(EnumSet.of(RemovedProtection.NONE))) {
      int failureCount =
          ScheduleSummary.runSchedules(
                  Scenario.FIRST_MIXED_SEED, seedCount, threadCount, protection, true)
              .getFailures()
              .size();
      NavigableMap<Long, RuntimeException> visibleFailures =
          ScheduleSummary.runSchedules(
                  Scenario.FIRST_MIXED_SEED, seedCount, threadCount, protection, false)
              .getFailures();
      System.out.printf(
          "%-25s %,7d failures, %,7d visible to users; first: %s%n",
          protection, failureCount, visibleFailures.size(), visibleFailures.firstEntry());
      allDetected &= failureCount > 0;
    }
    return allDetected;
  }
}
