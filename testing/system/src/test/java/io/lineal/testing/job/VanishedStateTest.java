package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.Mismatch;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.testsupport.KnownIssue;
import io.lineal.testsupport.Slow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rename stands for the unmount of the state directory, which no process knows as a mount. */
class VanishedStateTest {
  private static final String APPEND = "INSERT INTO t SELECT 1";
  private static final String APPEND_AND_EXPIRE =
      "INSERT INTO t SELECT 100; CALL system.expire_snapshots(table => 't', older_than => TIMESTAMP '2100-01-01 00:00:00')";

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;
  private String jobId;

  /** Leaves no snapshot of the key's job, so that only the state directory knows the key. */
  @BeforeEach
  void runKeyAndUnmountState() throws Exception {
    fixture = createFixture("state");
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 1 AS id");
    jobId = fixture.waitForSuccess(fixture.submitJob(APPEND, "key")).jobId();
    fixture.runJob(APPEND_AND_EXPIRE);
    fixture.stopCluster();
    Files.move(directory.resolve("state"), directory.resolve("disk"));
    fixture.startCluster();
  }

  @Test
  void keyIsRefusedUntilTheStateReturns() throws Exception {
    BackupFixture.assertKeyWaits(() -> fixture.submitJob(APPEND, "key"));
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("state"));
    Files.move(directory.resolve("disk"), directory.resolve("state"));
    fixture.startCluster();

    assertThat(fixture.submitJob(APPEND, "key").jobId()).isEqualTo(jobId);
    fixture.waitForSuccess(fixture.submitJob(APPEND, "next"));
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[103]]");
  }

  @Test
  void keyOfAChangeWithoutATableIsRefused() {
    BackupFixture.assertKeyWaits(() -> fixture.submitJob("CREATE NAMESPACE n", "other"));
  }

  @Test
  void jobsWithoutAKeyAndOtherClustersShareTheWarehouse() throws Exception {
    fixture.runJob(APPEND);
    fixture.stopCluster();
    try (BackupFixture other = createFixture("other-state")) {
      other.startCluster();
      other.waitForSuccess(other.submitJob(APPEND, "other"));

      assertThat(other.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[104]]");
    }
  }

  @Test
  void twoClustersWithOnePathNeedOneAcceptance() throws Exception {
    fixture.acceptMismatches();
    fixture.waitForSuccess(fixture.submitJob(APPEND, "next"));
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("state"));
    Files.move(directory.resolve("disk"), directory.resolve("state"));
    fixture.startCluster();

    assertThat(fixture.listMismatches()).isEmpty();
    fixture.waitForSuccess(fixture.submitJob(APPEND, "third"));
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[104]]");
  }

  @Test
  void noticesAStateThatRanOnlyJobsWithoutAKey() throws Exception {
    fixture.stopCluster();
    try (BackupFixture other = createFixture("other-state")) {
      other.startCluster();
      other.runJob(APPEND);
      other.stopCluster();
      Directories.deleteRecursively(directory.resolve("other-state"));
      other.startCluster();

      assertThat(other.listMismatches()).containsExactly(Mismatch.Kind.OLDER_STATE);
    }
  }

  @Test
  void keyOfATableInARestCatalogIsRefused() throws Exception {
    try (RestCatalogServer catalog = createCatalog()) {
      JobRequest request =
          runKeyAndLoseState(
              catalog,
              "INSERT INTO analytics.n SELECT 1 AS id",
              APPEND_AND_EXPIRE
                  .replace("INTO t", "INTO analytics.n")
                  .replace("'t'", "'analytics.n'"));

      BackupFixture.assertKeyWaits(() -> fixture.getService().submitJob(request));
    }
  }

  @Test
  void keyOfAChangeInARestCatalogIsRefused() throws Exception {
    try (RestCatalogServer catalog = createCatalog()) {
      JobRequest request = runKeyAndLoseState(catalog, "CREATE NAMESPACE n", "DROP NAMESPACE n");

      BackupFixture.assertKeyWaits(() -> fixture.getService().submitJob(request));
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A job [has no counter](operations.md#mismatches), as in a REST catalog without its default namespace, and `--state` vanishes, or another tool than `lineal restore` restores only it or only the catalog",
      effect =
          "No mismatch is shown, so a key can run again or report a lost change, and a cancelled job can run. Create the namespace, or name one with `?namespace=`")
  @ExpectedToFail(
      value = "The catalog has no namespace for the counter",
      withExceptions = AssertionError.class)
  void keyOfACatalogWithoutADefaultNamespaceIsRefused() throws Exception {
    try (RestCatalogServer catalog = createCatalog()) {
      JobRequest request =
          runKeyAndLoseState(catalog.getUrl(), "CREATE NAMESPACE n", "DROP NAMESPACE n");

      BackupFixture.assertKeyWaits(() -> fixture.getService().submitJob(request));
    }
  }

  @Slow
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t SELECT 1 AS id",
        "INSERT OVERWRITE DIRECTORY 's3a://bucket/exports/d' USING parquet OPTIONS (atomic 'false') SELECT 1 AS id"
      })
  void keyOfAWriteToAnObjectStoreIsRefused(String sql) throws Exception {
    try (MinioServer minio = MinioServer.startServer(directory.resolve("minio"), "bucket");
        BackupFixture remote =
            new BackupFixture(
                directory.resolve("remote"),
                minio.getEnvironment(),
                Uris.convertToUri(directory.resolve("remote-state")),
                "s3://bucket/warehouse")) {
      remote.startCluster();
      remote.waitForSuccess(remote.submitJob(sql, "first"));
      remote.waitForSuccess(remote.submitJob(sql, "second"));
      remote.stopCluster();
      Directories.deleteRecursively(directory.resolve("remote-state"));
      remote.startCluster();

      BackupFixture.assertKeyWaits(() -> remote.submitJob(sql, "third"));
    }
  }

  private RestCatalogServer createCatalog() throws Exception {
    return new RestCatalogServer(Uris.convertToUri(directory.resolve("tables")));
  }

  private JobRequest runKeyAndLoseState(RestCatalogServer catalog, String sql, String laterSql)
      throws Exception {
    String warehouse = catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
    return runKeyAndLoseState(warehouse, sql, laterSql);
  }

  private JobRequest runKeyAndLoseState(String warehouse, String sql, String laterSql)
      throws Exception {
    JobRequest request = new JobRequest(sql, Map.of(), warehouse).withSubmissionKey("rest");
    fixture.waitForSuccess(fixture.getService().submitJob(request));
    fixture.waitForSuccess(
        fixture.getService().submitJob(new JobRequest(laterSql, Map.of(), warehouse)));
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("state"));
    fixture.startCluster();
    return request;
  }

  private BackupFixture createFixture(String stateName) {
    return new BackupFixture(
        directory,
        Map.of(),
        Uris.convertToUri(directory.resolve(stateName)),
        Uris.convertToUri(directory.resolve("warehouse")));
  }
}
