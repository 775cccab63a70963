package io.lineal.coordinator.http;

import io.lineal.client.ApiError;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.http.UriCompliance.Violation;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.jspecify.annotations.Nullable;

/** The configuration of Jetty, with a blocking thread per request. */
final class JettyServer implements AutoCloseable {
  interface ExchangeHandler {
    void serveRequest(HttpCall exchange) throws IOException;
  }

  private static final int MAX_CONNECTION_COUNT = 4096;
  private static final int BACKLOG = 1024;

  /** A proxy adds cookies and tokens of its own. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private final Server server;
  private final ServerConnector connector;
  private final ReceiveDeadlines deadlines;

  /** Binds the port; connections wait in its backlog until {@link #startServing}. */
  JettyServer(InetSocketAddress address, @Nullable SSLContext tls, Duration receiveTimeout) {
    // The acceptor and the selector take threads too.
    QueuedThreadPool threads = new QueuedThreadPool(MAX_CONNECTION_COUNT + 16, 4);
    threads.setName("http");
    threads.setDaemon(true);
    threads.setStopTimeout(0);
    server = new Server(threads, new ScheduledExecutorScheduler("http-timer", true), null);
    server.setErrorHandler(JettyServer::sendProtocolError);
    server.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, server));

    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setRequestHeaderSize(MAX_HEADER_BYTES);
    // Planning, a long poll and a reader that has paused take any time.
    http.setIdleTimeout(0);
    // Routes match the encoded path, so no encoding is ambiguous.
    http.setUriCompliance(
        UriCompliance.UNSAFE.without(
            "ENCODED_PATHS",
            Violation.BAD_PERCENT_ENCODING,
            Violation.BAD_UTF8_ENCODING,
            Violation.TRUNCATED_UTF8_ENCODING));
    SslContextFactory.Server tlsFactory = null;
    if (tls != null) {
      tlsFactory = new SslContextFactory.Server();
      tlsFactory.setSslContext(tls);
      // Probes and scrapes use an address that the certificate does not name.
      http.addCustomizer(new SecureRequestCustomizer(false));
    }
    connector =
        new ServerConnector(
            server,
            1,
            1,
            AbstractConnectionFactory.getFactories(tlsFactory, new HttpConnectionFactory(http)));
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(BACKLOG);
    connector.setIdleTimeout(receiveTimeout.dividedBy(2).toMillis());
    deadlines = new ReceiveDeadlines(server.getScheduler(), receiveTimeout);
    connector.addEventListener(deadlines);
    server.addConnector(connector);
    try {
      connector.open();
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot listen on %s: %s"
              .formatted(
                  Addresses.formatAddress(address),
                  Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
  }

  int getPort() {
    return connector.getLocalPort();
  }

  /** An exception from {@code handler} aborts a response that has started. */
  void startServing(ExchangeHandler handler) {
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback)
              throws IOException {
            HttpCall exchange =
                new HttpCall(request, response, () -> deadlines.recordBody(request));
            deadlines.recordHeaders(request, exchange.getMaxBodyBytes() > 0);
            try {
              handler.serveRequest(exchange);
            } finally {
              deadlines.recordResponse(request);
            }
            callback.succeeded();
            return true;
          }
        });
    LifeCycle.start(server);
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
    connector.close();
  }

  /** Answers a request that Jetty has refused, or whose body could not be received. */
  private static boolean sendProtocolError(Request request, Response response, Callback callback)
      throws IOException {
    ErrorCode code = response.getStatus() == 500 ? ErrorCode.INTERNAL : ErrorCode.INVALID_ARGUMENT;
    String message = "The HTTP request failed: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
    new HttpCall(request, response, () -> {})
        .sendJson(response.getStatus(), new ApiError(code, code.getCategory(), message));
    callback.succeeded();
    return true;
  }
}
