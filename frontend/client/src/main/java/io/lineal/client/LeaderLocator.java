package io.lineal.client;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leader. It asks all coordinators at once, so a paused one causes no delay. Only a URL
 * that the user named gets a token that the user gave. Every other server must first prove that it
 * has the token, and one at a learned URL must also belong to the cluster that advertised it.
 */
final class LeaderLocator {
  /**
   * A coordinator that has passed a probe.
   *
   * @param hasProcessToken whether {@code bearerToken} expires with the coordinator's process
   */
  record Endpoint(
      String url, @Nullable String bearerToken, boolean hasProcessToken, Readiness readiness) {}

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Pattern BASE_URL =
      Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?(/[\\w./-]*)?");

  private final HttpTransport transport;
  private final Supplier<@Nullable String> tokenSupplier;
  private final boolean isTokenGenerated;
  private final Set<String> namedUrls = new LinkedHashSet<>();
  private final Map<String, String> clusterIdsByLearnedUrl = new ConcurrentHashMap<>();
  private volatile @Nullable Endpoint leader;

  LeaderLocator(
      List<String> initialUrls,
      Supplier<@Nullable String> tokenSupplier,
      boolean isTokenGenerated,
      HttpTransport transport) {
    this.transport = transport;
    this.tokenSupplier = tokenSupplier;
    this.isTokenGenerated = isTokenGenerated;
    for (String url : initialUrls) {
      if (!BASE_URL.matcher(url).matches()) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Invalid coordinator URL '%s'; expected a URL such as http://127.0.0.1:7400"
                .formatted(url));
      }
      namedUrls.add(url.replaceFirst("/+$", ""));
    }
  }

  /** Returns the leader of the last probe, if no request to it has failed since. */
  Endpoint findLeader() throws IOException, InterruptedException {
    Endpoint known = leader;
    return known != null ? known : probeLeader(_ -> true);
  }

  void invalidateLeader() {
    leader = null;
  }

  /** Throws ACCESS_DENIED only if no URL can be trusted, because a trusted one may lead later. */
  Endpoint probeLeader(Predicate<Readiness> isExpectedCluster)
      throws IOException, InterruptedException {
    // Socket I/O on a virtual thread starts a JDK poller, which delays a command's exit by 0.3 s.
    CompletionService<Endpoint> probes =
        new ExecutorCompletionService<>(task -> Thread.ofPlatform().daemon().start(task));
    Set<String> candidates = new LinkedHashSet<>(namedUrls);
    candidates.addAll(clusterIdsByLearnedUrl.keySet());
    candidates.forEach(url -> probes.submit(() -> probeCoordinator(url, isExpectedCluster)));
    List<String> failures = new ArrayList<>();
    int refusalCount = 0;
    while (failures.size() < candidates.size()) {
      try {
        Endpoint endpoint = probes.take().get();
        leader = endpoint;
        return endpoint;
      } catch (ExecutionException e) {
        refusalCount += e.getCause() instanceof LinealException ? 1 : 0;
        failures.add(Objects.requireNonNullElse(e.getCause(), e).getMessage());
      }
    }
    if (refusalCount == candidates.size()) {
      throw new LinealException(ErrorCode.ACCESS_DENIED, String.join("; ", failures));
    }
    throw new IOException(String.join("; ", failures));
  }

  private Endpoint probeCoordinator(String url, Predicate<Readiness> isExpectedCluster)
      throws IOException {
    Endpoint endpoint = authenticateCoordinator(url);
    Readiness readiness = endpoint.readiness();
    String clusterId = readiness.clusterId();
    if (!isExpectedCluster.test(readiness)
        || (!namedUrls.contains(url)
            && (clusterId == null || !clusterId.equals(clusterIdsByLearnedUrl.get(url))))) {
      throw new IOException(url + " belongs to another cluster");
    }
    if (clusterId != null) {
      // A named URL can serve a new cluster, whose predecessor must then get no more requests.
      clusterIdsByLearnedUrl.values().removeIf(learnedId -> !learnedId.equals(clusterId));
      // No request must follow a hint from an encrypted URL to an unencrypted one.
      readiness.coordinatorUrls().stream()
          .filter(peer -> peer.startsWith("https:") || !url.startsWith("https:"))
          .forEach(peer -> clusterIdsByLearnedUrl.put(peer, clusterId));
    }
    if (!readiness.leader()) {
      throw new IOException(url + " is a standby, or cannot write the job log");
    }
    return endpoint;
  }

  private Endpoint authenticateCoordinator(String url) throws IOException {
    String token = tokenSupplier.get();
    if (token == null || (!isTokenGenerated && namedUrls.contains(url))) {
      Readiness readiness = fetchReadiness(url, null);
      // A coordinator that was still starting has saved its token by now.
      return token == null && tokenSupplier.get() != null
          ? authenticateCoordinator(url)
          : new Endpoint(url, token, false, readiness);
    }
    TokenProof proof = new TokenProof(token);
    String challenge = proof.createChallenge(url);
    Readiness readiness = fetchReadiness(url, challenge);
    if (readiness.coordinatorId() == null || !proof.verifyProof(challenge, readiness)) {
      throw new LinealException(
          ErrorCode.ACCESS_DENIED,
          "%s did not prove that it has the client token; if it is your coordinator, name it and set LINEAL_TOKEN or --token-file"
              .formatted(url));
    }
    return new Endpoint(url, proof.deriveProcessToken(readiness.coordinatorId()), true, readiness);
  }

  private Readiness fetchReadiness(String url, @Nullable String challenge) throws IOException {
    try {
      return transport.fetchReadiness(url, challenge, PROBE_TIMEOUT);
    } catch (IOException e) {
      if (e.getCause() instanceof CertificateException) {
        throw new LinealException(
            ErrorCode.ACCESS_DENIED,
            "The TLS certificate of %s is not trusted: %s".formatted(url, e.getMessage()),
            e);
      }
      throw new IOException(url + ": " + e.getMessage(), e);
    }
  }
}
