package io.lineal.coordinator.leader;

import io.lineal.core.Serialization;
import io.lineal.core.message.WorkerMessage;
import io.lineal.rpc.Connection;
import io.lineal.rpc.LeaderAnnouncement;
import io.lineal.rpc.Listener;
import io.lineal.rpc.MessageChannel;
import io.lineal.rpc.TransportSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The workers' port. Workers connect to standbys too, and stay silent until the announcement that
 * this coordinator leads, so a takeover needs no reconnection.
 */
public final class ControlServer implements AutoCloseable {
  /** Receives the traffic of one term. Each connection calls it from its own thread. */
  interface Handler {
    void onMessage(MessageChannel channel, WorkerMessage message);

    void onDisconnected(MessageChannel channel);
  }

  /** Serves the connection of a standby until it fails. */
  public interface StandbyHandler {
    void serveStandby(MessageChannel channel) throws IOException;
  }

  private record Term(long epoch, Handler handler, StandbyHandler standbyHandler) {}

  /** The first message of a standby, in place of a worker's registration. */
  public static final String STANDBY_GREETING = "standby";

  private final Set<MessageChannel> channels = new HashSet<>();
  private final Set<MessageChannel> standbyChannels = new HashSet<>();
  private @Nullable Term term;
  private final Supplier<Thread.Builder> threadBuilder;
  private final Listener listener;

  /**
   * A standalone run has few workers and uses platform threads: socket I/O on a virtual thread
   * starts a JDK poller thread, which delays the JVM's exit by 0.3 s.
   */
  public ControlServer(InetSocketAddress address, TransportSecurity security, boolean standalone) {
    threadBuilder = standalone ? () -> Thread.ofPlatform().daemon() : Thread::ofVirtual;
    listener =
        Listener.startListening(
            address, security, threadBuilder.get().name("control").factory(), this::serveWorker);
  }

  public InetSocketAddress getAddress() {
    return listener.getAddress();
  }

  public synchronized int getConnectionCount() {
    return channels.size() - standbyChannels.size();
  }

  synchronized void startTerm(long epoch, Handler handler, StandbyHandler standbyHandler) {
    term = new Term(epoch, handler, standbyHandler);
    channels.forEach(channel -> channel.sendMessage(new LeaderAnnouncement(epoch)));
  }

  /** Closes all connections, so that no message of this term can reach a later one. */
  public synchronized void endTerm() {
    term = null;
    channels.forEach(MessageChannel::close);
    channels.clear();
    standbyChannels.clear();
  }

  @Override
  public void close() {
    listener.close();
  }

  private void serveWorker(Connection connection) throws IOException {
    try (MessageChannel channel = new MessageChannel(connection, threadBuilder.get())) {
      addChannel(channel);
      try {
        byte[] first = channel.receiveEncoded();
        boolean isStandby = Arrays.equals(first, MessageChannel.encodeMessage(STANDBY_GREETING));
        Term current = joinTerm(channel, isStandby);
        if (current != null && isStandby) {
          current.standbyHandler().serveStandby(channel);
        } else if (current != null) {
          forwardMessages(
              channel,
              Serialization.BINARY.readValue(first, WorkerMessage.class),
              current.handler());
        }
      } finally {
        removeChannel(channel);
      }
    }
  }

  private static void forwardMessages(MessageChannel channel, WorkerMessage first, Handler handler)
      throws IOException {
    try {
      for (WorkerMessage message = first; ; message = channel.receiveMessage(WorkerMessage.class)) {
        handler.onMessage(channel, message);
      }
    } finally {
      handler.onDisconnected(channel);
    }
  }

  private synchronized void addChannel(MessageChannel channel) {
    channels.add(channel);
    if (term != null) {
      channel.sendMessage(new LeaderAnnouncement(term.epoch()));
    }
  }

  /** Returns null if no term has been announced on {@code channel}. */
  private synchronized @Nullable Term joinTerm(MessageChannel channel, boolean isStandby) {
    if (term == null || !channels.contains(channel)) {
      return null;
    }
    if (isStandby) {
      standbyChannels.add(channel);
    }
    return term;
  }

  private synchronized void removeChannel(MessageChannel channel) {
    channels.remove(channel);
    standbyChannels.remove(channel);
  }
}
