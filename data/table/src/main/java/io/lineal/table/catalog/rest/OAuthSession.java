package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.table.catalog.rest.RestClient.UnusableTokenException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.apache.iceberg.rest.RESTUtil;

/** The access token of OAuth2's client credentials grant (RFC 6749, section 4.4). */
final class OAuthSession {
  static final String CREDENTIAL_VARIABLE = "LINEAL_CATALOG_CREDENTIAL";
  static final String SERVER_VARIABLE = "LINEAL_CATALOG_OAUTH2_SERVER_URI";

  private static final long DEFAULT_LIFETIME_SECONDS = 3600;

  private final String serverUrl;
  private final byte[] form;
  private final RenewedValue<String> token;

  /** {@code credential} is CLIENT_ID:SECRET, or only the secret. */
  OAuthSession(String serverUrl, String credential, String scope, LongSupplier nanoClock) {
    this.serverUrl = serverUrl;
    String[] parts = credential.split(":", 2);
    Map<String, String> fields =
        new TreeMap<>(
            Map.of(
                "grant_type",
                "client_credentials",
                "scope",
                scope,
                "client_secret",
                parts[parts.length - 1]));
    if (parts.length == 2) {
      fields.put("client_id", parts[0]);
    }
    form = RESTUtil.encodeFormData(fields).getBytes(StandardCharsets.UTF_8);
    token = new RenewedValue<>(this::requestToken, nanoClock);
  }

  String getToken() {
    return token.getValue();
  }

  void discardToken(String refusedToken) {
    token.discardValue(refusedToken::equals);
  }

  /** No message has more of the reply than its error code, because it may repeat the secret. */
  private RenewedValue.Lease<String> requestToken() {
    if (!serverUrl.matches("(?i)https?://.*")) {
      throw new UnusableTokenException(SERVER_VARIABLE + " must be an http or https URL");
    }
    Response response =
        RestClient.repeatRequest(
            () ->
                RestClient.exchangeBytes(
                    "POST",
                    serverUrl,
                    form,
                    Map.of("Content-Type", "application/x-www-form-urlencoded"),
                    RestClient.TIMEOUT));
    String accessToken = response.findText("/access_token");
    if (response.isSuccess() && accessToken != null) {
      return new RenewedValue.Lease<>(
          accessToken.strip(),
          Duration.ofSeconds(
              response.parseBody().path("expires_in").asLong(DEFAULT_LIFETIME_SECONDS)));
    }
    String error = Objects.toString(response.findText("/error"), "");
    String message =
        "The OAuth2 server %s returned HTTP %d without a token%s"
            .formatted(
                serverUrl,
                response.status(),
                error.matches("(invalid|unauthorized|unsupported)_[a-z_]{1,12}")
                    ? " (" + error + ")"
                    : "");
    throw response.isRejection()
        ? new UnusableTokenException(
            "%s; check %s, %s and LINEAL_CATALOG_SCOPE"
                .formatted(message, CREDENTIAL_VARIABLE, SERVER_VARIABLE))
        : new LinealException(ErrorCode.STORE_UNAVAILABLE, message);
  }
}
