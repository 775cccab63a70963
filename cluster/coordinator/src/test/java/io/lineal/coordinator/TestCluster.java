package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.LinealClient;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.table.Volume;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Coordinators and workers in this process, connected by real sockets. */
final class TestCluster implements AutoCloseable {
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Writes 50 rows whose column {@code n} sums to 5,000, through a shuffle. */
  static final String WRITE_SQL =
      "INSERT OVERWRITE t SELECT id % 50 AS k, COUNT(*) AS n FROM range(5000) GROUP BY id % 50";

  final Path directory;
  final TransportSecurity workerSecurity;
  final TransportSecurity clientSecurity;
  Path namedTokensFile;
  private final List<Coordinator> coordinators = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();
  private final List<FaultyStore> stores = new ArrayList<>();

  TestCluster(Path directory) {
    this(directory, null);
  }

  TestCluster(Path directory, SSLContext tls) {
    this.directory = directory;
    this.workerSecurity = new TransportSecurity(Secret.generateRandom(), tls);
    this.clientSecurity = new TransportSecurity(Secret.generateRandom(), tls);
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos)
          .as("Timeout until " + description)
          .isLessThan(TIMEOUT.toNanos());
      Thread.sleep(10);
    }
  }

  static JobRequest createRequest(String sql) {
    return new JobRequest(sql, Map.of(), null)
        .withSettings(Map.of("shuffle.partitions", "4", "scan.tasks", "4"));
  }

  static JobStatus runJob(JobService service, String sql) {
    return service.waitForJob(service.submitJob(createRequest(sql)).jobId(), TIMEOUT);
  }

  static List<List<Object>> queryRows(JobService service, String sql) {
    JobStatus status = runJob(service, sql);
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    List<List<Object>> rows = new ArrayList<>();
    service.readResult(status.jobId(), 0, rows::add);
    return rows;
  }

  static void assertTableComplete(JobService service) {
    assertThat(queryRows(service, "SELECT COUNT(*), SUM(n) FROM t"))
        .containsExactly(List.of(50L, 5000L));
  }

  FaultyStore createStore() {
    stores.add(new FaultyStore(Stores.create()));
    return stores.getLast();
  }

  String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }

  /** Writes a data file as a worker of the job would, so that cleanup has something to delete. */
  void stageFile(String table, String jobId) {
    try (Stores store = Stores.create()) {
      store.putObject(
          getUri("warehouse/%s/data/lineal-%s/0.parquet".formatted(table, jobId)), List.of());
    }
  }

  /** Omits the identity files, which are permanent. */
  List<String> listFiles(String name) {
    try (Stores store = Stores.create()) {
      return store.listObjects(getUri(name)).stream()
          .map(Store.ObjectInfo::uri)
          .filter(uri -> !Volume.isMarker(Uris.getFileName(uri)))
          .toList();
    }
  }

  Coordinator startCoordinator(FaultyStore store) {
    return startWithCheckpointUri(store, null);
  }

  Coordinator startWithCheckpointUri(FaultyStore store, String checkpointUri) {
    return startWithState(store, "state", checkpointUri, ANY_PORT);
  }

  Coordinator startWithState(
      FaultyStore store, String stateName, String checkpointUri, InetSocketAddress controlAddress) {
    return startCoordinator(
        store,
        new CoordinatorConfig(
            getUri(stateName),
            checkpointUri,
            controlAddress,
            workerSecurity,
            new CoordinatorConfig.Http(
                ANY_PORT, "127.0.0.1", clientSecurity, namedTokensFile, _ -> {}),
            getUri("warehouse"),
            2,
            Duration.ofDays(1),
            false));
  }

  Coordinator startLeader(FaultyStore store) throws InterruptedException {
    Coordinator coordinator = startCoordinator(store);
    waitUntil("the coordinator leads", coordinator::isLeader);
    return coordinator;
  }

  Coordinator startStandalone(FaultyStore store) {
    String stateUri =
        CoordinatorConfig.createStandalone(getUri("warehouse"), workerSecurity, 2).stateUri();
    return startCoordinator(
        store,
        new CoordinatorConfig(
            stateUri,
            null,
            ANY_PORT,
            workerSecurity,
            null,
            getUri("warehouse"),
            2,
            Duration.ZERO,
            true));
  }

  Worker startWorker(FaultyStore store, Coordinator... targets) {
    return startWorker(store, 256 << 20, targets);
  }

  Worker startWorker(FaultyStore store, long memoryBytes, Coordinator... targets) {
    List<InetSocketAddress> addresses =
        Stream.of(targets).map(Coordinator::getControlAddress).toList();
    workers.add(
        Worker.startWorker(
            WorkerConfig.createLocal(
                addresses, directory.resolve("workers"), 2, memoryBytes, workerSecurity),
            store.asStore()));
    return workers.getLast();
  }

  LinealClient createClient(Coordinator... targets) {
    return new LinealClient(
        Stream.of(targets).map(Coordinator::getUrl).toList(),
        clientSecurity.secret().revealText(),
        clientSecurity.tls(),
        TIMEOUT);
  }

  @Override
  public void close() {
    stores.forEach(FaultyStore::releaseWrites);
    workers.forEach(Worker::close);
    coordinators.reversed().forEach(Coordinator::close);
  }

  private Coordinator startCoordinator(FaultyStore store, CoordinatorConfig config) {
    coordinators.add(new Coordinator(config, store.asStore(), new StoreMetrics()));
    return coordinators.getLast();
  }
}
