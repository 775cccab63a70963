package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Volume;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.testsupport.KnownIssue;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.stream.Stream;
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
    assertThatThrownBy(() -> fixture.submitJob(APPEND, "key"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT)
        .hasMessageContaining(findMarker().toString());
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
    assertThatThrownBy(() -> fixture.submitJob("CREATE NAMESPACE n", "other"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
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
  void deletionOfTheMarkerAcceptsTheNewState() throws IOException {
    Files.delete(findMarker());

    fixture.waitForSuccess(fixture.submitJob(APPEND, "next"));

    assertThat(findMarker()).hasContent(readStateId());
  }

  @Test
  void markerCanNameTwoClustersWithOnePath() throws IOException {
    assertThatThrownBy(() -> fixture.submitJob(APPEND, "next"))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("add the line " + readStateId());
    Files.writeString(findMarker(), readStateId(), StandardOpenOption.APPEND);

    fixture.waitForSuccess(fixture.submitJob(APPEND, "next"));

    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[103]]");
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

      assertThatThrownBy(() -> fixture.getService().submitJob(request))
          .hasMessageContaining(Volume.CLUSTER_MARKER_PREFIX);
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A coordinator starts without the file system of `--state`, on a machine that [does not know that mount](operations.md#mounts), and a job with a used submission key changes only the names, views or namespaces of a REST catalog",
      effect = "The job runs again, as every resubmitted job does in Spark")
  @ExpectedToFail(
      value = "The job writes no directory that could hold a marker",
      withExceptions = AssertionError.class)
  void keyOfAChangeInARestCatalogIsRefused() throws Exception {
    try (RestCatalogServer catalog = createCatalog()) {
      JobRequest request = runKeyAndLoseState(catalog, "CREATE NAMESPACE n", "DROP NAMESPACE n");

      assertThatThrownBy(() -> fixture.getService().submitJob(request))
          .hasMessageContaining(Volume.CLUSTER_MARKER_PREFIX);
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

      assertThatThrownBy(() -> remote.submitJob(sql, "third"))
          .hasMessageContaining(Volume.CLUSTER_MARKER_PREFIX);
    }
  }

  private RestCatalogServer createCatalog() throws Exception {
    return new RestCatalogServer(Uris.convertToUri(directory.resolve("tables")));
  }

  private JobRequest runKeyAndLoseState(RestCatalogServer catalog, String sql, String laterSql)
      throws Exception {
    JobRequest request = new JobRequest(sql, Map.of(), catalog.getUrl()).withSubmissionKey("rest");
    fixture.waitForSuccess(fixture.getService().submitJob(request));
    fixture.waitForSuccess(
        fixture.getService().submitJob(new JobRequest(laterSql, Map.of(), catalog.getUrl())));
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

  private String readStateId() throws IOException {
    return Files.readString(directory.resolve("state/put-if-absent-probe"));
  }

  private Path findMarker() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("warehouse"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(Volume.CLUSTER_MARKER_PREFIX))
          .findFirst()
          .orElseThrow();
    }
  }
}
