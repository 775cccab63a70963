package io.lineal.cli.option;

import io.lineal.cli.launch.LocalCredentials;
import io.lineal.cli.launch.SecurityOptions;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.client.LinealClient;
import io.lineal.client.Readiness;
import io.lineal.client.TokenProof;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Secret;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How to reach a running cluster. */
public final class ClientOptions {
  private static final String COORDINATOR_OPTION = "--coordinator";

  @Option(
      names = COORDINATOR_OPTION,
      paramLabel = "URL",
      description = "A coordinator of a running cluster, or several with commas between them.")
  @Nullable String urls;

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long to wait for a leader, or for its response, before giving up.")
  Duration retryTimeout = Duration.ZERO;

  @Mixin SecurityOptions security = new SecurityOptions();

  /**
   * Prepares a client on other threads while this one parses {@code arguments}, if they name a
   * coordinator; see journal/cold-start.md.
   */
  public static void preloadClient(String[] arguments) {
    if (Stream.of(arguments)
        .anyMatch(argument -> argument.split("=", -1)[0].equals(COORDINATOR_OPTION))) {
      Thread.Builder threads = Thread.ofPlatform().name("warmup").daemon();
      threads.start(
          () ->
              Serialization.preloadJsonCodecs(
                  LocalCredentials.class, Readiness.class, JobRequest.class));
      threads.start(() -> Serialization.preloadJsonCodecs(JobStatus.class));
      threads.start(ClientOptions::initializeJdkClasses);
    }
  }

  /** Initializes what the JSON parser, the submission key, the proof and the status table need. */
  private static void initializeJdkClasses() {
    var _ = String.format(Locale.ROOT, "%.1f %s %,d", BigDecimal.ONE, UUID.randomUUID(), 1000);
    var _ = new TokenProof(COORDINATOR_OPTION).createChallenge("");
  }

  public boolean hasCoordinator() {
    return urls != null;
  }

  public JobService createClient() {
    if (urls == null) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, "--coordinator URL is required");
    }
    List<String> coordinatorUrls = List.of(urls.split(",", -1));
    Secret token = security.findToken();
    SSLContext tls = security.loadTlsContext();
    if (token != null) {
      return new LinealClient(coordinatorUrls, token.revealText(), tls, retryTimeout);
    }
    AtomicReference<@Nullable LocalCredentials> credentials = new AtomicReference<>();
    // A coordinator that is still starting saves its token later. One that stops deletes it, while
    // its successor still needs it.
    Supplier<@Nullable LocalCredentials> finder =
        () ->
            credentials.updateAndGet(
                known ->
                    known != null
                        ? known
                        : LocalCredentials.findAnyCredentials(coordinatorUrls).orElse(null));
    List<String> allUrls = new ArrayList<>(coordinatorUrls);
    Optional.ofNullable(finder.get()).ifPresent(local -> allUrls.addAll(local.urls()));
    return LinealClient.createWithTokenSupplier(
        allUrls,
        () -> Optional.ofNullable(finder.get()).map(LocalCredentials::token).orElse(null),
        tls,
        retryTimeout);
  }
}
