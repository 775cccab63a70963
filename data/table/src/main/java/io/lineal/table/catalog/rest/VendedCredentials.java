package io.lineal.table.catalog.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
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
public final class VendedCredentials implements DelegatedAccess.Source {
  static final String DELEGATION = "vended-credentials";

  /** With {@link TableScan#CATALOG_URL}, the option by which a scan tells a worker where to ask. */
  private static final String DATA_OPTION = "catalog_data_location";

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

  /** Registers the tables of a job that another process has planned. It sends no request. */
  public static void registerPlan(JobPlan plan) {
    for (TableScan scan : PlanScans.listScans(plan)) {
      registerTable(
          scan.options().get(TableScan.CATALOG_URL),
          scan.getTableLocation(),
          scan.options().get(DATA_OPTION));
    }
    for (StagePlan stage : plan.stages()) {
      if (stage.output() instanceof StageOutput.TableWrite(TableTarget target)) {
        registerTarget(target);
      }
    }
  }

  public static boolean isUsedBy(String catalogUrl) {
    return RestClient.AUTHENTICATOR.usesVendedCredentials(catalogUrl);
  }

  public static void registerTarget(TableTarget target) {
    registerTable(target.catalogUrl(), target.location(), target.dataLocation());
  }

  static void registerTable(String tableUrl, TableMetadata table) {
    registerTable(
        tableUrl, table.location(), table.properties().get(TableProperties.WRITE_DATA_LOCATION));
  }

  private static void registerTable(
      @Nullable String tableUrl, String location, @Nullable String dataLocation) {
    if (tableUrl == null || !isUsedBy(tableUrl) || !acceptsCredentials(location)) {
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

  private static boolean acceptsCredentials(String location) {
    return Uris.hasCapability(location, StoreCapability.DELEGATED_CREDENTIALS);
  }

  /**
   * Returns {@code options} with those that {@link #registerPlan} needs for a scan of the table.
   */
  public static Map<String, String> addScanOptions(
      Map<String, String> options, TableMetadata table) {
    if (!acceptsCredentials(table.location())
        || !(DelegatedAccess.findSource(Uris.normalizeUri(table.location()))
            instanceof VendedCredentials source)) {
      return options;
    }
    Map<String, String> result = new TreeMap<>(options);
    result.put(TableScan.CATALOG_URL, source.tableUrl);
    result.put(DATA_OPTION, table.property(TableProperties.WRITE_DATA_LOCATION, table.location()));
    return result;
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
        new RestCatalog(tableUrl)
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
