package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.core.Serialization;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.model.Counter;
import io.lineal.simulator.model.RemovedProtection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed quick subset of the random schedules. */
class RandomScheduleTest {
  private static final int THREAD_COUNT = 2;

  @Test
  void allSchedulesPassAndExerciseEveryMechanism() {
    ScheduleSummary summary =
        ScheduleSummary.runSchedules(0, 8000, THREAD_COUNT, RemovedProtection.NONE, true);

    assertThat(summary.getFailures()).isEmpty();
    assertThat(
            EnumSet.complementOf(EnumSet.of(Counter.TASK_RETRY_LIMIT_EXCEEDED, Counter.FULL_STORE)))
        .filteredOn(counter -> !ScenarioTest.COUNTERS.contains(counter))
        .allMatch(counter -> summary.getScheduleCount(counter) >= 20);
  }

  @Test
  void schedulesWithAFullStorePass() {
    ScheduleSummary summary =
        ScheduleSummary.runSchedules(
            Scenario.FIRST_FULL_STORE_SEED, 1500, THREAD_COUNT, RemovedProtection.NONE, true);

    assertThat(summary.getFailures()).isEmpty();
    assertThat(summary.getScheduleCount(Counter.FULL_STORE)).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(longs = {706_019, 2_345_209})
  void twoReadersOfADamagedCheckpointFormAQuorum(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {6_000_010_253L, 6_000_012_283L, 6_000_014_306L, 6_000_014_620L})
  void anIsolatedJobDoesNotWaitForACheckpointThatWasGivenUp(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @Test
  void theWaitAfterASilentDeathIsNoStall() {
    assertThat(
            ScheduleSummary.runSchedules(835_015_214, 1, 1, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  @Test
  void aTaskThatMovesAmongDeadWorkersIsNotBlamedForThem() {
    assertThat(
            ScheduleSummary.runSchedules(4_100_080_395L, 1, 1, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  /** Without the fix, only the last two seeds still reach the deadlock. */
  @ParameterizedTest
  @ValueSource(longs = {52_163_367, 52_095_114, 52_993_506})
  void jobEndsOnceItsFaultsHaveStopped(long seed) {
    assertThat(ScheduleSummary.runSchedules(seed, 1, 1, RemovedProtection.NONE, true).getFailures())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(from = "ROLLBACK", to = "COMMIT_READ_BACK")
  void eachRemovedProtectionIsDetected(RemovedProtection protection) {
    boolean detected =
        LongStream.range(0, 50)
            .anyMatch(
                block ->
                    !ScheduleSummary.runSchedules(100 * block, 100, THREAD_COUNT, protection, true)
                        .getFailures()
                        .isEmpty());

    assertThat(detected).isTrue();
  }

  private static List<Object> recordTrace(long seed) {
    List<Object> trace = new ArrayList<>();
    RandomSchedule schedule = new RandomSchedule(seed, RemovedProtection.NONE, true);
    schedule.setObserver(trace::add);
    schedule.runSchedule();
    return trace;
  }

  @Test
  void aSeedReplaysExactly() throws IOException {
    for (long index = 0; index < 130; index++) {
      long seed = index < 100 ? index : Scenario.FIRST_MIXED_SEED + index;
      assertThat(Serialization.BINARY.writeValueAsBytes(recordTrace(seed)))
          .isEqualTo(Serialization.BINARY.writeValueAsBytes(recordTrace(seed)));
    }
  }

  @Test
  void recordsAndMessagesSurviveSerialization() throws IOException {
    for (long seed = 0; seed < 100; seed++) {
      for (Object step : recordTrace(seed)) {
        switch (step) {
          case LogRecord record -> checkRoundTrip(record, LogRecord.class);
          case Event.MessageReceived received ->
              checkRoundTrip(received.message(), WorkerMessage.class);
          case Command.SendMessage send -> checkRoundTrip(send.message(), CoordinatorMessage.class);
          default -> {}
        }
      }
    }
  }

  private static <T> void checkRoundTrip(T value, Class<T> type) throws IOException {
    ObjectMapper mapper = Serialization.BINARY;
    byte[] bytes = mapper.writerFor(type).writeValueAsBytes(value);
    assertThat(mapper.writerFor(type).writeValueAsBytes(mapper.readValue(bytes, type)))
        .isEqualTo(bytes);
  }
}
