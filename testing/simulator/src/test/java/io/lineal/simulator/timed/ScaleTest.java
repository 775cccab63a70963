package io.lineal.simulator.timed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Large clusters in virtual time. All bounds are on counts and on simulated time. */
class ScaleTest {
  private static final long TIMEOUT_MILLIS = 3_600_000;
  private static final Map<List<Object>, TimedCluster.Result> RESULTS = new ConcurrentHashMap<>();

  /** One wave of readers would send 640 x 2 requests for each of a worker's 70 or more segments. */
  private static final int MAX_BURST_REQUEST_COUNT = 640 * 2 * 70 / 2;

  @Test
  void messagesGrowLinearlyOn10000Workers() {
    Hardware hardware = new Hardware(10_000, 1, 125e6, 1e12, 1e6);

    TimedCluster.Result result =
        new TimedCluster(new TimedWorkload(200, 60_000), hardware, SchedulerConfig.DEFAULT, 1)
            .runJob(Map.of("checkpoint", "always"), KillPattern.SPREAD, TIMEOUT_MILLIS);

    assertThat(result.status().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(result.status().rollbackCount()).isZero();
    assertThat(result.status().timeline()).anyMatch(event -> event.kind().equals("WORKER_LOST"));
    assertThat(result.batchCount()).isLessThan(6L * 3 * hardware.workerCount());
    // Each list goes to each worker at most a few times per second, however many segments change.
    assertThat((double) result.deliveryCount())
        .isLessThan(
            3 * result.batchCount() + 10 * hardware.workerCount() * result.status().wallSeconds());
  }

  private static TimedCluster create40Workers(SchedulerConfig config) {
    return new TimedCluster(
        TimedWorkload.createForInput(JobShape.SHORT_ROWS, 3e12, 6000),
        new Hardware(40, 16, 240e6, 20e9, 500),
        config,
        1);
  }

  /** A run takes many seconds, so the cases of one test share its result. */
  private static TimedCluster.Result runOn40Workers(String checkpointMode, KillPattern kills) {
    return RESULTS.computeIfAbsent(
        List.of(checkpointMode, kills),
        _ ->
            create40Workers(SchedulerConfig.DEFAULT)
                .runJob(Map.of("checkpoint", checkpointMode), kills, TIMEOUT_MILLIS));
  }

  @ParameterizedTest
  @EnumSource(names = {"BURSTS", "SPREAD"})
  void defaultSettingsKeepPromiseP5(KillPattern kills) {
    double baseSeconds = runOn40Workers("never", KillPattern.NONE).status().wallSeconds();

    JobStatus status = runOn40Workers("auto", kills).status();

    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.wallSeconds()).isBetween(baseSeconds, 1.5 * baseSeconds);
  }

  @Test
  void restoringCheckpointsSparesTheStoresRequestRate() {
    TimedCluster.Result restored = runOn40Workers("always", KillPattern.SPREAD);
    TimedCluster directReads = create40Workers(SchedulerConfig.DEFAULT.disableRestores());
    DoubleAccumulator directCount = new DoubleAccumulator(Math::min, Double.POSITIVE_INFINITY);
    directReads.loop.scheduleAction(
        TIMEOUT_MILLIS, () -> directCount.accumulate(directReads.store.getSliceRequestCount()));
    TimedCluster.Result direct =
        directReads.runJob(
            Map.of("checkpoint", "always"),
            KillPattern.SPREAD,
            Math.max(TIMEOUT_MILLIS, (long) (2000 * restored.status().wallSeconds())));

    // The count at TIMEOUT_MILLIS, or at an earlier end of the job.
    directCount.accumulate(direct.storeRequestCount());
    assertThat(restored.status().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(restored.status().wallSeconds()).isLessThan(1800);
    assertThat(restored.storeRequestCount()).isLessThan(directCount.get() / 5);
    assertThat(restored.newReaderRequestCount()).isLessThan(direct.newReaderRequestCount() / 5);
    // Direct reads time out after twice as long, or fail with NO_PROGRESS before that.
    assertThat(direct.status().state()).isNotEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void readersWaitForRestoresInsteadOfReadingFromTheStore() {
    TimedCluster.Result result = runOn40Workers("always", KillPattern.BURSTS);

    assertThat(result.status().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(result.newReaderRequestCount()).isLessThan(MAX_BURST_REQUEST_COUNT);
    assertThat(result.storeRequestCount()).isLessThan(MAX_BURST_REQUEST_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"BURSTS", "SPREAD"})
  void autoCopiesToPeersOnlyIfTheStoreIsSlow(KillPattern kills) {
    TimedWorkload workload = TimedWorkload.createForInput(JobShape.SHORT_ROWS, 3e12, 6000);
    Hardware slowStore = new Hardware(40, 16, 1.25e9, 5e9, 5000);
    Hardware fastStore = new Hardware(40, 16, 1.25e9, 200e9, 5000);

    JobStatus auto = runJob(workload, slowStore, Map.of(), kills);
    JobStatus storeOnly = runJob(workload, slowStore, Map.of("checkpoint.target", "store"), kills);

    assertThat(auto.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(auto.rollbackCount()).isZero();
    assertThat(auto.wallSeconds()).isLessThan(0.85 * storeOnly.wallSeconds());
    assertThat(runJob(workload, fastStore, Map.of(), kills).timeline())
        .noneMatch(event -> event.kind().equals("SLOW_STORE"));
  }

  private static JobStatus runJob(
      TimedWorkload workload, Hardware hardware, Map<String, String> settings, KillPattern kills) {
    return new TimedCluster(workload, hardware, SchedulerConfig.DEFAULT, 1)
        .runJob(settings, kills, TIMEOUT_MILLIS)
        .status();
  }
}
