package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.maintenance.JobCleaner;
import io.lineal.table.maintenance.TableTransactions;
import io.lineal.table.write.StagingOperations;
import io.lineal.worker.Worker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;

/** Standalone runs on the tables a, with the ids 1 and 2, and b, with the id 3. */
final class TransactionFixture implements AutoCloseable {
  enum CatalogKind {
    DIRECTORY,
    REST,
    REST_WITHOUT_ENDPOINT
  }

  static final String SWAP_SQL =
      "INSERT OVERWRITE s TABLE a; INSERT OVERWRITE a TABLE b; INSERT OVERWRITE b TABLE s";
  static final String MOVE_SQL =
      "INSERT INTO b SELECT * FROM a WHERE id = 1; DELETE FROM a WHERE id = 1";

  final TestCluster cluster;
  final AtomicInteger endpointRequestCount = new AtomicInteger();
  private final RestCatalogServer server;
  private final String warehouse;
  private volatile FaultyStore currentStore;
  volatile boolean isCatalogReadOnly;
  volatile Consumer<RestCatalogServer.Request> catalogListener = _ -> {};

  TransactionFixture(Path directory, CatalogKind kind) throws Exception {
    cluster = new TestCluster(directory);
    server =
        kind == CatalogKind.DIRECTORY ? null : new RestCatalogServer(cluster.getUri("warehouse"));
    warehouse =
        server == null ? cluster.getUri("warehouse") : server.getUrl() + "?namespace=analytics";
    if (server != null) {
      server.setGate(request -> admitRequest(request, kind));
    }
    assertThat(
            runScript(
                "CREATE TABLE a AS SELECT id FROM range(1, 3); CREATE TABLE b AS SELECT 3L id",
                null))
        .isEqualTo("SUCCEEDED");
  }

  String runScript(String sql, String submissionKey) {
    return runRequest(cluster.createStore(), createRequest(sql, submissionKey));
  }

  JobRequest createRequest(String sql, String submissionKey) {
    return new JobRequest(sql, Map.of(), warehouse).withSubmissionKey(submissionKey);
  }

  /** Returns SUCCEEDED, ATTACHED, or an error code. */
  String runRequest(FaultyStore store, JobRequest request) {
    currentStore = store;
    try (Coordinator coordinator = cluster.startStandalone(store);
        Worker _ = cluster.startWorker(cluster.createStore(), coordinator)) {
      JobStatus submitted = coordinator.getJobService().submitJob(request);
      JobStatus status =
          coordinator.getJobService().waitForJob(submitted.jobId(), TestCluster.TIMEOUT);
      return status.errorCode() != null
          ? status.errorCode().name()
          : submitted.attached() ? "ATTACHED" : status.state().name();
    } catch (LinealException e) {
      return e.getCode().name();
    } catch (RuntimeException e) {
      assertThat(store.hasCrashed()).as("Failure without a crash: " + e).isTrue();
      return "CRASHED";
    }
  }

  /** Kills a run after its first write to a URI with {@code uriPart}, and deletes its log. */
  void killRun(String sql, String submissionKey, String uriPart) {
    FaultyStore store = cluster.createStore();
    store.crashAfterWriteTo(uriPart);
    runRequest(store, createRequest(sql, submissionKey));
    assertThat(store.hasCrashed()).isTrue();
    deleteDirectory("warehouse/_lineal");
  }

  /** Returns each row as its table's name and its id, such as "a1 a2 b3". */
  String readRows() {
    return readRows(cluster.createStore(), "a", "b");
  }

  String readRows(FaultyStore store, String... tables) {
    currentStore = store;
    try (Coordinator coordinator = cluster.startStandalone(currentStore);
        Worker _ = cluster.startWorker(cluster.createStore(), coordinator)) {
      JobService service = coordinator.getJobService();
      String sql =
          Stream.of(tables)
              .map("SELECT concat('%1$s', id) FROM %1$s"::formatted)
              .collect(Collectors.joining(" UNION ALL "));
      String jobId = service.submitJob(createRequest(sql, null)).jobId();
      service.waitForJob(jobId, TestCluster.TIMEOUT);
      List<String> rows = new ArrayList<>();
      service.readResult(jobId, 0, row -> rows.add((String) row.getFirst()));
      return rows.stream().sorted().collect(Collectors.joining(" "));
    }
  }

  /** Appends each row of a table directory again, as another engine would, despite its markers. */
  void commitForeignSnapshot(String table) {
    Store store = cluster.createStore().asStore();
    DirectoryTable catalog = new DirectoryTable(store, warehouse + "/" + table);
    TableMetadata base = catalog.loadMetadata();
    Table staged = StagingOperations.createTable(store, base, catalog.getMetadataDirectory(), 42);
    AppendFiles append = staged.newFastAppend();
    for (FileScanTask task : staged.newScan().planFiles()) {
      DataFile file = task.file();
      String copyUri = warehouse + "/" + table + "/data/" + Uris.getFileName(file.location());
      store.putIfAbsent(copyUri, store.readObject(Uris.normalizeUri(file.location())));
      append.appendFile(DataFiles.builder(base.spec()).copy(file).withPath(copyUri).build());
    }
    Snapshot snapshot = append.apply();
    assertThat(
            catalog.tryCommit(
                base, TableMetadata.buildFrom(base).setBranchSnapshot(snapshot, "main").build()))
        .isTrue();
  }

  TableTransactions openTransactions(String table) {
    return new TableTransactions(
        OwnerLiveness.createContext(cluster.createStore().asStore()), table, Map.of(), warehouse);
  }

  long countFiles(String name) {
    return cluster.listFiles("warehouse").stream().filter(uri -> uri.endsWith(name)).count();
  }

  void deleteDirectory(String name) {
    new JobCleaner(cluster.createStore().asStore()).deleteDirectory(cluster.getUri(name));
  }

  @Override
  public void close() throws Exception {
    cluster.close();
    if (server != null) {
      server.close();
    }
  }

  /** A request to the catalog counts as a write of the run, and a crashed run sends none. */
  private int admitRequest(RestCatalogServer.Request request, CatalogKind kind) {
    catalogListener.accept(request);
    if (currentStore.hasCrashed()) {
      return 500;
    }
    if (isCatalogReadOnly && request.method().equals("POST")) {
      return 403;
    }
    if (request.path().endsWith("/transactions/commit")) {
      endpointRequestCount.incrementAndGet();
      if (kind == CatalogKind.REST_WITHOUT_ENDPOINT) {
        return 404;
      }
    }
    if (request.method().equals("POST")) {
      var _ = catchThrowable(() -> currentStore.asStore().deleteObjects(List.of()));
    }
    return 0;
  }
}
