package io.lineal.coordinator.metrics;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.Pool;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.StoreMetrics;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** The counters of one coordinator process, over all of its terms. Thread-safe. */
public final class CoordinatorMetrics {
  private final Map<JobState, LongAdder> endedJobCounts = new EnumMap<>(JobState.class);
  private final Map<String, LongAdder> timelineEventCounts = new ConcurrentHashMap<>();
  private final Map<String, DurationHistogram> durationsByPool = new ConcurrentHashMap<>();
  private final Map<String, DoubleAdder> cpuSecondsBySubmitter = new ConcurrentHashMap<>();
  private final LongAdder spilledBytes = new LongAdder();
  private final LongAdder submittedJobCount = new LongAdder();
  private final LongAdder acceptedTaskCount = new LongAdder();
  private final LongAdder recomputedTaskCount = new LongAdder();
  private final LongAdder rollbackCount = new LongAdder();
  private final LongAdder deletedObjectCount = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final LongAdder roundCount = new LongAdder();
  private final LongAdder roundNanos = new LongAdder();
  private final LongAdder appendCount = new LongAdder();
  private final LongAdder appendNanos = new LongAdder();
  private final LongAdder logBytes = new LongAdder();

  public CoordinatorMetrics() {
    durationsByPool.put(Pool.DEFAULT.name(), new DurationHistogram());
    Arrays.stream(JobState.values())
        .filter(JobState::isTerminal)
        .forEach(state -> endedJobCounts.put(state, new LongAdder()));
  }

  public void recordRound(int roundEventCount, long durationNanos) {
    eventCount.add(roundEventCount);
    roundCount.increment();
    roundNanos.add(durationNanos);
  }

  public void recordLogAppend(List<LogRecord> records, int byteCount, long durationNanos) {
    appendCount.increment();
    appendNanos.add(durationNanos);
    logBytes.add(byteCount);
    records.forEach(this::countRecord);
  }

  public void recordDeletedObjects(int objectCount) {
    deletedObjectCount.add(objectCount);
  }

  public String formatMetrics(ClusterGauges gauges, StoreMetrics storeMetrics) {
    MetricsText text = new MetricsText();
    Runtime runtime = Runtime.getRuntime();
    gauges.addGauges(text);
    text.addGauge("heap_used_bytes", "Heap in use.", runtime.totalMemory() - runtime.freeMemory());
    addJobCounters(text);
    text.addCounter("events_total", "Events and queries of the event thread.", eventCount);
    text.addSummary("event_round_seconds", "Rounds of the event thread.", roundCount, roundNanos);
    text.addSummary("log_append_seconds", "Appends to the job log.", appendCount, appendNanos);
    text.addCounter("log_bytes_total", "Bytes appended to the job log.", logBytes);
    text.addLabelled(
        "store_requests_total",
        "counter",
        "Store requests of this process.",
        "operation",
        Arrays.stream(StoreMetrics.Operation.values())
            .collect(Collectors.toMap(operation -> operation, storeMetrics::getRequestCount)));
    text.addCounter("store_retries_total", "Retried store requests.", storeMetrics.getRetryCount());
    text.addCounter(
        "store_read_bytes_total", "Bytes read from the store.", storeMetrics.getReadBytes());
    text.addCounter(
        "store_written_bytes_total", "Bytes written to the store.", storeMetrics.getWrittenBytes());
    return text.toString();
  }

  private void addJobCounters(MetricsText text) {
    text.addCounter("jobs_submitted_total", "Accepted jobs.", submittedJobCount);
    text.addLabelled("jobs_ended_total", "counter", "Ended jobs.", "state", endedJobCounts);
    text.addHistograms("job_duration_seconds", "From submit to end.", "pool", durationsByPool);
    text.addLabelled(
        "job_cpu_seconds_total",
        "counter",
        "CPU time of ended jobs.",
        "submitter",
        cpuSecondsBySubmitter);
    text.addCounter("spilled_bytes_total", "Bytes that accepted tasks spilled.", spilledBytes);
    text.addCounter("tasks_accepted_total", "Tasks with an accepted output.", acceptedTaskCount);
    text.addCounter(
        "tasks_recomputed_total", "Recomputed tasks of ended jobs.", recomputedTaskCount);
    text.addCounter("rollbacks_total", "Rollbacks.", rollbackCount);
    text.addLabelled(
        "timeline_events_total",
        "counter",
        "Events in job timelines.",
        "kind",
        timelineEventCounts);
    text.addCounter("cleanup_objects_total", "Objects that cleanup deleted.", deletedObjectCount);
  }

  private void countRecord(LogRecord record) {
    switch (record) {
      case LogRecord.JobSubmitted _ -> submittedJobCount.increment();
      case LogRecord.BatchAccepted accepted -> {
        acceptedTaskCount.add(accepted.report().batch().tasks().getTaskCount());
        spilledBytes.add(accepted.report().metrics().spilledBytes());
      }
      case LogRecord.RolledBack rollback when !rollback.refutesSpeculation() ->
          rollbackCount.increment();
      case LogRecord.TimelineExtended extended ->
          timelineEventCounts
              .computeIfAbsent(extended.event().kind(), _ -> new LongAdder())
              .increment();
      case LogRecord.JobEnded ended -> {
        JobStatus status = ended.job().status();
        Objects.requireNonNull(endedJobCounts.get(status.state())).increment();
        durationsByPool
            .computeIfAbsent(status.metadata().pool().name(), _ -> new DurationHistogram())
            .recordSeconds(status.wallSeconds());
        cpuSecondsBySubmitter
            .computeIfAbsent(
                Objects.requireNonNullElse(status.metadata().submitter(), ""),
                _ -> new DoubleAdder())
            .add(status.cpuSeconds());
        status.stages().forEach(stage -> recomputedTaskCount.add(stage.recomputedTaskCount()));
      }
      default -> {}
    }
  }
}
