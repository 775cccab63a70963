package io.lineal.coordinator.common;

import io.lineal.client.Pool;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Uris;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a coordinator.
 *
 * @param stateUri the store directory for the job log and history, shared by all coordinators of a
 *     cluster
 * @param checkpointUri the store directory for checkpoints and results; null selects {@code
 *     stateUri}
 * @param controlAddress where workers connect; port 0 picks a free port
 * @param workerSecurity the credentials of the control port
 * @param http null serves no HTTP
 * @param defaultWarehouse for requests that name no warehouse
 * @param minimumSlotCount the least slot count for which jobs are planned, because workers may
 *     still be starting at submit
 * @param standalone whether this is the only coordinator of its state directory, which it then
 *     removes on close
 */
public record CoordinatorConfig(
    String stateUri,
    @Nullable String checkpointUri,
    InetSocketAddress controlAddress,
    TransportSecurity workerSecurity,
    @Nullable Http http,
    @Nullable String defaultWarehouse,
    int minimumSlotCount,
    Duration historyRetention,
    boolean standalone,
    List<Pool> pools) {
  /** The parent of the state directories of standalone runs, relative to their root. */
  public static final String RUN_DIRECTORY = "_lineal/runs/";

  /** Defines no pool beside the default one. */
  public CoordinatorConfig(
      String stateUri,
      @Nullable String checkpointUri,
      InetSocketAddress controlAddress,
      TransportSecurity workerSecurity,
      @Nullable Http http,
      @Nullable String defaultWarehouse,
      int minimumSlotCount,
      Duration historyRetention,
      boolean standalone) {
    this(
        stateUri,
        checkpointUri,
        controlAddress,
        workerSecurity,
        http,
        defaultWarehouse,
        minimumSlotCount,
        historyRetention,
        standalone,
        List.of());
  }

  /**
   * The HTTP port.
   *
   * @param advertisedHost the host name in this coordinator's URL
   * @param clientSecurity the bearer token, which must differ from the worker secret, and TLS
   * @param bindListener receives the URL once the port is bound, before any request is served
   */
  public record Http(
      InetSocketAddress address,
      String advertisedHost,
      TransportSecurity clientSecurity,
      @Nullable Path namedTokensFile,
      Consumer<String> bindListener) {
    /** Has no named tokens. */
    public Http(
        InetSocketAddress address,
        String advertisedHost,
        TransportSecurity clientSecurity,
        Consumer<String> bindListener) {
      this(address, advertisedHost, clientSecurity, null, bindListener);
    }

    public Http {
      if (clientSecurity.secret() == null) {
        throw new LinealException(ErrorCode.INVALID_ARGUMENT, "The HTTP port needs a client token");
      }
    }

    public Secret getToken() {
      return Objects.requireNonNull(clientSecurity.secret());
    }
  }

  public CoordinatorConfig {
    Secret token = http == null ? null : http.clientSecurity().secret();
    Secret workerSecret = workerSecurity.secret();
    if (token != null && workerSecret != null && token.matchesText(workerSecret.revealText())) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The client token must differ from the worker secret, or any client could act as a worker");
    }
  }

  /**
   * Returns the configuration of one run, with a state directory of its own below {@code rootUri}.
   * The root may be temporary, so it is not the default warehouse.
   */
  public static CoordinatorConfig createStandalone(
      String rootUri, TransportSecurity workerSecurity, int slotCount) {
    return new CoordinatorConfig(
        Uris.resolveUri(rootUri, RUN_DIRECTORY + UUID.randomUUID()),
        null,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        workerSecurity,
        null,
        null,
        slotCount,
        Duration.ZERO,
        true);
  }
}
