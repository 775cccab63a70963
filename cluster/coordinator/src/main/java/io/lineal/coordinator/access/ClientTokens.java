package io.lineal.coordinator.access;

import com.google.common.base.Suppliers;
import io.lineal.client.TokenProof;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Secret;
import io.lineal.storage.Uris;
import io.lineal.table.location.TableLocations;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tokens of a coordinator's HTTP and Spark Connect ports. Thread-safe. */
public final class ClientTokens {
  public record Token(Secret secret, Caller caller) {}

  /** {@code processSecret} is the token that a client derives for this process alone. */
  private record Credential(Token token, TokenProof proof, Secret processSecret) {}

  /** The name of the token that the coordinator was given or has generated. */
  static final String DEFAULT_NAME = "default";

  private static final System.Logger LOG = System.getLogger(ClientTokens.class.getName());
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);
  private static final String SCHEME = "Bearer ";

  private final CoordinatorConfig config;
  private final String coordinatorId;
  private final @Nullable Path file;
  private final Token defaultToken;
  private final Supplier<List<Credential>> credentials;

  /** Fails if the file of named tokens is invalid. */
  public ClientTokens(CoordinatorConfig config, String coordinatorId) {
    CoordinatorConfig.Http http = Objects.requireNonNull(config.http());
    this.config = config;
    this.coordinatorId = coordinatorId;
    this.file = http.namedTokensFile();
    this.defaultToken =
        new Token(http.getToken(), new Caller(DEFAULT_NAME, Role.ADMIN, List.of(), Map.of()));
    var _ = readTokens();
    this.credentials = Suppliers.memoizeWithExpiration(this::loadCredentials, RELOAD_INTERVAL);
  }

  /** Returns the holder of the token in an Authorization header, or null if it has no valid one. */
  public @Nullable Caller findCaller(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return null;
    }
    String text = authorization.substring(SCHEME.length()).strip();
    return credentials.get().stream()
        .filter(
            credential ->
                credential.token().secret().matchesText(text)
                    || credential.processSecret().matchesText(text))
        .map(credential -> credential.token().caller())
        .findFirst()
        .orElse(null);
  }

  public Stream<TokenProof> streamProofs() {
    return credentials.get().stream().map(Credential::proof);
  }

  /** An invalid file may have been meant to revoke a token, so none of its former ones stays. */
  private List<Credential> loadCredentials() {
    List<Token> tokens = List.of(defaultToken);
    try {
      tokens = readTokens();
    } catch (LinealException e) {
      LOG.log(Level.ERROR, "Refusing all named tokens. " + e.getMessage());
    }
    return tokens.stream()
        .map(
            token -> {
              TokenProof proof = new TokenProof(token.secret().revealText());
              return new Credential(
                  token, proof, new Secret(proof.deriveProcessToken(coordinatorId)));
            })
        .toList();
  }

  private List<Token> readTokens() {
    List<Token> tokens = new ArrayList<>(List.of(defaultToken));
    if (file == null) {
      return tokens;
    }
    Set<String> secrets = new HashSet<>(Set.of(defaultToken.secret().revealText()));
    Stream.ofNullable(config.workerSecurity().secret())
        .forEach(secret -> secrets.add(secret.revealText()));
    for (Token token : TokenFile.readTokens(file)) {
      if (!secrets.add(token.secret().revealText())) {
        throw TokenFile.createError(
            file,
            "token '%s' must differ from the other tokens and from the worker secret"
                .formatted(token.caller().name()));
      }
      checkStateExcluded(file, token.caller());
      tokens.add(token);
    }
    return tokens;
  }

  /** The state has the results of all jobs, and whoever writes it can start any job. */
  private void checkStateExcluded(Path tokenFile, Caller caller) {
    List<String> stateUris =
        Stream.of(config.stateUri(), config.checkpointUri())
            .filter(Objects::nonNull)
            .map(TableLocations::resolveLinks)
            .toList();
    for (String location :
        Stream.concat(Stream.ofNullable(config.defaultWarehouse()), caller.locations().stream())
            .toList()) {
      String prefix = Uris.resolveUri(TableLocations.resolveLinks(location), "");
      if (caller.role() != Role.ADMIN
          && stateUris.stream().anyMatch(uri -> (uri + "/").startsWith(prefix))) {
        throw TokenFile.createError(
            tokenFile,
            "token '%s' may use %s, which contains the state or the checkpoints; keep those elsewhere"
                .formatted(caller.name(), location));
      }
    }
  }
}
