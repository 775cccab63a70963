package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.WRITE_SQL;
import static io.lineal.coordinator.TestCluster.assertTableComplete;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.queryRows;
import static io.lineal.coordinator.TestCluster.runJob;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.client.ExplainFormat;
import io.lineal.client.JobFilter;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.LinealClient;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.RestCatalogServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NamedTokenTest {
  private static final String TOKENS =
      """
      {"analyst": {"role": "read", "token": "analyst-0123456789", "paths": ["ROOT/logs"]},
       "intern": {"role": "read", "token": "intern-0123456789", "settings": {"job.name": "adhoc"}},
       "nightly": {"role": "write", "token": "nightly-0123456789", "paths": ["ROOT/logs"]},
       "oncall": {"role": "admin", "token": "oncall-0123456789"}}""";

  @TempDir static Path root;
  private static TestCluster cluster;
  private static Coordinator leader;

  @BeforeAll
  static void startCluster() throws Exception {
    for (String name : List.of("logs", "logs2", "private")) {
      Files.writeString(Files.createDirectory(root.resolve(name)).resolve("a.csv"), "n\n7\n");
    }
    cluster = createCluster(root, TOKENS);
    leader = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader);
    for (String sql :
        List.of(
            WRITE_SQL,
            "CREATE NAMESPACE db",
            "CREATE TABLE external_data TBLPROPERTIES ('write.data.path' = '%s/external') AS SELECT 1 a"
                .formatted(root),
            "CREATE TABLE permitted_data TBLPROPERTIES ('write.data.path' = '%s/logs/data') AS SELECT 1 a"
                .formatted(root),
            "CREATE VIEW v AS SELECT * FROM t",
            "CREATE VIEW private_files AS SELECT * FROM csv.`%s/private`".formatted(root))) {
      assertThat(runJob(connectAs("oncall"), sql).errorMessage()).isNull();
    }
    Files.createSymbolicLink(root.resolve("logs/link"), root.resolve("private"));
    Files.createSymbolicLink(root.resolve("warehouse/linked"), root.resolve("private"));
    Files.createSymbolicLink(root.resolve("warehouse/logs"), root.resolve("logs/plain"));
    for (String name : List.of("logs/plain", "logs/linked_file", "warehouse/_lineal/history-v1")) {
      Files.writeString(Files.createDirectories(root.resolve(name)).resolve("a.csv"), "n\n7\n");
    }
    Files.createSymbolicLink(root.resolve("logs/linked_file/b.csv"), root.resolve("private/a.csv"));
  }

  @AfterAll
  static void closeCluster() {
    cluster.close();
  }

  @Test
  void readerQueriesTheWarehouseAndItsPaths() {
    JobService analyst = connectAs("analyst");

    assertTableComplete(analyst);
    assertThat(queryRows(analyst, "SELECT count(*) FROM v")).containsExactly(List.of(50L));
    assertThat(queryRows(analyst, "SELECT count(*) FROM t.snapshots")).containsExactly(List.of(1L));
    assertThat(queryRows(analyst, "SELECT * FROM permitted_data")).hasSize(1);
    assertThat(queryRows(analyst, "SELECT * FROM logs")).hasSize(1);
    assertThat(queryRows(analyst, "SHOW TABLES")).isNotEmpty();
    assertThat(queryRows(analyst, "SELECT * FROM csv.`%s/logs/*.{csv,tsv}`".formatted(root)))
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT 1, 1",
        "INSERT OVERWRITE t SELECT 1, 1; SELECT 1",
        "CREATE TABLE u AS SELECT 1 a",
        "CREATE TABLE u (a INT)",
        "DELETE FROM t",
        "UPDATE t SET n = 0",
        "MERGE INTO t USING (SELECT 1 k) s ON t.k = s.k WHEN MATCHED THEN DELETE",
        "TRUNCATE TABLE t",
        "ALTER TABLE t ADD COLUMN c INT",
        "ALTER TABLE t CREATE TAG a",
        "DROP TABLE t",
        "CREATE VIEW w AS SELECT 1 a",
        "DROP VIEW v",
        "CREATE NAMESPACE other",
        "DROP NAMESPACE db",
        "CALL system.expire_snapshots('t')",
        "CALL system.rewrite_data_files(table => 't', options => map('rewrite-all', 'true'))",
        "INSERT OVERWRITE DIRECTORY 'ROOT/logs/export' USING csv SELECT 1 a"
      })
  void readerChangesNothing(String sql) {
    JobRequest request = createRequest(sql.replace("ROOT", root.toString()));
    List<String> files = cluster.listFiles("warehouse");

    assertDenied(() -> connectAs("analyst").submitJob(request));

    assertThat(cluster.listFiles("warehouse")).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROOT/private",
        "ROOT/logs2",
        "ROOT/logs*",
        "ROOT/{logs,private}",
        "ROOT/missing",
        "ROOT/state/results",
        "ROOT/logs/../private",
        "ROOT/logs/\\.\\./private",
        "ROOT/logs,ROOT/private",
        "file://ROOT/private/a.csv"
      })
  void onlyAnAdminUsesOtherPaths(String pattern) {
    String path = pattern.replace("ROOT", root.toString());
    for (JobService service : List.of(connectAs("analyst"), connectAs("nightly"))) {
      JobRequest declared = new JobRequest("SELECT * FROM x", Map.of("x", path), null);
      assertDenied(() -> service.submitJob(declared));
      assertDenied(() -> service.explainJob(declared, ExplainFormat.TEXT));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{..,x}/private", "{../private,x}", "{.,x}{.,y}/private", "*/../../private"})
  void globDoesNotLeaveItsDirectory(String glob) {
    JobRequest request =
        new JobRequest("SELECT * FROM x", Map.of("x", root + "/logs/" + glob), null);

    assertThatThrownBy(() -> connectAs("analyst").submitJob(request))
        .extracting("code")
        .isIn(ErrorCode.ACCESS_DENIED, ErrorCode.TABLE_NOT_FOUND, ErrorCode.INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM csv.`ROOT/private`",
        "DESCRIBE csv.`ROOT/private`",
        "CREATE TEMPORARY VIEW x USING csv OPTIONS (path 'ROOT/private'); SELECT * FROM x",
        "SELECT * FROM private_files",
        "INSERT OVERWRITE DIRECTORY 'ROOT/private' USING csv SELECT 1 a",
        "CREATE TABLE u TBLPROPERTIES ('write.data.path' = 'ROOT/private') AS SELECT 1 a",
        "CREATE TABLE u (a INT) TBLPROPERTIES ('write.metadata.path' = 'ROOT/private')",
        "ALTER TABLE t SET TBLPROPERTIES ('write.data.path' = 'ROOT/private')",
        "ALTER TABLE t SET TBLPROPERTIES ('write.data.path' = 'ROOT/logs/link/data')",
        "ALTER TABLE t SET TBLPROPERTIES ('write.data.path' = 'ROOT/warehouse/_lineal/runs')",
        "ALTER TABLE t SET TBLPROPERTIES ('write.folder-storage.path' = 'ROOT/private')",
        "SELECT * FROM csv.`ROOT/logs/link`",
        "DESCRIBE csv.`ROOT/logs/linked_file`",
        "DESCRIBE csv.`ROOT/logs/lin*/*.csv`",
        "DESCRIBE linked",
        "SELECT * FROM csv.`ROOT/warehouse/_lineal/history-v1/a.csv`",
        "SELECT * FROM _lineal.`history-v1`",
        "SELECT * FROM external_data",
        "INSERT OVERWRITE DIRECTORY 'ROOT/logs/link/export' USING csv SELECT 1 a",
        "INSERT OVERWRITE DIRECTORY 'ROOT/warehouse/_lineal' USING csv SELECT 1 a",
        "CREATE TABLE linked.u AS SELECT 1 a",
        "CREATE VIEW linked.w AS SELECT 1 a"
      })
  void scriptUsesNoOtherPath(String sql) {
    JobRequest request = createRequest(sql.replace("ROOT", root.toString()));

    assertDenied(() -> connectAs("analyst").submitJob(request));
    assertDenied(() -> connectAs("nightly").submitJob(request));
  }

  @Test
  void onlyAnAdminChoosesJarsWarehousesAndCatalogs() {
    List<JobRequest> requests =
        List.of(
            new JobRequest(
                "SELECT 1",
                Map.of(),
                null,
                Map.of(),
                Map.of(),
                List.of(root + "/logs/a.jar"),
                null),
            new JobRequest("SELECT * FROM private", Map.of(), root.toString()),
            new JobRequest("SELECT * FROM t", Map.of(), leader.getUrl()),
            new JobRequest("SELECT * FROM x", Map.of("x", leader.getUrl()), null));

    for (JobService service : List.of(connectAs("analyst"), connectAs("nightly"))) {
      for (JobRequest request : requests) {
        assertDenied(() -> service.submitJob(request));
        assertDenied(() -> service.explainJob(request, ExplainFormat.TEXT));
      }
    }
    assertThat(connectAs("oncall").submitJob(requests.get(1)).jobId()).isNotEmpty();
  }

  @Test
  void writerWritesTheWarehouseAndItsPaths(@TempDir Path directory) throws Exception {
    try (TestCluster other = createCluster(directory, TOKENS)) {
      Coordinator coordinator = other.startLeader(other.createStore());
      other.startWorker(other.createStore(), coordinator);
      JobService nightly = connectAs(coordinator, "nightly");

      for (String sql :
          List.of(
              WRITE_SQL,
              "CALL system.expire_snapshots('t')",
              "INSERT OVERWRITE DIRECTORY '%s/logs/export' USING csv SELECT 1 a"
                  .formatted(directory))) {
        assertThat(runJob(nightly, sql).state()).isEqualTo(JobState.SUCCEEDED);
      }
    }
  }

  @Test
  void restCatalogIsTrustedForTheLocationsOfItsTables(@TempDir Path directory) throws Exception {
    try (RestCatalogServer server = new RestCatalogServer(directory.toUri() + "lake");
        TestCluster other =
            createCluster(directory, TOKENS.replace("ROOT/logs", server.getUrl()))) {
      Coordinator coordinator = other.startLeader(other.createStore());
      other.startWorker(other.createStore(), coordinator);
      JobService nightly = connectAs(coordinator, "nightly");

      for (String sql :
          List.of(
              "CREATE NAMESPACE db; CREATE TABLE db.t AS SELECT id FROM range(3)",
              "DELETE FROM db.t WHERE id = 1; SELECT * FROM db.t")) {
        String jobId = nightly.submitJob(new JobRequest(sql, Map.of(), server.getUrl())).jobId();
        assertThat(nightly.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
      }
      for (String sql :
          List.of(
              "ALTER TABLE db.t SET TBLPROPERTIES ('write.metadata.path' = '%s/private')",
              "ALTER NAMESPACE db SET PROPERTIES ('location' = '%s/private')")) {
        assertDenied(
            () ->
                nightly.submitJob(
                    new JobRequest(sql.formatted(directory), Map.of(), server.getUrl())));
      }
    }
  }

  @Test
  void jobBelongsToItsSubmitterAlsoAfterAFailover(@TempDir Path directory) throws Exception {
    try (TestCluster other = createCluster(directory, TOKENS)) {
      Coordinator first = other.startLeader(other.createStore());
      JobStatus job = connectAs(first, "intern").submitJob(createRequest("SELECT 1"));
      String otherJobId = connectAs(first, "intern").submitJob(createRequest("SELECT 2")).jobId();
      first.close();
      Coordinator second = other.startLeader(other.createStore());

      assertThat(job.metadata().submitter()).isEqualTo("intern");
      assertThat(job.metadata().name()).isEqualTo("adhoc");
      for (String name : List.of("analyst", "nightly")) {
        assertDenied(() -> connectAs(second, name).cancelJob(job.jobId()));
        assertDenied(() -> connectAs(second, name).readResult(job.jobId(), 0, _ -> {}));
        assertThat(connectAs(second, name).getJobStatus(job.jobId()).state())
            .isEqualTo(JobState.RUNNING);
      }
      connectAs(second, "intern").cancelJob(job.jobId());
      connectAs(second, "oncall").cancelJob(otherJobId);
      for (String jobId : List.of(job.jobId(), otherJobId)) {
        assertThat(other.createClient(second).waitForJob(jobId, TIMEOUT).state())
            .isEqualTo(JobState.CANCELLED);
      }
    }
  }

  @Test
  void readerDoesNotOccupyAnothersSubmissionKey() {
    JobRequest request = createRequest("SELECT 1").withSubmissionKey("nightly/1");
    String jobId = connectAs("analyst").submitJob(request).jobId();

    assertThat(connectAs("analyst").submitJob(request).jobId()).isEqualTo(jobId);
    assertThat(connectAs("nightly").submitJob(request.withSettings(Map.of())).attached()).isFalse();
  }

  @Test
  void writerDoesNotOccupyAReadersSubmissionKey() {
    JobRequest request = createRequest("SELECT 1");
    connectAs("nightly").submitJob(request.withSubmissionKey("token:analyst/report"));

    assertThat(connectAs("analyst").submitJob(request.withSubmissionKey("report")).attached())
        .isFalse();
  }

  @Test
  void onlyItsSubmitterAndAdminsSeeTheValuesOfAJob() {
    JobRequest request =
        new JobRequest(
            "SELECT CAST(concat('hidden-literal', :name, id) AS INT) FROM range(3)",
            Map.of(),
            null,
            Map.of(),
            Map.of("name", "hidden-parameter"),
            List.of(),
            null);
    JobService nightly = connectAs("nightly");
    String jobId = nightly.waitForJob(nightly.submitJob(request).jobId(), TIMEOUT).jobId();
    JobFilter search = new JobFilter(null, null, "hidden-", null, null, null);

    for (JobService owner : List.of(nightly, connectAs("oncall"))) {
      assertThat(owner.getJobStatus(jobId).errorMessage()).contains("hidden-parameter");
      assertThat(owner.listJobs(search, 100, null)).singleElement().asString().contains("hidden-");
    }
    JobService analyst = connectAs("analyst");
    assertThat(analyst.getJobStatus(jobId).errorCode()).isEqualTo(ErrorCode.INVALID_CAST);
    assertThat(analyst.getJobStatus(jobId) + analyst.getAnalyzedPlan(jobId))
        .doesNotContain("hidden-");
    assertThat(analyst.listJobs(100, null).toString()).contains(jobId).doesNotContain("hidden-");
    assertThat(analyst.listJobs(search, 100, null)).isEmpty();
  }

  @Test
  void changedFileRevokesTokensAndInvalidFileRevokesAll(@TempDir Path directory) throws Exception {
    try (TestCluster other = createCluster(directory, TOKENS)) {
      Coordinator coordinator = other.startLeader(other.createStore());
      Coordinator standby = other.startCoordinator(other.createStore());
      // The leader must prove this token to a client that has named only the standby.
      connectAs(standby, "intern").getClusterStatus();

      writeTokens(directory, TOKENS.replace("intern-0", "intern-1"));
      waitUntil("the token is refused", () -> isRefused(coordinator, "intern"));
      waitUntil("the others are accepted", () -> !isRefused(coordinator, "analyst"));

      writeTokens(directory, "{");
      waitUntil("all are refused", () -> isRefused(coordinator, "oncall"));
      assertThat(
              other
                  .createClient(coordinator)
                  .submitJob(createRequest("SELECT 1"))
                  .metadata()
                  .submitter())
          .isEqualTo("default");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "role": "admin"     | "role": "root"      | line 4
      "role": "admin",    | ''                  | line 4
      "oncall-0123456789" | oncall0123456789    | line 4
      "oncall"            | "intern"            | line 4
      "oncall"            | "default"           | name number 4
      "paths"             | "path"              | line 1
      oncall-0123456789   | short               | at least 16
      oncall-0123456789   | intern-0123456789   | must differ
      ROOT/logs           | ROOT                | contains the state
      ROOT/logs           | logs                | is relative
      job.name            | jobname             | Unknown setting
      """)
  void invalidFileStopsTheStartAndShowsNoSecret(
      String text, String replacement, String expectedMessage, @TempDir Path directory)
      throws IOException {
    try (TestCluster other = createCluster(directory, TOKENS.replace(text, replacement))) {
      assertThatThrownBy(() -> other.startCoordinator(other.createStore()))
          .hasMessageContaining(expectedMessage)
          .hasMessageNotContaining("0123456789");
    }
  }

  private static TestCluster createCluster(Path directory, String tokens) throws IOException {
    TestCluster created = new TestCluster(directory);
    created.namedTokensFile = writeTokens(directory, tokens);
    return created;
  }

  private static Path writeTokens(Path directory, String tokens) throws IOException {
    return Files.writeString(
        directory.resolve("tokens.json"), tokens.replace("ROOT", directory.toString()));
  }

  private static boolean isRefused(Coordinator target, String name) {
    return catchThrowable(() -> connectAs(target, name).getClusterStatus()) != null;
  }

  private static JobService connectAs(String name) {
    return connectAs(leader, name);
  }

  private static JobService connectAs(Coordinator target, String name) {
    return new LinealClient(List.of(target.getUrl()), name + "-0123456789");
  }

  @Test
  void onlyAnAdminListsOrAcceptsMismatches() {
    assertDenied(() -> connectAs("analyst").listMismatches());
    assertDenied(() -> connectAs("analyst").acceptMismatches());
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining("may not")
        .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);
  }
}
