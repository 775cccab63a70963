package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.simulator.model.Counter;
import io.lineal.simulator.model.RemovedProtection;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed quick subset of the schedules with commit faults or with competing jobs. */
class ScenarioTest {
  /** What only these schedules exercise. */
  static final Set<Counter> COUNTERS = EnumSet.range(Counter.UNMOUNT, Counter.NO_PROGRESS);

  static final Set<RemovedProtection> PROTECTIONS =
      EnumSet.range(RemovedProtection.COMMIT_EVIDENCE, RemovedProtection.MOUNT_CHECK);

  /**
   * An isolated job holds the only worker; an owner runs another job's long batch; twice, a worker
   * starts batches in another order than they were assigned; a reserved worker stays idle; and a
   * job of short batches seems to wait.
   */
  @ParameterizedTest
  @ValueSource(longs = {60_053_816, 60_139_664, 60_149_831, 60_152_366, 61_017_719, 61_015_334})
  void jobAdvancesBesideOtherJobs(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  /**
   * Two failovers restart the count of missed turns; an isolated job yields its worker; a worker
   * joins before the death of another is known.
   */
  @ParameterizedTest
  @ValueSource(longs = {2_710_105_289L, 2_710_083_542L, 2_930_348_603L})
  void jobThatHasWaitedLongestGetsTheNextSlot(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  /** A duplicate that starts between two reviews would hide the job's wait for a slot. */
  @Test
  void waitAfterASilentDeathDoesNotCountTowardTheProgressTimeout() {
    assertThat(
            ScheduleSummary.runSchedules(2_730_193_751L, 1, 1, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  /** The leader that ends the job has an earlier clock than the one that stopped it. */
  @ParameterizedTest
  @ValueSource(longs = {2_710_134_867L, 2_710_137_156L, 2_710_160_556L})
  void timedOutJobReportsMoreThanItsPoolsTimeout(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  /** Every worker is dead, paused or draining for much of the progress timeout. */
  @ParameterizedTest
  @ValueSource(longs = {63_242_003, 63_318_524, 63_606_017, 63_814_514, 63_996_095})
  void timeWithoutWorkersCountsTowardTheProgressTimeout(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {92_081_696, 100_119_521, 100_164_308})
  void progressThatArrivesAfterTheTimeoutEndsNoStall(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  /** A job's only running batch is on a silent worker, and other jobs hold the remaining slots. */
  @ParameterizedTest
  @ValueSource(longs = {104_000_840, 104_004_938, 104_015_786, 104_030_039})
  void aSlotWaitDuringALeaseDoesNotCountTowardTheProgressTimeout(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = 106_112_987)
  void progressJustBeforeAFailoverEndsAStall(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = 108_364_373)
  void everyCompetingJobGetsASlot(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {106_407_410, 106_587_053, 106_709_501, 106_958_120})
  void theProgressTimeoutIsNotAFractionOfASecondEarly(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @Test
  void aQueuedReaderDoesNotStarveTheRepairOfItsInput() {
    assertThat(
            ScheduleSummary.runSchedules(100_027_619, 1, 1, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {101_528_645, 102_218_153})
  void aPausedWorkerHasNoUsableSlot(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        101_300_435,
        102_004_433,
        102_232_817,
        102_550_034,
        102_571_499,
        102_712_859,
        102_857_213,
        102_866_771,
        102_991_919,
        102_992_354
      })
  void newRowsOfALongTaskEndAnInheritedStall(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @Test
  void checkerCountsTheRepeatedEndOfATaskAsRepeated() {
    assertThat(
            ScheduleSummary.runSchedules(101_908_127, 1, 1, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  @Test
  void lossOfAnOwnerDoesNotShortenTheEarlierWaitsLimit() {
    assertThat(
            ScheduleSummary.runSchedules(90_457_202, 1, 1, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  @Test
  void stoppingJobKeepsItsNeededSegments() {
    assertThat(
            ScheduleSummary.runSchedules(63_644_989, 1, 1, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  @Test
  void allSchedulesPassAndExerciseEveryFault() {
    ScheduleSummary summary =
        ScheduleSummary.runSchedules(
            LongStream.concat(
                listSeeds(Scenario.COMMIT_FAULTS, 3000), listSeeds(Scenario.SHARED_SLOTS, 300)),
            4,
            RemovedProtection.NONE,
            true);

    assertThat(summary.getFailures()).isEmpty();
    assertThat(COUNTERS)
        .allMatch(
            counter -> counter == Counter.NO_PROGRESS || summary.getScheduleCount(counter) > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {60_044_570, 60_048_464, 60_091_982, 60_095_168})
  void anIdleWorkerThatWasSlowNeitherStarvesAJobNorRevokesItsBatches(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @FieldSource("PROTECTIONS")
  void eachRemovedProtectionIsDetected(RemovedProtection protection) {
    assertThat(
            listSeeds(Scenario.COMMIT_FAULTS, 5000)
                .anyMatch(
                    seed ->
                        !ScheduleSummary.runSchedules(seed, 1, 1, protection, true)
                            .getFailures()
                            .isEmpty()))
        .isTrue();
  }

  private static LongStream listSeeds(Scenario scenario, int count) {
    return LongStream.range(Scenario.FIRST_MIXED_SEED, Scenario.FIRST_MIXED_SEED + 3L * count)
        .filter(seed -> Scenario.selectForSeed(seed) == scenario);
  }
}
