package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobMetadata;
import io.lineal.core.error.ErrorSite;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileList;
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
import io.lineal.core.table.TableScan;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RescanWeightsTest {
  private static final String JOB_ID = "job";
  private static final long[] ROW_COUNTS = {10, 10, 0, 0, 0, 60, 0, 0, 10, 10};

  @Test
  void taskOfALargePageIsHeavyInTheSecondScan() {
    TaskWeights weights = estimateSecondScan("clicks", 100);

    assertThat(weights.findHeavyTasks()).containsExactly(5);
    assertThat(weights.getWeight(5)).isEqualTo(6000);
    assertThat(weights.getWeight(new TaskRange(0, 2))).isEqualTo(2000);
  }

  @Test
  void ignoresTheRowsOfASelectiveScanOrOfAnotherTable() {
    assertThat(estimateSecondScan("clicks", 1000).findHeavyTasks()).isEmpty();
    assertThat(estimateSecondScan("orders", 100).findHeavyTasks()).isEmpty();
  }

  @Test
  void movesOnlyTheWeightsOfEmptyTasksAndKeepsTheirSum() {
    Random random = new Random(1);
    int changedCount = 0;
    for (int run = 0; run < 1000; run++) {
      long[] rowCounts =
          random.longs(random.nextInt(60), 0, 40).map(n -> n < 30 ? 0 : 1L << (n - 30)).toArray();
      long[] weights = new long[rowCounts.length];
      Arrays.fill(weights, 1);

      RescanWeights.moveWeights(rowCounts, weights);

      assertThat(Arrays.stream(weights).sum()).isEqualTo(weights.length);
      for (int task = 0; task < weights.length; task++) {
        boolean isEmpty = rowCounts[task] == 0;
        assertThat(weights[task]).isBetween(isEmpty ? 0L : 1L, isEmpty ? 1L : 16L);
        changedCount += weights[task] > 1 ? 1 : 0;
      }
    }
    assertThat(changedCount).isPositive();
  }

  /** The first stage has read {@code sourceRowCount} clicks, and emitted {@link #ROW_COUNTS}. */
  private static TaskWeights estimateSecondScan(String table, long sourceRowCount) {
    List<StagePlan> stages =
        List.of(
            createStage(1, "clicks", List.of(), sourceRowCount),
            createStage(2, table, List.of(new StageInput(1, false, false)), sourceRowCount));
    JobPlan plan = new JobPlan("", stages, Settings.DEFAULT, 0, List.of());
    StageAttempt first = new StageAttempt(JOB_ID, 1, 1);
    WorkerMessage.BatchSucceeded report =
        new WorkerMessage.BatchSucceeded(
            new BatchId(first, new ExecutionId(1, 1), new TaskRange(0, ROW_COUNTS.length)),
            new TaskResults(ROW_COUNTS, new long[ROW_COUNTS.length]),
            OutputFiles.NONE,
            PartitionSizes.NONE,
            BatchMetrics.ZERO);
    JobTable jobs = new JobTable();
    jobs.applyRecord(
        new LogRecord.JobSubmitted(
            JOB_ID, new JobSubmission(JOB_ID, null, plan, "file:///", 0, "", JobMetadata.NONE)));
    jobs.applyRecord(new LogRecord.AttemptStarted(JOB_ID, 1, 1, List.of(), List.of(), 0));
    jobs.applyRecord(new LogRecord.BatchAccepted(JOB_ID, report, "worker", 0));
    jobs.applyRecord(new LogRecord.AttemptStarted(JOB_ID, 2, 1, List.of(first), List.of(), 0));
    DurableJob job = Objects.requireNonNull(jobs.findRunningJob(JOB_ID));
    return TaskWeights.estimateWeights(job, job.getStage(2));
  }

  private static StagePlan createStage(
      int id, String table, List<StageInput> inputs, long sourceRowCount) {
    TableScan scan =
        new TableScan(
            table,
            "file:///" + table,
            null,
            FileFormat.PARQUET,
            Map.of(),
            List.of(),
            Map.of(),
            FileList.EMPTY,
            List.of(),
            null,
            null,
            null,
            null);
    return new StagePlan(
        id,
        "scan " + table,
        new PlanNode.Scan(scan, List.of()),
        ROW_COUNTS.length,
        0,
        inputs,
        new StageOutput.Shuffle(new Partitioning.ByTask(ROW_COUNTS.length)),
        0,
        Determinism.DETERMINISTIC,
        Determinism.DETERMINISTIC,
        List.of(),
        List.of(),
        1000L * ROW_COUNTS.length,
        sourceRowCount,
        ErrorSite.NONE);
  }
}
