package io.lineal.table.catalog.rest;

import io.lineal.storage.Uris;
import io.lineal.storage.s3.RequestSigner;
import io.lineal.table.catalog.rest.RestClient.UnusableTokenException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of the REST catalog in the environment. A job chooses its URLs, so they go only
 * to the catalog that the operator named.
 */
final class CatalogAuthenticator {
  private static final String URL_VARIABLE = "LINEAL_CATALOG_URL";
  private static final String TOKEN_VARIABLE = "LINEAL_CATALOG_TOKEN";
  private static final String TOKEN_FILE_VARIABLE = "LINEAL_CATALOG_TOKEN_FILE";
  private static final String SIGNING_NAME_VARIABLE = "LINEAL_CATALOG_SIGNING_NAME";
  private static final String DELEGATION_VARIABLE = "LINEAL_CATALOG_ACCESS_DELEGATION";

  private final Map<String, String> environment = new HashMap<>();
  private final @Nullable OAuthSession session;

  /** Created on first use, because loading the AWS SDK is slow. */
  private @Nullable RequestSigner signer;

  CatalogAuthenticator(Map<String, String> variables) {
    environment.putAll(variables);
    environment.values().removeIf(String::isBlank);
    String credential = environment.get(OAuthSession.CREDENTIAL_VARIABLE);
    session =
        credential == null || !environment.containsKey(URL_VARIABLE)
            ? null
            : new OAuthSession(
                environment.getOrDefault(
                    OAuthSession.SERVER_VARIABLE,
                    Uris.resolveUri(environment.get(URL_VARIABLE), "v1/oauth/tokens")),
                credential.strip(),
                environment.getOrDefault("LINEAL_CATALOG_SCOPE", "catalog"),
                System::nanoTime);
  }

  private boolean isTrusted(String url) {
    String trustedUrl = environment.get(URL_VARIABLE);
    return trustedUrl != null && url.startsWith(Uris.resolveUri(trustedUrl, "v1/"));
  }

  boolean renewsToken(String url) {
    return session != null && isTrusted(url);
  }

  boolean usesVendedCredentials(String url) {
    return environment.containsKey(DELEGATION_VARIABLE) && isTrusted(url);
  }

  @Nullable String findToken(String url) {
    if (!isTrusted(url)) {
      return null;
    }
    String delegation = environment.getOrDefault(DELEGATION_VARIABLE, VendedCredentials.DELEGATION);
    if (!delegation.equals(VendedCredentials.DELEGATION)) {
      throw new UnusableTokenException(
          "%s is '%s'; expected %s"
              .formatted(DELEGATION_VARIABLE, delegation, VendedCredentials.DELEGATION));
    }
    String file = environment.get(TOKEN_FILE_VARIABLE);
    String token =
        (session != null
                ? session.getToken()
                : file != null ? readTokenFile(file) : environment.getOrDefault(TOKEN_VARIABLE, ""))
            .strip();
    // The HTTP client's own error would quote the token.
    if (!token.chars().allMatch(character -> character >= ' ' && character < 127)) {
      throw new UnusableTokenException(
          "The token in %s must be one line of printable ASCII characters"
              .formatted(
                  session != null
                      ? "the OAuth2 reply"
                      : Objects.requireNonNullElse(file, TOKEN_VARIABLE)));
    }
    return token.isEmpty() ? null : token;
  }

  void discardToken(String refusedToken) {
    if (session != null) {
      session.discardToken(refusedToken);
    }
  }

  /** Returns {@code headers} with the token and the signature. */
  Map<String, String> addCredentials(
      String method,
      String url,
      byte @Nullable [] body,
      Map<String, String> headers,
      @Nullable String token) {
    String service = isTrusted(url) ? environment.get(SIGNING_NAME_VARIABLE) : null;
    Map<String, String> result = new HashMap<>(headers);
    if (token != null) {
      // Iceberg's client moves the token to this header, because the signature takes its own.
      result.put(service == null ? "Authorization" : "Original-Authorization", "Bearer " + token);
    }
    return service == null
        ? result
        : getSigner(service).signRequest(method, url, result, body == null ? new byte[0] : body);
  }

  String describeRemedy() {
    if (session != null) {
      return "; check the privileges of "
          + OAuthSession.CREDENTIAL_VARIABLE
          + " and LINEAL_CATALOG_SCOPE";
    }
    return environment.containsKey(SIGNING_NAME_VARIABLE)
        ? "; check %s, %s, the region and the AWS credentials"
            .formatted(URL_VARIABLE, SIGNING_NAME_VARIABLE)
        : "; set %s and %s, or renew the token in %s"
            .formatted(URL_VARIABLE, TOKEN_VARIABLE, TOKEN_FILE_VARIABLE);
  }

  private synchronized RequestSigner getSigner(String service) {
    if (signer == null) {
      signer =
          new RequestSigner(environment, service, environment.get("LINEAL_CATALOG_SIGNING_REGION"));
    }
    return signer;
  }

  /** The file is read for each request, so a new token applies without a restart. */
  private static String readTokenFile(String file) {
    try {
      return Files.readString(Path.of(file));
    } catch (IOException e) {
      throw new UnusableTokenException("Cannot read %s: %s".formatted(TOKEN_FILE_VARIABLE, e));
    }
  }
}
