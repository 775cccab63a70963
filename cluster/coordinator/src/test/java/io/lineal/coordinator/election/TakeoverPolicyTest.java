package io.lineal.coordinator.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.LeaderAnnouncement;
import io.lineal.rpc.Listener;
import io.lineal.rpc.MessageChannel;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TakeoverPolicyTest {
  private static final StateLayout LAYOUT = new StateLayout("file:///state");
  private static final long EPOCH = 7;

  private final Store store = new MemoryStore();
  private final PeerDirectory peers = new PeerDirectory(store, LAYOUT.getPresenceDirectory());
  private final TakeoverPolicy policy = new TakeoverPolicy(peers, TransportSecurity.NONE);
  private final AtomicLong announcedEpoch = new AtomicLong(EPOCH);
  private final Listener controlPort =
      Listener.startListening(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          TransportSecurity.NONE,
          connection -> {
            connection.sendFrame(
                MessageChannel.encodeMessage(new LeaderAnnouncement(announcedEpoch.get())));
            connection.getInput().readAllBytes();
          });

  @AfterEach
  void closeControlPort() {
    controlPort.close();
  }

  @Test
  void keepsALeaderThatWritesHeartbeatsEvenIfItIsUnreachable() {
    controlPort.close();
    for (int sequence = 0; sequence < 100; sequence++) {
      writePresence(sequence, 5);
      assertThat(pollForReason(10)).isNull();
    }
  }

  @Test
  void heartbeatInACopiedStateDirectoryIsNotAdvertised() {
    writePresence(1, 5);
    peers.pollPeers();
    peers.pollPeers();
    assertThat(peers.listLivePeers()).isEmpty();

    writePresence(2, 5);
    peers.pollPeers();
    assertThat(peers.listLivePeers()).hasSize(1);
  }

  @Test
  void toleratesLateHeartbeatsWhileTheLeaderAnswers() {
    writePresence(1, 5);
    IntStream.range(0, 10).forEach(_ -> assertThat(pollForReason(5)).isNull());
    // Another process now listens on the leader's port.
    announcedEpoch.set(EPOCH - 1);
    assertThat(pollForReason(5)).contains("silent and unreachable");
  }

  @ParameterizedTest
  @CsvSource({"1, 13", "2, 25"})
  void countsTheSilenceOfAnIdlePeriodUntilTheNextHeartbeat(int sequence, int expectedPollCount) {
    writePresence(1, 5);
    peers.pollPeers(true);
    policy.recordIdlePeriod();
    assertThat(pollForReason(5)).isNull();
    if (sequence > 1) {
      writePresence(sequence, 5);
      assertThat(pollForReason(5)).isNull();
    }

    IntStream.range(1, expectedPollCount).forEach(_ -> assertThat(pollForReason(5)).isNull());

    assertThat(pollForReason(5)).contains("cannot write");
  }

  @Test
  void unreachableLeaderGetsThreeFullPollIntervalsAfterAnIdlePeriod() {
    writePresence(1, 5);
    peers.pollPeers(true);
    policy.recordIdlePeriod();
    controlPort.close();

    IntStream.range(0, 3).forEach(_ -> assertThat(pollForReason(5)).isNull());

    assertThat(pollForReason(5)).contains("silent and unreachable");
  }

  @Test
  void replacesALeaderThatMostWorkersCannotReach() {
    List<String> reasons =
        IntStream.range(0, 30)
            .mapToObj(
                sequence -> {
                  writePresence(sequence, 4);
                  return pollForReason(9);
                })
            .toList();
    assertThat(reasons.subList(0, 20)).containsOnlyNulls();
    assertThat(reasons.getLast()).contains("most workers");
  }

  @Test
  void deletesThePresenceOfALongDeadCoordinator() {
    peers.pollPeers();
    writePresence(1, 0);
    peers.pollPeers();
    assertThat(peers.listLivePeers()).hasSize(1);
    IntStream.range(0, 200).forEach(_ -> peers.pollPeers());
    assertThat(store.listObjects(LAYOUT.getPresenceDirectory())).isEmpty();
    assertThat(pollForReason(0)).contains("no leader");
  }

  private void writePresence(long sequence, int workerCount) {
    StoredJson.writeObject(
        store,
        LAYOUT.getPresenceUri("leader"),
        new CoordinatorRegistration(
            "leader",
            null,
            Addresses.formatAddress(controlPort.getAddress()),
            1,
            sequence,
            workerCount,
            null,
            false,
            false));
  }

  private String pollForReason(int workerCount) {
    peers.pollPeers();
    return policy.findTakeoverReason("leader", EPOCH, workerCount);
  }
}
