package io.lineal.shuffle.transport.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.WorkerAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDelaysTest {
  private static final long TIMEOUT_NANOS = 2000;
  private static final List<WorkerAddress> PEERS =
      IntStream.range(0, 20).mapToObj(index -> new WorkerAddress("w" + index, "host", 1)).toList();

  private final AtomicLong clockNanos = new AtomicLong();
  private final RequestDelays delays = new RequestDelays(clockNanos::get);

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void silentPeersAreLateAfterTheTimeout(int silentCount) {
    PEERS.forEach(delays::recordStart);
    clockNanos.set(10);
    PEERS.subList(silentCount, PEERS.size()).forEach(delays::recordEnd);

    assertThat(listLatePeers(TIMEOUT_NANOS)).isEmpty();
    assertThat(listLatePeers(TIMEOUT_NANOS + 100)).isEqualTo(PEERS.subList(0, silentCount));
  }

  @Test
  void uniformlySlowPeersAreNotLate() {
    PEERS.forEach(delays::recordStart);
    assertThat(listLatePeers(10_000)).isEmpty();

    for (WorkerAddress peer : PEERS.subList(1, PEERS.size())) {
      delays.recordEnd(peer);
      delays.recordStart(peer);
    }
    assertThat(listLatePeers(10_001)).isEmpty();

    PEERS.subList(1, PEERS.size()).forEach(delays::recordEnd);
    assertThat(listLatePeers(10_002 + TIMEOUT_NANOS)).containsExactly(PEERS.getFirst());
  }

  @Test
  void earlierSlowRequestsDoNotExtendTheTimeout() {
    PEERS.forEach(delays::recordStart);
    clockNanos.set(10_000);
    PEERS.forEach(delays::recordEnd);
    clockNanos.set(10_001);
    delays.recordStart(PEERS.getFirst());

    assertThat(listLatePeers(10_002 + TIMEOUT_NANOS)).containsExactly(PEERS.getFirst());
  }

  private List<WorkerAddress> listLatePeers(long nowNanos) {
    clockNanos.set(nowNanos);
    return PEERS.stream().filter(peer -> delays.isLate(peer, TIMEOUT_NANOS)).toList();
  }
}
