package io.lineal.coordinator.http;

import io.lineal.client.ApiError;
import io.lineal.coordinator.access.ClientTokens;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP port. Each request runs on a platform thread, because a blocked file read keeps a
 * virtual thread's carrier from all other requests and from the workers' connections.
 */
public final class ApiServer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ApiServer.class.getName());
  private static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(60);

  private final JettyServer server;
  private final RequestGuard guard;
  private final String url;

  /** Binds the port; requests wait until {@link #startServing}. */
  public ApiServer(CoordinatorConfig.Http config, ClientTokens tokens) {
    InetSocketAddress address = Addresses.resolveAddress(config.address());
    config.clientSecurity().checkBindAddress(address);
    SSLContext tls = config.clientSecurity().tls();
    server = new JettyServer(address, tls, RECEIVE_TIMEOUT);
    url =
        (tls == null ? "http://" : "https://")
            + Addresses.formatAddress(
                InetSocketAddress.createUnresolved(config.advertisedHost(), server.getPort()));
    guard = new RequestGuard(tokens, url, address.getAddress().isLoopbackAddress());
  }

  public String getUrl() {
    return url;
  }

  public void startServing(ApiBackend backend, CoordinatorClock clock) {
    List<Route> routes = new ApiRoutes(backend, guard, clock).createRoutes();
    server.startServing(exchange -> serveRequest(exchange, routes, backend));
  }

  @Override
  public void close() {
    server.close();
  }

  /** An exception that leaves this method aborts the connection, so no partial body looks whole. */
  private void serveRequest(HttpCall exchange, List<Route> routes, ApiBackend backend)
      throws IOException {
    try {
      dispatchRequest(exchange, routes);
    } catch (RuntimeException | Error e) {
      if (exchange.isResponseStarted()) {
        throw e;
      }
      sendError(exchange, translateException(exchange, e), backend.findLeaderUrl());
    }
  }

  private void dispatchRequest(HttpCall exchange, List<Route> routes) throws IOException {
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      String parameter = route.matchPath(exchange.getPath());
      if (parameter != null && route.method().equals(exchange.getMethod())) {
        guard.checkRequest(exchange, route.access());
        route.handler().handleRequest(exchange, parameter);
        return;
      } else if (parameter != null) {
        allowedMethods.add(route.method());
      }
    }
    if (allowedMethods.isEmpty()) {
      throw new HttpError(
          404,
          ErrorCode.INVALID_ARGUMENT,
          "Unknown path %s; see /api/v1/openapi.yaml".formatted(exchange.getPath()));
    }
    exchange.setHeader("Allow", String.join(", ", allowedMethods));
    throw new HttpError(
        405,
        ErrorCode.INVALID_ARGUMENT,
        "Path %s accepts only %s".formatted(exchange.getPath(), allowedMethods));
  }

  private static LinealException translateException(HttpCall exchange, Throwable failure) {
    if (failure instanceof LinealException error) {
      return error;
    }
    LOG.log(Level.ERROR, exchange.getMethod() + " " + exchange.getPath() + " failed", failure);
    return new LinealException(ErrorCode.INTERNAL, failure + "; see the coordinator's log");
  }

  private static void sendError(
      HttpCall exchange, LinealException error, @Nullable String leaderUrl) throws IOException {
    int statusCode = HttpError.getStatusCode(error);
    if (error.getCode() == ErrorCode.NOT_LEADER && leaderUrl != null) {
      exchange.setHeader("Location", leaderUrl + exchange.getPathAndQuery());
      statusCode = 307;
    }
    exchange.sendJson(
        statusCode,
        new ApiError(
            error.getCode(), error.getCode().getCategory(), String.valueOf(error.getMessage())));
  }
}
