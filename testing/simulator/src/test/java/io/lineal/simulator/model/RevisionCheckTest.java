package io.lineal.simulator.model;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage.RunBatch;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanCopier;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.simulator.check.ConsistencyChecker;
import io.lineal.simulator.check.ProducedData;
import io.lineal.simulator.check.Violation;
import io.lineal.simulator.plan.SimulatedPlan;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Gives the checks what a faulty scheduler would. Stages 3 and 4 are the revisions of 1 and 2. */
class RevisionCheckTest {
  private final SimulatedPlan plan = createPlan();
  private final JobPlan revisedPlan =
      plan.plan()
          .withStages(PlanCopier.replaceStageIds(plan.plan().stages(), id -> id + 2), List.of());

  @Test
  void randomStageAndItsRevisionMayNotBothBePublished() {
    ConsistencyChecker checker = new ConsistencyChecker(plan);
    checker.checkOutput(1, createOutput(1));
    checker.checkOutput(2, createOutput(2));
    checker.checkOutput(2, createOutput(4));

    assertThatThrownBy(() -> checker.checkOutput(1, createOutput(3)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("two attempt tags of stage 1");
  }

  @Test
  void successNeedsEachStageOrItsRevisionOnce() {
    assertThatCode(() -> reportSuccess(1, 4)).doesNotThrowAnyException();
    assertThatThrownBy(() -> reportSuccess(1, 3))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("succeeded with the stages [1, 1]");
  }

  private static SimulatedPlan createPlan() {
    StageGraphBuilder builder = new StageGraphBuilder(1);
    builder.addStage(Determinism.RANDOM).setTaskCount(1);
    builder.addStage(Determinism.DETERMINISTIC).setTaskCount(1);
    return builder.buildPlan();
  }

  /** The attempt tag of the output is {@code stageId}. */
  private List<ProducedData> createOutput(int stageId) {
    BatchId batch =
        new BatchId(
            new StageAttempt("job", stageId, 1), new ExecutionId(1, stageId), new TaskRange(0, 1));
    RunBatch assignment = new RunBatch(batch, stageId, 0, List.of(), null, null, false);
    return List.of(new ProducedData(assignment, List.of(), 0, revisedPlan));
  }

  private void reportSuccess(Integer... stageIds) {
    List<?> stages =
        Stream.of(stageIds)
            .map(id -> Map.of("id", id, "description", revisedPlan.getStage(id).description()))
            .toList();
    JobStatus status =
        Serialization.JSON.convertValue(
            Map.of("job_id", "job", "state", "SUCCEEDED", "stages", stages, "outputs", List.of()),
            JobStatus.class);
    new SimulatedClient(new World(1, RemovedProtection.NONE, true), plan, 1)
        .receiveEnd(new EndedJob(status, 0, "", "", List.of(), List.of(), List.of(), List.of()));
  }
}
