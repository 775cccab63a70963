package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lineal.client.TimelineEvent;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.plan.RandomRevisions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the random schedules with plans whose sizes are all far from their estimates. */
class RevisionScheduleTest {
  private static final int SCHEDULE_COUNT = Integer.getInteger("lineal.schedule_count", 600);

  private final Map<String, Set<Long>> seedsByEvent = new HashMap<>();

  /**
   * With {@code auto} only the broadcasts cause revisions, and with {@code always} all shuffles.
   */
  @ParameterizedTest
  @ValueSource(strings = {"auto", "always"})
  void jobsKeepTheirGuaranteesThroughRevisions(String mode) {
    for (long index = 0; index < SCHEDULE_COUNT; index++) {
      long seed = Scenario.FIRST_MIXED_SEED + index;
      RandomSchedule schedule = new RandomSchedule(seed, RemovedProtection.NONE, true);
      schedule.setPlanRewriter(plan -> RandomRevisions.addSizeChecks(plan, mode));
      Set<String> plannedJobIds = new HashSet<>();
      schedule.setObserver(step -> observeStep(step, seed, plannedJobIds));

      assertThatCode(schedule::runSchedule).as("seed %d", seed).doesNotThrowAnyException();
    }

    assertThat(seedsByEvent.get("revision")).hasSizeGreaterThan(SCHEDULE_COUNT / 10);
    assertThat(seedsByEvent)
        .containsKeys("kept plan", "rollback after a revision", "failover during a planning");
  }

  private void observeStep(Object step, long seed, Set<String> plannedJobIds) {
    switch (step) {
      case Command.RevisePlan command -> plannedJobIds.add(command.job().jobId());
      case LogRecord.PlanRevised record -> {
        plannedJobIds.remove(record.jobId());
        addSeed(record.revision() == null ? "kept plan" : "revision", seed);
      }
      case LogRecord.RolledBack _
          when seedsByEvent.getOrDefault("revision", Set.of()).contains(seed) ->
          addSeed("rollback after a revision", seed);
      case LogRecord.TimelineExtended(String jobId, TimelineEvent event)
          when event.kind().equals("FAILOVER") && plannedJobIds.contains(jobId) ->
          addSeed("failover during a planning", seed);
      default -> {}
    }
  }

  private void addSeed(String event, long seed) {
    seedsByEvent.computeIfAbsent(event, _ -> new HashSet<>()).add(seed);
  }
}
