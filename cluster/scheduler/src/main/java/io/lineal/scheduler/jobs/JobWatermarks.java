package io.lineal.scheduler.jobs;

import io.lineal.core.message.StageAttempt;
import io.lineal.scheduler.api.ProgressWatermark;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The watermarks by which every leader tells a job's progress from repeated work. */
final class JobWatermarks {
  private final DurableJob job;
  private final Map<StageAttempt, StageProgress> newTasks = new LinkedHashMap<>();

  /** The repairs since the job last processed new rows. */
  private final Map<StageAttempt, StageProgress> repairs = new LinkedHashMap<>();

  private boolean termHasNewRows;

  JobWatermarks(DurableJob job) {
    this.job = job;
    for (ProgressWatermark watermark : job.getStall().watermarks()) {
      (watermark.repair() ? repairs : newTasks)
          .put(watermark.stage(), new StageProgress(watermark));
    }
  }

  StageProgress getNewTasks(StageAttempt stage) {
    return newTasks.computeIfAbsent(stage, _ -> new StageProgress());
  }

  StageProgress getRepair(StageAttempt stage) {
    return repairs.computeIfAbsent(stage, _ -> new StageProgress());
  }

  void recordNewRows() {
    termHasNewRows = true;
    repairs.clear();
  }

  List<Integer> listRepairedStageIds() {
    return repairs.keySet().stream().map(StageAttempt::stageId).distinct().sorted().toList();
  }

  /** A failover can restart a repair, which is repeated work only after a term without new rows. */
  List<ProgressWatermark> createWatermarks() {
    List<ProgressWatermark> watermarks = new ArrayList<>();
    newTasks.forEach(
        (stage, progress) -> {
          AttemptState attempt = job.getStage(stage.stageId()).findAttempt();
          if (attempt != null && attempt.getId().equals(stage) && !attempt.isSealed()) {
            watermarks.add(
                progress.createWatermark(stage, false, task -> attempt.findSegment(task) == null));
          }
        });
    if (!termHasNewRows) {
      repairs.forEach(
          (stage, progress) -> watermarks.add(progress.createWatermark(stage, true, _ -> true)));
    }
    return watermarks;
  }
}
