package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.scheduler.state.StageGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A chain of a scan, a random stage, a stage with a small output and a write, before they run. */
class ReplicationPolicyTest {
  private static final int SCAN_ID = 1;
  private static final int RANDOM_ID = 2;
  private static final int SMALL_ID = 3;
  private static final double STORE_BYTES_PER_SECOND = 1e9;
  private static final OptionalDouble UNMEASURED = OptionalDouble.empty();
  private static final List<StageEstimate> ESTIMATES =
      List.of(
          new StageEstimate(80, 80, 10, 1, 30e9),
          new StageEstimate(40, 40, 10, 1, 20e9),
          new StageEstimate(40, 40, 10, 1, 3e9),
          new StageEstimate(140, 140, 0, 0, 0));

  private static ReplicationPolicy createPolicy(
      double outagesPerSecond, double storeBytesPerSecond, Set<Integer> copiedIds) {
    return createPolicy(ESTIMATES, outagesPerSecond, storeBytesPerSecond, copiedIds);
  }

  private static ReplicationPolicy createPolicy(
      List<StageEstimate> estimates,
      double outagesPerSecond,
      double storeBytesPerSecond,
      Set<Integer> copiedIds) {
    List<StagePlan> stages =
        IntStream.rangeClosed(1, ESTIMATES.size())
            .mapToObj(ReplicationPolicyTest::createStage)
            .toList();
    return new ReplicationPolicy(
        new StageGraph(new JobPlan("", stages, Settings.parse(Map.of()), 0, List.of())),
        estimates,
        stageId -> stageId != RANDOM_ID,
        copiedIds::contains,
        seconds -> new LossRate.Forecast(outagesPerSecond * seconds, 0.05),
        10,
        storeBytesPerSecond);
  }

  private static StagePlan createStage(int stageId) {
    return new StagePlan(
        stageId,
        "",
        new PlanNode.Values(List.of(), List.of()),
        1,
        stageId == 1 ? List.of() : List.of(new StageInput(stageId - 1, false, false)),
        new StageOutput.Result(List.of()),
        0,
        Determinism.DETERMINISTIC,
        Determinism.DETERMINISTIC,
        List.of(),
        List.of(),
        0);
  }

  @ParameterizedTest
  @CsvSource({"100000, '[]'", "2500, '[3]'", "100, '[3]'", "10, '[1, 3]'"})
  void copiesMoreStagesAsOutagesGetMoreFrequent(double secondsPerOutage, String expectedIds) {
    ReplicationPolicy policy = createPolicy(1 / secondsPerOutage, STORE_BYTES_PER_SECOND, Set.of());

    assertThat(
            IntStream.of(SCAN_ID, SMALL_ID)
                .filter(stageId -> policy.compareCopy(stageId, 0, UNMEASURED).isCopyCheaper())
                .boxed()
                .toList())
        .hasToString(expectedIds);
  }

  @Test
  void countsARollbackOnlyWhileTheRandomAncestorHasNoCopy() {
    double repairSeconds = 10 * 140 / 180.0 + 0.05 * 40;
    double rollbackSeconds = 10 + 40 + (40 + 140) / 2.0;

    assertThat(
            createPolicy(1, STORE_BYTES_PER_SECOND, Set.of(RANDOM_ID))
                .compareCopy(SMALL_ID, 0, UNMEASURED)
                .redoSeconds())
        .isCloseTo(repairSeconds, within(1e-9));
    assertThat(
            createPolicy(1, STORE_BYTES_PER_SECOND, Set.of())
                .compareCopy(SMALL_ID, 0, UNMEASURED)
                .redoSeconds())
        .isCloseTo(repairSeconds + rollbackSeconds, within(1e-9));
  }

  @Test
  void copiesAtAnyCostOnceRepairsOverlap() {
    double slowStoreBytesPerSecond = STORE_BYTES_PER_SECOND / 1000;

    // One repair takes at least a task and 5% of the scan, which is 5 s.
    assertThat(
            createPolicy(1 / 6.0, slowStoreBytesPerSecond, Set.of())
                .compareCopy(SCAN_ID, 0, UNMEASURED)
                .isCopyCheaper())
        .isFalse();
    assertThat(
            createPolicy(1 / 4.0, slowStoreBytesPerSecond, Set.of())
                .compareCopy(SCAN_ID, 0, UNMEASURED)
                .isCopyCheaper())
        .isTrue();
  }

  @Test
  void peersBoundTheCostOfASlowStore() {
    ReplicationPolicy policy = createPolicy(1 / 300.0, STORE_BYTES_PER_SECOND / 100, Set.of());

    assertThat(policy.compareCopy(SMALL_ID, 0, UNMEASURED).isCopyCheaper()).isFalse();
    assertThat(policy.compareCopy(SMALL_ID, 1, UNMEASURED).isCopyCheaper()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1e9, 0, 0", "5e8, 0, 0", "1.25e8, 0, 0.75", "1.25e8, 1e12, 1"})
  void givesPeersOnlyWhatTheStoreCannotTakeInTime(
      double storeBytesPerSecond, double pendingBytes, double expectedShare) {
    assertThat(
            createPolicy(1, storeBytesPerSecond, Set.of())
                .computePeerShare(RANDOM_ID, pendingBytes))
        .isCloseTo(expectedShare, within(0.001));
  }

  @ParameterizedTest
  @CsvSource({"1e9, 2, 2", "1e9, 100, 30", "1e8, 2, 180"})
  void aMeasuredUploadLowersThePriceUnlessTheStoreCannotTakeTheStageInTime(
      double storeBytesPerSecond, double uploadSeconds, double expectedSeconds) {
    assertThat(
            createPolicy(1, storeBytesPerSecond, Set.of())
                .compareCopy(SCAN_ID, 0, OptionalDouble.of(uploadSeconds))
                .copySeconds())
        .isCloseTo(expectedSeconds + 0.1, within(1e-9));
  }

  /** The job takes 300 s, so a rollback costs up to 310 s, and a small copy 0.1 s. */
  @ParameterizedTest
  @CsvSource({"1000000, false", "900000, true"})
  void expectsARollbackOnceItsRiskExceedsTheLatencyOfACopy(
      double secondsPerOutage, boolean expected) {
    assertThat(
            createPolicy(1 / secondsPerOutage, STORE_BYTES_PER_SECOND, Set.of()).expectsRollback())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"2.7e8, false", "2.6e8, true"})
  void aCopyOverloadsTheStoreAboveAQuarterOfTheJobsTime(
      double storeBytesPerSecond, boolean expected) {
    assertThat(createPolicy(1, storeBytesPerSecond, Set.of()).overloadsStore(RANDOM_ID))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1e9, true", "40e9, false"})
  void copiesAFinishedScanOnlyIfTheCopyEndsBeforeItsConsumer(double outputBytes, boolean expected) {
    List<StageEstimate> estimates = new ArrayList<>(ESTIMATES);
    estimates.set(0, new StageEstimate(80, 0, 10, 1, outputBytes));

    assertThat(
            createPolicy(estimates, 1 / 10.0, STORE_BYTES_PER_SECOND, Set.of())
                .compareCopy(SCAN_ID, 0, UNMEASURED)
                .isCopyCheaper())
        .isEqualTo(expected);
  }
}
