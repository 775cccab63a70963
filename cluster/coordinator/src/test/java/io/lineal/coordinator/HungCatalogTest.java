package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.LinealClient;
import io.lineal.fixtures.RestCatalogServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HungCatalogTest {
  private static final int COMMIT_THREAD_COUNT = 16;

  @Test
  void blockedCommitsOfOneCatalogDelayNoOtherTable(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        RestCatalogServer server = new RestCatalogServer(cluster.getUri("rest"))) {
      FaultyStore store = cluster.createStore();
      Coordinator leader = cluster.startLeader(store);
      cluster.startWorker(cluster.createStore(), leader);
      LinealClient client = cluster.createClient(leader);
      store.blockWritesTo("_blocked/metadata/");
      try {
        for (int index = 0; index < COMMIT_THREAD_COUNT; index++) {
          String definition = "%s?table=analytics.t%d_blocked".formatted(server.getUrl(), index);
          client.submitJob(
              new JobRequest("INSERT INTO t SELECT 1 AS id", Map.of("t", definition), null));
        }
        TestCluster.waitUntil(
            "all commits are blocked", () -> store.getBlockedWriteCount() >= COMMIT_THREAD_COUNT);

        String jobId =
            client.submitJob(TestCluster.createRequest("INSERT INTO t SELECT 1 AS id")).jobId();

        assertThat(client.waitForJob(jobId, Duration.ofSeconds(60)).state())
            .isEqualTo(JobState.SUCCEEDED);
      } finally {
        store.releaseWrites();
      }
    }
  }
}
