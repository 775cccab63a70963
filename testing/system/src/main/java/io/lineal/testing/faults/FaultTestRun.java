package io.lineal.testing.faults;

import io.lineal.cli.launch.SecurityOptions;
import io.lineal.client.JobService;
import io.lineal.client.LinealClient;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.fixtures.TcpProxy;
import io.lineal.rpc.Addresses;
import io.lineal.shuffle.format.SizeLimits;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.cluster.ClusterLogFaults;
import io.lineal.testing.faults.cluster.FaultInjector;
import io.lineal.testing.faults.cluster.LogFaults;
import io.lineal.testing.faults.cluster.ProxiedCluster;
import io.lineal.testing.faults.commit.CommitFaultInjector;
import io.lineal.testing.faults.commit.ForeignMaintenance;
import io.lineal.testing.faults.commit.LoadGate;
import io.lineal.testing.faults.commit.StandaloneLogFaults;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.ReferenceEngine;
import io.lineal.testing.faults.workload.WorkloadData;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sets up a cluster and a store, or connects to existing ones, and records one history. */
final class FaultTestRun {
  private static final String BUCKET = "fault-test";

  private final FaultTestCommand options;
  private final ReferenceEngine reference;
  private final HistoryFile history;
  private final LoadGate gate = new LoadGate();
  private final List<String> violations = new ArrayList<>();

  FaultTestRun(FaultTestCommand options, ReferenceEngine reference, HistoryFile history) {
    this.options = options;
    this.reference = reference;
    this.history = history;
  }

  /** Returns the violations that the history does not show. */
  List<String> runTest() throws Exception {
    if (options.coordinatorUrls != null) {
      runOnExistingCluster(options.coordinatorUrls);
    } else if (options.storeKind == FaultTestCommand.StoreKind.MINIO) {
      try (MinioServer minio =
          MinioServer.startServer(options.directory.resolve("minio"), BUCKET)) {
        runLocally("s3://" + BUCKET, minio);
      }
    } else {
      runLocally(Uris.convertToUri(options.directory.resolve("store")), null);
    }
    return violations;
  }

  private void runOnExistingCluster(List<String> urls) throws Exception {
    history.recordEvent(new HistoryEvent.ClusterStart(null));
    String rootUri =
        Uris.resolveUri(
            Uris.normalizeUri(Objects.requireNonNull(options.warehouse)),
            "fault-test-" + UUID.randomUUID());
    String checkpointUri =
        options.checkpointDirectory == null
            ? null
            : getCheckpointUri(Uris.normalizeUri(options.checkpointDirectory));
    try (Stores store = Stores.create();
        RestCatalogServer catalog = startCatalog(rootUri);
        TcpProxy catalogProxy = catalog == null ? null : exposeCatalog(catalog)) {
      FaultTestWarehouse warehouse =
          createWarehouse(
              rootUri, catalogProxy == null ? null : "http://" + catalogProxy.getAddress());
      Load load = createLoad(store, rootUri, warehouse, checkpointUri);
      String token = System.getenv(SecurityOptions.TOKEN_VARIABLE);
      load.generator()
          .runJobs(() -> createClient(new LinealClient(urls, token)), load.storeLister());
      load.generator().recordFinalState(load.storeLister());
    }
  }

  private void runLocally(String rootUri, @Nullable MinioServer minio) throws Exception {
    Map<String, String> environment = minio == null ? Map.of() : minio.getEnvironment();
    try (Stores store = Stores.create(environment);
        RestCatalogServer catalog = startCatalog(rootUri);
        FaultyProxy catalogProxy = catalog == null ? null : new FaultyProxy(catalog.getUrl())) {
      FaultTestWarehouse warehouse =
          createWarehouse(rootUri, catalogProxy == null ? null : catalogProxy.getUrl());
      // Maintenance bypasses the faults of the proxy.
      FaultTestWarehouse direct =
          createWarehouse(rootUri, catalog == null ? null : catalog.getUrl());
      String table = WorkloadData.APPENDED_TABLE;
      ForeignMaintenance maintenance =
          new ForeignMaintenance(
              store, direct.openCatalog(store, table), table, direct.getAddress());
      CommitFaults commitFaults =
          (state, service, logs) ->
              options.commitFaultKinds.isEmpty()
                  ? null
                  : new CommitFaultInjector(
                      new CommitFaultInjector.Targets(
                          options.directory,
                          Uris.convertToPath(warehouse.directoryUri()),
                          state,
                          service,
                          catalogProxy,
                          logs,
                          maintenance),
                      new CommitFaultInjector.Schedule(
                          options.commitFaultKinds, options.maxOutage, options.seed),
                      gate,
                      history);
      if (options.standalone) {
        runStandalone(store, rootUri, warehouse, new LinealCommand(environment), commitFaults);
      } else {
        runOnLocalCluster(store, rootUri, warehouse, minio, catalogProxy, commitFaults);
      }
    }
  }

  /** Starts the commit faults of the run, or returns null if it has none. */
  private interface CommitFaults {
    @Nullable CommitFaultInjector startInjector(
        @Nullable Path state, @Nullable JobService service, LogFaults logs);
  }

  private void runStandalone(
      Store store,
      String rootUri,
      FaultTestWarehouse warehouse,
      LinealCommand lineal,
      CommitFaults commitFaults)
      throws Exception {
    Load load = createLoad(store, rootUri, warehouse, null);
    Path directory = options.directory.resolve("store").resolve(RestCatalogServer.NAMESPACE);
    try (var _ =
        commitFaults.startInjector(null, null, new StandaloneLogFaults(directory, lineal))) {
      load.generator()
          .runJobs(() -> new StandaloneClient(options, lineal, history), load.storeLister());
    }
    StandaloneClient client = new StandaloneClient(options, lineal, history);
    client.runLastJob(warehouse.getAddress());
    String scratchUri = Uris.convertToUri(client.getScratchDirectory());
    load.recordFinalState(
        () -> store.listObjects(scratchUri).stream().map(Store.ObjectInfo::uri).toList());
  }

  private void runOnLocalCluster(
      Store store,
      String rootUri,
      FaultTestWarehouse warehouse,
      @Nullable MinioServer minio,
      @Nullable FaultyProxy catalogProxy,
      CommitFaults commitFaults)
      throws Exception {
    history.recordEvent(new HistoryEvent.ClusterStart(options.workerCount));
    String stateUri = Uris.resolveUri(rootUri, "state");
    String checkpointUri = getCheckpointUri(stateUri);
    try (ProxiedCluster cluster =
        new ProxiedCluster(
            options.directory,
            stateUri,
            minio,
            options.workerCount,
            options.workerHeap,
            "-D%s=%b".formatted(SizeLimits.MINIMAL_PROPERTY, options.hasMinimalShuffleLimits))) {
      cluster.setStoreDelay(options.storeDelay);
      Load load = createLoad(store, rootUri, warehouse, checkpointUri);
      if (!options.permanentFaultKinds.isEmpty()) {
        runWithBrokenWorkers(cluster, load);
        return;
      }
      Path state = options.directory.resolve("store/state");
      MaintenanceStream maintenance =
          options.runsMaintenance
              ? new MaintenanceStream(
                  cluster.createClient(),
                  store,
                  warehouse,
                  Uris.resolveUri(rootUri, "exports/rows"),
                  gate)
              : null;
      TransferStream transfers =
          options.runsTransfers
              ? new TransferStream(cluster.createClient(), warehouse.getAddress())
              : null;
      try (var _ =
              new FaultInjector(
                  cluster,
                  catalogProxy,
                  store,
                  checkpointUri,
                  history,
                  new FaultInjector.Schedule(
                      options.faultKinds, options.faultInterval, options.maxOutage, options.seed));
          var _ =
              commitFaults.startInjector(
                  state, cluster.createClient(), new ClusterLogFaults(cluster, state, history))) {
        load.generator().runJobs(() -> createClient(cluster.createClient()), load.storeLister());
      }
      if (maintenance != null) {
        violations.addAll(maintenance.stopAndListViolations());
      }
      if (transfers != null) {
        violations.addAll(transfers.stopAndListViolations());
      }
      load.recordFinalState(cluster::listWorkerFiles);
    }
  }

  private void runWithBrokenWorkers(ProxiedCluster cluster, Load load) throws Exception {
    try (var _ = cluster.breakWorkers(options.permanentFaultKinds, history)) {
      BadQueryStream queries =
          options.badQueries ? new BadQueryStream(cluster.createClient(), load.jarUri()) : null;
      load.generator().runJobs(() -> createClient(cluster.createClient()), load.storeLister());
      if (queries != null) {
        violations.addAll(queries.stopAndListViolations());
      }
      cluster.listExitedNodes().forEach(name -> violations.add("Process " + name + " exited"));
    }
    load.recordFinalState(cluster::listWorkerFiles);
  }

  private record Load(LoadGenerator generator, String jarUri, Supplier<List<String>> storeLister) {
    void recordFinalState(Supplier<List<String>> diskLister) throws Exception {
      generator.recordFinalState(
          () -> Stream.concat(storeLister.get().stream(), diskLister.get().stream()).toList());
    }
  }

  private JobClient createClient(JobService service) {
    return new ClusterClient(
        service, new ResultFetcher(reference, history, options.directory), history, gate);
  }

  private @Nullable RestCatalogServer startCatalog(String rootUri) throws Exception {
    return options.restCatalog ? new RestCatalogServer(rootUri) : null;
  }

  private TcpProxy exposeCatalog(RestCatalogServer catalog) throws IOException {
    URI url = URI.create(catalog.getUrl());
    return new TcpProxy(
        Addresses.resolveAddress(Addresses.parseAddress(options.catalogAddress)),
        new InetSocketAddress(url.getHost(), url.getPort()));
  }

  private static FaultTestWarehouse createWarehouse(String rootUri, @Nullable String catalogUrl) {
    return new FaultTestWarehouse(
        Uris.resolveUri(rootUri, RestCatalogServer.NAMESPACE), catalogUrl);
  }

  private Load createLoad(
      Store store, String rootUri, FaultTestWarehouse warehouse, @Nullable String checkpointUri)
      throws Exception {
    WorkloadData data =
        new WorkloadData(
            reference, store, rootUri, options.directory, options.clickCount, options.seed);
    TableObserver observer =
        new TableObserver(store, warehouse, reference, history, gate, options.directory);
    System.out.println("Running jobs in " + warehouse.getAddress());
    return new Load(
        new LoadGenerator(options, data, observer, history, gate),
        data.getJarUri(),
        () -> {
          List<String> files = new ArrayList<>(observer.listUnreferencedFiles());
          if (checkpointUri != null) {
            store.listObjects(checkpointUri).forEach(object -> files.add(object.uri()));
          }
          return files;
        });
  }

  private static String getCheckpointUri(String rootUri) {
    return Uris.resolveUri(rootUri, "checkpoints");
  }
}
