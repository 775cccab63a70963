package io.lineal.testing.faults;

import io.lineal.cli.option.SecurityOptions;
import io.lineal.client.LinealClient;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.cluster.FaultInjector;
import io.lineal.testing.faults.cluster.ProxiedCluster;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.ReferenceEngine;
import io.lineal.testing.faults.workload.WorkloadData;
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

  FaultTestRun(FaultTestCommand options, ReferenceEngine reference, HistoryFile history) {
    this.options = options;
    this.reference = reference;
    this.history = history;
  }

  void runTest() throws Exception {
    if (options.coordinatorUrls != null) {
      runOnExistingCluster(options.coordinatorUrls);
    } else if (options.storeKind == FaultTestCommand.StoreKind.MINIO) {
      try (MinioServer minio =
          MinioServer.startServer(options.directory.resolve("minio"), BUCKET)) {
        runOnLocalCluster(Uris.S3_PREFIX + BUCKET, minio);
      }
    } else {
      runOnLocalCluster(Uris.convertToUri(options.directory.resolve("store")), null);
    }
  }

  private void runOnExistingCluster(List<String> urls) throws Exception {
    String rootUri =
        Uris.resolveUri(
            Uris.normalizeUri(Objects.requireNonNull(options.warehouse)),
            "fault-test-" + UUID.randomUUID());
    String checkpointUri =
        options.checkpointDirectory == null
            ? null
            : getCheckpointUri(Uris.normalizeUri(options.checkpointDirectory));
    try (Stores store = Stores.create()) {
      Load load =
          createLoad(store, rootUri, new Warehouse(rootUri + "/warehouse", null), checkpointUri);
      load.generator()
          .runJobs(
              () -> new LinealClient(urls, System.getenv(SecurityOptions.TOKEN_VARIABLE)),
              load.storeLister());
      load.generator().recordFinalState(load.storeLister());
    }
  }

  private void runOnLocalCluster(String rootUri, @Nullable MinioServer minio) throws Exception {
    String stateUri = Uris.resolveUri(rootUri, "state");
    String checkpointUri = getCheckpointUri(stateUri);
    try (Stores store = Stores.create(minio == null ? Map.of() : minio.getEnvironment());
        ProxiedCluster cluster =
            new ProxiedCluster(
                options.directory, stateUri, minio, options.workerCount, options.workerHeap);
        RestCatalogServer catalog = options.restCatalog ? new RestCatalogServer(rootUri) : null;
        FaultyProxy catalogProxy = catalog == null ? null : new FaultyProxy(catalog.getUrl())) {
      cluster.setStoreDelay(options.storeDelay);
      Warehouse warehouse =
          new Warehouse(
              Uris.resolveUri(rootUri, RestCatalogServer.NAMESPACE),
              catalogProxy == null ? null : catalogProxy.getUrl());
      Load load = createLoad(store, rootUri, warehouse, checkpointUri);
      try (var _ =
          new FaultInjector(
              cluster,
              catalogProxy,
              store,
              checkpointUri,
              history,
              new FaultInjector.Schedule(
                  options.faultKinds, options.faultInterval, options.maxOutage, options.seed))) {
        load.generator().runJobs(cluster::createClient, load.storeLister());
      }
      load.generator()
          .recordFinalState(
              () ->
                  Stream.concat(
                          load.storeLister().get().stream(), cluster.listWorkerFiles().stream())
                      .toList());
    }
  }

  private record Load(LoadGenerator generator, Supplier<List<String>> storeLister) {}

  private Load createLoad(
      Store store, String rootUri, Warehouse warehouse, @Nullable String checkpointUri)
      throws Exception {
    WorkloadData data =
        new WorkloadData(
            reference, store, rootUri, options.directory, options.clickCount, options.seed);
    TableObserver observer =
        new TableObserver(store, warehouse, reference, history, options.directory);
    System.out.println("Running jobs in " + warehouse.getAddress());
    return new Load(
        new LoadGenerator(options, data, observer, history),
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
