package io.lineal.shuffle.transport.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.WorkerAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
  private static final WorkerAddress PEER = new WorkerAddress("peer", "127.0.0.1", 1);
  private static final WorkerAddress DEAD_PEER = new WorkerAddress("dead", "127.0.0.1", 2);

  private final AtomicLong clockNanos = new AtomicLong();
  private final List<Integer> closed = new ArrayList<>();
  private final ConnectionPool<Integer> pool = new ConnectionPool<>(clockNanos::get, closed::add);

  @Test
  void keepsRecentConnectionsAndForgetsOtherPeers() {
    pool.returnConnection(DEAD_PEER, 1);
    clockNanos.addAndGet(ConnectionPool.MAX_IDLE_TIME.toNanos() + 1);
    pool.returnConnection(PEER, 2);

    pool.closeExpired();

    assertThat(closed).containsExactly(1);
    assertThat(pool.hasPeer(DEAD_PEER)).isFalse();
    assertThat(pool.takeConnection(PEER)).isEqualTo(2);
    assertThat(pool.takeConnection(PEER)).isNull();
  }

  @Test
  void neverReturnsAnExpiredConnection() {
    pool.returnConnection(PEER, 1);
    clockNanos.addAndGet(ConnectionPool.MAX_IDLE_TIME.toNanos() + 1);

    assertThat(pool.takeConnection(PEER)).isNull();
    assertThat(closed).containsExactly(1);
  }

  @Test
  void closesTheOldestConnectionBeyondTheLimit() {
    for (int index = 0; index <= ConnectionPool.MAX_CONNECTIONS_PER_PEER; index++) {
      pool.returnConnection(PEER, index);
    }

    assertThat(closed).containsExactly(0);
  }

  @Test
  void aRequestToOnePeerExpiresTheConnectionsOfOthers() {
    pool.returnConnection(DEAD_PEER, 1);
    clockNanos.addAndGet(ConnectionPool.MAX_IDLE_TIME.toNanos() + 1);

    assertThat(pool.takeConnection(PEER)).isNull();

    assertThat(closed).containsExactly(1);
  }
}
