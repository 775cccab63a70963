package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.log.FencedLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts with two coordinators that have stopped polling the store. */
@Timeout(120)
class IdleClusterTest {
  /** An active coordinator uses its heartbeat's directory every 0.4 s. */
  private static final Duration IDLE_SILENCE = Duration.ofSeconds(2);

  private final AtomicLong pollNanos = new AtomicLong();
  private final AtomicInteger leaderHeartbeatCount = new AtomicInteger();
  private final AtomicInteger standbyLogReadCount = new AtomicInteger();
  private TestCluster cluster;
  private FaultyStore leaderStore;
  private Coordinator leader;
  private Coordinator standby;

  @BeforeEach
  void startIdleCluster(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
    FaultyStore standbyStore = cluster.createStore();
    standby = cluster.startCoordinator(standbyStore);
    countRequests(leaderStore, "/coordinators-v1", leaderHeartbeatCount);
    countRequests(standbyStore, "/log/entries/", standbyLogReadCount);
    pollNanos.set(System.nanoTime());
    waitUntil(
        "the cluster is idle", () -> System.nanoTime() - pollNanos.get() > IDLE_SILENCE.toNanos());
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void runningJobRestoresEveryPoll() throws InterruptedException {
    assertThat(leader.getJobService().getClusterStatus().coordinators()).hasSize(2);
    int heartbeatCount = leaderHeartbeatCount.get();
    int readCount = standbyLogReadCount.get();

    // Without a worker, the job appends nothing after its submit.
    leader.getJobService().submitJob(createRequest("SELECT 1"));

    // Idle coordinators would need minutes for these counts.
    waitUntil(
        "both poll",
        () ->
            standbyLogReadCount.get() > readCount + 25
                && leaderHeartbeatCount.get() > heartbeatCount + 100);
    assertThat(leader.getJobService().getClusterStatus().epoch()).isEqualTo(1);
  }

  @Test
  void standbyReplacesACrashedLeader() throws InterruptedException {
    leaderStore.crashNow();
    leader.close();

    waitUntil("the standby leads", standby::isLeader);
  }

  @Test
  void standbyReplacesALeaderThatCanOnlyReadTheStore() throws InterruptedException {
    leaderStore.blockWritesTo("/state/");

    waitUntil("the standby leads", standby::isLeader);
  }

  @Test
  void fencedLeaderAnswersNoRequestAfterASecond() throws InterruptedException {
    standby.close();
    FencedLog successor =
        new FencedLog(cluster.createStore().asStore(), cluster.getUri("state/log"), "other");
    leader.getJobService().checkLeadership();
    successor.readUpdate();
    assertThat(successor.takeOver(new byte[0])).isTrue();
    // Keeps this coordinator from leading again.
    leaderStore.blockWritesTo("/log/");
    Thread.sleep(1100);

    assertThatThrownBy(leader.getJobService()::getClusterStatus)
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_LEADER);
  }

  private void countRequests(FaultyStore store, String uriPart, AtomicInteger requestCount) {
    store.setRequestListener(
        uri -> {
          if (uri.contains(uriPart)) {
            pollNanos.set(System.nanoTime());
            requestCount.incrementAndGet();
          }
        });
  }
}
