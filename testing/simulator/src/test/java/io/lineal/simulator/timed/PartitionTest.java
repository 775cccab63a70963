package io.lineal.simulator.timed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions that last until the job's end. All bounds are on simulated time. */
class PartitionTest {
  private static final int WORKER_COUNT = 100;
  private static final long TIMEOUT_MILLIS = 600_000;
  private static final double[] START_SHARES = {0, 0.2, 0.4, 0.8};
  private static final double BASE_SECONDS = runJob(createCluster()).wallSeconds();

  private static TimedCluster createCluster() {
    return new TimedCluster(
        new TimedWorkload(JobShape.REALISTIC_ROWS, 2, 2000, 4),
        new Hardware(WORKER_COUNT, 1, 125e6, 5e9, 9000),
        SchedulerConfig.DEFAULT,
        0);
  }

  private static JobStatus runJob(TimedCluster cluster) {
    return cluster.runJob(Map.of(), KillPattern.NONE, TIMEOUT_MILLIS).status();
  }

  private static long getTimeMillis(double jobShare) {
    return (long) (1000 * BASE_SECONDS * jobShare);
  }

  private static void checkSlowdown(TimedCluster cluster, double startShare, double maxSlowdown) {
    JobStatus status = runJob(cluster);
    assertThat(status.state()).as("startShare=%s", startShare).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.rollbackCount()).as("startShare=%s", startShare).isZero();
    assertThat(status.wallSeconds())
        .as("startShare=%s", startShare)
        .isLessThan(maxSlowdown * BASE_SECONDS);
  }

  @ParameterizedTest
  @CsvSource({
    "FROM_OTHER_WORKERS,50,2.5",
    "FROM_OTHER_WORKERS,20,2.5",
    "FROM_STORE,33,2.5",
    "FROM_STORE,60,4"
  })
  void jobEndsDuringPartition(Partition partition, int workerCount, double maxSlowdown) {
    for (double share : START_SHARES) {
      checkSlowdown(
          createCluster().addPartition(getTimeMillis(share), partition, workerCount),
          share,
          maxSlowdown);
    }
  }

  /** Readers that await a repair hold all slots, which the duplicates of its batches need. */
  @ParameterizedTest
  @EnumSource(names = {"EXCEPTION_ROWS", "REALISTIC_ROWS"})
  void repairsMoveFromAWorkerWithoutStore(JobShape shape) {
    LongFunction<TimedCluster> clusters =
        seed ->
            new TimedCluster(
                new TimedWorkload(shape, 0.1, 240, 4),
                new Hardware(6, 10, 1e9, 5e9, 9000),
                SchedulerConfig.DEFAULT,
                seed);
    double baseSeconds = runJob(clusters.apply(0)).wallSeconds();
    int seedCount = 120;
    for (int seed = 0; seed < seedCount; seed++) {
      long timeMillis = (long) (1000 * baseSeconds * seed / seedCount);
      JobStatus status =
          runJob(
              clusters
                  .apply(seed)
                  .addPartition(timeMillis, Partition.FROM_STORE, 1)
                  .addLoss(timeMillis + 1, 2, 0, TIMEOUT_MILLIS));

      assertThat(status.state()).as("seed=%d", seed).isEqualTo(JobState.SUCCEEDED);
      assertThat(status.wallSeconds()).as("seed=%d", seed).isLessThan(3 * baseSeconds);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void restoresMoveFromWorkersWithoutStore(int workerCount) {
    for (double share : START_SHARES) {
      long timeMillis = getTimeMillis(share);
      checkSlowdown(
          createCluster()
              .addPartition(timeMillis, Partition.FROM_STORE, workerCount)
              .addLoss(timeMillis + 1, 20, 0, 2000),
          share,
          2.5);
    }
  }
}
