package io.lineal.testing.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobSummary;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.KnownIssue;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The programs in {@code resources/connect} have the assertions. */
@Slow
class SparkConnectTest {
  private static final Path PROGRAMS =
      LinealCommand.HOME.resolve("testing/system/src/test/resources/connect");

  @TempDir Path directory;

  @Test
  void servesPySparkAndJdbc() {
    try (ProcessCluster cluster = startCluster(1)) {
      SparkClients clients = new SparkClients(cluster, directory);
      clients.runPython(PROGRAMS.resolve("test_sql.py"));
      clients.runPython(PROGRAMS.resolve("test_dbt.py"));
      assertThat(clients.runJdbc(PROGRAMS.resolve("JdbcClient.java")).lines())
          .containsSubsequence(
              "id BIGINT, name STRING, price DECIMAL(5,2), day DATE",
              "1 a 1.50 2026-01-02",
              "2 null null null",
              "rows 300000",
              "catalog spark_catalog",
              "table items",
              "column day",
              "error [TABLE_OR_VIEW_NOT_FOUND]",
              "error [PARSE_SYNTAX_ERROR]",
              "error [DIVIDE_BY_ZERO]",
              "error [CAST_INVALID_INPUT]",
              "error [SCALAR_SUBQUERY_TOO_MANY_ROWS]",
              "error [INVALID_FUNCTION_ARGUMENT]",
              "error [INVALID_ARGUMENT]");
    }
  }

  @Test
  void hidesFailoversFromPySpark() {
    try (ProcessCluster cluster = startCluster(2)) {
      new SparkClients(cluster, directory).runPython(PROGRAMS.resolve("test_failover.py"));
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.SLOW_RECOVERY,
      trigger =
          "A leader pauses while [Spark Connect clients](spark-connect.md#addresses) reach it by DNS, or by a load balancer that keeps existing connections",
      effect = "The clients wait until it resumes or is killed")
  @ExpectedToFail(
      value = "Only the client or a proxy can close the connection to a paused process",
      withExceptions = AssertionError.class)
  void clientLeavesAPausedLeaderWhoseConnectionStaysOpen() {
    try (ProcessCluster cluster = startCluster(2)) {
      assertThat(
              new SparkClients(cluster, directory)
                  .runPython(PROGRAMS.resolve("test_paused_leader.py")))
          .isEqualTo("[3]\n");
    }
  }

  @Test
  void enforcesTheRolesOfNamedTokens() throws IOException {
    Path files = Files.createDirectory(directory.resolve("files"));
    Files.writeString(files.resolve("a.csv"), "n\n1\n");
    Path tokens =
        Files.writeString(
            directory.resolve("tokens.json"),
            """
            {"analyst": {"role": "read", "token": "analyst-0123456789"},
             "nightly": {"role": "write", "token": "nightly-0123456789", "settings": {"redact": "true"}}}""");
    try (ProcessCluster cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory,
            "--workers=1",
            "--worker-cores=2",
            "--worker-memory=512m",
            "--named-tokens-file=" + tokens)) {
      new SparkClients(cluster, directory)
          .runPython(PROGRAMS.resolve("test_roles.py"), files.toString());

      assertThat(cluster.createClient().listJobs(100, null))
          .extracting(job -> job.metadata().submitter())
          .containsOnly("analyst", "nightly");
      for (JobSummary job : cluster.createClient().listJobs(100, null)) {
        assertThat(cluster.createClient().getJobStatus(job.jobId()).sql())
            .doesNotContainIgnoringCase("a@b");
      }
    }
  }

  @Test
  void largeRequestsDoNotEndTheCoordinator() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            new LinealCommand(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx512m")),
            directory,
            "--workers=1",
            "--worker-cores=2",
            "--restart-delay=1h")) {
      new SparkClients(cluster, directory).runPython(PROGRAMS.resolve("test_memory.py"));
      Map<String, String> parameters = Map.of("a", "x".repeat(1_000_000));
      for (String value : List.of("'" + "${a}".repeat(2000) + "'", ":a, ".repeat(2000) + "''")) {
        JobRequest request =
            new JobRequest(
                "SELECT CAST(id AS STRING) IN (%s) FROM range(3)".formatted(value),
                Map.of(),
                null,
                Map.of(),
                parameters,
                List.of(),
                null);
        assertThatThrownBy(() -> cluster.createClient().submitJob(request))
            .hasMessageContaining("the uses of parameters expand to over");
      }
      String sql =
          "DECLARE a = '%s'; SELECT concat(%s'')"
              .formatted(parameters.get("a"), "a, ".repeat(2000));
      assertThatThrownBy(
              () -> cluster.createClient().submitJob(new JobRequest(sql, Map.of(), null)))
          .hasMessageContaining("Split the script");
    }
  }

  @Test
  void servesTls() {
    Path keyStore = directory.resolve("keys.p12");
    Path certificate = directory.resolve("certificate.pem");
    runKeytool(
        keyStore,
        "-genkeypair",
        "-keyalg",
        "EC",
        "-dname",
        "CN=test",
        "-ext",
        "SAN=ip:127.0.0.1,dns:localhost");
    runKeytool(keyStore, "-exportcert", "-rfc", "-file", certificate.toString());
    try (ProcessCluster cluster =
        new ProcessCluster(
            new LinealCommand(Map.of("LINEAL_TLS_PASSWORD", "password")),
            directory,
            "--workers=1",
            "--worker-cores=1",
            "--tls-key-store=" + keyStore)) {
      assertThat(
              new SparkClients(cluster, directory)
                  .runPython(PROGRAMS.resolve("test_tls.py"), certificate.toString()))
          .isEqualTo("42\n");
    }
  }

  private static void runKeytool(Path keyStore, String... arguments) {
    LinealCommand.DEFAULT
        .startProgram(
            Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
            Stream.concat(
                    Stream.of(arguments),
                    Stream.of("-storepass", "password", "-keystore", keyStore.toString()))
                .toList())
        .waitForExit()
        .getCheckedOutput();
  }

  private ProcessCluster startCluster(int coordinatorCount) {
    return new ProcessCluster(
        LinealCommand.DEFAULT,
        directory,
        "--coordinators=" + coordinatorCount,
        "--workers=1",
        "--worker-cores=2",
        "--worker-memory=512m",
        "--restart-delay=100ms");
  }
}
