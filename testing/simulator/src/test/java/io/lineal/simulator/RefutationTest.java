package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.task.DuplicateSample;
import io.lineal.core.task.TaskResults;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A speculative DISTINCT restarts at the first evidence, before its check has seen all rows. */
class RefutationTest {
  private final ManualCluster cluster = new ManualCluster(3);

  @BeforeEach
  void startCheckingStage() {
    StageGraphBuilder plan = new StageGraphBuilder(60).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).markRefuted();
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
  }

  @ParameterizedTest
  @CsvSource({"1, 7, 1", "2, 8, 1", "1, 8, 2"})
  void restartsWhenTwoBatchesDisagreeOnOnePair(long pairKey, long hash, int expectedAttemptCount) {
    reportSample(new DuplicateSample(1, 7));
    reportSample(new DuplicateSample(pairKey, hash));

    assertThat(cluster.getAttemptCounts().getFirst()).isEqualTo(expectedAttemptCount);
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void unequalPairInOneBatchRestartsOnceAndThenFailsTheJob() {
    cluster.reportFailure(cluster.assignments.getFirst(), ErrorCode.UNEQUAL_DUPLICATES);
    assertThat(cluster.getAttemptCounts().getFirst()).isEqualTo(2);

    List.copyOf(cluster.assignments).stream()
        .filter(assignment -> assignment.getStageId() == 2)
        .forEach(assignment -> cluster.reportFailure(assignment, ErrorCode.CANCELLED));
    cluster.completeStagesBelow(2);
    cluster.reportFailure(cluster.assignments.getLast(), ErrorCode.UNEQUAL_DUPLICATES);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.UNEQUAL_DUPLICATES);
  }

  private void reportSample(DuplicateSample sample) {
    Assignment assignment = cluster.assignments.getFirst();
    long[] zeros = new long[assignment.getBatch().tasks().getTaskCount()];
    cluster.reportSuccess(
        assignment,
        new TaskResults(zeros, zeros).withDuplicateSamples(List.of(sample)),
        PartitionSizes.NONE);
  }
}
