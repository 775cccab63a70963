package io.lineal.coordinator.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.protocol.Addresses;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's HTTP server, which is replaced when it stops accepting connections. After a failed
 * accept, its dispatcher thread can loop permanently on a CancelledKeyException.
 */
final class HttpListener implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HttpListener.class.getName());
  private static final int BACKLOG = 1024;

  /** A pause of the whole process can cause one timeout. */
  private static final int MAX_TIMEOUT_COUNT = 3;

  static {
    // The JDK's server takes these only from system properties. Nagle's algorithm costs 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "60");
    System.setProperty("jdk.httpserver.maxConnections", "4096");
  }

  private final InetSocketAddress address;
  private final @Nullable SSLContext tls;
  private final int probeTimeoutMillis;
  private final ScheduledExecutorService prober =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("http-probe").daemon().factory());

  /** Null after {@link #close}, and while the port cannot be bound again. */
  private volatile @Nullable HttpServer server;

  /** A firewall may drop every probe. */
  private boolean hasAnsweredProbe;

  private int timeoutCount;

  HttpListener(InetSocketAddress address, @Nullable SSLContext tls, Duration probeTimeout) {
    HttpServer bound = bindServer(address, tls);
    this.server = bound;
    this.address = new InetSocketAddress(address.getAddress(), bound.getAddress().getPort());
    this.tls = tls;
    this.probeTimeoutMillis = (int) probeTimeout.toMillis();
  }

  InetSocketAddress getAddress() {
    return address;
  }

  void startServing(HttpHandler handler, Executor executor) {
    startServer(handler, executor);
    var _ =
        prober.scheduleWithFixedDelay(
            () -> checkServer(handler, executor), 0, probeTimeoutMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized void close() {
    prober.shutdown();
    stopServer();
  }

  private void checkServer(HttpHandler handler, Executor executor) {
    try {
      if (server != null && isUnresponsive()) {
        LOG.log(Level.WARNING, "The HTTP server accepts no connection; restarting it");
        stopServer();
      }
      if (server == null) {
        startServer(handler, executor);
      }
    } catch (RuntimeException | Error e) {
      // An exception would cancel all later checks.
      LOG.log(Level.WARNING, "Cannot restart the HTTP server: " + e);
    }
  }

  /** A running server closes a connection that ends without a request, with or without TLS. */
  private boolean isUnresponsive() {
    InetAddress host =
        address.getAddress().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : address.getAddress();
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.setSoTimeout(probeTimeoutMillis);
      socket.connect(new InetSocketAddress(host, address.getPort()), probeTimeoutMillis);
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
      hasAnsweredProbe = true;
      timeoutCount = 0;
    } catch (SocketTimeoutException _) {
      timeoutCount++;
    } catch (IOException _) {
      // Without a file descriptor for the probe, there is none for a new server either.
      timeoutCount = 0;
    }
    return hasAnsweredProbe && timeoutCount > 0 && timeoutCount % MAX_TIMEOUT_COUNT == 0;
  }

  private synchronized void startServer(HttpHandler handler, Executor executor) {
    if (prober.isShutdown()) {
      return;
    }
    HttpServer bound = server == null ? bindServer(address, tls) : server;
    server = bound;
    bound.createContext("/", handler);
    bound.setExecutor(executor);
    bound.start();
  }

  private synchronized void stopServer() {
    if (server != null) {
      server.stop(0);
      server = null;
    }
  }

  private static HttpServer bindServer(InetSocketAddress address, @Nullable SSLContext tls) {
    try {
      if (tls == null) {
        return HttpServer.create(address, BACKLOG);
      }
      HttpsServer server = HttpsServer.create(address, BACKLOG);
      server.setHttpsConfigurator(new HttpsConfigurator(tls));
      return server;
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot listen on %s: %s".formatted(Addresses.formatAddress(address), e.getMessage()),
          e);
    }
  }
}
