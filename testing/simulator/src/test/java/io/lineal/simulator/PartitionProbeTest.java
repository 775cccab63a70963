package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchProgress.SourceWait;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.simulator.model.ProbeAnswers;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The one batch of a stage names a single silent source, and the workers answer probes. */
class PartitionProbeTest {
  private static final int WORKER_COUNT = 20;

  private final ManualCluster cluster = new ManualCluster(WORKER_COUNT);
  private int answeredCommandCount;

  @BeforeEach
  void finishProducer() {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).setTaskCount(400);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
  }

  private static BiPredicate<Long, Long> createCutAfter(long workerId) {
    return (first, second) -> (first <= workerId) != (second <= workerId);
  }

  private void runCluster(
      long durationMillis, BiPredicate<Long, Long> isCut, LongPredicate hasStore) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250) {
      cluster.answerCancellations();
      List<Long> excludedIds = listExcludedIds();
      for (ManualCluster.Assignment reader : List.copyOf(cluster.assignments)) {
        cluster.reportProgress(
            reader,
            0,
            0,
            LongStream.rangeClosed(1, reader.getStageId() == 2 ? WORKER_COUNT : 0)
                .filter(id -> isCut.test(reader.workerId(), id) && !excludedIds.contains(id))
                .limit(1)
                .mapToObj(id -> new SourceWait(1, "w" + id, 1, true))
                .toArray(SourceWait[]::new));
      }
      cluster.advanceTime(250);
      answerProbes(isCut, hasStore);
    }
  }

  private void answerProbes(BiPredicate<Long, Long> isCut, LongPredicate hasStore) {
    List<Command.SendMessage> commands = cluster.getCommands(Command.SendMessage.class);
    for (Command.SendMessage send : commands.subList(answeredCommandCount, commands.size())) {
      if (send.message() instanceof CoordinatorMessage.ProbeConnections probe) {
        long proberId = send.connectionIds().getFirst();
        cluster.sendMessage(
            proberId,
            ProbeAnswers.createAnswer(
                probe,
                peerId -> !isCut.test(proberId, Long.parseLong(peerId.substring(1))),
                hasStore.test(proberId)));
      }
    }
    answeredCommandCount = commands.size();
  }

  private List<Long> listExcludedIds() {
    List<String> states = cluster.getWorkerStates();
    return LongStream.rangeClosed(1, WORKER_COUNT)
        .filter(id -> states.get((int) id - 1).equals("EXCLUDED"))
        .boxed()
        .toList();
  }

  private static List<Long> listIds(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  @Test
  void oneSilentFetchExcludesTheWholeSmallerSide() {
    runCluster(1500, createCutAfter(12), _ -> true);

    assertThat(listExcludedIds()).isEqualTo(listIds(13, 20));
  }

  @Test
  void theSmallerSideStaysExcludedExactlyAsLongAsTheCutLasts() {
    runCluster(1500, createCutAfter(12), _ -> true);
    for (int second = 0; second < 90; second++) {
      runCluster(1000, createCutAfter(12), _ -> true);
      assertThat(listExcludedIds()).as("second %d", second).isEqualTo(listIds(13, 20));
    }

    runCluster(5000, (_, _) -> false, _ -> true);

    assertThat(listExcludedIds()).isEmpty();
  }

  @Test
  void theSideWithTheStoreRemainsAlthoughItIsSmaller() {
    runCluster(20_000, createCutAfter(17), id -> id > 17);

    assertThat(listExcludedIds()).isEqualTo(listIds(1, 17));
  }

  @Test
  void theSidesChangeWhenTheRemainingOneLosesTheStore() {
    runCluster(1500, createCutAfter(12), _ -> true);
    runCluster(5000, createCutAfter(12), id -> id > 12);

    assertThat(listExcludedIds()).isEqualTo(listIds(1, 12));
  }

  @ParameterizedTest
  @CsvSource({"15, 20", "15, 3", "12, 3", "10, 3"})
  void workersWithoutTheStoreDoNotMakeTheSidesAlternate(long lastIdOfFirstSide, long divisor) {
    LongPredicate hasStore = id -> id % divisor != 1;
    BiPredicate<Long, Long> isCut = createCutAfter(lastIdOfFirstSide);
    runCluster(60_000, isCut, hasStore);
    List<Long> excludedIds = listExcludedIds();
    assertThat(excludedIds)
        .isIn(listIds(1, lastIdOfFirstSide), listIds(lastIdOfFirstSide + 1, WORKER_COUNT));

    for (int second = 0; second < 90; second++) {
      runCluster(1000, isCut, hasStore);
      assertThat(listExcludedIds()).as("second %d", second).isEqualTo(excludedIds);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 13", "8, 20", "18, 20"})
  void workersThatAcceptNoConnectionAreExcludedWhateverTheirShare(long firstId, long lastId) {
    runCluster(
        20_000,
        (reader, source) -> !reader.equals(source) && source >= firstId && source <= lastId,
        _ -> true);

    assertThat(listExcludedIds()).isEqualTo(listIds(firstId, lastId));
  }

  @Test
  void aTaskThatFailsOnTheRemainingSideDoesNotWaitForTheOther() {
    runCluster(1500, createCutAfter(17), id -> id > 17);
    assertThat(listExcludedIds()).isEqualTo(listIds(1, 17));

    for (int round = 0; round < 12; round++) {
      cluster.answerCancellations();
      List.copyOf(cluster.assignments)
          .forEach(batch -> cluster.reportFailure(batch, ErrorCode.STORE_UNAVAILABLE));
      runCluster(1000, createCutAfter(17), id -> id > 17);
    }
    runCluster(11_000, createCutAfter(17), id -> id > 17);

    assertThat(cluster.assignments).isNotEmpty().allMatch(batch -> batch.workerId() > 17);
  }

  @Test
  void probersThatReachNobodyExcludeNobody() {
    runCluster(2500, (first, second) -> !first.equals(second), _ -> true);

    assertThat(cluster.getMessages(CoordinatorMessage.ProbeConnections.class)).hasSize(2);
    assertThat(listExcludedIds()).isEmpty();
  }
}
