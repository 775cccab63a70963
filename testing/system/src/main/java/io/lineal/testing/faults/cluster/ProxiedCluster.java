package io.lineal.testing.faults.cluster;

import io.lineal.cli.launch.ChildProcesses;
import io.lineal.cli.launch.SecurityOptions;
import io.lineal.client.ClusterStatus;
import io.lineal.client.JobService;
import io.lineal.client.LinealClient;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.TcpProxy;
import io.lineal.rpc.Secret;
import io.lineal.storage.file.LockedDirectory;
import io.lineal.testing.faults.cluster.ClusterProcess.Link;
import io.lineal.testing.faults.history.FaultKind;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Coordinator and worker processes whose connections pass through proxies. Each process listens on
 * its own loopback address, and advertises another one, where a proxy listens on the same port.
 */
public final class ProxiedCluster implements AutoCloseable {
  private static final int SERVICE_PORT = 7600;
  private static final int CONTROL_PORT = 7601;
  private static final int COORDINATOR_COUNT = 2;
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(2);

  private final String subnet =
      "127.%d.%d."
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));
  private final String token = Secret.generateRandom().revealText();
  private final String workerSecret = Secret.generateRandom().revealText();
  private final List<ClusterProcess> coordinators = new ArrayList<>();
  private final List<ClusterProcess> workers = new ArrayList<>();
  private final List<String> urls = new ArrayList<>();
  private final List<InetSocketAddress> controlAddresses = new ArrayList<>();
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final Path directory;
  private final @Nullable MinioServer minio;
  private int hostCount;

  /** With a null {@code minio}, {@code stateUri} is on the file store. */
  public ProxiedCluster(
      Path directory,
      String stateUri,
      @Nullable MinioServer minio,
      int workerCount,
      String workerHeap,
      String... workerJvmOptions)
      throws IOException {
    this.directory = directory;
    this.minio = minio;
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      addCoordinator("coordinator-" + index, stateUri);
    }
    for (int index = 0; index < workerCount; index++) {
      addWorker("worker-" + index, "-Xmx" + workerHeap + " " + String.join(" ", workerJvmOptions));
    }
    // A paused process does not notice that its parent has exited.
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> getNodes().forEach(ClusterProcess::killProcess)));
    for (ClusterProcess node : getNodes()) {
      node.startIfStopped();
    }
  }

  public JobService createClient() {
    return new LinealClient(urls, token);
  }

  /** Delays each 64 KiB between a worker and MinIO. */
  public void setStoreDelay(Duration delay) {
    workers.forEach(
        worker -> worker.getProxies(Link.STORE).forEach(proxy -> proxy.setChunkDelay(delay)));
  }

  public List<String> listWorkerFiles() {
    return workers.stream()
        .flatMap(worker -> Disks.listFiles(worker.getDataDirectory()).stream())
        .filter(file -> !file.endsWith(LockedDirectory.LOCK_FILE))
        .map(Path::toString)
        .toList();
  }

  List<ClusterProcess> getWorkers() {
    return workers;
  }

  /** Runs in one thread at a time, so that two callers never wait for each other's nodes. */
  synchronized List<ClusterProcess> reserveAllNodes(List<ClusterProcess> nodes)
      throws InterruptedException {
    List<ClusterProcess> remaining = new ArrayList<>(nodes);
    for (remaining.removeIf(ClusterProcess::tryReserve);
        !remaining.isEmpty();
        remaining.removeIf(ClusterProcess::tryReserve)) {
      Thread.sleep(10);
    }
    return nodes;
  }

  List<ClusterProcess> getCoordinators() {
    return coordinators;
  }

  List<ClusterProcess> getNodes() {
    return Stream.concat(coordinators.stream(), workers.stream()).toList();
  }

  @Nullable MinioServer getMinio() {
    return minio;
  }

  /** Returns the leader, or no node during a failover. */
  List<ClusterProcess> findLeader() {
    return selectNodes(
        status ->
            status.coordinators().stream()
                .filter(ClusterStatus.CoordinatorStatus::leader)
                .map(ClusterStatus.CoordinatorStatus::pid));
  }

  List<ClusterProcess> listRegisteredWorkers() {
    return selectNodes(status -> status.workers().stream().map(ClusterStatus.WorkerStatus::pid));
  }

  private List<ClusterProcess> selectNodes(Function<ClusterStatus, Stream<Long>> selector) {
    try {
      List<Long> processIds =
          selector
              .apply(new LinealClient(urls, token, null, Duration.ZERO).getClusterStatus())
              .toList();
      return getNodes().stream()
          .filter(node -> processIds.contains(node.getProcess().pid()))
          .toList();
    } catch (LinealException _) {
      return List.of();
    }
  }

  void waitForWorkers() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (listRegisteredWorkers().size() < workers.size()) {
      if (System.nanoTime() - startNanos > REGISTRATION_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "Not all workers registered within " + REGISTRATION_TIMEOUT);
      }
      Thread.sleep(100);
    }
  }

  /**
   * Breaks a tenth of the workers, rounded up, in each of these ways until the result is closed.
   */
  public AutoCloseable breakWorkers(List<FaultKind> kinds, HistoryFile history)
      throws IOException, InterruptedException {
    waitForWorkers();
    List<BrokenWorker> faults = new ArrayList<>();
    for (FaultKind kind : kinds) {
      for (int count = 0; count < Math.ceilDiv(workers.size(), 10); count++) {
        ClusterProcess worker = workers.get(faults.size());
        history.recordEvent(
            new HistoryEvent.Fault(
                history.getTimeMillis(), kind.name(), List.of(worker.getName())));
        faults.add(BrokenWorker.breakWorker(kind, worker));
      }
    }
    waitForWorkers();
    return () -> {
      for (BrokenWorker fault : faults) {
        fault.close();
      }
    };
  }

  /** Returns the names of the processes that are not running. */
  public List<String> listExitedNodes() {
    return getNodes().stream()
        .filter(node -> !node.getProcess().isAlive())
        .map(ClusterProcess::getName)
        .toList();
  }

  @Override
  public void close() throws IOException {
    getNodes().forEach(ClusterProcess::killProcess);
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }

  private void addCoordinator(String name, String stateUri) throws IOException {
    String host = allocateHost();
    ClusterProcess node =
        createNode(
            name,
            host,
            "-Xmx1g",
            "coordinator",
            "--state=" + stateUri,
            "--http-address=" + host + ":" + SERVICE_PORT,
            "--control-address=" + host + ":" + CONTROL_PORT);
    urls.add("http://" + node.getProxies(Link.INBOUND).getFirst().getAddress());
    controlAddresses.add(new InetSocketAddress(host, CONTROL_PORT));
    coordinators.add(node);
  }

  private void addWorker(String name, String jvmOptions) throws IOException {
    String host = allocateHost();
    ClusterProcess node =
        createNode(
            name,
            host,
            jvmOptions,
            "worker",
            "--cores=2",
            "--drain-timeout=5s",
            "--shuffle-address=" + host + ":" + SERVICE_PORT,
            "--data-directory=" + directory.resolve(name));
    for (int index = 0; index < coordinators.size(); index++) {
      TcpProxy proxy =
          addProxy(node, Link.CONTROL, new InetSocketAddress(host, 0), controlAddresses.get(index));
      coordinators.get(index).addProxy(Link.CONTROL, proxy);
      node.getCommand().command().add("--coordinator-address=" + proxy.getAddress());
    }
    workers.add(node);
  }

  private ClusterProcess createNode(
      String name, String host, String jvmOptions, String... arguments) throws IOException {
    ClusterProcess node = new ClusterProcess(name, directory);
    String advertisedHost = allocateHost();
    addProxy(
        node,
        Link.INBOUND,
        new InetSocketAddress(advertisedHost, SERVICE_PORT),
        new InetSocketAddress(host, SERVICE_PORT));
    List<String> command = node.getCommand().command();
    command.add(LinealCommand.HOME.resolve("bin/lineal").toAbsolutePath().toString());
    command.addAll(List.of(arguments));
    command.addAll(
        List.of(ChildProcesses.SUPERVISED_OPTION, "--advertised-host=" + advertisedHost));

    Map<String, String> environment = node.getCommand().environment();
    environment
        .keySet()
        .removeIf(
            key ->
                key.startsWith("AWS_")
                    || key.equals("LINEAL_S3_ENDPOINTS")
                    || key.equals("LINEAL_CONFIG"));
    environment.put(SecurityOptions.TOKEN_VARIABLE, token);
    environment.put(SecurityOptions.WORKER_SECRET_VARIABLE, workerSecret);
    environment.merge(
        "LINEAL_JAVA_OPTIONS",
        jvmOptions + " -XX:ActiveProcessorCount=2",
        (inherited, own) -> own + " " + inherited);
    if (minio != null) {
      URI endpoint = URI.create(minio.getEndpoint());
      TcpProxy proxy =
          addProxy(
              node,
              Link.STORE,
              new InetSocketAddress(host, 0),
              new InetSocketAddress(endpoint.getHost(), endpoint.getPort()));
      environment.putAll(minio.getEnvironment());
      environment.put("AWS_ENDPOINT_URL", "http://" + proxy.getAddress());
    }
    return node;
  }

  private TcpProxy addProxy(
      ClusterProcess node, Link link, InetSocketAddress address, InetSocketAddress target)
      throws IOException {
    TcpProxy proxy = new TcpProxy(address, target);
    node.addProxy(link, proxy);
    proxies.add(proxy);
    return proxy;
  }

  private String allocateHost() {
    return subnet + ++hostCount;
  }
}
