package io.lineal.testing.faults.history;

import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryEvent.Acknowledgement;
import io.lineal.testing.faults.history.HistoryEvent.Fault;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The events of a run, indexed by the marker of their job. */
public final class History {
  public static final int SIGKILL_EXIT_CODE = 137;

  private final List<HistoryEvent> events;
  private final Map<Long, Submission> submissions = new TreeMap<>();
  private final Map<Long, Outcome> outcomes = new HashMap<>();
  private final Map<Long, RunExit> runExits = new HashMap<>();

  public History(List<HistoryEvent> events) {
    this.events = List.copyOf(events);
    getEvents(Submission.class).forEach(event -> submissions.put(event.marker(), event));
    getEvents(Outcome.class).forEach(event -> outcomes.put(event.marker(), event));
    getEvents(RunExit.class).forEach(event -> runExits.put(event.marker(), event));
  }

  public <T extends HistoryEvent> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public Collection<Submission> getSubmissions() {
    return submissions.values();
  }

  public @Nullable Outcome findOutcome(long marker) {
    return outcomes.get(marker);
  }

  public @Nullable RunExit findRunExit(long marker) {
    return runExits.get(marker);
  }

  /** Returns the faults of a standalone run, which affect no other job. */
  public List<Fault> getRunFaults(long marker) {
    return getEvents(Fault.class).stream()
        .filter(fault -> fault.targets().contains("run-" + marker))
        .toList();
  }

  public @Nullable ExpectedOutput findExpectedOutput(long marker, String table) {
    Submission submission = submissions.get(marker);
    return submission == null
        ? null
        : submission.outputs().stream()
            .filter(output -> output.table().equals(table))
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns the tables whose commit a failed job may have made, or may still make: the next one
   * after OUTCOME_UNKNOWN, and all remaining ones of a blocked transaction.
   */
  public List<String> listUndecidedTables(long marker) {
    Outcome outcome = outcomes.get(marker);
    Submission job = submissions.get(marker);
    if (outcome == null || job == null) {
      return List.of();
    }
    List<String> tables = job.outputs().stream().map(ExpectedOutput::table).toList();
    return switch (outcome.errorCode()) {
      case OUTCOME_UNKNOWN ->
          tables.stream().skip(outcome.publishedTables().size()).limit(1).toList();
      case TRANSACTION_BLOCKED ->
          tables.stream()
              .filter(table -> tables.size() > 1 && !outcome.publishedTables().contains(table))
              .toList();
      case null, default -> List.of();
    };
  }

  /** Returns the ids with which a job was acknowledged. */
  public List<String> getJobIds(long marker) {
    return getEvents(Acknowledgement.class).stream()
        .filter(event -> event.marker() == marker)
        .map(Acknowledgement::jobId)
        .distinct()
        .toList();
  }

  /** Returns the time at which a client learned that the job had published the table, if ever. */
  public long getPublishedMillis(long marker, String table) {
    Outcome outcome = outcomes.get(marker);
    return outcome != null && outcome.publishedTables().contains(table)
        ? outcome.timeMillis()
        : Long.MAX_VALUE;
  }

  /**
   * Returns the latest time of the job's commit in the table's serial order. A run that was killed
   * before its report may have committed, but never after a job that was submitted later.
   */
  public long getCommitDeadlineMillis(long marker, String table) {
    if (listUndecidedTables(marker).contains(table)) {
      return Objects.requireNonNull(outcomes.get(marker)).timeMillis();
    }
    RunExit exit = runExits.get(marker);
    return exit != null && exit.exitCode() == SIGKILL_EXIT_CODE && !outcomes.containsKey(marker)
        ? exit.timeMillis()
        : getPublishedMillis(marker, table);
  }
}
