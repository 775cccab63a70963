package io.lineal.cli.launch;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The load balancer of a local cluster: a Spark Connect client has one address, whose connections
 * this relays to the current leader. It closes those to a former leader, which may be paused.
 */
final class ConnectRelay implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Below the 20 s after which a gRPC client gives a connection up. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(15);

  private final int port;
  private final List<ServerSocketChannel> listeners;
  private final Map<SocketChannel, Integer> leaderPortsByConnection = new ConcurrentHashMap<>();
  private final Semaphore permits = new Semaphore(MAX_CONNECTION_COUNT);

  private ConnectRelay(int port, List<ServerSocketChannel> listeners) {
    this.port = port;
    this.listeners = listeners;
  }

  /**
   * Returns null if {@code port} is taken. Clients try both addresses of localhost, so another
   * process on either would receive their token.
   */
  static @Nullable ConnectRelay tryBind(int port) {
    ConnectRelay relay = new ConnectRelay(port, new ArrayList<>());
    try {
      for (String host : List.of("127.0.0.1", "::1")) {
        InetAddress address = InetAddress.ofLiteral(host);
        if (relay.listeners.isEmpty() || NetworkInterface.getByInetAddress(address) != null) {
          relay.listeners.add(ServerSocketChannel.open());
          relay.listeners.getLast().bind(new InetSocketAddress(address, port));
        }
      }
      return relay;
    } catch (IOException _) {
      relay.close();
      return null;
    }
  }

  static ConnectRelay bindPort(int port) {
    ConnectRelay relay = port > 0 && port <= 65_535 ? tryBind(port) : null;
    if (relay == null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "--connect-port %d is taken or invalid".formatted(port));
    }
    return relay;
  }

  /** PySpark sends a token without TLS only to the literal name localhost. */
  String getUrl() {
    return "sc://localhost:" + port;
  }

  /** {@code leaderLookup} returns the leader's own port, and may wait for an election. */
  void startRelaying(Supplier<Optional<Integer>> leaderLookup) {
    listeners.forEach(
        listener -> Thread.startVirtualThread(() -> acceptConnections(listener, leaderLookup)));
    Thread.startVirtualThread(() -> watchLeader(leaderLookup));
  }

  @Override
  public void close() {
    listeners.forEach(ConnectRelay::closeChannel);
  }

  private void acceptConnections(
      ServerSocketChannel listener, Supplier<Optional<Integer>> leaderLookup) {
    while (listener.isOpen()) {
      try {
        SocketChannel client = listener.accept();
        if (permits.tryAcquire()) {
          Thread.startVirtualThread(() -> relayConnection(client, leaderLookup));
        } else {
          client.close();
        }
      } catch (IOException _) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  private void relayConnection(SocketChannel client, Supplier<Optional<Integer>> leaderLookup) {
    try {
      SocketChannel leader = connectToLeader(leaderLookup);
      if (leader != null) {
        Thread.startVirtualThread(() -> copyBytes(client, leader));
        copyBytes(leader, client);
        leaderPortsByConnection.remove(leader);
      }
    } finally {
      closeChannel(client);
      permits.release();
    }
  }

  /** Waiting here spares the client its exponential backoff. */
  private @Nullable SocketChannel connectToLeader(Supplier<Optional<Integer>> leaderLookup) {
    Instant deadline = Instant.now().plus(LEADER_TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      Integer leaderPort = leaderLookup.get().orElse(null);
      try {
        if (leaderPort != null) {
          SocketChannel leader =
              SocketChannel.open(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), leaderPort));
          leaderPortsByConnection.put(leader, leaderPort);
          return leader;
        }
      } catch (IOException _) {
        // The leader has died, or has yet to bind its port.
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return null;
  }

  private void watchLeader(Supplier<Optional<Integer>> leaderLookup) {
    while (listeners.getFirst().isOpen()) {
      Map<SocketChannel, Integer> connections = Map.copyOf(leaderPortsByConnection);
      Integer leaderPort = connections.isEmpty() ? null : leaderLookup.get().orElse(null);
      connections.forEach(
          (connection, connectedPort) -> {
            if (leaderPort != null && !leaderPort.equals(connectedPort)) {
              closeChannel(connection);
            }
          });
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static void copyBytes(SocketChannel source, SocketChannel target) {
    try (source;
        target;
        Arena arena = Arena.ofConfined()) {
      target.setOption(StandardSocketOptions.TCP_NODELAY, true);
      ByteBuffer buffer = arena.allocate(BUFFER_BYTES).asByteBuffer();
      while (source.read(buffer.clear()) >= 0) {
        for (buffer.flip(); buffer.hasRemaining(); ) {
          target.write(buffer);
        }
      }
    } catch (IOException _) {
      // Either end has closed the connection, and the client reconnects if it needs to.
    }
  }

  private static void closeChannel(Channel channel) {
    try {
      channel.close();
    } catch (IOException _) {
      // The descriptor is released all the same.
    }
  }
}
