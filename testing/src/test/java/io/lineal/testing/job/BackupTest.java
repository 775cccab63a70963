package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.CrashFunctions;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell commands under "Backup and restore" in docs/operations.md. */
@Timeout(300)
class BackupTest {
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(2);

  /** Each table has one append, which commits before, between or after the backup's commands. */
  private static final List<String> TABLES = List.of("ended", "adopted", "resumed");

  @TempDir private Path directory;
  private Path warehouse;
  private Path state;
  private Path jar;
  private LinealCommand command;
  private List<String> backupCommands;
  private String restoreScript;

  @BeforeEach
  void setUp() throws IOException {
    warehouse = directory.resolve("warehouse");
    state = directory.resolve("state");
    jar = Files.write(directory.resolve("a.jar"), FunctionJars.createJar(CrashFunctions.class));
    command =
        new LinealCommand(
            Map.of(
                "WAREHOUSE", warehouse.toString(),
                "STATE", state.toString(),
                "BACKUP", Files.createDirectory(directory.resolve("backup")).toString()));
    String manual = Files.readString(LinealCommand.HOME.resolve("docs/operations.md"));
    List<String> blocks =
        SHELL_BLOCK
            .matcher(manual.substring(manual.indexOf("## Backup and restore")))
            .results()
            .map(match -> match.group(1))
            .toList();
    backupCommands = blocks.getFirst().replace("\\\n", "").lines().toList();
    restoreScript = blocks.get(1);
  }

  @Test
  void backupDuringJobsRestoresEachAppendExactlyOnce() throws Exception {
    backUpDuringJobs();

    Path movedWarehouse = Files.move(warehouse, directory.resolve("moved-warehouse"));
    Files.move(state, directory.resolve("moved-state"));
    runShell(restoreScript).getCheckedOutput();

    assertThat(runOnWarehouse(warehouse, "table", "history", "adopted").exitCode()).isZero();
    assertThat(warehouse.resolve("adopted/metadata/version-hint.text")).hasContent("2");
    for (String table : TABLES) {
      runOnWarehouse(warehouse, "verify", table).getCheckedOutput();
    }
    assertThat(queryRowCounts(warehouse)).isEqualTo("20,20,10");

    try (ProcessCluster cluster = startCluster()) {
      JobService service = cluster.createClient();
      for (String table : TABLES) {
        JobStatus status = service.submitJob(createAppend(table));
        assertThat(status.attached()).as("attached for key " + table).isTrue();
        waitForSuccess(service, status.jobId());
      }
    }
    assertThat(queryRowCounts(warehouse)).isEqualTo("20,20,20");
    runOnWarehouse(warehouse, "verify", "resumed").getCheckedOutput();

    // The metadata of the moved tables names files in a directory that no longer exists.
    Files.move(warehouse, directory.resolve("restored-warehouse"));
    assertThat(queryRowCounts(movedWarehouse)).isEqualTo("20,20,20");
    Path script = Files.writeString(directory.resolve("a.sql"), "INSERT INTO ended SELECT 1");
    LinealCommand.Result write = runOnWarehouse(movedWarehouse, "run", script.toString());
    assertThat(write.exitCode()).isEqualTo(2);
    assertThat(write.errorOutput()).contains(warehouse.resolve("ended").toString());
  }

  @Test
  void transientTraversalErrorOmitsNoVersion() throws IOException {
    Path version = createVersionFile();

    runBackupWithFailingFind(2).getCheckedOutput();

    Files.move(warehouse, directory.resolve("moved-warehouse"));
    Files.move(state, directory.resolve("moved-state"));
    runShell(restoreScript).getCheckedOutput();
    assertThat(version).hasContent("{}");
  }

  @Test
  void backupHasTheResultFilesThatItsLogNames() throws IOException {
    createVersionFile();
    Path result =
        Files.writeString(
            Files.createDirectories(state.resolve("results/job")).resolve("0.parquet"), "rows");

    runBackupWithFailingFind(0).getCheckedOutput();

    Files.move(warehouse, directory.resolve("moved-warehouse"));
    Files.move(state, directory.resolve("moved-state"));
    runShell(restoreScript).getCheckedOutput();
    assertThat(result).hasContent("rows");
  }

  @Test
  void persistentTraversalErrorFailsBackupAndRestore() throws IOException {
    createVersionFile();

    assertThat(runBackupWithFailingFind(1000).exitCode()).isEqualTo(2);

    Files.move(warehouse, directory.resolve("moved-warehouse"));
    Files.move(state, directory.resolve("moved-state"));
    assertThat(runShell(restoreScript).exitCode()).isNotZero();
    assertThat(warehouse).doesNotExist();
  }

  @Test
  void logThatAlwaysChangesFailsBackup() {
    // Each copy takes a minute and reports a change. Exit code 9 ends a loop without a limit.
    String script = "tar() { ((SECONDS += 60, SECONDS < 3600)) || exit 9; return 1; }\n";

    assertThat(runShell(script + String.join("\n", backupCommands)).exitCode()).isEqualTo(2);
  }

  @Test
  void warehouseWithoutVersionFailsBackup() throws IOException {
    Files.delete(createVersionFile());

    assertThat(runBackupWithFailingFind(0).exitCode()).isEqualTo(2);
  }

  @Test
  void commitsDuringTheTraversalAreNotBackedUpOutOfOrder() throws IOException {
    Path version = createVersionFile();
    // Version 2 appears after the backup has begun, and before the listing reaches its table.
    String script =
        """
        find() {
          command find "$@"
          echo {} >"$WAREHOUSE/t/metadata/v2.metadata.json"
          echo crc >"$WAREHOUSE/t/metadata/.v2.metadata.json.crc"
          [[ $* != *versions.list* ]] || command find "$@"
        }
        """;

    runShell(script + String.join("\n", backupCommands)).getCheckedOutput();

    Files.move(warehouse, directory.resolve("moved-warehouse"));
    Files.move(state, directory.resolve("moved-state"));
    runShell(restoreScript).getCheckedOutput();
    assertThat(version).exists();
    assertThat(version.resolveSibling("v2.metadata.json")).doesNotExist();
    assertThat(version.resolveSibling(".v2.metadata.json.crc")).doesNotExist();
  }

  private Path createVersionFile() throws IOException {
    Files.createDirectories(state.resolve("log"));
    Path metadataDirectory = Files.createDirectories(warehouse.resolve("t/metadata"));
    return Files.writeString(metadataDirectory.resolve("v1.metadata.json"), "{}");
  }

  /** The first {@code failureCount} calls of find exit with 1, as after a vanished directory. */
  private LinealCommand.Result runBackupWithFailingFind(int failureCount) {
    return runShell(
        """
        find() { echo >>"$BACKUP/calls"; (($(wc -l <"$BACKUP/calls") > %d)) && command find "$@"; }
        %s
        """
            .formatted(failureCount, String.join("\n", backupCommands)));
  }

  private void backUpDuringJobs() throws Exception {
    try (ProcessCluster cluster = startCluster()) {
      JobService service = cluster.createClient();
      for (String table : TABLES) {
        String sql = "CREATE TABLE %s AS SELECT id FROM range(10)".formatted(table);
        JobRequest request = new JobRequest(sql, Map.of(), Uris.convertToUri(warehouse));
        waitForSuccess(service, service.submitJob(request).jobId());
      }
      finishAppend(service, "ended", startBlockedAppend(service, "ended"));
      String adoptedJobId = startBlockedAppend(service, "adopted");
      String resumedJobId = startBlockedAppend(service, "resumed");

      for (String backupCommand : backupCommands) {
        if (backupCommand.contains("runs.tar")) {
          finishAppend(service, "adopted", adoptedJobId);
        } else if (backupCommand.contains("files.tar")) {
          finishAppend(service, "resumed", resumedJobId);
        }
        runShell(backupCommand).getCheckedOutput();
      }
    }
  }

  private ProcessCluster startCluster() {
    return new ProcessCluster(
        command,
        directory.resolve("cluster"),
        "--state=" + state,
        "--workers=1",
        "--worker-cores=4",
        "--worker-memory=512m");
  }

  /** The job reads its own table, and has a checkpoint, which the backup omits. */
  private JobRequest createAppend(String table) {
    return new JobRequest(
            "INSERT INTO %1$s SELECT wait_for_file(max(id), '%2$s') FROM %1$s GROUP BY id"
                .formatted(table, getReleaseFile(table)),
            Map.of(),
            Uris.convertToUri(warehouse),
            Map.of("checkpoint", "always", "shuffle.partitions", "1"),
            Map.of(),
            List.of(Uris.convertToUri(jar)),
            null)
        .withSubmissionKey(table);
  }

  private Path getReleaseFile(String table) {
    return directory.resolve(table).resolve("release");
  }

  private String startBlockedAppend(JobService service, String table) throws Exception {
    Path markerDirectory = Files.createDirectory(directory.resolve(table));
    String jobId = service.submitJob(createAppend(table)).jobId();
    while (true) {
      try (Stream<Path> markers = Files.list(markerDirectory)) {
        if (markers.findAny().isPresent()) {
          return jobId;
        }
      }
      JobStatus status = service.waitForJob(jobId, Duration.ofMillis(20));
      assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.RUNNING);
    }
  }

  private void finishAppend(JobService service, String table, String jobId) throws IOException {
    Files.createFile(getReleaseFile(table));
    waitForSuccess(service, jobId);
  }

  private static void waitForSuccess(JobService service, String jobId) {
    JobStatus status = service.waitForJob(jobId, JOB_TIMEOUT);
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
  }

  private LinealCommand.Result runShell(String script) {
    return command.startProgram("bash", List.of("-c", script)).waitForExit();
  }

  private LinealCommand.Result runOnWarehouse(Path location, String... arguments) {
    return command.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--warehouse=" + location)).toList());
  }

  /** The filter makes the query read the data files. */
  private String queryRowCounts(Path location) {
    List<String> counts =
        TABLES.stream().map("(SELECT count(*) FROM %s WHERE id %% 10 = id)"::formatted).toList();
    return runOnWarehouse(location, "query", "SELECT " + String.join(", ", counts), "--format=csv")
        .getCheckedOutput()
        .lines()
        .toList()
        .getLast();
  }
}
