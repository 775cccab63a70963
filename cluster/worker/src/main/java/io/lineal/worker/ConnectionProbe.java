package io.lineal.worker;

import io.lineal.core.message.CoordinatorMessage.ProbeConnections;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage.ConnectionsProbed;
import io.lineal.rpc.Connection;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Store;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Measures which peers this worker can connect to, and whether the store answers it. */
final class ConnectionProbe {
  /** The first peer has this part of the timeout to itself, which spares hundreds of handshakes. */
  private static final int FIRST_PEER_DIVISOR = 4;

  private ConnectionProbe() {}

  static ConnectionsProbed runProbe(
      ProbeConnections command, TransportSecurity security, Store store) {
    Duration timeout = Duration.ofMillis(command.timeoutMillis());
    long startNanos = System.nanoTime();
    Map<String, Future<?>> attempts = new LinkedHashMap<>();
    for (WorkerAddress peer : command.peers()) {
      Future<?> attempt = startAttempt(() -> connectTo(peer, security, timeout));
      attempts.put(peer.workerId(), attempt);
      if (attempts.size() == 1
          && awaitSuccess(attempt, startNanos + timeout.toNanos() / FIRST_PEER_DIVISOR)) {
        return new ConnectionsProbed(command.probeId(), List.of(), true);
      }
    }
    Future<?> storeAttempt = startAttempt(() -> store.findObject(command.storeUri()) == null);

    long deadlineNanos = startNanos + timeout.toNanos();
    boolean isStoreReachable = awaitSuccess(storeAttempt, deadlineNanos);
    storeAttempt.cancel(true);
    attempts.values().removeIf(attempt -> awaitSuccess(attempt, deadlineNanos));
    return new ConnectionsProbed(
        command.probeId(), List.copyOf(attempts.keySet()), isStoreReachable);
  }

  /**
   * Includes the handshake, because a proxy accepts a connection to a peer that it cannot reach.
   */
  private static boolean connectTo(WorkerAddress peer, TransportSecurity security, Duration timeout)
      throws IOException {
    Connection.connectTo(
            InetSocketAddress.createUnresolved(peer.host(), peer.port()), security, timeout)
        .close();
    return true;
  }

  private static Future<?> startAttempt(Callable<?> action) {
    FutureTask<?> attempt = new FutureTask<>(action);
    Thread.ofVirtual().name("probe-connection").start(attempt);
    return attempt;
  }

  private static boolean awaitSuccess(Future<?> attempt, long deadlineNanos) {
    try {
      attempt.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
