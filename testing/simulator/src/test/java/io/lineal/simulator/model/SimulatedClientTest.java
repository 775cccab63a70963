package io.lineal.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two outages of 10 s explain NO_PROGRESS only if the job did not advance between them. */
class SimulatedClientTest {
  private final World world = new World(1, RemovedProtection.NONE, true);
  private final SimulatedClient client =
      new SimulatedClient(
          world,
          StageGraphBuilder.createAttributionJob(3)
              .setSetting("progress.timeout_seconds", "30")
              .buildPlan(),
          1);

  private static BatchId createBatch(int startTask, int endTask) {
    return new BatchId(
        new StageAttempt("job", 1, 1),
        new ExecutionId(1, 10L * startTask + endTask),
        new TaskRange(startTask, endTask));
  }

  private boolean hasCauseAfterOutagesAround(Runnable action) {
    client.recordOutage(10_000);
    action.run();
    client.recordOutage(10_000);
    world.loop.runFor(30_000);
    client.recordStopDecision();
    return client.hasCauseOfTimeout();
  }

  @ParameterizedTest
  @CsvSource({"29999, 0, false", "30000, 0, true", "30999, 1000, false", "31000, 1000, true"})
  void requiresTheWholeTimeoutWithoutSlotWaits(
      long elapsedMillis, long slotWaitMillis, boolean expected) {
    world.loop.runFor(elapsedMillis);
    client.recordOutage(20_000);
    client.recordSlotWait(slotWaitMillis);
    client.recordStopDecision();

    assertThat(client.hasCauseOfTimeout()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void onlyTheFirstAcceptanceOfATaskEndsAStall(int taskIndex, boolean expected) {
    client.recordAcceptedBatch(createBatch(0, 2));

    assertThat(
            hasCauseAfterOutagesAround(
                () -> client.recordAcceptedBatch(createBatch(taskIndex, taskIndex + 1))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "0, false"})
  void aStepEndsAStallIfAnyOfItsTasksIsNew(int startTask, boolean expected) {
    client.setTaskMillis(100);
    client.recordComputation(createBatch(1, 5), 400, 400);
    BatchId retry = createBatch(startTask, startTask + 2);
    client.recordComputation(retry, 200, 200);
    BatchProgress progress = new BatchProgress(retry.executionId(), 0, 200, List.of());

    assertThat(hasCauseAfterOutagesAround(() -> client.recordReportedProgress(progress)))
        .isEqualTo(expected);
  }
}
