package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.cli.Main;
import io.lineal.cli.command.ReferenceCommand;
import io.lineal.cli.launch.ChildProcesses;
import io.lineal.cli.launch.ClusterState;
import io.lineal.client.JobRequest;
import io.lineal.client.LinealClient;
import io.lineal.core.Serialization;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandLineTest {
  private static final LinealCommand LINEAL = LinealCommand.DEFAULT;

  @TempDir Path directory;

  @Test
  void printsQueryInEachFormat() throws IOException {
    String sql = "SELECT 1 AS n, 'a,\"b' AS s, '' AS e, CAST(NULL AS INT) AS z, 1.50 AS d";

    assertThat(LINEAL.runCommand("query", sql, "--format=csv").getCheckedOutput())
        .isEqualTo("n,s,e,z,d\n1,\"a,\"\"b\",\"\",,1.50\n");
    assertThat(LINEAL.runCommand("query", sql).getCheckedOutput())
        .endsWith("1  a,\"b     NULL  1.50\n");
    assertThat(LINEAL.runCommand("query", sql, "--format=json").getCheckedOutput())
        .isEqualTo("[{\"n\":1,\"s\":\"a,\\\"b\",\"e\":\"\",\"z\":null,\"d\":1.50}\n]\n");
  }

  @Test
  void printsNestedBinaryAsHex() throws IOException {
    String sql =
        "SELECT X'ff00' b, X'' e, array(X'ff00', NULL, X'41') a, struct(X'ff', 'ff') s,"
            + " map(X'ff', X'fe') m, CAST(array(X'41') AS STRING) c";

    assertThat(LINEAL.runCommand("query", sql, "--format=csv").getCheckedOutput())
        .isEqualTo("b,e,a,s,m,c\nff00,\"\",\"[ff00, null, 41]\",\"{ff, ff}\",{ff -> fe},[A]\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELEC 1                          | --format=csv         | 2 | SQL_SYNTAX
      SELECT * FROM missing            | --format=csv         | 2 | TABLE_NOT_FOUND
      SELECT 1                         | --set=no.such.key=1  | 2 | Unknown setting
      SELECT 1                         | --workers=0          | 2 | not an integer from 1
      SELECT 1 DIV id FROM range(3)    | --format=csv         | 1 | DIVIDE_BY_ZERO
      """)
  void exitsWithCodeOfFailure(String sql, String option, int exitCode, String message) {
    LinealCommand.Result result = LINEAL.runCommand("query", sql, option);

    assertThat(result.errorOutput()).contains(message);
    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(result.output()).isEmpty();
  }

  @Test
  void refusesAWriteWithoutAWarehouseAndReplacesAnOldReport() throws IOException {
    String job =
        Files.writeString(directory.resolve("job.sql"), "INSERT OVERWRITE t SELECT 1 AS n")
            .toString();
    for (String option : List.of("--worker-cores=1", "--set=checkpoint=sometimes")) {
      Path report =
          Files.writeString(directory.resolve("report.json"), "{\"state\": \"SUCCEEDED\"}");
      assertThat(LINEAL.runCommand("run", job, option, "--report=" + report).exitCode())
          .isEqualTo(2);
      assertThat(Files.readString(report)).contains("FAILED").doesNotContain("SUCCEEDED");
    }
  }

  @Test
  @Timeout(300)
  void nextRunDeletesTheFilesOfAKilledRunWithoutAWarehouse() throws Exception {
    Path table = Files.createDirectory(directory.resolve("table"));
    Path scratch = directory.resolve("scratch");
    Path job = directory.resolve("job.sql");
    String scratchOption = "--scratch-directory=" + scratch;
    List<String> run =
        List.of("run", job.toString(), "--table=t=" + table, "--worker-cores=1", scratchOption);
    Files.writeString(
        job, "INSERT OVERWRITE t SELECT md5(CAST(id AS STRING)) AS d FROM range(10000000000)");
    LinealCommand.Execution killedRun = LINEAL.startCommand(run);
    waitForStagedFile(killedRun.process(), table);
    killedRun.process().toHandle().destroyForcibly();
    killedRun.waitForExit();
    File stagingDirectory = listStagingDirectories(table).getFirst();

    // A run with another warehouse neither replays the log nor deletes it.
    Files.writeString(job, "INSERT OVERWRITE t SELECT 'a' AS d");
    LINEAL
        .runCommand(
            "run", job.toString(), "--warehouse=" + directory.resolve("other"), scratchOption)
        .getCheckedOutput();
    assertThat(stagingDirectory).exists();
    LINEAL.runCommand(run).getCheckedOutput();

    assertThat(stagingDirectory).doesNotExist();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  @Timeout(300)
  void pausedWorkerDoesNotOutliveAKilledRun() throws Exception {
    Path job =
        Files.writeString(
            directory.resolve("job.sql"),
            "INSERT OVERWRITE t SELECT md5(CAST(id AS STRING)) AS d FROM range(10000000000)");
    Process run =
        LINEAL
            .startCommand(
                List.of(
                    "run",
                    job.toString(),
                    "--warehouse=" + directory,
                    "--scratch-directory=" + directory,
                    "--workers=1",
                    "--worker-cores=1"))
            .process();
    waitForStagedFile(run, directory.resolve("t"));
    ProcessHandle worker = run.children().findAny().orElseThrow();
    try {
      LinealCommand.sendSignal("STOP", List.of(worker.pid()));
      run.toHandle().destroyForcibly();

      // An exited process that is not reaped yet has no command.
      while (worker.info().command().isPresent()) {
        Thread.sleep(20);
      }
      assertThat(run.waitFor()).isEqualTo(137);
    } finally {
      worker.destroyForcibly();
    }
  }

  private static void waitForStagedFile(Process run, Path table) throws InterruptedException {
    while (run.isAlive() && listStagingDirectories(table).isEmpty()) {
      Thread.sleep(20);
    }
  }

  private static List<File> listStagingDirectories(Path table) {
    File[] directories = table.resolve("data").toFile().listFiles();
    return directories == null ? List.of() : List.of(directories);
  }

  @Test
  void explainsAndAnalyzesAQuery() {
    assertThat(LINEAL.runCommand("query", "explain SELECT RAND() AS r").getCheckedOutput())
        .contains("RAND() at 1:16")
        .doesNotContain("SUCCEEDED");
    assertThat(
            LINEAL
                .runCommand("query", "EXPLAIN ANALYZE SELECT id FROM range(1234)")
                .getCheckedOutput())
        .contains("output 1,234 rows");
  }

  @Test
  void readsDefaultsFromConfigurationFile() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("lineal.properties"),
            "query.format = csv\nset.time_zone = Asia/Tokyo\n");
    assertThat(
            LINEAL
                .runCommand("query", "SELECT timestamp_millis(0) AS t", "--config=" + file)
                .getCheckedOutput())
        .isEqualTo("t\n1970-01-01 09:00:00\n");

    Files.writeString(file, "fromat = csv\n");
    LinealCommand.Result result =
        new LinealCommand(Map.of("LINEAL_CONFIG", file.toString())).runCommand("query", "SELECT 1");
    assertThat(result.errorOutput()).contains("Unknown key 'fromat'");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @Test
  void helpAndCompletionNameTheHelpOption() {
    assertThat(LINEAL.runCommand("table", "history", "-h").getCheckedOutput())
        .contains("-h, --help")
        .doesNotContain("${");
    assertThat(LINEAL.runCommand("completion").getCheckedOutput())
        .contains("--help")
        .doesNotContain("${picocli");
  }

  @Test
  void referenceIsCurrent() throws IOException {
    assertThat(Files.readString(LinealCommand.HOME.resolve("docs/reference/command-line.md")))
        .as("run: bin/lineal reference > docs/reference/command-line.md")
        .isEqualTo(ReferenceCommand.formatReference(Main.createCommandLine()));
  }

  @Test
  void submitsWaitsForListsAndCancelsJobsOfCluster() throws IOException {
    Path shortJob =
        Files.writeString(
            directory.resolve("short.sql"), "\uFEFFINSERT OVERWRITE t SELECT id FROM range(10)");
    Path endlessJob =
        Files.writeString(
            directory.resolve("endless.sql"),
            "INSERT OVERWRITE t SELECT sum(hash(id)) AS id FROM range(10000000000000)");
    String warehouse = "--warehouse=" + directory.resolve("warehouse");
    try (ProcessCluster cluster =
        new ProcessCluster(
            LINEAL, directory.resolve("cluster"), "--workers=1", "--worker-cores=1")) {
      String url = "--coordinator=" + cluster.getUrl();
      String[] submit = {
        "job", "submit", shortJob.toString(), url, warehouse, "--submission-key=night-1"
      };
      String jobId = LINEAL.runCommand(submit).getCheckedOutput().strip();
      assertThat(LINEAL.runCommand("job", "wait", jobId, url).exitCode()).isZero();
      assertThat(LINEAL.runCommand(submit).getCheckedOutput().strip()).isEqualTo(jobId);

      String endlessId =
          LINEAL
              .runCommand("job", "submit", endlessJob.toString(), url, warehouse)
              .getCheckedOutput()
              .strip();
      assertThat(LINEAL.runCommand("job", "cancel", endlessId, url).getCheckedOutput())
          .isEqualTo("CANCELLED\n");
      assertThat(LINEAL.runCommand("job", "wait", endlessId, url).exitCode()).isEqualTo(3);

      assertThat(
              Serialization.JSON
                  .readTree(
                      LINEAL.runCommand("job", "list", url, "--format=json").getCheckedOutput())
                  .findValuesAsText("state"))
          .containsExactly("CANCELLED", "SUCCEEDED");
      assertThat(
              LINEAL
                  .runCommand("query", "SELECT sum(id) AS s FROM t", url, warehouse, "--format=csv")
                  .getCheckedOutput())
          .isEqualTo("s\n45\n");
    }
  }

  @Test
  void warmUpLeavesNoJobOrFile() throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    String directoryOption = "--directory=" + clusterDirectory;
    try {
      String status =
          LINEAL
              .runCommand(
                  "cluster",
                  "start",
                  directoryOption,
                  "--workers=1",
                  "--worker-cores=1",
                  "--format=json")
              .getCheckedOutput();
      JsonNode cluster = Serialization.JSON.readTree(status);
      ProcessHandle worker = ProcessHandle.of(cluster.at("/workers/0/pid").asLong()).orElseThrow();
      assertThat(worker.info().commandLine().orElseThrow()).contains(ChildProcesses.WARM_UP_OPTION);

      String url = "--coordinator=" + cluster.get("url").asText();
      String jobs = LINEAL.runCommand("job", "list", url, "--format=json").getCheckedOutput();
      assertThat(Serialization.JSON.readTree(jobs).findValues("state")).isEmpty();
      assertThat(clusterDirectory).isDirectoryNotContaining("glob:**/lineal-scratch-*");
    } finally {
      LINEAL.runCommand("cluster", "stop", directoryOption).getCheckedOutput();
    }
  }

  @Test
  void stopIgnoresAProcessThatReusesAPid() throws IOException {
    Path liveDirectory = directory.resolve("live");
    Path staleDirectory = Files.createDirectory(directory.resolve("stale"));
    try (ProcessCluster _ =
        new ProcessCluster(LINEAL, liveDirectory, "--workers=1", "--worker-cores=1")) {
      ClusterState live =
          Serialization.JSON.readValue(
              liveDirectory.resolve("cluster.json").toFile(), ClusterState.class);
      ClusterState.Member staleSupervisor =
          new ClusterState.Member(
              live.supervisor().pid(),
              staleDirectory.toString(),
              live.workers().getFirst().startId());
      Serialization.JSON.writeValue(
          staleDirectory.resolve("cluster.json").toFile(),
          new ClusterState(staleSupervisor, List.of(), List.of(), null));

      LINEAL.runCommand("cluster", "stop", "--directory=" + staleDirectory).getCheckedOutput();

      assertThat(live.supervisor().findProcess()).isPresent();
    }
  }

  @Test
  void localClusterUsesTheTokenThatItIsGiven() {
    String token = "0123456789abcdef-test";
    LinealCommand command = new LinealCommand(Map.of("LINEAL_TOKEN", token));

    try (ProcessCluster cluster =
        new ProcessCluster(
            command, directory.resolve("cluster"), "--workers=1", "--worker-cores=1")) {
      LinealClient client = new LinealClient(List.of(cluster.getUrl()), token);
      assertThat(client.submitJob(new JobRequest("SELECT 1", Map.of(), null)).jobId()).isNotEmpty();
    }
  }
}
