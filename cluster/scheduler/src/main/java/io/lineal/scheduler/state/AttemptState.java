package io.lineal.scheduler.state;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.SkewSplit;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.task.MalformedCounts;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SplitPartition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a started stage attempt: its inputs, its tasks and its accepted segments.
 */
public final class AttemptState {
  private final StageAttempt id;
  private final List<StageAttempt> inputs;
  private final NavigableMap<Integer, SkewSplit> skewSplits = new TreeMap<>();
  private final NavigableMap<Integer, Segment> segments = new TreeMap<>();
  private final long[] rowCounts;
  private final long[] fingerprints;
  private final PartitionStatistics partitionStatistics;
  private final Histogram taskNanos = new Histogram();
  private final Histogram taskRowCounts = new Histogram();
  private final Map<Integer, MalformedTotals> malformedByScan = new TreeMap<>();
  private final RowTotals rowTotals = new RowTotals();
  private final DuplicateTotals duplicateTotals = new DuplicateTotals();
  private final int partitionCount;
  private final long startTimeMillis;
  private long sealTimeMillis;
  private int acceptedTaskCount;
  private int checkpointedTaskCount;
  private int maxCheckpointedTaskCount;
  private long rowCount;
  private BatchMetrics metrics = BatchMetrics.ZERO;

  AttemptState(StageAttempt id, StagePlan plan, LogRecord.AttemptStarted record) {
    this.id = id;
    this.inputs = record.inputs();
    this.startTimeMillis = record.timeMillis();
    this.sealTimeMillis = startTimeMillis;
    this.partitionCount = plan.taskCount();
    int taskCount = partitionCount;
    for (SplitPartition split : record.splits()) {
      for (int part = 0; part < split.producerRanges().size(); part++) {
        skewSplits.put(
            part == 0 ? split.partition() : taskCount++,
            new SkewSplit(
                split.partition(), split.producerStageId(), split.producerRanges().get(part)));
      }
    }
    this.rowCounts = new long[taskCount];
    this.fingerprints = new long[taskCount];
    this.partitionStatistics =
        new PartitionStatistics(
            plan.output() instanceof StageOutput.Shuffle shuffle
                ? shuffle.partitioning().partitionCount()
                : 0);
  }

  /** Returns whether the batch recomputed a part of an earlier segment. */
  boolean acceptBatch(LogRecord.BatchAccepted record) {
    WorkerMessage.BatchSucceeded report = record.report();
    TaskRange tasks = report.batch().tasks();
    Segment replaced = findSegment(tasks.start());
    if (replaced == null) {
      addResults(report);
      sealTimeMillis = record.timeMillis();
    } else {
      keepRemainders(replaced, tasks);
      rowTotals.addRecomputedBatch(report.results());
    }
    segments.put(
        tasks.start(),
        new Segment(
            report.batch(), record.workerId(), false, report.files(), report.partitionSizes()));
    return replaced != null;
  }

  private void addResults(WorkerMessage.BatchSucceeded report) {
    TaskRange tasks = report.batch().tasks();
    int taskCount = tasks.getTaskCount();
    System.arraycopy(report.results().rowCounts(), 0, rowCounts, tasks.start(), taskCount);
    System.arraycopy(report.results().fingerprints(), 0, fingerprints, tasks.start(), taskCount);
    for (long taskRowCount : report.results().rowCounts()) {
      rowCount += taskRowCount;
      taskRowCounts.addValue(taskRowCount, 1);
    }
    taskNanos.addValue(report.metrics().wallNanos() / taskCount, taskCount);
    partitionStatistics.addSizes(report.partitionSizes());
    metrics = metrics.add(report.metrics());
    rowTotals.addBatch(
        report.results(),
        tasks.start() < partitionCount
            ? 0
            : Objects.requireNonNull(skewSplits.get(tasks.start())).producerStageId());
    for (MalformedCounts counts : report.results().malformedCounts()) {
      malformedByScan
          .computeIfAbsent(counts.scanIndex(), _ -> new MalformedTotals(counts))
          .addBatch(counts);
    }
    acceptedTaskCount += taskCount;
    duplicateTotals.addBatch(report.results(), isSealed());
  }

  private void keepRemainders(Segment replaced, TaskRange tasks) {
    TaskRange whole = replaced.getTasks();
    if (whole.start() < tasks.start()) {
      segments.put(whole.start(), replaced.createRemainder(whole.start(), tasks.start()));
    }
    if (tasks.end() < whole.end()) {
      segments.put(tasks.end(), replaced.createRemainder(tasks.end(), whole.end()));
    }
  }

  void setCheckpoint(TaskRange tasks, boolean readable) {
    Segment segment = Objects.requireNonNull(segments.get(tasks.start()));
    checkpointedTaskCount += readable ? tasks.getTaskCount() : -tasks.getTaskCount();
    maxCheckpointedTaskCount = Math.max(maxCheckpointedTaskCount, checkpointedTaskCount);
    segments.put(tasks.start(), segment.withCheckpoint(readable));
  }

  /** Returns whether the attempt has shown that an ancestor dropped rows that are no duplicates. */
  public boolean refutesSpeculation() {
    return duplicateTotals.hasUnequalPair();
  }

  /** Returns the segment that covers a task, or null if the task was never accepted. */
  public @Nullable Segment findSegment(int taskIndex) {
    Map.Entry<Integer, Segment> entry = segments.floorEntry(taskIndex);
    return entry != null && taskIndex < entry.getValue().getTasks().end() ? entry.getValue() : null;
  }

  /**
   * Returns the exclusive upper bound of a batch that starts at a task. Recomputation never merges
   * ranges (invariant 3), and a skew split is a batch of its own.
   */
  public int getBatchLimit(int taskIndex) {
    Integer nextSplit = skewSplits.ceilingKey(taskIndex);
    int limit = nextSplit == null ? getTaskCount() : Math.max(nextSplit, taskIndex + 1);
    Segment segment = findSegment(taskIndex);
    if (segment != null) {
      return Math.min(limit, segment.getTasks().end());
    }
    Integer nextSegment = segments.ceilingKey(taskIndex);
    return nextSegment == null ? limit : Math.min(limit, nextSegment);
  }

  /** Returns the first recomputed task whose result differs from the accepted one, or -1. */
  public int findMismatchedTask(TaskRange tasks, TaskResults results) {
    for (int offset = 0; offset < tasks.getTaskCount(); offset++) {
      int taskIndex = tasks.start() + offset;
      if (results.rowCounts()[offset] != rowCounts[taskIndex]
          || results.fingerprints()[offset] != fingerprints[taskIndex]) {
        return taskIndex;
      }
    }
    return -1;
  }

  /** Checks from the segments themselves that each task is covered exactly once (F15). */
  public boolean isCoveredExactlyOnce() {
    int nextTask = 0;
    for (Segment segment : segments.values()) {
      if (segment.getTasks().start() != nextTask) {
        return false;
      }
      nextTask = segment.getTasks().end();
    }
    return nextTask == getTaskCount();
  }

  /** Returns the manifests or result files, in task order. */
  public OutputFiles getFiles() {
    return OutputFiles.concatenate(segments.values().stream().map(Segment::files).toList());
  }

  public boolean isSealed() {
    return acceptedTaskCount == getTaskCount();
  }

  public boolean isFullyCheckpointed() {
    return checkpointedTaskCount == getTaskCount();
  }

  public StageAttempt getId() {
    return id;
  }

  /** Returns the attempt of each producer that this attempt is pinned to. */
  public List<StageAttempt> getInputs() {
    return inputs;
  }

  /** Returns the task count, skew splits included. */
  public int getTaskCount() {
    return rowCounts.length;
  }

  public int getAcceptedTaskCount() {
    return acceptedTaskCount;
  }

  public int getCheckpointedTaskCount() {
    return checkpointedTaskCount;
  }

  /** Returns the most tasks that had a checkpoint at once, which no deletion lowers. */
  public int getMaxCheckpointedTaskCount() {
    return maxCheckpointedTaskCount;
  }

  /** Returns the skew splits by task index. */
  public Map<Integer, SkewSplit> getSkewSplits() {
    return skewSplits;
  }

  /** Returns a view of the segments, in task order. */
  public Collection<Segment> getSegments() {
    return segments.values();
  }

  public PartitionStatistics getPartitionStatistics() {
    return partitionStatistics;
  }

  public Collection<MalformedTotals> getMalformedTotals() {
    return malformedByScan.values();
  }

  public RowTotals getRowTotals() {
    return rowTotals;
  }

  public Histogram getTaskNanos() {
    return taskNanos;
  }

  public Histogram getTaskRowCounts() {
    return taskRowCounts;
  }

  /** Returns the output rows of each task, or 0 if it was never accepted. */
  public long[] copyRowCounts() {
    return rowCounts.clone();
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the sums over the first accepted execution of each task. */
  public BatchMetrics getMetrics() {
    return metrics;
  }

  public long getStartTimeMillis() {
    return startTimeMillis;
  }

  public long getSealTimeMillis() {
    return sealTimeMillis;
  }
}
