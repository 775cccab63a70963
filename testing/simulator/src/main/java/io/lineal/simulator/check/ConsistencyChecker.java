package io.lineal.simulator.check;

import io.lineal.core.message.SkewSplit;
import io.lineal.core.plan.Determinism;
import io.lineal.core.task.TaskRange;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks P1 and P2 for one job: everything that it publishes must be the result of one failure-free
 * run. It follows what each batch read, back to the sources.
 */
public final class ConsistencyChecker {
  private final SimulatedPlan plan;
  private final Set<ProducedData> visited = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * One output for each task that contributed to the current output, by stage id and task index.
   */
  private final Map<Integer, NavigableMap<Integer, ProducedData>> contributions = new HashMap<>();

  /** By stage id, the value of each partition in the outputs added so far. */
  private final Map<Integer, Map<Integer, Long>> partitionValues = new HashMap<>();

  private final Map<Integer, Long> stageAttemptIds = new HashMap<>();

  public ConsistencyChecker(SimulatedPlan plan) {
    this.plan = plan;
  }

  /**
   * Adds the files of one output, which must agree with all outputs added before. Ids are those of
   * the first plan.
   */
  public void checkOutput(int stageId, List<ProducedData> files) {
    checkCoverage(stageId, files);
    visited.clear();
    contributions.clear();
    files.forEach(this::visitOutput);
    contributions.forEach((id, tasks) -> checkSkewSplits(id, tasks.values()));
    contributions.forEach(this::checkPartitions);
  }

  /** After a restored log, a job may split the same rows of a partition at other producer tasks. */
  private void checkPartitions(int stageId, Map<Integer, ProducedData> tasks) {
    Map<Integer, Long> values = new HashMap<>();
    tasks.forEach(
        (taskIndex, output) ->
            values.merge(
                output.getPartition(taskIndex),
                output.getValue(taskIndex),
                (left, right) -> (left + right) % ProducedData.MODULUS));
    Violation.checkThat(
        partitionValues.computeIfAbsent(stageId, _ -> values).equals(values),
        "P1: two published outputs derive from different rows of stage %d",
        stageId);
  }

  private void visitOutput(ProducedData output) {
    if (!visited.add(output)) {
      return;
    }
    int stageId = output.getStageId();
    Violation.checkThat(
        !output.isRefuted(),
        "P2: published rows derive from a refuted speculation in %s",
        output.getBatch());
    long attemptId = output.getAssignment().stageAttemptId();
    Violation.checkThat(
        plan.plan().getStage(stageId).determinism() == Determinism.DETERMINISTIC
            || stageAttemptIds.computeIfAbsent(stageId, _ -> attemptId) == attemptId,
        "P1: published rows carry two attempt tags of stage %d",
        stageId);
    NavigableMap<Integer, ProducedData> tasks =
        contributions.computeIfAbsent(stageId, _ -> new TreeMap<>());
    TaskRange range = output.getBatch().tasks();
    for (int taskIndex = range.start(); taskIndex < range.end(); taskIndex++) {
      ProducedData other = tasks.putIfAbsent(taskIndex, output);
      if (other != null && other.getValue(taskIndex) != output.getValue(taskIndex)) {
        throw new Violation(
            "P1: published rows mix two versions of task %d: %s and %s"
                .formatted(taskIndex, other.getBatch(), output.getBatch()));
      }
    }
    output.getInputs().forEach(this::visitOutput);
  }

  /** Each task has one file, and each planned partition has a task. */
  private void checkCoverage(int stageId, List<ProducedData> files) {
    BitSet tasks = new BitSet();
    for (ProducedData file : files) {
      TaskRange range = file.getBatch().tasks();
      Violation.checkThat(
          file.getStageId() == stageId && tasks.get(range.start(), range.end()).isEmpty(),
          "P2: the rows of %s are published twice, or in the wrong output",
          file.getBatch());
      tasks.set(range.start(), range.end());
    }
    Violation.checkThat(
        tasks.nextClearBit(0) >= plan.plan().getStage(stageId).taskCount(),
        "P2: task %d of stage %d is not published",
        tasks.nextClearBit(0),
        stageId);
  }

  /** The parts of a split partition together read each task of their producer exactly once. */
  private void checkSkewSplits(int stageId, Collection<ProducedData> outputs) {
    Map<Integer, List<SkewSplit>> partsByPartition =
        outputs.stream()
            .map(output -> output.getAssignment().skewSplit())
            .filter(Objects::nonNull)
            .collect(Collectors.groupingBy(SkewSplit::partition));
    for (List<SkewSplit> parts : partsByPartition.values()) {
      parts.sort(Comparator.comparingInt(part -> part.producerTasks().start()));
      int nextTask = 0;
      for (SkewSplit part : parts) {
        Violation.checkThat(
            part.producerTasks().start() == nextTask,
            "P2: stage %d has the splits %s",
            stageId,
            parts);
        nextTask = part.producerTasks().end();
      }
      int producerId =
          outputs.stream()
              .filter(output -> parts.getFirst().equals(output.getAssignment().skewSplit()))
              .findFirst()
              .orElseThrow()
              .getOriginalId(parts.getFirst().producerStageId());
      int producerTaskCount = Objects.requireNonNull(contributions.get(producerId)).lastKey() + 1;
      Violation.checkThat(
          nextTask == producerTaskCount && nextTask >= plan.plan().getStage(producerId).taskCount(),
          "P2: the splits %s of stage %d omit tasks",
          parts,
          stageId);
    }
  }
}
