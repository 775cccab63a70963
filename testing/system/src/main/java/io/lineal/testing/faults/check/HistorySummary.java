package io.lineal.testing.faults.check;

import io.lineal.client.JobState;
import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryEvent.CommitFault;
import java.io.PrintStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints what a run covered, and why jobs failed. */
public final class HistorySummary {
  private HistorySummary() {}

  public static void printSummary(History history, PrintStream output) {
    Map<String, Map<JobState, Integer>> statesByMode = new TreeMap<>();
    Map<String, Integer> jobCountsByRecovery = new TreeMap<>();
    for (Submission job : history.getSubmissions()) {
      Outcome outcome = history.findOutcome(job.marker());
      if (outcome == null) {
        continue;
      }
      String mode =
          job.settings().getOrDefault("checkpoint", "auto")
              + " to "
              + job.settings().getOrDefault("checkpoint.target", "auto");
      statesByMode
          .computeIfAbsent(mode, _ -> new TreeMap<>())
          .merge(outcome.state(), 1, Integer::sum);
      outcome
          .recoveryCounts()
          .keySet()
          .forEach(kind -> jobCountsByRecovery.merge(kind, 1, Integer::sum));
      if (outcome.state() == JobState.FAILED) {
        output.printf(
            "Job %d (%s, %s) failed with %s: %s%n",
            job.marker(),
            job.workload(),
            job.settings(),
            outcome.errorCode(),
            outcome.errorMessage());
      }
    }
    output.println(
        "Jobs by workload: "
            + countValues(history.getSubmissions().stream().map(Submission::workload)));
    output.println("Jobs by checkpoint mode: " + statesByMode);
    output.println("Jobs that had: " + jobCountsByRecovery);
    output.println(
        "Faults: " + countValues(history.getEvents(Fault.class).stream().map(Fault::kind)));
    output.println(
        "Commit faults: "
            + countValues(
                history.getEvents(CommitFault.class).stream().map(fault -> fault.kind().name())));
    output.println("Jobs checked against P5: " + SlowdownChecker.listSlowdowns(history).size());
    output.println(
        "Exit codes of standalone runs: "
            + countValues(
                history.getEvents(RunExit.class).stream()
                    .map(exit -> String.valueOf(exit.exitCode()))));
    output.printf(
        "%d jobs, %d faults, %d table reads, %d query results%n",
        history.getSubmissions().size(),
        history.getEvents(Fault.class).size(),
        history.getEvents(TableRead.class).size(),
        history.getEvents(ResultRead.class).size());
  }

  private static Map<String, Long> countValues(Stream<String> values) {
    return values.collect(
        Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
  }
}
