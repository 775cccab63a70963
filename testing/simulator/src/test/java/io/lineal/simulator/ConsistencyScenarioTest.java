package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.ORDER_SENSITIVE;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.simulator.check.Violation;
import io.lineal.simulator.model.Counter;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.model.SimulatedClient;
import io.lineal.simulator.model.SimulatedWorker;
import io.lineal.simulator.model.Simulation;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Known failures of other engines, on the simulator's model of the data. Each must publish a
 * consistent result, and an inconsistent one without rollback.
 */
class ConsistencyScenarioTest {
  private static Simulation createSimulation(RemovedProtection removedProtection) {
    return new Simulation(1, 3, 1, removedProtection, false);
  }

  private static void runUntilPartlyComplete(
      Simulation simulation, SimulatedClient client, int stageId) {
    BooleanSupplier partlyComplete =
        () ->
            Optional.ofNullable(client.findStatus())
                .filter(status -> status.stages().get(stageId - 1).completedTaskCount() >= 5)
                .isPresent();
    assertThat(simulation.getLoop().runUntil(partlyComplete, 60_000)).isTrue();
  }

  private static JobStatus runWithKill(
      StageGraphBuilder plan,
      int lastStageId,
      boolean killLeader,
      RemovedProtection removedProtection) {
    Simulation simulation = createSimulation(removedProtection);
    SimulatedClient client =
        simulation.submitJob(plan.setSetting("checkpoint", "never").buildPlan());
    runUntilPartlyComplete(simulation, client, lastStageId);
    if (killLeader) {
      Objects.requireNonNull(simulation.findLeader()).killProcess();
    }
    simulation.getWorkers().getFirst().killProcess();
    simulation.runToCompletion();
    return Objects.requireNonNull(client.findStatus());
  }

  private static void checkScenario(StageGraphBuilder plan, int lastStageId, boolean killLeader) {
    JobStatus status = runWithKill(plan, lastStageId, killLeader, RemovedProtection.NONE);
    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.rollbackCount()).isEqualTo(1);
    assertThatThrownBy(() -> runWithKill(plan, lastStageId, killLeader, RemovedProtection.ROLLBACK))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("mix two versions");
  }

  @Test
  void roundRobinAfterAShuffleF1() {
    StageGraphBuilder plan = new StageGraphBuilder(12);
    plan.addStage(DETERMINISTIC);
    plan.addStage(ORDER_SENSITIVE, 1);
    plan.addStage(DETERMINISTIC, 2).writeTable("output", 0);
    checkScenario(plan, 3, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shuffleOnARandomKeyF3AndWithALeaderRestartF14(boolean killLeader) {
    StageGraphBuilder plan = new StageGraphBuilder(12);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    checkScenario(plan, 2, killLeader);
  }

  @Test
  void outerJoinOnAnInheritedSaltF4() {
    checkScenario(StageGraphBuilder.createAttributionJob(12), 6, false);
  }

  @Test
  void functionThatFalselyClaimsToBeDeterministicF9() {
    StageGraphBuilder plan = new StageGraphBuilder(12);
    plan.addStage(DETERMINISTIC).markMislabelled();
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(DETERMINISTIC, 2).writeTable("output", 0);
    checkScenario(plan, 3, false);
  }

  /** The simulation itself fails on a duplicate row or on a file that outlives the cleanup. */
  @Test
  void workerDiesBetweenItsWriteAndItsReportF28() {
    Simulation simulation = createSimulation(RemovedProtection.NONE);
    StageGraphBuilder plan = new StageGraphBuilder(12);
    plan.addStage(RANDOM).writeTable("output", 0);
    SimulatedWorker worker = simulation.getWorkers().getFirst();
    worker.partitionFromLeader(true, 60_000);
    SimulatedClient client = simulation.submitJob(plan.buildPlan());
    simulation.getLoop().runFor(500);

    worker.killProcess();
    simulation.runToCompletion();

    assertThat(Objects.requireNonNull(client.findStatus()).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(simulation.getCount(Counter.DELETED_FILE)).isPositive();
  }
}
