package io.lineal.scheduler.jobs;

import io.lineal.core.message.StageAttempt;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.ProgressWatermark;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The furthest that some work of a stage has advanced. Repeating it is not progress (F12). */
public final class StageProgress {
  /** The most steps that any execution of a long batch has reported, by its first task. */
  private final Map<Integer, Long> maxStepCounts = new HashMap<>();

  private int minMissingTaskCount = Integer.MAX_VALUE;

  StageProgress() {}

  StageProgress(ProgressWatermark watermark) {
    maxStepCounts.putAll(watermark.maxStepCounts());
    minMissingTaskCount = watermark.minMissingTaskCount();
  }

  ProgressWatermark createWatermark(StageAttempt stage, boolean repair, IntPredicate taskFilter) {
    Map<Integer, Long> stepCounts = new TreeMap<>(maxStepCounts);
    stepCounts.keySet().removeIf(taskIndex -> !taskFilter.test(taskIndex));
    return new ProgressWatermark(stage, repair, stepCounts, minMissingTaskCount);
  }

  /** Returns whether fewer tasks lack their output than ever before. */
  public boolean recordMissingTasks(int missingTaskCount) {
    if (missingTaskCount >= minMissingTaskCount) {
      return false;
    }
    minMissingTaskCount = missingTaskCount;
    return true;
  }

  /** Returns whether the batch is further than its earlier executions, with no loss to make up. */
  boolean recordSteps(TaskRange tasks, long stepCount, int missingTaskCount) {
    if (missingTaskCount > minMissingTaskCount
        || stepCount <= maxStepCounts.getOrDefault(tasks.start(), 0L)) {
      return false;
    }
    maxStepCounts.put(tasks.start(), stepCount);
    return true;
  }
}
