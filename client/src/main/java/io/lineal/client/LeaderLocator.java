package io.lineal.client;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the leader. It asks all coordinators at once, so a paused one causes no delay. */
final class LeaderLocator {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Pattern BASE_URL =
      Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?(/[\\w./-]*)?");

  private final HttpTransport transport;
  private final Set<String> urls = new CopyOnWriteArraySet<>();
  private volatile @Nullable String leaderUrl;

  LeaderLocator(List<String> initialUrls, HttpTransport transport) {
    this.transport = transport;
    for (String url : initialUrls) {
      if (!BASE_URL.matcher(url).matches()) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Invalid coordinator URL '%s'; expected a URL such as http://127.0.0.1:7400"
                .formatted(url));
      }
      urls.add(url.replaceFirst("/+$", ""));
    }
  }

  String findLeaderUrl() throws IOException, InterruptedException {
    String url = leaderUrl;
    if (url == null) {
      url = probeCoordinators();
      leaderUrl = url;
    }
    return url;
  }

  void invalidateLeader() {
    leaderUrl = null;
  }

  private String probeCoordinators() throws IOException, InterruptedException {
    // Socket I/O on a virtual thread starts a JDK poller, which delays a command's exit by 0.3 s.
    CompletionService<String> probes =
        new ExecutorCompletionService<>(task -> Thread.ofPlatform().daemon().start(task));
    List<String> candidates = List.copyOf(urls);
    candidates.forEach(url -> probes.submit(() -> probeCoordinator(url)));
    List<String> failures = new ArrayList<>();
    while (failures.size() < candidates.size()) {
      try {
        return probes.take().get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof LinealException refusal) {
          throw refusal;
        }
        failures.add(Objects.requireNonNullElse(e.getCause(), e).getMessage());
      }
    }
    throw new IOException(String.join("; ", failures));
  }

  private String probeCoordinator(String url) throws IOException {
    Readiness readiness;
    try {
      readiness = transport.fetchReadiness(url, PROBE_TIMEOUT);
    } catch (IOException e) {
      if (e.getCause() instanceof CertificateException) {
        throw new LinealException(
            ErrorCode.ACCESS_DENIED,
            "The TLS certificate of %s is not trusted: %s".formatted(url, e.getMessage()),
            e);
      }
      throw new IOException(url + ": " + e.getMessage(), e);
    }
    // The token must never follow a hint from an encrypted URL to an unencrypted one.
    readiness.coordinatorUrls().stream()
        .filter(peer -> peer.startsWith("https:") || !url.startsWith("https:"))
        .forEach(urls::add);
    if (!readiness.leader()) {
      throw new IOException(url + " is a standby");
    }
    return url;
  }
}
