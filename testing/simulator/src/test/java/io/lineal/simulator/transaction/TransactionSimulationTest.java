package io.lineal.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.transaction.Recovery;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TransactionSimulationTest {
  private static final int SCHEDULE_COUNT =
      Integer.getInteger("lineal.transaction.schedules", 3000);

  @Test
  void allSchedulesPassAndReachEveryResult() {
    Map<String, Long> scheduleCounts =
        LongStream.range(0, SCHEDULE_COUNT)
            .parallel()
            .boxed()
            .flatMap(seed -> runSchedule(seed, RemovedSafeguard.NONE).stream())
            .collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));

    assertThat(scheduleCounts)
        .containsKeys("Committed", "Aborted", "Blocked", "Unknown", "Forced")
        .containsKeys(Stream.of(Recovery.values()).map(Recovery::name).toArray(String[]::new));
  }

  @Test
  void schedulesPassInWhichATransactionOvertakesAnotherOnANewTable() {
    long overtakingCount =
        LongStream.range(0, SCHEDULE_COUNT)
            .parallel()
            .filter(
                seed ->
                    new TransactionSimulation(seed, RemovedSafeguard.NONE)
                        .runSchedule(true)
                        .contains("PassedMarker"))
            .count();

    assertThat(overtakingCount).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "SINGLE_DECISION, Decision first",
    "HANDOVER, True report",
    "PUBLISHED_MARKER, At most once",
    "MARKER_RETENTION, At most once",
    "REVOKED_MARKER, Decision first",
    "RECOVERY, All or none"
  })
  void removedSafeguardViolatesAnInvariant(RemovedSafeguard removed, String invariant) {
    assertThat(
            LongStream.range(0, 20_000)
                .mapToObj(seed -> catchThrowable(() -> runSchedule(seed, removed)))
                .anyMatch(
                    failure -> failure != null && failure.getMessage().contains(invariant + ":")))
        .isTrue();
  }

  @Test
  void noDelayedRequestRestoresADroppedTable() {
    assertThat(
            LongStream.range(0, SCHEDULE_COUNT)
                .parallel()
                .boxed()
                .flatMap(seed -> runDropSchedule(seed, RemovedSafeguard.NONE).stream())
                .distinct())
        .contains("Committed", "Aborted", "Dropped", "DropRefused");
  }

  @ParameterizedTest
  @EnumSource(names = {"TRANSIT_DROP", "CREATION_OUTCOME_CHECK", "NAME_RESERVATION"})
  void removedSafeguardRestoresADroppedTable(RemovedSafeguard removed) {
    assertThat(
            LongStream.range(0, 20_000)
                .mapToObj(seed -> catchThrowable(() -> runDropSchedule(seed, removed)))
                .anyMatch(
                    failure -> failure != null && failure.getMessage().contains("At most once:")))
        .isTrue();
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 100; seed++) {
      assertThat(runSchedule(seed, RemovedSafeguard.NONE))
          .isEqualTo(runSchedule(seed, RemovedSafeguard.NONE));
    }
  }

  private static Set<String> runSchedule(long seed, RemovedSafeguard removed) {
    return runSchedule(seed, new TransactionSimulation(seed, removed)::runSchedule);
  }

  private static Set<String> runDropSchedule(long seed, RemovedSafeguard removed) {
    return runSchedule(seed, new TransactionSimulation(seed, removed)::runDropSchedule);
  }

  private static Set<String> runSchedule(long seed, Supplier<Set<String>> schedule) {
    try {
      return schedule.get();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
