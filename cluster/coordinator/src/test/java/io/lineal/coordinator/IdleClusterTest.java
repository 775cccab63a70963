package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.TcpProxy;
import io.lineal.rpc.Addresses;
import io.lineal.storage.log.FencedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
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
  private FaultyStore standbyStore;
  private TcpProxy controlProxy;
  private Coordinator leader;
  private Coordinator standby;

  @BeforeEach
  void startIdleCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
    controlProxy = new TcpProxy(TestCluster.ANY_PORT, leader.getControlAddress());
    standbyStore = cluster.createStore();
    // The standby finds the leader's control address in the leader's heartbeat.
    standbyStore.replaceInContent(
        "\"" + Addresses.formatAddress(leader.getControlAddress()) + "\"",
        "\"" + controlProxy.getAddress() + "\"");
    standby = cluster.startCoordinator(standbyStore);
    countRequests(leaderStore, "/coordinators-v1", leaderHeartbeatCount);
    countRequests(standbyStore, "/log/entries/", standbyLogReadCount);
    pollNanos.set(System.nanoTime());
    waitUntil(
        "the cluster is idle", () -> System.nanoTime() - pollNanos.get() > IDLE_SILENCE.toNanos());
  }

  @AfterEach
  void closeCluster() throws IOException {
    controlProxy.close();
    cluster.close();
  }

  @Test
  void runningJobRestoresEveryPoll() throws InterruptedException {
    assertThat(leader.getJobService().getClusterStatus().coordinators()).hasSize(2);
    assertThat(cluster.listFiles("state/coordinators-v1"))
        .filteredOn(StoredJson::isJsonObject)
        .map(
            uri ->
                StoredJson.readObject(
                        cluster.createStore().asStore(), uri, CoordinatorRegistration.class)
                    .isQuiet())
        .containsExactlyInAnyOrder(true, false);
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
    AtomicInteger pollCount = new AtomicInteger();
    standbyStore.setRequestListener(
        uri -> {
          if (uri.endsWith("/coordinators-v1") && !standby.isLeader()) {
            pollCount.incrementAndGet();
          }
        });

    leaderStore.blockWritesTo("/state/");

    waitUntil("the standby leads", standby::isLeader);
    // 25 polls take 10 s, and the leader can stay idle for half of that time.
    assertThat(pollCount.get()).isBetween(13, 20);
  }

  @Test
  void partitionEndsTheIdlePeriodAndKeepsALeaderThatWritesHeartbeats() throws InterruptedException {
    Semaphore heartbeats = new Semaphore(0);
    AtomicInteger pollCount = new AtomicInteger();
    AtomicBoolean hasHeartbeats = new AtomicBoolean(true);
    leaderStore.setRequestListener(
        uri -> {
          if (Thread.currentThread().getName().contains("presence")) {
            heartbeats.release();
          }
        });
    // Each poll waits for a heartbeat, so that a slow machine cannot cause a takeover.
    standbyStore.setRequestListener(
        uri -> {
          if (uri.endsWith("/coordinators-v1") && hasHeartbeats.get()) {
            heartbeats.drainPermits();
            var _ = Uninterruptibles.tryAcquireUninterruptibly(heartbeats, Duration.ofSeconds(10));
            pollCount.incrementAndGet();
          }
        });

    controlProxy.blockTraffic();

    // If either coordinator stayed idle, this would take over a minute.
    waitUntil("the standby polls", () -> pollCount.get() > 16);
    assertThat(leader.getJobService().getClusterStatus().epoch()).isEqualTo(1);

    hasHeartbeats.set(false);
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
