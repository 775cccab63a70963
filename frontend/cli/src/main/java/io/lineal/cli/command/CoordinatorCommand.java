package io.lineal.cli.command;

import io.lineal.cli.launch.ChildProcesses;
import io.lineal.cli.launch.ClusterSupervisor;
import io.lineal.cli.launch.LocalCredentials;
import io.lineal.cli.launch.SampleJobs;
import io.lineal.cli.launch.SecurityOptions;
import io.lineal.cli.launch.UserSecrets;
import io.lineal.cli.option.Converters;
import io.lineal.cli.option.NamedTokenOptions;
import io.lineal.cli.option.PoolOptions;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.Logging;
import io.lineal.connect.rpc.ConnectServer;
import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.TableDefinitions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = "Runs a coordinator. Of those that share a state directory, one leads.")
@SuppressWarnings("NullAway.Init")
public final class CoordinatorCommand implements Callable<Integer> {
  @Option(
      names = "--state",
      paramLabel = "DIR",
      required = true,
      description = "The job log, checkpoints and history; local or s3://.")
  String state;

  @Option(
      names = "--checkpoint-directory",
      paramLabel = "DIR",
      description = "Checkpoints and query results; by default in the state directory.")
  @Nullable String checkpointDirectory;

  @Option(
      names = "--http-address",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7400",
      description = "The API and web UI.")
  InetSocketAddress httpAddress;

  @Option(
      names = "--control-address",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7401",
      description = "Where workers connect. Beyond loopback it needs a worker secret.")
  InetSocketAddress controlAddress;

  @Option(
      names = "--connect-address",
      paramLabel = "HOST:PORT",
      arity = "0..1",
      fallbackValue = "127.0.0.1:15002",
      description = "Serves Spark Connect; without a value, on ${FALLBACK-VALUE}.")
  @Nullable InetSocketAddress connectAddress;

  @Option(names = ClusterSupervisor.CONNECT_WAREHOUSE_OPTION, hidden = true)
  @Nullable String connectWarehouse;

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description = "The name by which other machines reach this process.")
  @Nullable String advertisedHost;

  @Option(
      names = "--warehouse",
      paramLabel = "DIR",
      description = "The warehouse of jobs that name none.")
  @Nullable String warehouse;

  @Option(
      names = "--history-retention",
      paramLabel = "DURATION",
      defaultValue = "30d",
      converter = Converters.Age.class,
      description = "How long finished jobs stay listed.")
  Duration historyRetention;

  @Option(names = ChildProcesses.SUPERVISED_OPTION, fallbackValue = "true", hidden = true)
  boolean supervised;

  @Option(names = ChildProcesses.WARM_UP_OPTION, hidden = true)
  @Nullable Path warmUpDirectory;

  @Option(
      names = "--planning-slots",
      paramLabel = "N",
      defaultValue = "1",
      description = "The least slot count for which jobs are planned, if workers start on demand.")
  int planningSlotCount;

  @Mixin PoolOptions pools;
  @Mixin NamedTokenOptions namedTokens;
  @Mixin SecurityOptions security;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (warmUpDirectory != null) {
      SampleJobs.runSampleJobs(warmUpDirectory);
    }
    Logging.configureLogging(Level.INFO);
    InetSocketAddress http = Addresses.resolveAddress(httpAddress);
    InetSocketAddress control = Addresses.resolveAddress(controlAddress);
    Secret givenToken = security.findToken();
    Secret token =
        givenToken != null
            ? givenToken
            : UserSecrets.readOrGenerateSecret(SecurityOptions.TOKEN_VARIABLE);
    CoordinatorConfig config =
        new CoordinatorConfig(
            Uris.normalizeUri(state),
            checkpointDirectory == null ? null : Uris.normalizeUri(checkpointDirectory),
            control,
            security.getWorkerSecurity(control),
            new CoordinatorConfig.Http(
                http,
                advertisedHost != null ? advertisedHost : getDefaultHost(http),
                new TransportSecurity(token, security.loadTlsContext()),
                namedTokens.findFile(),
                url -> {
                  if (givenToken == null) {
                    publishToken(url, http, token);
                  }
                }),
            warehouse == null ? null : TableDefinitions.normalizeWarehouse(warehouse),
            planningSlotCount,
            historyRetention,
            false,
            pools.parsePools());
    createStateDirectory(config.stateUri());
    if (supervised) {
      ChildProcesses.exitWithParent(() -> {});
    }
    Stores store = Stores.create();
    RestoreMarkers.checkListing(store.listDirectory(config.stateUri()));
    // A signal needs no handler: all state is in the store, and a standby takes over.
    try (Coordinator coordinator = Coordinator.start(config, store);
        ConnectServer _ = startConnectServer(coordinator, config)) {
      coordinator.awaitTermination();
    }
    return ExitCodes.FAILED;
  }

  private @Nullable ConnectServer startConnectServer(
      Coordinator coordinator, CoordinatorConfig config) {
    return connectAddress == null
        ? null
        : new ConnectServer(
            coordinator,
            config.stateUri(),
            Addresses.resolveAddress(connectAddress),
            Objects.requireNonNull(config.http()).clientSecurity(),
            connectWarehouse == null ? config.defaultWarehouse() : connectWarehouse);
  }

  private static void createStateDirectory(String stateUri) {
    try {
      if (Uris.isLocal(stateUri)) {
        new VolumeGuard(Stores.create())
            .checkStateDirectory(stateUri, new StateLayout(stateUri).getLogDirectory());
        Directories.createPrivateDirectory(Uris.convertToPath(stateUri));
      }
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Cannot create --state %s: %s".formatted(stateUri, e), e);
    }
  }

  /** Lets this user's commands find the generated token by the URL, until this process exits. */
  private static void publishToken(String url, InetSocketAddress bindAddress, Secret token) {
    Set<String> urls = new HashSet<>(Set.of(url));
    if (bindAddress.getAddress().isAnyLocalAddress()) {
      urls.add(url.replaceFirst("//.*:", "//127.0.0.1:"));
    }
    try {
      new LocalCredentials(List.copyOf(urls), token.revealText()).saveCredentials();
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Cannot save the token of %s: %s".formatted(url, e), e);
    }
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> urls.forEach(LocalCredentials::deleteCredentials)));
    System.getLogger(CoordinatorCommand.class.getName())
        .log(
            System.Logger.Level.INFO,
            "The client token of %s is in %s"
                .formatted(url, UserSecrets.getFile(SecurityOptions.TOKEN_VARIABLE)));
  }

  private static String getDefaultHost(InetSocketAddress address) throws IOException {
    return !address.isUnresolved() && address.getAddress().isAnyLocalAddress()
        ? InetAddress.getLocalHost().getHostName()
        : address.getHostString();
  }
}
