package io.lineal.coordinator.http;

import io.lineal.client.Readiness;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.access.ClientTokens;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a request may reach its route. */
final class RequestGuard {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1]|\\[0:0:0:0:0:0:0:1])(:\\d+)?");

  private final ClientTokens tokens;
  private final String advertisedUrl;
  private final boolean listensOnLoopback;

  RequestGuard(ClientTokens tokens, String advertisedUrl, boolean listensOnLoopback) {
    this.tokens = tokens;
    this.advertisedUrl = advertisedUrl;
    this.listensOnLoopback = listensOnLoopback;
  }

  /** Answers the request's challenge, if it names a URL at which this process itself listens. */
  Readiness addProof(HttpCall exchange, @Nullable String challenge, Readiness readiness) {
    if (challenge == null) {
      return readiness;
    }
    String prefix = advertisedUrl.substring(0, advertisedUrl.indexOf("//") + 2);
    InetSocketAddress local = exchange.getLocalAddress();
    String host = local.getAddress().getHostAddress();
    Set<String> urls = new HashSet<>(Set.of(advertisedUrl));
    urls.add(
        prefix
            + Addresses.formatAddress(InetSocketAddress.createUnresolved(host, local.getPort())));
    if (local.getAddress().equals(InetAddress.getLoopbackAddress())) {
      urls.add(prefix + "localhost:" + local.getPort());
    }
    return readiness.withProof(
        tokens
            .streamProofs()
            .flatMap(proof -> Stream.ofNullable(proof.answerChallenge(challenge, urls, readiness)))
            .findFirst()
            .orElse(null));
  }

  void checkRequest(HttpCall exchange, Access access) {
    if (access == Access.PUBLIC) {
      return;
    }
    String authorization = exchange.getHeader("Authorization");
    Caller caller = tokens.findCaller(authorization);
    if (authorization == null && listensOnLoopback && access == Access.METRICS) {
      checkSameOrigin(exchange);
    } else if (caller != null) {
      exchange.setCaller(caller);
    } else {
      exchange.setHeader("WWW-Authenticate", "Bearer");
      throw new HttpError(
          401,
          ErrorCode.ACCESS_DENIED,
          "The client token is %s; set LINEAL_TOKEN or --token-file, or send 'Authorization: Bearer TOKEN'"
              .formatted(authorization == null ? "missing" : "wrong"));
    }
  }

  /**
   * A request without a token is trusted because it comes from this machine, but so does one that a
   * web page sends. Such a page has a foreign Origin (CSRF) or a foreign Host (DNS rebinding).
   */
  private static void checkSameOrigin(HttpCall exchange) {
    String host = exchange.getHeader("Host");
    if (host == null || !LOOPBACK_HOST.matcher(host).matches()) {
      throw new LinealException(
          ErrorCode.ACCESS_DENIED,
          "Host '%s' is not a loopback name; use 127.0.0.1 or a client token".formatted(host));
    }
    String origin = exchange.getHeader("Origin");
    if (origin != null && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(host)) {
      throw new LinealException(
          ErrorCode.ACCESS_DENIED, "Requests from origin '%s' are refused".formatted(origin));
    }
  }
}
