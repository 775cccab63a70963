package io.lineal.simulator.check;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An interpretation of log records that shares no code with the scheduler's. */
final class LogModel {
  /** The accepted tasks of a stage attempt. */
  static final class Attempt {
    final BitSet acceptedTasks = new BitSet();
    final Set<ExecutionId> executionIds = new HashSet<>();

    /** The accepted batches of which no task was accepted again since. */
    final Set<BatchId> currentBatches = new HashSet<>();

    final Set<BatchId> checkpoints = new HashSet<>();

    int taskCount;
    boolean rolledBack;

    boolean isSealed() {
      return acceptedTasks.nextClearBit(0) == taskCount;
    }
  }

  /** A job; {@code plan} is null if a snapshot holds only its end. */
  static final class Job {
    final Map<Integer, Integer> rollbackCounts = new HashMap<>();
    final Set<Integer> reclassifiedStageIds = new HashSet<>();
    final Set<Integer> everSealedStageIds = new HashSet<>();

    @Nullable JobPlan plan;
    int startedCommitCount;
    int revisionCount;
    boolean commitOpen;
    boolean ended;

    /** Returns the last commit group whose commit has started, or -1. */
    int findCommittedGroup() {
      return Objects.requireNonNull(plan).stages().stream()
          .filter(stage -> stage.output() instanceof StageOutput.TableWrite)
          .mapToInt(StagePlan::commitGroup)
          .distinct()
          .sorted()
          .limit(startedCommitCount)
          .max()
          .orElse(-1);
    }
  }

  private final Map<String, Job> jobs = new HashMap<>();
  private final Map<StageAttempt, Attempt> attempts = new HashMap<>();

  void applyRecord(LogRecord record) {
    Job job = jobs.computeIfAbsent(record.jobId(), _ -> new Job());
    switch (record) {
      case LogRecord.JobSubmitted submitted -> job.plan = submitted.submission().plan();
      case LogRecord.AttemptStarted started -> {
        Attempt attempt = new Attempt();
        attempt.taskCount =
            Objects.requireNonNull(job.plan).getStage(started.stageId()).taskCount()
                + started.splits().stream()
                    .mapToInt(split -> split.producerRanges().size() - 1)
                    .sum();
        attempts.put(getCurrentAttempt(record.jobId(), started.stageId()), attempt);
      }
      case LogRecord.BatchAccepted accepted -> {
        BatchId batch = accepted.report().batch();
        Attempt attempt = Objects.requireNonNull(attempts.get(batch.stage()));
        attempt.acceptedTasks.set(batch.tasks().start(), batch.tasks().end());
        attempt.executionIds.add(batch.executionId());
        attempt.currentBatches.removeIf(other -> other.tasks().overlaps(batch.tasks()));
        attempt.currentBatches.add(batch);
        if (attempt.isSealed()) {
          job.everSealedStageIds.add(batch.stage().stageId());
        }
      }
      case LogRecord.CheckpointChanged changed -> {
        Attempt attempt = Objects.requireNonNull(attempts.get(changed.segment().stage()));
        var _ =
            changed.readable()
                ? attempt.checkpoints.add(changed.segment())
                : attempt.checkpoints.remove(changed.segment());
      }
      case LogRecord.RolledBack rollback -> {
        for (int stageId : rollback.stageIds()) {
          Objects.requireNonNull(attempts.get(getCurrentAttempt(record.jobId(), stageId)))
                  .rolledBack =
              true;
          job.rollbackCounts.merge(stageId, 1, Integer::sum);
        }
        if (rollback.reclassifiedStageId() != null) {
          job.reclassifiedStageIds.add(rollback.reclassifiedStageId());
        }
      }
      case LogRecord.PlanRevised(String jobId, _, _, PlanRevision revision, _)
          when revision != null -> {
        JobPlan plan = Objects.requireNonNull(job.plan);
        List<StagePlan> stages = new ArrayList<>();
        for (StagePlan stage : plan.stages()) {
          Attempt attempt = attempts.get(getCurrentAttempt(jobId, stage.id()));
          if (revision.keptStageIds().contains(stage.id())) {
            stages.add(stage);
          } else if (attempt != null) {
            attempt.rolledBack = true;
          }
        }
        stages.addAll(revision.newStages());
        job.plan = plan.withStages(stages, List.of());
        job.revisionCount++;
      }
      case LogRecord.CommitStarted _ -> {
        job.startedCommitCount++;
        job.commitOpen = true;
      }
      case LogRecord.CommitFinished _ -> {
        job.startedCommitCount += job.commitOpen ? 0 : 1;
        job.commitOpen = false;
      }
      case LogRecord.JobEnded _ -> job.ended = true;
      default -> {}
    }
  }

  StageAttempt getCurrentAttempt(String jobId, int stageId) {
    Job job = jobs.get(jobId);
    return new StageAttempt(
        jobId, stageId, 1 + (job == null ? 0 : job.rollbackCounts.getOrDefault(stageId, 0)));
  }

  @Nullable Job findJob(String jobId) {
    return jobs.get(jobId);
  }

  @Nullable Attempt findAttempt(StageAttempt id) {
    return attempts.get(id);
  }
}
