package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.LocalCluster;
import io.lineal.core.Serialization;
import io.lineal.testing.process.LinealCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Manages a cluster that was started with {@code --foreground}. */
@Timeout(300)
class LocalClusterTest {
  @TempDir Path directory;
  private LinealCommand lineal;
  private Path clusterDirectory;
  private Process supervisor;

  @BeforeEach
  void startCluster() throws Exception {
    lineal = new LinealCommand(Map.of("XDG_STATE_HOME", directory.toString()));
    clusterDirectory = directory.resolve("cluster");
    List<String> arguments =
        List.of(
            "--chdir=" + Files.createDirectory(directory.resolve("working")),
            LinealCommand.HOME.resolve("bin/lineal").toAbsolutePath().toString(),
            "cluster",
            "start",
            "--directory=" + clusterDirectory,
            "--foreground",
            "--no-warm-up",
            "--restart-delay=100ms",
            "--workers=1",
            "--worker-cores=1");
    supervisor = lineal.startProgram("env", arguments).process();
    while (supervisor.isAlive() && !Files.exists(clusterDirectory.resolve("cluster.json"))) {
      Thread.sleep(20);
    }
  }

  @AfterEach
  void stopSupervisor() throws InterruptedException {
    supervisor.destroy();
    supervisor.waitFor();
  }

  @Test
  void stopEndsOnlyTheClusterOfItsDirectory() throws Exception {
    Path copy = Files.createDirectory(directory.resolve("copy"));
    Files.copy(clusterDirectory.resolve("cluster.json"), copy.resolve("cluster.json"));
    List<LocalCluster.WorkerEntry> workers = readStatus().workers();

    lineal.runCommand("cluster", "stop", "--directory=" + copy).getCheckedOutput();
    assertThat(readStatus().workers()).hasSize(1).isEqualTo(workers);

    lineal.runCommand("cluster", "stop", "--directory=" + clusterDirectory).getCheckedOutput();
    assertThat(supervisor.waitFor()).isZero();
  }

  @Test
  void stopEndsAClusterThatIsStillStarting() throws Exception {
    stopSupervisor();
    Path starting = directory.resolve("starting");
    List<String> arguments =
        List.of("cluster", "start", "--directory=" + starting, "--no-warm-up", "--workers=1");
    Process start =
        lineal
            .startProgram(LinealCommand.HOME.resolve("bin/lineal").toString(), arguments)
            .process();
    while (start.isAlive() && !Files.exists(starting.resolve("logs/supervisor.log"))) {
      Thread.sleep(5);
    }
    LocalCluster cluster = new LocalCluster(starting);
    try {
      cluster.stopCluster();
      start.waitFor();

      assertThat(lineal.runCommand("cluster", "status", "--directory=" + starting).errorOutput())
          .contains("No cluster runs");
    } finally {
      cluster.stopCluster();
    }
  }

  @Test
  void stopEndsAMovedClusterWhosePathWasReused() throws Exception {
    runQuery();
    Path moved = Files.move(clusterDirectory, directory.resolve("moved"));
    Files.createDirectories(clusterDirectory);

    lineal.runCommand("cluster", "stop", "--directory=" + moved).getCheckedOutput();

    assertThat(supervisor.waitFor(10, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void restartsAWorkerWithoutItsWorkingDirectoryAndDeletesItsTokenOnSignal() throws Exception {
    long workerPid = readStatus().workers().getFirst().pid();
    // A JVM that is still starting needs the directory.
    runQuery();
    Files.delete(directory.resolve("working"));
    ProcessHandle.of(workerPid).orElseThrow().destroyForcibly();

    assertThat(runQuery()).isEqualTo("n\n1\n");

    stopSupervisor();
    assertThat(directory.resolve("lineal")).isEmptyDirectory();
  }

  private String runQuery() throws Exception {
    return lineal
        .runCommand(
            "query",
            "SELECT 1 AS n",
            "--format=csv",
            "--set=progress.timeout_seconds=60",
            "--coordinator=" + readStatus().url())
        .getCheckedOutput();
  }

  private LocalCluster.Status readStatus() throws Exception {
    return Serialization.JSON.readValue(
        lineal
            .runCommand("cluster", "status", "--directory=" + clusterDirectory, "--format=json")
            .getCheckedOutput(),
        LocalCluster.Status.class);
  }
}
