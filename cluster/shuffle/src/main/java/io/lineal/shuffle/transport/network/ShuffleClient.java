package io.lineal.shuffle.transport.network;

import io.lineal.core.message.WorkerAddress;
import io.lineal.rpc.Connection;
import io.lineal.rpc.TransportSecurity;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Sends requests to peers over pooled connections. Thread-safe. */
public final class ShuffleClient implements Closeable {
  /** Reads a whole response. */
  public interface ResponseHandler {
    void readResponse(ShuffleResponse response) throws IOException;
  }

  /**
   * The silence after which a connection counts as broken. The leader reroutes readers long before.
   */
  public static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(30);

  private final TransportSecurity security;
  private final LargePageReceiver largePages;
  private final ConnectionPool<Connection> pool =
      new ConnectionPool<>(System::nanoTime, Connection::close);
  private final Map<WorkerAddress, CompletableFuture<Connection>> earlyAttempts = new HashMap<>();

  public ShuffleClient(TransportSecurity security, LargePageReceiver largePages) {
    this.security = security;
    this.largePages = largePages;
  }

  /**
   * Performs one exchange. If a pooled connection turns out to be broken, the exchange is repeated
   * on a new one, with the request that {@code requests} then supplies.
   */
  public void sendRequest(
      WorkerAddress peer,
      Supplier<ShuffleRequest> requests,
      StallPolicy policy,
      ResponseHandler handler)
      throws IOException {
    Connection pooled = pool.takeConnection(peer);
    if (pooled == null || !tryExchange(peer, pooled, requests.get(), policy, handler)) {
      exchange(peer, openConnection(peer, policy), requests.get(), policy, handler);
    }
  }

  /**
   * Starts the first connection to a peer ahead of its request, so that all peers' set-up delays
   * overlap.
   */
  public synchronized void connectEarly(WorkerAddress peer) {
    if (!pool.hasPeer(peer)) {
      earlyAttempts.computeIfAbsent(peer, this::startAttempt);
    }
  }

  /** Closes the idle connections. The client stays usable. */
  @Override
  public void close() {
    pool.closeAll();
    forgetInactivePeers();
  }

  /** Keeps only the recently used connections, so that nothing accumulates for dead peers. */
  public synchronized void forgetInactivePeers() {
    pool.closeExpired();
    earlyAttempts.values().forEach(ShuffleClient::abandonAttempt);
    earlyAttempts.clear();
  }

  private boolean tryExchange(
      WorkerAddress peer,
      Connection connection,
      ShuffleRequest request,
      StallPolicy policy,
      ResponseHandler handler)
      throws IOException {
    try {
      exchange(peer, connection, request, policy, handler);
      return true;
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException e) {
      return false;
    }
  }

  private void exchange(
      WorkerAddress peer,
      Connection connection,
      ShuffleRequest request,
      StallPolicy policy,
      ResponseHandler handler)
      throws IOException {
    boolean isReusable = false;
    try {
      PollingWait wait = new PollingWait(policy);
      connection.setWriteTimeout(wait.getTimeout().plus(PollingWait.POLL_INTERVAL));
      connection.sendFrame(RequestCodec.encodeRequest(request));
      try (ShuffleResponse response = new ShuffleResponse(connection, wait, largePages)) {
        handler.readResponse(response);
      }
      isReusable = true;
    } finally {
      if (isReusable) {
        pool.returnConnection(peer, connection);
      } else {
        connection.close();
      }
    }
  }

  /**
   * Connects on another thread, so that the policy can end the wait without restarting a slow
   * handshake.
   */
  private Connection openConnection(WorkerAddress peer, StallPolicy policy) throws IOException {
    CompletableFuture<Connection> attempt = takeAttempt(peer);
    try {
      return new PollingWait(policy).awaitResult(() -> pollAttempt(attempt));
    } catch (IOException | RuntimeException e) {
      abandonAttempt(attempt);
      throw e;
    }
  }

  private synchronized CompletableFuture<Connection> takeAttempt(WorkerAddress peer) {
    CompletableFuture<Connection> early = earlyAttempts.remove(peer);
    return early != null && !early.isCompletedExceptionally() ? early : startAttempt(peer);
  }

  private CompletableFuture<Connection> startAttempt(WorkerAddress peer) {
    InetSocketAddress address = InetSocketAddress.createUnresolved(peer.host(), peer.port());
    CompletableFuture<Connection> attempt = new CompletableFuture<>();
    Thread.ofVirtual().name("connect").start(() -> completeAttempt(attempt, address));
    return attempt;
  }

  private static void abandonAttempt(CompletableFuture<Connection> attempt) {
    var _ = attempt.thenAccept(Connection::close);
  }

  private void completeAttempt(CompletableFuture<Connection> attempt, InetSocketAddress address) {
    try {
      attempt.complete(Connection.connectTo(address, security, CONNECTION_TIMEOUT));
    } catch (IOException | RuntimeException e) {
      attempt.completeExceptionally(e);
    }
  }

  private static Connection pollAttempt(CompletableFuture<Connection> attempt) throws IOException {
    try {
      return attempt.get(PollingWait.POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new SocketTimeoutException();
    } catch (ExecutionException e) {
      throw new IOException("Cannot connect: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while connecting", e);
    }
  }
}
