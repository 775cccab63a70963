package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.error.LinealException;
import io.lineal.storage.file.Directories;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointDirectoryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"/checkpoints/, 1", "/other/, 16"})
  void cleanupListsEachPrefixThatWorkersUse(String shardedUriPart, int expectedPrefixCount)
      throws Exception {
    Pattern prefixPattern = Pattern.compile("/state/checkpoints/(\\p{XDigit})/");
    Set<String> listedPrefixes = ConcurrentHashMap.newKeySet();
    Set<String> writtenPrefixes = ConcurrentHashMap.newKeySet();
    try (TestCluster cluster = new TestCluster(directory)) {
      Function<Set<String>, FaultyStore> storeFactory =
          prefixes -> {
            FaultyStore store = cluster.createStore();
            store.shardUris(shardedUriPart);
            store.setRequestListener(
                uri ->
                    prefixPattern
                        .matcher(uri)
                        .results()
                        .forEach(match -> prefixes.add(match.group(1))));
            return store;
          };
      Coordinator leader = cluster.startLeader(storeFactory.apply(listedPrefixes));
      cluster.startWorker(storeFactory.apply(writtenPrefixes), leader);
      JobService service = leader.getJobService();
      String sql =
          "INSERT INTO t SELECT id % 50 AS k, SUM(RAND()) AS n FROM range(5000) GROUP BY id % 50";

      String jobId =
          service
              .submitJob(
                  TestCluster.createRequest(sql).withSettings(Map.of("checkpoint", "always")))
              .jobId();

      assertThat(service.waitForJob(jobId, TestCluster.TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
      TestCluster.waitUntil(
          "the checkpoints are deleted",
          () ->
              listedPrefixes.size() >= expectedPrefixCount
                  && cluster.listFiles("state/checkpoints").isEmpty());
    }
    assertThat(writtenPrefixes).isNotEmpty().isSubsetOf(listedPrefixes);
    assertThat(listedPrefixes).hasSize(expectedPrefixCount);
  }

  /** The coordinator's writes of the commit, or of the log, need the space of the checkpoints. */
  @ParameterizedTest
  @CsvSource({"/_transaction-, SUM(RAND())", "/log/entries/, SUM(id)"})
  void checkpointsDoNotBlockTheirJobsCommit(String refusedUriPart, String aggregate)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      AtomicBoolean hasOutput = new AtomicBoolean();
      FaultyStore leaderStore = cluster.createStore();
      leaderStore.setRequestListener(
          uri -> {
            if (hasOutput.get()
                && uri.contains(refusedUriPart)
                && !cluster.listFiles("state/checkpoints").isEmpty()) {
              throw new LinealException(
                  ErrorCode.STORE_UNAVAILABLE, FullStoreErrors.formatMessage(uri));
            }
          });
      FaultyStore workerStore = cluster.createStore();
      workerStore.setRequestListener(
          uri -> {
            if (uri.contains(".parquet")) {
              waitForCheckpoint(cluster);
              hasOutput.set(true);
            }
          });
      Coordinator leader = cluster.startLeader(leaderStore);
      cluster.startWorker(workerStore, leader);
      JobService service = leader.getJobService();
      String sql =
          "INSERT INTO t SELECT id %% 50 AS k, %s AS n FROM range(5000) GROUP BY id %% 50"
              .formatted(aggregate);
      Map<String, String> settings = Map.of("checkpoint", "always", "shuffle.partitions", "1");

      String jobId =
          service.submitJob(TestCluster.createRequest(sql).withSettings(settings)).jobId();

      assertThat(service.waitForJob(jobId, TestCluster.TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
    }
  }

  private static void waitForCheckpoint(TestCluster cluster) {
    assertThatCode(
            () ->
                TestCluster.waitUntil(
                    "a checkpoint is written",
                    () -> !cluster.listFiles("state/checkpoints").isEmpty()))
        .doesNotThrowAnyException();
  }

  @Test
  void jobsRunAfterTheDirectoryIsEmptied() throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader =
          cluster.startWithCheckpointUri(cluster.createStore(), cluster.getUri("checkpoints"));
      TestCluster.waitUntil("the coordinator leads", leader::isLeader);
      cluster.startWorker(cluster.createStore(), leader);

      Directories.deleteRecursively(directory.resolve("checkpoints"));

      assertThat(
              TestCluster.queryRows(cluster.createClient(leader), "SELECT sum(id) FROM range(4)"))
          .containsExactly(List.of(6L));
    }
  }
}
