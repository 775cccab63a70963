package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobMetadata;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultCopiesTest {
  private static final String JOB_ID = "job";
  private static final int TASK_COUNT = 100;

  private final JobTable jobs = new JobTable();

  /** The second stage's first task has half of the shuffle. */
  @ParameterizedTest
  @CsvSource({"300, false", "100, true"})
  void heavyFirstPartitionDoesNotMakeItsProducerNarrow(long shuffleBytes, boolean isNarrow) {
    DurableJob job = submitJob();
    acceptBatch(
        1, List.of(), TASK_COUNT, new BatchMetrics(0, 0, 0, 0, 1000, 0, shuffleBytes, 0, 0));
    acceptBatch(
        2,
        List.of(new StageAttempt(JOB_ID, 1, 1)),
        1,
        new BatchMetrics(0, 0, 0, 0, 0, shuffleBytes / 2, 0, 0, 0));

    assertThat(DefaultCopies.isNarrowStage(job, 1, _ -> false)).isEqualTo(isNarrow);
  }

  /** The default budget is five times the 1,000 scanned bytes. */
  @ParameterizedTest
  @CsvSource({"2500, true", "2501, false"})
  void copiesShareOneBudget(long shuffleBytes, boolean fitsBoth) {
    DurableJob job = submitJob();
    acceptBatch(
        1, List.of(), TASK_COUNT, new BatchMetrics(0, 0, 0, 0, 1000, 0, shuffleBytes, 0, 0));
    acceptBatch(
        2,
        List.of(new StageAttempt(JOB_ID, 1, 1)),
        1,
        new BatchMetrics(0, 0, 0, 0, 0, 0, 2500 / TASK_COUNT, 0, 0));

    assertThat(DefaultCopies.fitsBudget(job, _ -> true)).isEqualTo(fitsBoth);
    assertThat(DefaultCopies.fitsBudget(job, stageId -> stageId == 2)).isTrue();
  }

  private DurableJob submitJob() {
    List<StagePlan> stages =
        List.of(
            createStage(1, List.of()), createStage(2, List.of(new StageInput(1, false, false))));
    JobPlan plan = new JobPlan("", stages, Settings.DEFAULT, 0, List.of());
    jobs.applyRecord(
        new LogRecord.JobSubmitted(
            JOB_ID, new JobSubmission(JOB_ID, null, plan, "file:///", 0, "", JobMetadata.NONE)));
    return Objects.requireNonNull(jobs.findRunningJob(JOB_ID));
  }

  private void acceptBatch(
      int stageId, List<StageAttempt> inputs, int taskCount, BatchMetrics metrics) {
    jobs.applyRecord(new LogRecord.AttemptStarted(JOB_ID, stageId, 1, inputs, List.of(), 0));
    WorkerMessage.BatchSucceeded report =
        new WorkerMessage.BatchSucceeded(
            new BatchId(
                new StageAttempt(JOB_ID, stageId, 1),
                new ExecutionId(1, stageId),
                new TaskRange(0, taskCount)),
            new TaskResults(new long[taskCount], new long[taskCount]),
            OutputFiles.NONE,
            PartitionSizes.NONE,
            metrics);
    jobs.applyRecord(new LogRecord.BatchAccepted(JOB_ID, report, "worker", 0));
  }

  private static StagePlan createStage(int id, List<StageInput> inputs) {
    return new StagePlan(
        id,
        "",
        new PlanNode.Values(List.of(), List.of()),
        TASK_COUNT,
        inputs,
        new StageOutput.Shuffle(new Partitioning.Hash(List.of(), TASK_COUNT)),
        0,
        Determinism.DETERMINISTIC,
        Determinism.DETERMINISTIC,
        List.of(),
        List.of(),
        0);
  }
}
