package io.lineal.testing.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.backup.Backup;
import io.lineal.backup.Restore;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.rest.RestClient;
import io.lineal.testing.faults.CrashFunctions;
import io.lineal.testing.faults.workload.FunctionJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A directory that lacks files, as a mount point or a partial restore does, is never trusted. */
@Timeout(60)
class BackupFilesTest {
  private static final String EXPIRY =
      "CALL system.expire_snapshots('%s', TIMESTAMP '2100-01-01 00:00:00')";

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;

  @BeforeEach
  void setUp() throws InterruptedException {
    fixture = new BackupFixture(directory, Map.of(), getUri("state"), getUri("warehouse"));
    fixture.startCluster();
    fixture.runJob("CREATE TABLE a AS SELECT 1 AS id");
  }

  @AfterEach
  void forgetMounts() {
    VolumeGuard.setRecordDirectory(null);
  }

  @Test
  void missingMountFailsBackupAndRestore() throws Exception {
    String backupUri = createBackup();
    recordMissingMount("warehouse/sales");
    recordMissingMount("copy");

    assertThatThrownBy(this::createBackup).hasMessageContaining("not mounted");
    assertThatThrownBy(() -> restoreParts(backupUri, Map.of(Backup.WAREHOUSE, getUri("copy"))))
        .hasMessageContaining("not mounted");
    assertThatThrownBy(() -> Backup.createBackup(fixture.store, fixture.roots, getUri("copy/b")))
        .hasMessageContaining("not mounted");
    assertThat(directory.resolve("copy")).isEmptyDirectory();
  }

  @Test
  void missingMountRefusesEachNameBelowIt() throws Exception {
    recordMissingMount("warehouse/shop/sales");

    for (String sql :
        List.of(
            "DROP TABLE IF EXISTS shop.sales.t",
            "DROP TABLE IF EXISTS shop.sales",
            "DROP VIEW IF EXISTS shop.sales.v",
            "CREATE OR REPLACE VIEW shop.sales.v AS SELECT 1 AS id",
            "ALTER NAMESPACE shop.sales SET PROPERTIES ('a' = 'b')",
            "DROP NAMESPACE shop CASCADE",
            "SHOW TABLES IN shop.sales")) {
      assertThatThrownBy(() -> fixture.submitJob(sql, null), sql)
          .hasMessageContaining("not mounted");
    }
    JobRequest request =
        new JobRequest(
            "DROP TABLE IF EXISTS t", Map.of("t", getUri("warehouse/shop/sales/t")), null);
    assertThatThrownBy(() -> fixture.getService().submitJob(request))
        .hasMessageContaining("not mounted");
    fixture.runJob("INSERT INTO a SELECT 2; CREATE VIEW shop.v AS SELECT 1 AS id");
  }

  @Test
  void viewPinsTheVolumeOfItsNamespace() throws Exception {
    Path volume = Files.createDirectory(directory.resolve("volume"));
    Files.createSymbolicLink(directory.resolve("warehouse/sales"), volume);

    fixture.runJob("ALTER NAMESPACE sales SET PROPERTIES ('a' = 'b')");
    fixture.runJob("CREATE VIEW sales.v AS SELECT 1 AS id");

    assertThat(volume.resolve(".lineal-volume")).exists();
  }

  @Test
  void interruptedRestoreOfTheWarehouseIsNotUsed() throws Exception {
    Files.writeString(
        Files.createDirectory(directory.resolve("warehouse/logs")).resolve("0.csv"), "1\n");
    String backupUri = createBackup();
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("warehouse"));
    Store failingStore =
        BackupFixture.listenToStore(
            fixture.store,
            (methodName, uri) -> {
              if (methodName.equals("putObject") && uri.endsWith(".metadata.json")) {
                throw new IllegalStateException("killed");
              }
            });
    Map<String, String> roots = Map.of(Backup.WAREHOUSE, getUri("warehouse"));
    assertThatThrownBy(() -> new Restore(failingStore, backupUri).restoreFiles(roots))
        .hasMessageContaining("killed");

    assertThatThrownBy(this::checkState).hasMessageContaining("has not ended");
    assertThatThrownBy(this::createBackup).hasMessageContaining("has not ended");
    // Like a standalone run, the fixture's coordinator does not check the state.
    fixture.startCluster();
    for (JobRequest request :
        List.of(
            new JobRequest("INSERT INTO a SELECT 2 AS id", Map.of(), null),
            new JobRequest("DROP VIEW IF EXISTS v", Map.of(), null),
            new JobRequest(
                "INSERT INTO t SELECT 2 AS id", Map.of("t", getUri("warehouse/a")), getUri("w")),
            new JobRequest(
                "SELECT * FROM t", Map.of("t", getUri("warehouse/logs")), getUri("w")))) {
      assertThatThrownBy(() -> fixture.getService().submitJob(request), request.sql())
          .hasMessageContaining("has not ended");
    }

    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    checkState();
    fixture.startCluster();
    assertThat(fixture.queryRows("SELECT * FROM a")).isEqualTo("[[1]]");
  }

  @Test
  void restoreOfTheWarehouseAddsItsExpiredFilesToAKeptDirectory() throws Exception {
    createExternalTable();
    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("bulk"));
    String backupUri = createBackup();
    fixture.runJob("INSERT OVERWRITE e SELECT 2");
    fixture.runJob(EXPIRY.formatted("e"));

    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    fixture.startCluster();

    assertThat(fixture.queryRows("SELECT id FROM e")).isEqualTo("[[1]]");
  }

  @Test
  void partsAreRestoredOneAfterAnother() throws Exception {
    createExternalTable();
    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("bulk"));
    String backupUri = createBackup();
    Map<String, String> bulk = Map.of(Backup.INCLUDE_PREFIX + 1, getUri("bulk"));
    assertThatThrownBy(() -> restoreParts(backupUri, bulk)).hasMessageContaining("is not empty");
    Directories.deleteRecursively(directory.resolve("bulk"));

    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    restoreParts(backupUri, bulk);
    fixture.startCluster();

    assertThat(fixture.queryRows("SELECT id FROM e")).isEqualTo("[[1]]");
  }

  @Test
  void restoreOfACatalogAddsItsExpiredFiles() throws Exception {
    try (RestCatalogServer catalog = new RestCatalogServer(getUri("tables"))) {
      fixture.stopCluster();
      fixture.roots.put(Backup.WAREHOUSE, catalog.getUrl());
      fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("tables"));
      fixture.startCluster();
      fixture.runJob("CREATE TABLE analytics.e AS SELECT 1 AS id");
      String backupUri = createBackup();
      fixture.runJob("INSERT OVERWRITE analytics.e SELECT 2");
      fixture.runJob(EXPIRY.formatted("analytics.e"));
      RestClient.deleteResource(
          Uris.resolveUri(catalog.getUrl(), "v1/namespaces/analytics/tables/e"));

      fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
      fixture.startCluster();

      assertThat(fixture.queryRows("SELECT id FROM analytics.e")).isEqualTo("[[1]]");
    }
  }

  @Test
  void dataThatOnlyALinkReachesFailsBackup() throws Exception {
    createExternalTable();
    Files.createSymbolicLink(directory.resolve("warehouse/bulk"), directory.resolve("bulk"));

    assertThatThrownBy(this::createBackup).hasMessageContainingAll("/bulk/e/", "--include");

    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("bulk"));
    fixture.restoreBackup(createBackup());
    fixture.startCluster();
    assertThat(fixture.queryRows("SELECT id FROM e")).isEqualTo("[[1]]");
  }

  @Test
  void jobThatEndsDuringTheLastListingSucceedsAfterTheRestore() throws Exception {
    fixture.runJob("CREATE TABLE b AS SELECT 1 AS id");
    Path releaseFile = directory.resolve("release");
    Path jar =
        Files.write(directory.resolve("a.jar"), FunctionJars.createJar(CrashFunctions.class));
    JobRequest request =
        new JobRequest(
            "INSERT INTO a SELECT id FROM range(2000000); INSERT INTO b SELECT wait_for_file(1L, '%s')"
                .formatted(releaseFile),
            Map.of(),
            null,
            Map.of(),
            Map.of("scan.tasks", "64"),
            List.of(Uris.convertToUri(jar)),
            null);
    JobStatus[] job = new JobStatus[1];
    AtomicInteger listingCount = new AtomicInteger();

    // A root is listed to check it, to copy it, and then before and after the cut.
    String backupUri =
        fixture.createBackup(
            (_, uri) -> {
              int count = uri.equals(getUri("warehouse")) ? listingCount.incrementAndGet() : 0;
              if (count == 3) {
                job[0] = fixture.getService().submitJob(request);
                while (listManifests(job[0]).size() < 2) {
                  Thread.sleep(10);
                }
              } else if (count == 4) {
                List<Store.ObjectInfo> manifests = listManifests(job[0]);
                Files.createFile(releaseFile);
                fixture.waitForSuccess(job[0]);
                while (listManifests(job[0]).containsAll(manifests)) {
                  Thread.sleep(10);
                }
              }
            });

    fixture.restoreBackup(backupUri);
    fixture.startCluster();
    fixture.waitForSuccess(job[0]);
    assertThat(fixture.queryRows("SELECT count(*) FROM a")).isEqualTo("[[2000001]]");
  }

  private List<Store.ObjectInfo> listManifests(JobStatus job) {
    return fixture.store.listObjects(getUri("warehouse/a/metadata/lineal-" + job.jobId())).stream()
        .filter(object -> object.uri().endsWith(".avro"))
        .toList();
  }

  private void createExternalTable() {
    fixture.runJob(
        "CREATE TABLE e TBLPROPERTIES ('write.data.path' = '%s') AS SELECT 1 AS id"
            .formatted(getUri("bulk/e")));
  }

  /** Writes the record that a job leaves while a file system is mounted at {@code name}. */
  private void recordMissingMount(String name) throws IOException {
    String mountPoint = Files.createDirectories(directory.resolve(name)).toString();
    Path records = Files.createDirectories(directory.resolve("records"));
    Files.write(
        records.resolve("volume-" + UUID.nameUUIDFromBytes(mountPoint.getBytes(UTF_8))),
        List.of(mountPoint, "id"));
    VolumeGuard.setRecordDirectory(records);
  }

  private void checkState() {
    RestoreMarkers.checkListing(fixture.store.listDirectory(getUri("state")));
  }

  private void restoreParts(String backupUri, Map<String, String> roots) {
    new Restore(fixture.store, backupUri).restoreFiles(roots);
  }

  private String createBackup() {
    return fixture.createBackup((_, _) -> {});
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
