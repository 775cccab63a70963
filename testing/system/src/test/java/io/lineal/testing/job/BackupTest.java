package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.lineal.backup.Backup;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.fixtures.MinioServer;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.CrashFunctions;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupTest {
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(2);

  /** Each table has one append, which commits before, between or after the backup's steps. */
  private static final List<String> TABLES = List.of("ended", "adopted", "resumed");

  @TempDir private Path directory;
  private Path warehouse;
  private Path state;
  private Path jar;
  private Path backup;
  private final LinealCommand command = LinealCommand.DEFAULT;

  @BeforeEach
  void setUp() throws IOException {
    warehouse = directory.resolve("warehouse");
    state = directory.resolve("state");
    backup = directory.resolve("backup");
    jar = Files.write(directory.resolve("a.jar"), FunctionJars.createJar(CrashFunctions.class));
  }

  @Test
  void backupDuringJobsRestoresEachAppendExactlyOnce() throws Exception {
    backUpDuringJobs();

    Path movedWarehouse = Files.move(warehouse, directory.resolve("moved-warehouse"));
    Files.move(state, directory.resolve("moved-state"));
    restoreBackup().getCheckedOutput();

    assertThat(warehouse.resolve("adopted/metadata/version-hint.text")).hasContent("2");
    for (String table : TABLES) {
      runOnWarehouse(warehouse, "verify", table).getCheckedOutput();
    }
    assertThat(queryRowCounts(warehouse)).isEqualTo("20,20,10");

    checkKeysAppendOnce(false);

    // The metadata of the moved tables names files in a directory that no longer exists.
    Files.move(warehouse, directory.resolve("restored-warehouse"));
    assertThat(queryRowCounts(movedWarehouse)).isEqualTo("20,20,20");
    Path script = Files.writeString(directory.resolve("a.sql"), "INSERT INTO ended SELECT 1");
    LinealCommand.Result write = runOnWarehouse(movedWarehouse, "run", script.toString());
    assertThat(write.exitCode()).isEqualTo(2);
    assertThat(write.errorOutput()).contains(warehouse.resolve("ended").toString());

    // The original table has the commit that the job of the backup's log must now adopt.
    Files.move(movedWarehouse, warehouse);
    Files.move(state, directory.resolve("restored-state"));
    restoreBackup("--only=state").getCheckedOutput();
    checkKeysAppendOnce(true);
  }

  @Test
  void vanishingDirectoryOmitsNoVersion() throws IOException {
    Path version = createVersionFile();
    Path vanishing = Files.createDirectories(warehouse.resolve("a"));

    backUpWithListener(
        uri -> {
          if (uri.equals(Uris.convertToUri(vanishing))) {
            Files.deleteIfExists(vanishing);
          }
        });

    replaceWithBackup();
    assertThat(version).hasContent("{}");
  }

  @Test
  void restoresResultsLargeFilesEmptyNamespacesAndModes() throws IOException {
    createVersionFile();
    Path result = writeFile(state.resolve("results/job/0.parquet"), "rows");
    Path checkpoint = writeFile(state.resolve("checkpoints/0/job/0.segment"), "rows");
    Path large = writeFile(directory.resolve("external/0.parquet"), "0123456".repeat(1 << 20));
    Path namespace = Files.createDirectory(warehouse.resolve("db"));
    Files.setPosixFilePermissions(result, PosixFilePermissions.fromString("rw-------"));
    Files.setPosixFilePermissions(namespace, PosixFilePermissions.fromString("rwxr-x---"));

    runBackup("--include=" + large.getParent()).getCheckedOutput();

    Path movedLarge = Files.move(large, directory.resolve("moved.parquet"));
    replaceWithBackup();
    assertThat(result).hasContent("rows");
    assertThat(checkpoint).doesNotExist();
    assertThat(large).hasSameBinaryContentAs(movedLarge);
    assertThat(Stream.of(result, namespace, backup).map(BackupTest::formatMode))
        .containsExactly("rw-------", "rwxr-x---", "rwx------");
  }

  @Test
  void unreadableFileFailsBackupAndRestore() throws IOException {
    createVersionFile();
    Files.createSymbolicLink(warehouse.resolve("linked"), directory.resolve("unmounted"));

    LinealCommand.Result backupResult = runBackup();

    assertThat(backupResult.errorOutput()).contains("Cannot read", "linked");
    assertThat(backupResult.exitCode()).isEqualTo(1);

    moveOriginals();
    LinealCommand.Result restoreResult = restoreBackup();
    assertThat(restoreResult.errorOutput()).contains("incomplete");
    assertThat(restoreResult.exitCode()).isEqualTo(2);
    assertThat(warehouse).doesNotExist();
  }

  @Test
  void restoreWritesNothingOverFilesOrFromADamagedBackup() throws IOException {
    createVersionFile();
    runBackup().getCheckedOutput();
    Path copy = directory.resolve("copy");
    restoreBackup("--only=warehouse", "--relocate=warehouse=" + copy).getCheckedOutput();
    assertThat(copy.resolve("t/metadata/v1.metadata.json")).hasContent("{}");
    assertThat(restoreBackup().errorOutput()).contains("is not empty");

    writeFile(backup.resolve("state/log/entries/1"), "other");
    moveOriginals();

    assertThat(restoreBackup().errorOutput()).contains("CORRUPT_INPUT", "entries/1");
    assertThat(warehouse).doesNotExist();
  }

  @Test
  void logThatIsAlwaysTruncatedFailsBackup() throws IOException {
    createVersionFile();
    AtomicInteger generation = new AtomicInteger();

    assertThatThrownBy(
            () ->
                backUpWithListener(
                    uri -> {
                      if (uri.endsWith("/state/log")) {
                        Files.deleteIfExists(state.resolve("log/snapshots/" + generation.get()));
                        writeFile(
                            state.resolve("log/snapshots/" + generation.incrementAndGet()), "");
                      }
                    }))
        .hasMessageContaining("truncated");
  }

  @Test
  void growingLogIsCopiedWithoutAGap() throws IOException {
    createVersionFile();
    Path entries = state.resolve("log/entries");
    AtomicInteger listingCount = new AtomicInteger();

    // The listing before the cut has entry 3, but has missed entry 2. Later entries keep coming.
    backUpWithListener(
        uri -> {
          if (uri.endsWith("/state/log") && listingCount.incrementAndGet() > 1) {
            writeFile(entries.resolve(String.valueOf(listingCount.get() + 1)), "");
            if (listingCount.get() == 3) {
              Files.setLastModifiedTime(
                  writeFile(entries.resolve("2"), ""),
                  Files.getLastModifiedTime(entries.resolve("3")));
            }
          }
        });

    replaceWithBackup();
    assertThat(state.resolve("log/entries").toFile().list())
        .containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void warehouseWithoutVersionFailsBackup() throws IOException {
    Files.delete(createVersionFile());

    assertThat(runBackup().exitCode()).isEqualTo(2);
  }

  @Test
  void commitsDuringTheTraversalAreNotBackedUpOutOfOrder() throws IOException {
    Path version = createVersionFile();
    AtomicInteger listingCount = new AtomicInteger();

    // Version 2 appears after the cut, and before the listing reaches its table.
    backUpWithListener(
        uri -> {
          if (uri.endsWith("/warehouse/t/metadata") && listingCount.incrementAndGet() == 3) {
            writeFile(version.resolveSibling("v2.metadata.json"), "{}");
            writeFile(version.resolveSibling(".v2.metadata.json.crc"), "crc");
          }
        });

    assertThat(version.resolveSibling("v2.metadata.json")).exists();
    replaceWithBackup();
    assertThat(version).exists();
    assertThat(version.resolveSibling("v2.metadata.json")).doesNotExist();
    assertThat(version.resolveSibling(".v2.metadata.json.crc")).doesNotExist();
  }

  @Test
  void commandsOfTheManualBackUpAndRestoreAClusterInS3() throws Exception {
    String manual = Files.readString(LinealCommand.HOME.resolve("docs/reference/operations.md"));
    List<String> lines =
        manual
            .lines()
            .dropWhile(line -> !line.equals("## Backup and restore"))
            .dropWhile(line -> !line.startsWith("lineal "))
            .takeWhile(line -> line.startsWith("lineal "))
            .toList();
    assertThat(lines).hasSizeGreaterThan(1);
    try (MinioServer minio =
            MinioServer.startServer(directory.resolve("minio"), "bucket", "backups");
        Stores store = Stores.create(minio.getEnvironment())) {
      LinealCommand s3 = new LinealCommand(minio.getEnvironment());
      JobRequest request =
          new JobRequest(
              "INSERT INTO t SELECT id FROM range(9)", Map.of(), "s3://bucket/warehouse");
      try (ProcessCluster cluster =
          new ProcessCluster(
              s3,
              directory.resolve("cluster"),
              "--state=s3://bucket/lineal-state",
              "--workers=1",
              "--worker-cores=1",
              "--worker-memory=512m")) {
        JobService service = cluster.createClient();
        waitForSuccess(service, service.submitJob(request).jobId());
        runShellLine(s3, lines.getFirst());
      }
      store.deleteObjects(
          store.listObjects("s3://bucket").stream().map(Store.ObjectInfo::uri).toList());

      lines.stream().skip(1).forEach(line -> runShellLine(s3, line));

      assertThat(store.listObjects("s3://bucket/lineal-state/log")).isNotEmpty();
      assertThat(
              s3.runCommand(
                      "query",
                      "SELECT sum(id) FROM t",
                      "--warehouse=" + request.warehouse(),
                      "--format=csv")
                  .getCheckedOutput())
          .endsWith("36\n");
    }
  }

  private static void runShellLine(LinealCommand environment, String line) {
    environment
        .startProgram("bash", List.of("-c", "\"$0\"/" + line, LinealCommand.HOME + "/bin"))
        .waitForExit()
        .getCheckedOutput();
  }

  private Path createVersionFile() throws IOException {
    writeFile(state.resolve("log/entries/1"), "");
    return writeFile(warehouse.resolve("t/metadata/v1.metadata.json"), "{}");
  }

  private static Path writeFile(Path file, String content) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, content);
  }

  private static String formatMode(Path path) {
    return PosixFilePermissions.toString(
        assertDoesNotThrow(() -> Files.getPosixFilePermissions(path)));
  }

  private LinealCommand.Result runBackup(String... options) {
    return command.runCommand(
        Stream.concat(
                Stream.of(
                    "backup", "--state=" + state, "--warehouse=" + warehouse, "--output=" + backup),
                Stream.of(options))
            .toList());
  }

  /** {@code listener} gets the URI of each directory before the backup lists it. */
  private void backUpWithListener(ThrowingConsumer<String> listener) {
    try (Stores delegate = Stores.create()) {
      Backup.createBackup(
          BackupFixture.listenToStore(
              delegate,
              (methodName, uri) -> {
                if (methodName.startsWith("list")) {
                  assertDoesNotThrow(() -> listener.accept(uri));
                }
              }),
          Map.of(
              Backup.STATE,
              Uris.convertToUri(state),
              Backup.WAREHOUSE,
              Uris.convertToUri(warehouse)),
          Uris.convertToUri(backup));
    }
  }

  private LinealCommand.Result restoreBackup(String... options) {
    return command.runCommand(
        Stream.concat(Stream.of("restore", backup.toString()), Stream.of(options)).toList());
  }

  private void moveOriginals() throws IOException {
    Files.move(warehouse, directory.resolve("moved-warehouse"));
    Files.move(state, directory.resolve("moved-state"));
  }

  private void replaceWithBackup() throws IOException {
    moveOriginals();
    restoreBackup().getCheckedOutput();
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

      AtomicInteger listingCount = new AtomicInteger();
      backUpWithListener(
          uri -> {
            // The warehouse is listed to check it, to copy it, and then before and after the cut.
            int listingNumber = uri.endsWith("/warehouse") ? listingCount.incrementAndGet() : 0;
            if (listingNumber == 3) {
              finishAppend(service, "adopted", adoptedJobId);
            } else if (listingNumber == 4) {
              finishAppend(service, "resumed", resumedJobId);
            }
          });
      assertThat(listingCount).hasValue(4);
    }
  }

  private void checkKeysAppendOnce(boolean isPartialRestore) throws Exception {
    try (ProcessCluster cluster = startCluster()) {
      JobService service = cluster.createClient();
      String url = "--coordinator=" + cluster.getUrl();
      for (String action : List.of("status", "accept")) {
        assertThat(command.runCommand("mismatch", action, url).getCheckedOutput())
            .startsWith(isPartialRestore ? "PARTIAL_RESTORE: " : "No mismatch.");
      }
      assertThat(service.listMismatches()).isEmpty();
      for (String table : TABLES) {
        JobStatus status = service.submitJob(createAppend(table));
        assertThat(status.attached()).as("attached for key " + table).isTrue();
        waitForSuccess(service, status.jobId());
      }
    }
    assertThat(queryRowCounts(warehouse)).isEqualTo("20,20,20");
    runOnWarehouse(warehouse, "verify", "resumed").getCheckedOutput();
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
