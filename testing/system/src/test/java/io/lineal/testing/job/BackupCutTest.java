package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.backup.Backup;
import io.lineal.backup.Restore;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.table.catalog.rest.RestClient;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs one kind of job at one step of a backup, or damages what a backup or restore finds. */
@Timeout(120)
class BackupCutTest {
  /** A root is listed to check it, to copy it, and then before and after the cut. */
  private static final int LISTING_AFTER_CUT = 4;

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;

  @BeforeEach
  void setUp() throws InterruptedException {
    fixture = new BackupFixture(directory, Map.of(), getUri("state"), getUri("warehouse"));
    fixture.startCluster();
    fixture.runJob("CREATE TABLE a AS SELECT 1 AS id; CREATE TABLE b AS SELECT 1 AS id");
  }

  @Test
  void omitsEveryKindOfChangeAfterTheCut() throws Exception {
    runOnExternalTable("CREATE TABLE e AS SELECT 1 AS id", "");
    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("external"));
    Files.setLastModifiedTime(
        directory.resolve("warehouse/b/metadata/v1.metadata.json"),
        FileTime.from(Instant.now().plus(Duration.ofHours(1))));
    String sql =
        "ALTER TABLE a ADD COLUMN x INT; CREATE VIEW v AS SELECT 1; CREATE TABLE n (id INT)";

    String backupUri =
        backUpWithLaterAction(
            () -> {
              fixture.waitForSuccess(fixture.submitJob(sql, "later"));
              runOnExternalTable("DELETE FROM e", "");
            });

    restartFromBackup(backupUri);
    assertThat(fixture.queryRows("SELECT * FROM a, iceberg.`%s`".formatted(getUri("external/e"))))
        .isEqualTo("[[1, 1]]");
    assertThat(directory.resolve("warehouse/n")).doesNotExist();
    assertThat(fixture.submitJob(sql, "later").attached()).isFalse();
  }

  @Test
  void repeatsTheCutAfterADropAnExpiryOrAnExport() throws Exception {
    String export =
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT %%d AS id"
            .formatted(getUri("warehouse/e"));
    fixture.runJob(export.formatted(1));
    List<String> scripts =
        List.of(
            "DROP TABLE b",
            "INSERT OVERWRITE a SELECT 2; COMMIT; CALL system.expire_snapshots('a', TIMESTAMP '2100-01-01 00:00:00')",
            export.formatted(3));
    AtomicInteger jobCount = new AtomicInteger();
    AtomicInteger listingCount = new AtomicInteger();

    // The log is listed last before a cut, and first after it.
    String backupUri =
        fixture.createBackup(
            (_, uri) -> {
              if (uri.endsWith("/state/log") && listingCount.incrementAndGet() == 3) {
                scripts.forEach(fixture::runJob);
                jobCount.incrementAndGet();
              }
            });

    assertThat(jobCount).hasValue(1);
    restartFromBackup(backupUri);
    String query = "SELECT * FROM a, parquet.`%s`".formatted(getUri("warehouse/e"));
    assertThat(fixture.queryRows(query)).isEqualTo("[[2, 3]]");
    assertThat(fixture.queryRows("SELECT * FROM b")).isNull();
    fixture.runJob(export.formatted(4));
    assertThat(fixture.queryRows(query)).isEqualTo("[[2, 4]]");
  }

  @Test
  void dataOutsideItsDirectoriesFailsBackup() throws Exception {
    runOnExternalTable("CREATE TABLE e AS SELECT 1 AS id", "?data_directory=" + getUri("bulk"));
    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("external"));

    assertThatThrownBy(this::createBackup).hasMessageContainingAll("/bulk/", "--include");

    fixture.roots.put(Backup.INCLUDE_PREFIX + 2, getUri("bulk"));
    restartFromBackup(createBackup());
    runOnExternalTable("INSERT INTO e SELECT * FROM e", "");
  }

  @Test
  void missingDataFileFailsBackup() throws Exception {
    Directories.deleteRecursively(directory.resolve("warehouse/b/data"));

    assertThatThrownBy(this::createBackup).hasMessageContainingAll("lacks a file", "/b/data/");
  }

  @Test
  void linkToAnEmptyMountPointFailsBackup() throws Exception {
    Files.createSymbolicLink(
        directory.resolve("warehouse/sales"), Files.createDirectory(directory.resolve("volume")));

    assertThatThrownBy(this::createBackup).hasMessageContaining("may be a mount point");
  }

  @Test
  void warehouseContainsAnIncludedSubdirectory() throws Exception {
    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("warehouse/b"));

    assertThat(queryCopy(createBackup(), "SELECT * FROM %1$s/a`, %1$s/b`")).isEqualTo("[[1, 1]]");
  }

  @Test
  void relocatedRestoreHasNoPartOfATransaction() throws Exception {
    fixture.runJob("INSERT INTO a SELECT 2; INSERT INTO b SELECT 2");
    fixture.stopCluster();
    // The leader was killed after the first table, so version 2 of the other is PREPARED.
    String outcomeUri = listUris("warehouse/a", uri -> uri.endsWith("/outcome.json")).getLast();
    fixture.store.deleteObjects(
        List.of(outcomeUri, getUri("warehouse/b/metadata/v3.metadata.json")));
    String backupUri = createBackup();
    fixture.startCluster();

    assertThat(queryCopy(backupUri, "SELECT * FROM %1$s/a`, %1$s/b`")).isEqualTo("[[1, 1]]");

    restartFromBackup(backupUri);
    assertThat(fixture.queryRows("SELECT count(*) FROM a, b")).isEqualTo("[[4]]");
  }

  @Test
  void interruptedRestoreShowsNoEarlierVersionAndStartsNoCluster() throws Exception {
    fixture.runJob("INSERT INTO a SELECT 2");
    String backupUri = createBackup();
    Store failingStore =
        BackupFixture.listenToStore(
            fixture.store,
            (methodName, uri) -> {
              if (methodName.equals("putObject") && uri.endsWith("/a/metadata/v2.metadata.json")) {
                throw new IllegalStateException("killed");
              }
            });
    Map<String, String> copies =
        Map.of(Backup.STATE, getUri("state-copy"), Backup.WAREHOUSE, getUri("copy"));

    assertThatThrownBy(() -> new Restore(failingStore, backupUri).restoreFiles(copies))
        .hasMessageContaining("killed");

    assertThat(listUris("copy", uri -> uri.endsWith(".metadata.json")))
        .noneMatch(uri -> uri.contains("/a/"));
    assertThatThrownBy(() -> checkComplete("state-copy")).hasMessageContaining("has not ended");
  }

  @Test
  void keyDoesNotReportACommitThatARestoreHasUndone() throws Exception {
    fixture.waitForSuccess(fixture.submitJob("INSERT INTO b SELECT 2", "earlier"));
    fixture.runJob("DROP TABLE b");
    String backupUri = createBackup();
    List<String> scripts = List.of("INSERT INTO a SELECT 2", "CREATE TABLE n AS SELECT 1 AS id");
    scripts.forEach(sql -> fixture.waitForSuccess(fixture.submitJob(sql, sql)));

    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    fixture.startCluster();
    fixture.acceptMismatches();

    assertThat(fixture.submitJob("INSERT INTO b SELECT 2", "earlier").attached()).isTrue();
    for (String sql : scripts) {
      assertThatThrownBy(() -> fixture.submitJob(sql, sql))
          .hasMessageContaining("lacks its commit");
    }
  }

  @Test
  void keyDoesNotReportACommitThatItsCatalogHasLost() {
    fixture.waitForSuccess(fixture.submitJob("INSERT INTO a SELECT 2", "key"));

    // Like the restore of a REST catalog, this leaves the transaction's objects.
    fixture.store.deleteObjects(List.of(getUri("warehouse/a/metadata/v2.metadata.json")));

    assertThatThrownBy(() -> fixture.submitJob("INSERT INTO a SELECT 2", "key"))
        .hasMessageContaining("lacks its commit");
  }

  @Test
  void keyDoesNotReportANamespaceThatARestoreHasRemoved() throws Exception {
    checkKeyIsRefusedAfterRestore("CREATE NAMESPACE n");
  }

  @Test
  void keyReportsAViewThatALaterJobHasReplacedAndDropped() {
    String sql = "CREATE VIEW v AS SELECT 1 AS id";
    fixture.waitForSuccess(fixture.submitJob(sql, "key"));
    fixture.runJob("CREATE OR REPLACE VIEW v AS SELECT 2 AS id");
    fixture.runJob("DROP VIEW v");

    assertThat(fixture.submitJob(sql, "key").attached()).isTrue();
  }

  @Test
  void keyDoesNotReportTheDropOfAViewThatARestoreHasReturned() throws Exception {
    fixture.runJob("CREATE VIEW v AS SELECT 1 AS id");
    checkKeyIsRefusedAfterRestore("DROP VIEW v");
  }

  @Test
  void keyDoesNotReportAViewThatARestoreHasRemoved() throws Exception {
    checkKeyIsRefusedAfterRestore("CREATE VIEW v AS SELECT 1 AS id");
  }

  private void checkKeyIsRefusedAfterRestore(String sql) throws Exception {
    String backupUri = createBackup();
    fixture.waitForSuccess(fixture.submitJob(sql, "key"));

    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    fixture.startCluster();
    fixture.acceptMismatches();

    assertThatThrownBy(() -> fixture.submitJob(sql, "key")).hasMessageContaining("was restored");
  }

  @Test
  void keyDoesNotReportATableThatItsCatalogHasLost() throws Exception {
    try (RestCatalogServer catalog = new RestCatalogServer(getUri("tables"))) {
      String warehouse = catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
      JobRequest request =
          new JobRequest("CREATE TABLE n AS SELECT 1 AS id", Map.of(), warehouse)
              .withSubmissionKey("key");
      fixture.waitForSuccess(fixture.getService().submitJob(request));

      // The catalog's own backup has the namespace with neither the table nor any property.
      String namespaceUrl = Uris.resolveUri(catalog.getUrl(), "v1/namespaces/analytics");
      RestClient.deleteResource(namespaceUrl + "/tables/n");
      RestClient.deleteResource(namespaceUrl);
      try (RESTCatalog other = new RESTCatalog()) {
        other.initialize(
            "other", Map.of("uri", catalog.getUrl(), "io-impl", InMemoryFileIO.class.getName()));
        other.createNamespace(Namespace.of(RestCatalogServer.NAMESPACE));
      }

      BackupFixture.assertKeyWaits(() -> fixture.getService().submitJob(request));
      fixture.acceptMismatches();
      assertThatThrownBy(() -> fixture.getService().submitJob(request))
          .hasMessageContaining("lacks its commit");
    }
  }

  @Test
  void copiesDirectoryMarkersAsDirectories() {
    Store memory = new MemoryStore();
    List<String> markerUris = List.of("s3://lake/w/empty/", "s3://lake/w/t/");
    markerUris.forEach(uri -> memory.putObject(uri, List.of()));
    memory.putObject("s3://lake/w/t/0.csv", List.of(ByteBuffer.allocate(1)));
    memory.putObject("s3://lake/backup/", List.of());

    Backup.createBackup(memory, Map.of("include-1", "s3://lake/w"), "s3://lake/backup");
    Backup.Summary summary =
        new Restore(memory, "s3://lake/backup").restoreFiles(Map.of("include-1", "s3://lake/c"));

    assertThat(summary.fileCount()).isEqualTo(1);
    assertThat(memory.listObjects("s3://lake/c"))
        .extracting(Store.ObjectInfo::uri)
        .containsExactly("s3://lake/c/empty/", "s3://lake/c/t/", "s3://lake/c/t/0.csv");
  }

  private void checkComplete(String name) {
    RestoreMarkers.checkListing(fixture.store.listDirectory(getUri(name)));
  }

  private String createBackup() {
    return fixture.createBackup((_, _) -> {});
  }

  private String backUpWithLaterAction(Runnable action) {
    AtomicInteger listingCount = new AtomicInteger();
    String backupUri =
        fixture.createBackup(
            (_, uri) -> {
              if (uri.equals(getUri("warehouse"))
                  && listingCount.incrementAndGet() == LISTING_AFTER_CUT) {
                action.run();
              }
            });
    assertThat(listingCount).hasValueGreaterThanOrEqualTo(LISTING_AFTER_CUT);
    return backupUri;
  }

  private void restartFromBackup(String backupUri) throws Exception {
    fixture.restoreBackup(backupUri);
    fixture.startCluster();
  }

  /** {@code format} gets the start of the name of a table in a relocated warehouse. */
  private String queryCopy(String backupUri, String format) {
    new Restore(fixture.store, backupUri).restoreFiles(Map.of(Backup.WAREHOUSE, getUri("copy")));
    return fixture.queryRows(format.formatted("iceberg.`" + getUri("copy")));
  }

  private void runOnExternalTable(String sql, String options) {
    JobStatus job =
        fixture
            .getService()
            .submitJob(new JobRequest(sql, Map.of("e", getUri("external/e") + options), null));
    fixture.waitForSuccess(job);
  }

  private List<String> listUris(String name, Predicate<String> filter) {
    return fixture.store.listObjects(getUri(name)).stream()
        .map(Store.ObjectInfo::uri)
        .filter(filter)
        .toList();
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
