package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.LinealClient;
import io.lineal.fixtures.RestCatalogServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class PausedRenameTest {
  private static final Duration JOB_TIMEOUT = Duration.ofSeconds(60);

  /** The old leader's rename resumes before its other threads, which would end its term. */
  @Test
  void formerLeaderDoesNotRepeatARenameThatALaterJobHasReversed(@TempDir Path directory)
      throws Exception {
    CountDownLatch paused = new CountDownLatch(1);
    CompletableFuture<Boolean> renameResumed = new CompletableFuture<>();
    CompletableFuture<Boolean> leaderResumed = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory);
        RestCatalogServer server = new RestCatalogServer(cluster.getUri("rest"))) {
      FaultyStore store = cluster.createStore();
      Coordinator leader = cluster.startLeader(store);
      Coordinator standby = cluster.startCoordinator(cluster.createStore());
      cluster.startWorker(cluster.createStore(), leader, standby);
      LinealClient client = cluster.createClient(leader);
      runJob(client, server, "CREATE TABLE t AS SELECT 1 AS id");
      store.setRequestListener(
          uri -> {
            if (uri.contains("/catalog-requests-v1/")) {
              paused.countDown();
              renameResumed.join();
            } else if (paused.getCount() == 0 && !uri.contains("/rest/")) {
              leaderResumed.join();
            }
          });
      try {
        String jobId = client.submitJob(createRequest(server, "ALTER TABLE t RENAME TO u")).jobId();
        paused.await();
        TestCluster.waitUntil("the standby leads", standby::isLeader);
        LinealClient newClient = cluster.createClient(standby);
        assertThat(newClient.waitForJob(jobId, JOB_TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
        runJob(newClient, server, "ALTER TABLE u RENAME TO t");
        CountDownLatch renamed = new CountDownLatch(1);
        server.setGate(
            request -> {
              if (request.path().endsWith("/rename")) {
                renamed.countDown();
              }
              return 0;
            });

        renameResumed.complete(true);

        assertThat(renamed.await(2, TimeUnit.SECONDS)).isFalse();
        leaderResumed.complete(true);
        TestCluster.waitUntil("the old term has ended", () -> !leader.isLeader());
        runJob(newClient, server, "TABLE t");
      } finally {
        renameResumed.complete(true);
        leaderResumed.complete(true);
      }
    }
  }

  private static void runJob(LinealClient client, RestCatalogServer server, String sql) {
    JobStatus status = client.submitJob(createRequest(server, sql));
    assertThat(client.waitForJob(status.jobId(), JOB_TIMEOUT).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  private static JobRequest createRequest(RestCatalogServer server, String sql) {
    return new JobRequest(
        sql, Map.of(), server.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE);
  }
}
