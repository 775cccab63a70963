package io.lineal.shuffle.transport.network;

import io.lineal.core.message.WorkerAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The idle connections to each peer. They outlast jobs, because a worker needs one to every peer
 * and a handshake costs several requests. Thread-safe.
 */
final class ConnectionPool<C> {
  /**
   * Cloud networks silently forget a connection after four or more idle minutes, and a request on
   * it would then look like a stalled peer.
   */
  static final Duration MAX_IDLE_TIME = Duration.ofMinutes(3);

  static final int MAX_CONNECTIONS_PER_PEER = 8;

  private record Entry<C>(C connection, long idleSinceNanos) {}

  private final LongSupplier clockNanos;
  private final Consumer<C> closer;

  /** Most recently used first. A peer stays listed while its connections are in use. */
  private final Map<WorkerAddress, Deque<Entry<C>>> entriesByPeer = new HashMap<>();

  private long sweepNanos;

  ConnectionPool(LongSupplier clockNanos, Consumer<C> closer) {
    this.clockNanos = clockNanos;
    this.closer = closer;
    sweepNanos = clockNanos.getAsLong();
  }

  /** Returns whether a request to {@code peer} has succeeded since the pool last forgot it. */
  synchronized boolean hasPeer(WorkerAddress peer) {
    return entriesByPeer.containsKey(peer);
  }

  synchronized @Nullable C takeConnection(WorkerAddress peer) {
    // Nothing asks for a dead peer, so other requests must expire its connections.
    if (clockNanos.getAsLong() - sweepNanos > MAX_IDLE_TIME.toNanos()) {
      closeExpired();
    }
    Deque<Entry<C>> entries = entriesByPeer.get(peer);
    if (entries == null) {
      return null;
    }
    closeExpired(entries);
    return entries.isEmpty() ? null : entries.removeFirst().connection();
  }

  synchronized void returnConnection(WorkerAddress peer, C connection) {
    Deque<Entry<C>> entries = entriesByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>(2));
    entries.addFirst(new Entry<>(connection, clockNanos.getAsLong()));
    if (entries.size() > MAX_CONNECTIONS_PER_PEER) {
      closer.accept(entries.removeLast().connection());
    }
  }

  /** Also forgets the peers that have no connection left, so that dead ones do not accumulate. */
  synchronized void closeExpired() {
    sweepNanos = clockNanos.getAsLong();
    entriesByPeer.values().forEach(this::closeExpired);
    entriesByPeer.values().removeIf(Deque::isEmpty);
  }

  synchronized void closeAll() {
    entriesByPeer
        .values()
        .forEach(entries -> entries.forEach(entry -> closer.accept(entry.connection())));
    entriesByPeer.clear();
  }

  private void closeExpired(Deque<Entry<C>> entries) {
    long nowNanos = clockNanos.getAsLong();
    while (!entries.isEmpty()
        && nowNanos - entries.getLast().idleSinceNanos() > MAX_IDLE_TIME.toNanos()) {
      closer.accept(entries.removeLast().connection());
    }
  }
}
