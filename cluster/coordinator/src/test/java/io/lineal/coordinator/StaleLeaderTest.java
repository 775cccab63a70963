package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobService;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.log.FencedLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader that may have been replaced must not answer from its memory. */
@Timeout(120)
class StaleLeaderTest {
  @TempDir Path directory;

  @Test
  void leaderWithoutAStoreStepsAsideAlthoughAWorkerStays() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory)) {
      FaultyStore store = cluster.createStore();
      Coordinator leader = cluster.startLeader(store);
      JobService service = leader.getJobService();
      cluster.startWorker(cluster.createStore(), leader);
      waitUntil("the worker registers", () -> !service.getClusterStatus().workers().isEmpty());

      store.setUnavailable(true);

      waitUntil("the leader steps aside", () -> !leader.isLeader());
      assertThatThrownBy(service::getClusterStatus)
          .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_LEADER);
      store.setUnavailable(false);
      waitUntil("the leader returns", leader::isLeader);
      assertThat(service.getClusterStatus().epoch()).isEqualTo(1);
    }
  }

  @Test
  void resumedLeaderLooksForAFenceBeforeItAnswers() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory)) {
      FaultyStore store = cluster.createStore();
      JobService service = cluster.startLeader(store).getJobService();
      String jobId = service.submitJob(createRequest("SELECT 1")).jobId();
      store.blockWritesTo("/log/");
      var _ =
          CompletableFuture.runAsync(() -> service.cancelJob(jobId), Thread::startVirtualThread);
      store.awaitBlockedWrite();
      FencedLog successor =
          new FencedLog(cluster.createStore().asStore(), cluster.getUri("state/log"), "other");
      successor.readUpdate();
      assertThat(successor.takeOver(new byte[0])).isTrue();
      Thread.sleep(1100);

      long startNanos = System.nanoTime();
      CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS).execute(store::releaseWrites);
      try {
        service.getJobStatus(jobId);
        // On a loaded machine the fence can be found too late, but the leader must have waited.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThanOrEqualTo(Duration.ofMillis(300));
      } catch (LinealException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.NOT_LEADER);
      }
    }
  }
}
