package io.lineal.cli.option;

import io.lineal.cli.launch.LocalCredentials;
import io.lineal.client.JobService;
import io.lineal.client.LinealClient;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.protocol.Secret;
import io.lineal.protocol.TransportSecurity;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How to reach a running cluster. */
public final class ClientOptions {
  @Option(
      names = "--coordinator",
      paramLabel = "URL",
      description = "A coordinator of a running cluster, or several with commas between them.")
  @Nullable String urls;

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long to wait for a leader before giving up.")
  Duration retryTimeout = Duration.ZERO;

  @Mixin SecurityOptions security = new SecurityOptions();

  public boolean hasCoordinator() {
    return urls != null;
  }

  public JobService createClient() {
    if (urls == null) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, "--coordinator URL is required");
    }
    List<String> coordinatorUrls = List.of(urls.split(",", -1));
    TransportSecurity credentials = security.getClientSecurity();
    Secret token = credentials.secret();
    if (token == null) {
      LocalCredentials local = LocalCredentials.findCredentials(coordinatorUrls.getFirst());
      if (local != null) {
        return new LinealClient(local.urls(), local.token(), credentials.tls(), retryTimeout);
      }
    }
    return new LinealClient(
        coordinatorUrls,
        token == null ? null : token.revealText(),
        credentials.tls(),
        retryTimeout);
  }
}
