package io.lineal.cli.launch;

import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Credentials come from files or the environment, because other users can read a command line. */
public final class SecurityOptions {
  public static final String TOKEN_VARIABLE = "LINEAL_TOKEN";
  public static final String WORKER_SECRET_VARIABLE = "LINEAL_WORKER_SECRET";

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The clients' credential; else $LINEAL_TOKEN.")
  @Nullable Path tokenFile;

  @Option(
      names = "--worker-secret-file",
      paramLabel = "FILE",
      description = "The credential of coordinators and workers; else $LINEAL_WORKER_SECRET.")
  @Nullable Path workerSecretFile;

  @Option(
      names = "--tls-key-store",
      paramLabel = "FILE",
      description = "A PKCS12 file that enables TLS; its password is $LINEAL_TLS_PASSWORD.")
  @Nullable Path keyStoreFile;

  public @Nullable Secret findToken() {
    return findSecret(tokenFile, TOKEN_VARIABLE);
  }

  /**
   * Returns the credentials of a control or shuffle port on {@code bindAddress}. Other machines
   * could not find a generated secret, so a port beyond loopback gets none, and refuses to start.
   */
  public TransportSecurity getWorkerSecurity(InetSocketAddress bindAddress) {
    Secret secret = findSecret(workerSecretFile, WORKER_SECRET_VARIABLE);
    if (secret == null
        && !bindAddress.isUnresolved()
        && bindAddress.getAddress().isLoopbackAddress()) {
      secret = UserSecrets.readOrGenerateSecret(WORKER_SECRET_VARIABLE);
    }
    return new TransportSecurity(secret, loadTlsContext());
  }

  public Secret getOrGenerateToken() {
    return Objects.requireNonNullElseGet(findToken(), Secret::generateRandom);
  }

  public Secret getOrGenerateWorkerSecret() {
    return Objects.requireNonNullElseGet(
        findSecret(workerSecretFile, WORKER_SECRET_VARIABLE), Secret::generateRandom);
  }

  /** Returns the arguments that enable the same TLS configuration in a child process. */
  public List<String> getTlsArguments() {
    return keyStoreFile == null
        ? List.of()
        : List.of("--tls-key-store=" + keyStoreFile.toAbsolutePath());
  }

  public @Nullable SSLContext loadTlsContext() {
    return keyStoreFile == null
        ? null
        : TransportSecurity.loadTlsContext(
            keyStoreFile, System.getenv().getOrDefault("LINEAL_TLS_PASSWORD", "").toCharArray());
  }

  private static @Nullable Secret findSecret(@Nullable Path file, String variable) {
    if (file != null) {
      return Secret.readFile(file);
    }
    String text = System.getenv(variable);
    return text == null ? null : new Secret(text);
  }
}
