package io.lineal.testing.faults.check;

import io.lineal.client.JobState;
import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent.ClusterStart;
import io.lineal.testing.faults.history.HistoryEvent.Fault;
import io.lineal.testing.faults.history.HistoryEvent.Outcome;
import io.lineal.testing.faults.history.HistoryEvent.Submission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Tests P5: a job whose only faults are kills at the promised rate is at most 2.5 times slower. */
public final class SlowdownChecker {
  /** {@code baselineMillis} is the time of the slowest job of the workload without a fault. */
  record Slowdown(long marker, long durationMillis, long baselineMillis) {}

  private static final double MAX_FACTOR = 2.5;
  private static final long KILL_INTERVAL_MILLIS = 600_000;
  private static final int WORKERS_PER_KILL = 20;
  private static final Set<String> KILL_KINDS =
      Set.of("KILL_WORKER", "ERASE_DISK", "RESTORE_OLD_DISK");

  /** The jobs of a workload differ in their settings, so a few samples are no baseline. */
  private static final int MIN_SAMPLE_COUNT = 10;

  /** P5 does not cover a job that is shorter than the detection of a loss. */
  private static final long MIN_BASELINE_MILLIS = 4000;

  private SlowdownChecker() {}

  static List<String> findViolations(History history) {
    return listSlowdowns(history).stream()
        .filter(
            job ->
                job.durationMillis()
                    > MAX_FACTOR * Math.max(MIN_BASELINE_MILLIS, job.baselineMillis()))
        .map(
            job ->
                "P5: job %d took %d ms with worker kills, and its workload at most %d ms without"
                    .formatted(job.marker(), job.durationMillis(), job.baselineMillis()))
        .toList();
  }

  /** Returns the jobs that P5 covers and whose workload has a baseline. */
  public static List<Slowdown> listSlowdowns(History history) {
    int workerCount =
        history.getEvents(ClusterStart.class).stream()
            .mapToInt(start -> Objects.requireNonNullElse(start.workerCount(), 0))
            .sum();
    Map<String, LongSummaryStatistics> baselines = new HashMap<>();
    Map<Submission, Long> coveredDurations = new HashMap<>();
    for (Submission job : history.getSubmissions()) {
      Outcome outcome = history.findOutcome(job.marker());
      if (outcome == null || outcome.state() != JobState.SUCCEEDED) {
        continue;
      }
      List<Fault> faults = new JobFaults(history, job, outcome).findProcessFaults();
      long durationMillis = outcome.timeMillis() - job.timeMillis();
      long maxKillCount =
          Math.ceilDiv(workerCount, WORKERS_PER_KILL)
              * Math.ceilDiv(durationMillis, KILL_INTERVAL_MILLIS);
      if (faults != null && faults.isEmpty()) {
        baselines
            .computeIfAbsent(job.workload(), _ -> new LongSummaryStatistics())
            .accept(durationMillis);
      } else if (faults != null
          && faults.size() <= maxKillCount
          && faults.stream().allMatch(fault -> KILL_KINDS.contains(fault.kind()))
          && !"never".equals(job.settings().get("checkpoint"))) {
        coveredDurations.put(job, durationMillis);
      }
    }
    List<Slowdown> slowdowns = new ArrayList<>();
    coveredDurations.forEach(
        (job, durationMillis) -> {
          LongSummaryStatistics baseline = baselines.get(job.workload());
          if (baseline != null && baseline.getCount() >= MIN_SAMPLE_COUNT) {
            slowdowns.add(new Slowdown(job.marker(), durationMillis, baseline.getMax()));
          }
        });
    return slowdowns;
  }
}
