package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.plan.StageInput;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.simulator.plan.RandomRevisions;
import io.lineal.simulator.plan.SimulatedPlan;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A revision may replace a finished broadcast by a stage that reads the same input. */
class PendingRevisionTest {
  private final ManualCluster cluster = new ManualCluster(2);

  @Test
  void keepsTheInputOfACheckpointedBroadcastUntilThePlanningEnds() {
    StageGraphBuilder builder = new StageGraphBuilder(4).setSetting("checkpoint", "always");
    builder.addStage(DETERMINISTIC);
    builder.addStage(DETERMINISTIC, 1).setPartitionCount(1);
    builder.addStage(DETERMINISTIC).addInput(new StageInput(2, true, false)).writeTable("t", 0);
    SimulatedPlan plan = RandomRevisions.addSizeChecks(builder.buildPlan(), "auto");
    cluster.handleEvent(
        new Event.SubmitJob(0, plan.createSubmission(ManualCluster.JOB_ID, null, 0)));

    for (int step = 0; step < 10; step++) {
      List.copyOf(cluster.assignments).forEach(this::reportOneRowPerTask);
      cluster.completeCheckpoints();
      cluster.advanceTime(500);
    }

    List<Command.RevisePlan> requests = cluster.getCommands(Command.RevisePlan.class);
    assertThat(requests).hasSize(1);
    assertThat(cluster.getMessages(CoordinatorMessage.FreeSegments.class)).isEmpty();
    assertThat(cluster.getCommands(Command.DeleteCheckpoints.class)).isEmpty();

    cluster.handleEvent(
        new Event.RevisionFailed(
            ManualCluster.JOB_ID, requests.getFirst().requestId(), ErrorCode.INPUT_CHANGED, ""));
    cluster.advanceTime(2000);

    assertThat(cluster.getMessages(CoordinatorMessage.FreeSegments.class))
        .flatMap(CoordinatorMessage.FreeSegments::segments)
        .isNotEmpty()
        .allMatch(id -> id.stage().stageId() == 1);
    assertThat(cluster.getCommands(Command.DeleteCheckpoints.class)).isNotEmpty();
  }

  private void reportOneRowPerTask(ManualCluster.Assignment assignment) {
    long[] rowCounts = new long[assignment.getBatch().tasks().getTaskCount()];
    Arrays.fill(rowCounts, 1);
    cluster.reportSuccess(assignment, new TaskResults(rowCounts, rowCounts), PartitionSizes.NONE);
  }
}
