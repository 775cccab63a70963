package io.lineal.cli.launch;

import com.google.common.base.Suppliers;
import io.lineal.cli.process.Termination;
import io.lineal.client.ClusterStatus;
import io.lineal.client.LinealClient;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Secret;
import io.lineal.table.catalog.TableDefinitions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Runs the coordinators and workers of a local cluster, and restarts each one that exits. */
public final class ClusterSupervisor {
  public static final String CONNECT_WAREHOUSE_OPTION = "--connect-warehouse";
  private static final int DEFAULT_CONNECT_PORT = 15002;

  /**
   * The shape and credentials of a cluster.
   *
   * @param stateUri holds its job log and checkpoints
   * @param connectPort null selects the default port, or else any
   */
  public record Config(
      Path directory,
      String stateUri,
      @Nullable String warehouse,
      @Nullable Integer connectPort,
      int coordinatorCount,
      List<String> coordinatorArguments,
      WorkerSpecification workers,
      Duration restartDelay,
      boolean warmUp,
      Secret token,
      Secret workerSecret,
      List<String> tlsArguments,
      @Nullable SSLContext tls) {}

  private final Config config;
  private final Map<String, SupervisedProcess> coordinatorsByUrl = new LinkedHashMap<>();
  private final Map<String, Integer> connectPortsByUrl = new LinkedHashMap<>();
  private final List<SupervisedProcess> workers = new ArrayList<>();
  private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();

  public ClusterSupervisor(Config config) {
    this.config = config;
  }

  /** Runs the cluster until SIGTERM. */
  @SuppressWarnings("try") // startLock is released before the block ends.
  public void runCluster() throws IOException {
    LocalCluster cluster = new LocalCluster(config.directory());
    try (FileChannel startLock = cluster.lockStart();
        FileChannel lock =
            FileChannel.open(
                config.directory().resolve("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        PortReservations ports = new PortReservations()) {
      if (lock.tryLock() == null) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT, "A cluster already runs in " + config.directory());
      }
      Termination.addSignalAction(() -> stopRequest.complete(null));
      ConnectRelay relay = bindRelay(ports);
      createProcesses(cluster, ports);
      relay.startRelaying(createLeaderLookup());
      new LocalCredentials(List.copyOf(coordinatorsByUrl.keySet()), config.token().revealText())
          .saveCredentials();
      List<SupervisedProcess> processes =
          Stream.concat(coordinatorsByUrl.values().stream(), workers.stream()).toList();
      synchronized (this) {
        for (SupervisedProcess process : processes) {
          process.startSupervising(
              getWarmUpArguments(), config.restartDelay(), () -> saveState(cluster, relay));
        }
        saveState(cluster, relay);
      }
      startLock.close();
      stopRequest.join();
      relay.close();
      processes.stream()
          .map(SupervisedProcess::killProcess)
          .toList()
          .forEach(CompletableFuture::join);
      coordinatorsByUrl.keySet().forEach(LocalCredentials::deleteCredentials);
    }
  }

  /**
   * A replacement gets no warm-up, because a job may be waiting for it. Nor do workers that share
   * cores, whose warm-ups would take minutes in all.
   */
  private List<String> getWarmUpArguments() {
    return config.warmUp()
            && config.workers().workerCount() <= Runtime.getRuntime().availableProcessors()
        ? List.of(ChildProcesses.WARM_UP_OPTION + "=" + config.directory())
        : List.of();
  }

  private void createProcesses(LocalCluster cluster, PortReservations ports) throws IOException {
    Secret workerSecret = config.workerSecret();
    List<String> workerArguments = new ArrayList<>(config.tlsArguments());
    for (int index = 0; index < config.coordinatorCount(); index++) {
      String httpAddress = "127.0.0.1:" + ports.reservePort();
      String controlAddress = "127.0.0.1:" + ports.reservePort();
      int connectPort = ports.reservePort();
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "coordinator",
                  ChildProcesses.SUPERVISED_OPTION,
                  "--state=" + config.stateUri(),
                  "--http-address=" + httpAddress,
                  "--control-address=" + controlAddress,
                  "--connect-address=127.0.0.1:" + connectPort,
                  config.warehouse() != null
                      ? "--warehouse=" + config.warehouse()
                      : CONNECT_WAREHOUSE_OPTION
                          + "="
                          + TableDefinitions.normalizeWarehouse(
                              config.directory().resolve("warehouse").toString())));
      arguments.addAll(config.coordinatorArguments());
      arguments.addAll(config.tlsArguments());
      ProcessBuilder command =
          ChildProcesses.createCommand(
              List.of("-Xmx2g", "-XX:MaxNewSize=256m", "-XX:ParallelGCThreads=2"),
              arguments,
              cluster.getLogFile("coordinator-" + index));
      command.environment().put(SecurityOptions.TOKEN_VARIABLE, config.token().revealText());
      command.environment().put(SecurityOptions.WORKER_SECRET_VARIABLE, workerSecret.revealText());
      command.environment().remove("LINEAL_CONFIG");
      String url = (config.tlsArguments().isEmpty() ? "http://" : "https://") + httpAddress;
      connectPortsByUrl.put(url, connectPort);
      coordinatorsByUrl.put(url, new SupervisedProcess(command, null));
      workerArguments.add("--coordinator-address=" + controlAddress);
    }
    for (int index = 0; index < config.workers().workerCount(); index++) {
      String name = "worker-" + index;
      workers.add(
          ChildProcesses.createWorker(
              config.workers(),
              workerArguments,
              workerSecret,
              config.directory().resolve(name),
              cluster.getLogFile(name)));
    }
  }

  private synchronized void saveState(LocalCluster cluster, ConnectRelay relay) {
    cluster.saveState(
        new ClusterState(
            ClusterState.Member.describeProcess(
                ProcessHandle.current().pid(), config.directory().toString()),
            coordinatorsByUrl.entrySet().stream()
                .map(
                    entry ->
                        ClusterState.Member.describeProcess(
                            entry.getValue().getProcess().pid(), entry.getKey()))
                .toList(),
            workers.stream()
                .map(
                    worker ->
                        ClusterState.Member.describeProcess(
                            worker.getProcess().pid(), String.valueOf(worker.getDataDirectory())))
                .toList(),
            relay.getUrl()));
  }

  private ConnectRelay bindRelay(PortReservations ports) throws IOException {
    Integer port = config.connectPort();
    ConnectRelay relay =
        port == null ? ConnectRelay.tryBind(DEFAULT_CONNECT_PORT) : ConnectRelay.bindPort(port);
    while (relay == null) {
      relay = ConnectRelay.tryBind(ports.reservePort());
    }
    return relay;
  }

  /** The client makes a coordinator prove its token, so the lookup names no other process. */
  private Supplier<Optional<Integer>> createLeaderLookup() {
    Supplier<LinealClient> client =
        Suppliers.memoize(
            () ->
                LinealClient.createWithTokenSupplier(
                    List.copyOf(connectPortsByUrl.keySet()),
                    config.token()::revealText,
                    config.tls(),
                    Duration.ZERO));
    return () -> {
      try {
        return client.get().getClusterStatus().coordinators().stream()
            .filter(ClusterStatus.CoordinatorStatus::leader)
            .findFirst()
            .map(leader -> connectPortsByUrl.get(leader.url()));
      } catch (LinealException _) {
        return Optional.empty();
      }
    };
  }
}
