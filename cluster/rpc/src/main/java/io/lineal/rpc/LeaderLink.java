package io.lineal.rpc;

import com.fasterxml.jackson.core.JacksonException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * A worker's link to the current leader. It stays connected to every coordinator and follows the
 * highest announced epoch, so it leaves a paused leader without waiting for a timeout.
 *
 * @param <T> the type of the leader's messages
 */
public final class LeaderLink<T> implements Closeable {
  /** Callbacks, which never run concurrently and must not block. */
  public interface Handler<T> {
    /**
     * Starts a session, with a new leader or again with the same one. Messages of earlier sessions
     * may have been lost in both directions, so the first message on {@code channel} must be the
     * worker's registration with its whole state.
     */
    void onLeaderConnected(long epoch, MessageChannel channel);

    /** Delivers a message of the current session. */
    void onMessage(T message);

    /** Ends the current session; it precedes every {@code onLeaderConnected} but the first. */
    void onLeaderDisconnected();

    /** Returns whether the worker has nothing that a stale leader could change or delete. */
    default boolean isIdle() {
      return false;
    }
  }

  private static final System.Logger LOG = System.getLogger(LeaderLink.class.getName());
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration EPOCH_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_RETRY_DELAY_MILLIS = 10;
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  private final TransportSecurity security;
  private final Class<T> messageType;
  private final Handler<T> handler;
  private final Duration epochTimeout;
  private final List<Thread> threads = new ArrayList<>();
  private @Nullable MessageChannel leaderChannel;
  private long highestEpoch;
  private long loggedEpoch;
  private long sessionEndNanos;
  private volatile boolean closed;

  public LeaderLink(
      List<InetSocketAddress> coordinators,
      TransportSecurity security,
      Class<T> messageType,
      Handler<T> handler) {
    this(coordinators, security, messageType, handler, EPOCH_TIMEOUT);
  }

  LeaderLink(
      List<InetSocketAddress> coordinators,
      TransportSecurity security,
      Class<T> messageType,
      Handler<T> handler,
      Duration epochTimeout) {
    this.epochTimeout = epochTimeout;
    this.security = security;
    this.messageType = messageType;
    this.handler = handler;
    for (InetSocketAddress address : coordinators) {
      threads.add(
          Thread.ofPlatform()
              .name("coordinator-" + Addresses.formatAddress(address))
              .daemon()
              .unstarted(() -> followCoordinator(address)));
    }
  }

  /** Connects in the background, and reconnects until the link is closed. */
  public void startConnecting() {
    threads.forEach(Thread::start);
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
  }

  private void followCoordinator(InetSocketAddress address) {
    long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    String loggedRefusal = null;
    while (!closed) {
      try (Connection connection = Connection.connectTo(address, security, CONNECT_TIMEOUT);
          MessageChannel channel = new MessageChannel(connection, Thread.ofPlatform().daemon())) {
        loggedRefusal = null;
        if (startSession(channel.receiveMessage(LeaderAnnouncement.class).epoch(), channel)) {
          retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
          runSession(channel);
        }
      } catch (AuthenticationException | SSLHandshakeException e) {
        String refusal = "Cannot join: " + e.getMessage();
        LOG.log(refusal.equals(loggedRefusal) ? Level.DEBUG : Level.ERROR, refusal);
        loggedRefusal = refusal;
      } catch (JacksonException | RuntimeException e) {
        LOG.log(Level.ERROR, "Cannot process a message from " + address, e);
      } catch (IOException e) {
        LOG.log(Level.DEBUG, () -> "No connection to " + address + ": " + e);
      }
      try {
        Thread.sleep(retryDelayMillis);
      } catch (InterruptedException e) {
        return;
      }
      retryDelayMillis = Math.min(retryDelayMillis * 2, MAX_RETRY_DELAY_MILLIS);
    }
  }

  private synchronized boolean startSession(long epoch, MessageChannel channel) {
    if (epoch < highestEpoch && !canForgetEpoch()) {
      if (leaderChannel == null && loggedEpoch != epoch) {
        loggedEpoch = epoch;
        LOG.log(
            Level.WARNING,
            "Ignoring the leader of epoch %d, since this worker has seen epoch %d. If the state directory was restored or replaced, the worker joins once it has dropped its jobs"
                .formatted(epoch, highestEpoch));
      }
      return false;
    }
    if (leaderChannel != null) {
      if (epoch == highestEpoch) {
        // This is a second address of the current leader.
        return false;
      }
      endSession(leaderChannel);
    }
    highestEpoch = epoch;
    leaderChannel = channel;
    handler.onLeaderConnected(epoch, channel);
    return true;
  }

  /**
   * A restored or new job log has lower epochs. A worker without a job and without a leader is no
   * different from a new process, which follows any epoch.
   */
  private boolean canForgetEpoch() {
    return leaderChannel == null
        && System.nanoTime() - sessionEndNanos > epochTimeout.toNanos()
        && handler.isIdle();
  }

  private void runSession(MessageChannel channel) throws IOException {
    try {
      while (!closed) {
        deliverMessage(channel, channel.receiveMessage(messageType));
      }
    } finally {
      endSession(channel);
    }
  }

  private synchronized void deliverMessage(MessageChannel channel, T message) {
    if (channel.equals(leaderChannel)) {
      handler.onMessage(message);
    }
  }

  private synchronized void endSession(MessageChannel channel) {
    if (channel.equals(leaderChannel)) {
      channel.close();
      leaderChannel = null;
      sessionEndNanos = System.nanoTime();
      handler.onLeaderDisconnected();
    }
  }
}
