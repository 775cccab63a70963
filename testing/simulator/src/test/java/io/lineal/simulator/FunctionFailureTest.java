package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.simulator.plan.StageGraphBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A user function fails on the rows of a speculative DISTINCT. */
class FunctionFailureTest {
  private final ManualCluster cluster = new ManualCluster(3);

  @ParameterizedTest
  @CsvSource({"1,1", "2,2"})
  void onlyAQuorumRefutesTheSpeculation(int failureCount, int expectedAttemptCount) {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).markRefuted();
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);

    for (int index = 0; index < failureCount; index++) {
      cluster.reportFailure(cluster.assignments.getFirst(), ErrorCode.USER_FUNCTION_FAILED);
    }

    assertThat(cluster.getAttemptCounts().getFirst()).isEqualTo(expectedAttemptCount);
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.RUNNING);
  }
}
