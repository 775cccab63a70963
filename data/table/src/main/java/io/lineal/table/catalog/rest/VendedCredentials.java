package io.lineal.table.catalog.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.storage.DelegatedAccess;
import io.lineal.storage.DelegatedAccess.Credentials;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** The S3 credentials that a REST catalog gives this process for one table. */
final class VendedCredentials implements DelegatedAccess.Source {
  static final String DELEGATION = "vended-credentials";

  /** For credentials that state no expiry. A refusal by the store also renews them. */
  private static final Duration DEFAULT_LIFETIME = Duration.ofMinutes(15);

  private final String tableUrl;
  private final String location;
  private final RenewedValue<NavigableMap<String, Credentials>> credentialsByPrefix;

  private VendedCredentials(String tableUrl, String location) {
    this.tableUrl = tableUrl;
    this.location = location;
    credentialsByPrefix = new RenewedValue<>(this::requestCredentials, System::nanoTime);
  }

  static boolean isUsedBy(String catalogUrl) {
    return RestClient.AUTHENTICATOR.usesVendedCredentials(catalogUrl);
  }

  static void registerTable(String tableUrl, TableMetadata table) {
    registerTable(
        tableUrl, table.location(), table.properties().get(TableProperties.WRITE_DATA_LOCATION));
  }

  static void registerTable(String tableUrl, String location, @Nullable String dataLocation) {
    if (!isUsedBy(tableUrl) || !acceptsCredentials(location)) {
      return;
    }
    String uri = Uris.normalizeUri(location);
    VendedCredentials source =
        DelegatedAccess.findSource(uri) instanceof VendedCredentials known
                && known.tableUrl.equals(tableUrl)
                && known.location.equals(uri)
            ? known
            : new VendedCredentials(tableUrl, uri);
    DelegatedAccess.setSource(uri, source);
    if (dataLocation != null && acceptsCredentials(dataLocation)) {
      DelegatedAccess.setSource(Uris.normalizeUri(dataLocation), source);
    }
  }

  static @Nullable String findTableUrl(String location) {
    return acceptsCredentials(location)
            && DelegatedAccess.findSource(Uris.normalizeUri(location))
                instanceof VendedCredentials source
        ? source.tableUrl
        : null;
  }

  private static boolean acceptsCredentials(String location) {
    return Uris.hasCapability(location, StoreCapability.DELEGATED_CREDENTIALS);
  }

  /** The longest prefix applies, and the reply's configuration has the empty one. */
  @Override
  public @Nullable Credentials findCredentials(String uri) {
    return credentialsByPrefix.getValue().descendingMap().entrySet().stream()
        .filter(entry -> uri.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  @Override
  public void discardCredentials(Credentials refused) {
    credentialsByPrefix.discardValue(current -> current.containsValue(refused));
  }

  private RenewedValue.Lease<NavigableMap<String, Credentials>> requestCredentials() {
    JsonNode reply =
        new RestTable(tableUrl)
            .requestAccess(location, Map.of("X-Iceberg-Access-Delegation", DELEGATION));
    Map<String, JsonNode> configsByPrefix = new HashMap<>(Map.of("", reply.path("config")));
    for (JsonNode entry : reply.path("storage-credentials")) {
      configsByPrefix.put(Uris.replaceAlias(entry.path("prefix").asText()), entry.path("config"));
    }
    NavigableMap<String, Credentials> credentials = new TreeMap<>();
    long nowMillis = System.currentTimeMillis();
    long expiryMillis = nowMillis + DEFAULT_LIFETIME.toMillis();
    for (Map.Entry<String, JsonNode> entry : configsByPrefix.entrySet()) {
      JsonNode config = entry.getValue();
      String keyId = config.path("s3.access-key-id").textValue();
      String secret = config.path("s3.secret-access-key").textValue();
      if (keyId != null && secret != null) {
        credentials.put(
            entry.getKey(),
            new Credentials(keyId, secret, config.path("s3.session-token").textValue()));
        expiryMillis =
            Math.min(
                expiryMillis, config.path("s3.session-token-expires-at-ms").asLong(expiryMillis));
      }
    }
    return new RenewedValue.Lease<>(credentials, Duration.ofMillis(expiryMillis - nowMillis));
  }
}
