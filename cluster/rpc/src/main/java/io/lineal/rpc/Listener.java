package io.lineal.rpc;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Accepts connections, authenticates them, and serves each on its own thread. */
public final class Listener implements Closeable {
  /** Serves one authenticated connection, which is closed when the call ends. */
  public interface Handler {
    void serveConnection(Connection connection) throws IOException, InterruptedException;
  }

  private static final System.Logger LOG = System.getLogger(Listener.class.getName());
  private static final int BACKLOG = 4096;
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private final ServerSocketChannel server;
  private final InetSocketAddress address;
  private final TransportSecurity security;
  private final Handler handler;
  private final Thread acceptThread;
  private final ThreadFactory threadFactory;
  private final Set<SocketChannel> channels = ConcurrentHashMap.newKeySet();
  private final RefusalLog refusals = new RefusalLog();

  private Listener(
      ServerSocketChannel server,
      TransportSecurity security,
      ThreadFactory threadFactory,
      Handler handler)
      throws IOException {
    this.threadFactory = threadFactory;
    this.server = server;
    this.address = (InetSocketAddress) server.getLocalAddress();
    this.security = security;
    this.handler = handler;
    this.acceptThread =
        Thread.ofPlatform()
            .name("listener-" + address.getPort())
            .daemon()
            .unstarted(this::acceptConnections);
  }

  /** Serves connections on virtual threads. */
  public static Listener startListening(
      InetSocketAddress bindAddress, TransportSecurity security, Handler handler) {
    return startListening(bindAddress, security, Thread.ofVirtual().factory(), handler);
  }

  /** Binds (port 0 picks a free one) and starts to accept. Without a secret, only on loopback. */
  public static Listener startListening(
      InetSocketAddress bindAddress,
      TransportSecurity security,
      ThreadFactory threadFactory,
      Handler handler) {
    InetSocketAddress resolved = Addresses.resolveAddress(bindAddress);
    security.checkBindAddress(resolved);
    try {
      Listener listener = new Listener(bindServer(resolved), security, threadFactory, handler);
      listener.acceptThread.start();
      return listener;
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot listen on %s: %s".formatted(Addresses.formatAddress(resolved), e.getMessage()),
          e);
    }
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Stops accepting, and closes every open connection. */
  @Override
  public void close() {
    try {
      server.close();
      for (SocketChannel channel : channels) {
        channel.close();
      }
      // The kernel frees the port only when the blocked accept has returned.
      acceptThread.join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static ServerSocketChannel bindServer(InetSocketAddress address) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open();
    try {
      return server.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, BACKLOG);
    } catch (IOException e) {
      server.close();
      throw e;
    }
  }

  private void acceptConnections() {
    while (server.isOpen()) {
      try {
        SocketChannel channel = server.accept();
        channels.add(channel);
        threadFactory.newThread(() -> serveChannel(channel)).start();
      } catch (IOException e) {
        if (server.isOpen()) {
          LOG.log(Level.WARNING, "Cannot accept on " + address + ": " + e.getMessage());
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
        }
      }
    }
  }

  private void serveChannel(SocketChannel channel) {
    try (channel) {
      if (server.isOpen()) {
        handler.serveConnection(
            Connection.authenticatePeer(channel, security, HANDSHAKE_TIMEOUT, false));
      }
    } catch (AuthenticationException e) {
      refusals.logRefusal(channel.socket().getInetAddress(), e);
    } catch (IOException | InterruptedException e) {
      LOG.log(Level.DEBUG, () -> "Connection to " + address + " ended: " + e);
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "Connection handler of " + address + " failed", e);
    } finally {
      channels.remove(channel);
    }
  }
}
