package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.TableCommit;
import io.lineal.core.task.Cancellation;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.commit.CatalogUpdater;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.maintenance.SnapshotInfo;
import io.lineal.testing.tables.LinealWarehouse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs each test in a new, current namespace of a directory or of a REST catalog. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class CatalogFixture {
  Path directory;
  RestCatalogServer server;
  LinealWarehouse warehouse;

  /** Replaces {@code $N} in statements. */
  String namespace;

  private int namespaceCount;

  boolean isRest() {
    return false;
  }

  @BeforeAll
  void startEngine(@TempDir Path classDirectory) throws Exception {
    directory = classDirectory;
    server = new RestCatalogServer(Uris.convertToUri(directory.resolve("rest")));
    warehouse =
        isRest()
            ? new LinealWarehouse(
                directory, server.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE)
            : new LinealWarehouse(directory);
  }

  @AfterAll
  void stopEngine() throws Exception {
    warehouse.close();
    server.close();
  }

  @BeforeEach
  void createNamespace() {
    server.setGate(_ -> 0);
    namespace = "n" + ++namespaceCount;
    warehouse.runJob("CREATE NAMESPACE " + namespace);
  }

  String expandScript(String sql) {
    return ("USE $N; " + sql).replace("$N", namespace);
  }

  void runJob(String sql) {
    warehouse.runJob(expandScript(sql));
  }

  /** Returns the rows in their order, with {@code $N} for the namespace. */
  List<String> readRows(String sql) {
    return warehouse.readOrderedRows(expandScript(sql)).stream()
        .map(row -> row.replace(namespace, "$N"))
        .toList();
  }

  TableMetadata loadMetadata(String table) {
    return warehouse.openCatalog(namespace + "." + table).loadMetadata();
  }

  /** Leaves a table as a job does that is lost between the commit of its drop and the removal. */
  void commitDrop(String table) {
    CatalogTable catalog = warehouse.openCatalog(namespace + "." + table);
    TableMetadata base = catalog.loadMetadata();
    TableMetadata dropped =
        TableMetadata.buildFrom(base)
            .setProperties(Map.of(DefinitionChange.DROPPED_PROPERTY, "true"))
            .build();
    assertThat(catalog.tryCommit(base, dropped, DefinitionChanges::isDropped)).isTrue();
  }

  /** Applies one change as the leader of a job with these commits does. */
  void applyChange(CatalogChange change, List<TableCommit> commits) {
    Store store = new FileStore(new StoreMetrics());
    new CatalogUpdater(
            CatalogRegistry.openCatalog(store, warehouse.getUri()),
            store,
            Uris.convertToUri(directory.resolve("requests")),
            namespace,
            commits,
            () -> {})
        .applyChanges(
            List.of(change),
            Uris.convertToUri(directory.resolve("progress-" + UUID.randomUUID())),
            true,
            () -> {},
            () -> {});
  }

  void assertFailure(String sql, ErrorCode code, String message) {
    assertThatThrownBy(() -> runJob(sql))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            LinealException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }

  /** Runs {@code action} when the script is planned, and its submit checks for a cancellation. */
  void runAroundAction(String script, Runnable action) {
    FutureTask<Boolean> task = new FutureTask<>(action, true);
    Runnable check =
        () -> {
          if (StackWalker.getInstance()
              .walk(
                  frames -> frames.anyMatch(frame -> frame.getMethodName().equals("submitPlan")))) {
            Thread.startVirtualThread(task);
            assertThat(task).succeedsWithin(Duration.ofMinutes(2));
          }
        };
    try {
      Cancellation.runWithCheck(check, () -> warehouse.runJob(expandScript(script)));
    } finally {
      assertThat(task).succeedsWithin(Duration.ZERO);
    }
  }

  /**
   * Replaces {@code @0}, {@code @1} and so on by the ids of the snapshots of table t, oldest first.
   */
  String bindSnapshotIds(String text) {
    return Pattern.compile("@(\\d)")
        .matcher(text)
        .replaceAll(
            match -> Long.toString(listSnapshotIds().get(Integer.parseInt(match.group(1)))));
  }

  List<Long> listSnapshotIds() {
    return warehouse.openMaintenance(namespace + ".t").listHistory().stream()
        .map(SnapshotInfo::snapshotId)
        .toList();
  }
}
