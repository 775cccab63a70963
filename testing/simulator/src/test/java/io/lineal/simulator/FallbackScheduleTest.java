package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lineal.core.plan.FallbackPlan;
import io.lineal.core.plan.FallbackPlan.EstimatedBroadcast;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.StageGraph;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Runs the random schedules with plans whose broadcasts are all oversized. */
class FallbackScheduleTest {
  private static final int SCHEDULE_COUNT = Integer.getInteger("lineal.schedule_count", 600);
  private static final double OVERSIZED_FACTOR = 1e12;

  @Test
  void jobsKeepTheirGuaranteesThroughAFallback() {
    Set<Long> fallbackSeeds = new HashSet<>();
    for (long index = 0; index < SCHEDULE_COUNT; index++) {
      long seed = Scenario.FIRST_MIXED_SEED + index;
      RandomSchedule schedule = new RandomSchedule(seed, RemovedProtection.NONE, true);
      schedule.setPlanRewriter(FallbackScheduleTest::addFallback);
      schedule.setObserver(
          step -> {
            if (step instanceof LogRecord.FallbackStarted) {
              fallbackSeeds.add(seed);
            }
          });

      assertThatCode(schedule::runSchedule).as("seed %d", seed).doesNotThrowAnyException();
    }

    assertThat(fallbackSeeds).hasSizeGreaterThan(SCHEDULE_COUNT / 10);
  }

  /** Adds a copy of the stages. Like the planner, it measures no broadcast after a shared stage. */
  private static SimulatedPlan addFallback(SimulatedPlan simulated) {
    JobPlan plan = simulated.plan();
    List<StagePlan> stages = plan.stages();
    StageGraph graph = new StageGraph(plan);
    boolean isShared = stages.stream().anyMatch(stage -> graph.isSharedAcrossCommits(stage.id()));
    List<EstimatedBroadcast> broadcasts = new ArrayList<>();
    for (StagePlan stage : stages) {
      for (StageInput input : stage.inputs()) {
        if (input.broadcast() && (!isShared || stage.commitGroup() == 0)) {
          broadcasts.add(
              new EstimatedBroadcast(
                  input.stageId(), stage.commitGroup(), OVERSIZED_FACTOR, OVERSIZED_FACTOR));
        }
      }
    }
    List<StagePlan> copies = stages.stream().map(stage -> shiftIds(stage, stages.size())).toList();
    return new SimulatedPlan(
        plan.withFallback(new FallbackPlan(copies, broadcasts)),
        simulated.mislabelledStageIds(),
        simulated.skewedStageIds());
  }

  private static StagePlan shiftIds(StagePlan stage, int offset) {
    return new StagePlan(
        stage.id() + offset,
        stage.description(),
        stage.root(),
        stage.taskCount(),
        stage.inputs().stream()
            .map(
                input ->
                    new StageInput(input.stageId() + offset, input.broadcast(), input.splittable()))
            .toList(),
        stage.output(),
        stage.commitGroup(),
        stage.determinism(),
        stage.effectiveDeterminism(),
        stage.origins(),
        stage.inheritedOrigins(),
        stage.estimatedBytes());
  }
}
