package io.lineal.testing.faults.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards TCP connections. While blocked, it holds their data back. */
public final class TcpProxy implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final long POLL_MILLIS = 20;

  private final ServerSocket listener = new ServerSocket();
  private final InetSocketAddress target;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicInteger blockCount = new AtomicInteger();
  private volatile Duration chunkDelay = Duration.ZERO;

  public TcpProxy(InetSocketAddress address, InetSocketAddress target) throws IOException {
    this.target = target;
    listener.bind(address, 1000);
    Thread.startVirtualThread(this::acceptConnections);
  }

  public String getAddress() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  /** Calls nest, because partitions overlap. */
  void blockTraffic() {
    blockCount.incrementAndGet();
  }

  /** Delivers the delayed data, as TCP does when a partition heals. */
  void unblockTraffic() {
    blockCount.decrementAndGet();
  }

  /** Delays each chunk of up to 64 KiB, which also bounds the bandwidth of a connection. */
  void setChunkDelay(Duration delay) {
    chunkDelay = delay;
  }

  void resetConnections() {
    sockets.forEach(this::closeSocket);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    resetConnections();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(client));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void forwardConnection(Socket client) {
    Socket server = new Socket();
    sockets.addAll(List.of(client, server));
    try {
      waitUntilUnblocked();
      server.connect(target);
      Thread.startVirtualThread(() -> copyData(server, client));
      copyData(client, server);
    } catch (IOException | InterruptedException _) {
      closeSocket(client);
      closeSocket(server);
    }
  }

  private void copyData(Socket source, Socket destination) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      destination.setTcpNoDelay(true);
      for (int length = 0; length >= 0; length = source.getInputStream().read(buffer)) {
        if (length > 0) {
          Thread.sleep(chunkDelay);
        }
        waitUntilUnblocked();
        destination.getOutputStream().write(buffer, 0, length);
      }
      waitUntilUnblocked();
    } catch (IOException | InterruptedException _) {
      // The failure reaches both processes as a closed connection.
    } finally {
      closeSocket(source);
      closeSocket(destination);
    }
  }

  private void waitUntilUnblocked() throws InterruptedException {
    while (blockCount.get() > 0) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void closeSocket(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
