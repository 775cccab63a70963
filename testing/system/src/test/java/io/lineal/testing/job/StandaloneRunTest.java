package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What commands without a cluster leave behind, and what they find of earlier ones. */
class StandaloneRunTest {
  private static final LinealCommand LINEAL = LinealCommand.DEFAULT;

  @TempDir Path directory;

  @Test
  void queryRefusesAKeyThatItCannotRecord() {
    Path scratch = directory.resolve("scratch");
    LinealCommand.Result result =
        LINEAL.runCommand(
            "query",
            "SELECT rand()",
            "--warehouse=" + directory,
            "--scratch-directory=" + scratch,
            "--submission-key=k");

    assertThat(result.errorOutput()).contains("--submission-key needs --coordinator");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(scratch).isEmptyDirectory();
  }

  /**
   * The next run may already have deleted the scratch directory, which the worker creates again.
   */
  @Test
  void workerOfARunThatWasKilledDuringItsStartLeavesNoFile() throws IOException {
    Path dataDirectory = directory.resolve("scratch/worker-0");
    try (ServerSocket coordinator = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      LinealCommand.Execution worker =
          new LinealCommand(Map.of("LINEAL_WORKER_SECRET", "0123456789abcdef".repeat(4)))
              .startCommand(
                  List.of(
                      "worker",
                      "--supervised",
                      "--cores=1",
                      "--coordinator-address=127.0.0.1:" + coordinator.getLocalPort(),
                      "--data-directory=" + dataDirectory));
      worker.process().getOutputStream().close();
      var _ = worker.waitForExit().getCheckedOutput();
    }

    assertThat(dataDirectory).isEmptyDirectory();
  }

  /** No version can be taken from a commit that creates its table, so its recovery publishes it. */
  @Test
  @Timeout(300)
  void historyResolvesAKilledRunThatCreatesItsTable() throws Exception {
    Path script = Files.writeString(directory.resolve("job.sql"), "INSERT INTO t SELECT 1 AS id");
    try (RestCatalogServer catalog =
        new RestCatalogServer("file://" + directory.resolve("tables"))) {
      String warehouse =
          "--warehouse=" + catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
      String scratch = "--scratch-directory=" + directory.resolve("scratch");
      CountDownLatch commitRequest = new CountDownLatch(1);
      catalog.setGate(
          request -> {
            if (!request.method().equals("POST")
                || !request.path().contains("/tables/_lineal_new_")) {
              return 0;
            }
            commitRequest.countDown();
            return 503;
          });
      LinealCommand.Execution run =
          LINEAL.startCommand(List.of("run", script.toString(), warehouse, scratch));
      commitRequest.await();
      // While a process holds the log, as one that recovers it would too, there is no answer.
      assertThat(LINEAL.runCommand("table", "history", "t", warehouse, scratch).exitCode())
          .isEqualTo(4);
      run.process().toHandle().destroyForcibly();
      assertThat(run.waitForExit().exitCode()).isEqualTo(137);
      catalog.setGate(_ -> 0);

      assertThat(LINEAL.runCommand("table", "history", "t", warehouse, scratch).getCheckedOutput())
          .containsOnlyOnce("append");
      assertThat(directory.resolve("scratch")).isEmptyDirectory();
    }
  }

  @Test
  void historyOfAnExistingTableIsNotFinalWhileACommitIsOpen() throws Exception {
    Path script = Files.writeString(directory.resolve("job.sql"), "INSERT INTO t SELECT 1 AS id");
    try (RestCatalogServer catalog =
        new RestCatalogServer("file://" + directory.resolve("tables"))) {
      String warehouse =
          "--warehouse=" + catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
      String scratch = "--scratch-directory=" + directory.resolve("scratch");
      LINEAL.runCommand("run", script.toString(), warehouse, scratch).getCheckedOutput();
      // The planner sends the first POST.
      CountDownLatch commitRequest = new CountDownLatch(2);
      catalog.setGate(
          request -> {
            if (!request.method().equals("POST") || !request.path().endsWith("/tables/t")) {
              return 0;
            }
            commitRequest.countDown();
            return commitRequest.getCount() == 0 ? 503 : 0;
          });
      LinealCommand.Execution run =
          LINEAL.startCommand(List.of("run", script.toString(), warehouse, scratch));
      commitRequest.await();
      run.process().toHandle().destroyForcibly();
      assertThat(run.waitForExit().exitCode()).isEqualTo(137);
      Path lockFile = directory.resolve("scratch").toFile().listFiles()[0].toPath().resolve("lock");

      String alias = "--table=alias=" + catalog.getUrl() + "?table=analytics.t";
      // Another process holds this lock while it recovers the run.
      try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
        channel.lock();
        List<LinealCommand.Execution> commands = new ArrayList<>();
        for (String name : List.of("t", "analytics.t", "alias")) {
          commands.add(
              LINEAL.startCommand(List.of("table", "history", name, warehouse, scratch, alias)));
        }
        assertThat(commands)
            .map(LinealCommand.Execution::waitForExit)
            .allSatisfy(
                result -> {
                  assertThat(result.output()).containsOnlyOnce("append");
                  assertThat(result.exitCode()).isEqualTo(4);
                });
      }

      catalog.setGate(_ -> 0);
      assertThat(LINEAL.runCommand("table", "history", "t", warehouse, scratch).exitCode())
          .isZero();
    }
  }

  @Test
  void historyDoesNotDenyATableThatAnUnresolvedRunMayCreate() throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("_lineal/runs/remote")).resolve("heartbeat"),
        "1");

    LinealCommand.Result result =
        LINEAL.runCommand("table", "history", "t", "--warehouse=" + directory);

    assertThat(result.errorOutput()).contains("runs/remote] may still create it");
    assertThat(result.exitCode()).isEqualTo(4);
  }

  @Test
  void historyNeedsNoScratchDirectory() throws IOException {
    Path script = Files.writeString(directory.resolve("job.sql"), "INSERT INTO t SELECT 1 AS id");
    String table = "--table=t=" + directory.resolve("t");
    LINEAL.runCommand("run", script.toString(), table).getCheckedOutput();

    assertThat(
            LINEAL
                .runCommand(
                    "table",
                    "history",
                    "t",
                    table,
                    "--scratch-directory=" + script.resolve("unusable"))
                .getCheckedOutput())
        .contains("append");
  }

  /** The first process of every container has the same id. */
  @Test
  void scratchDirectoryOfADeadProcessWithThisProcessIdIsDeleted() throws IOException {
    Path abandoned =
        Files.createDirectory(
            directory.resolve("lineal-scratch-" + ProcessHandle.current().pid() + "-1"));
    Files.createFile(abandoned.resolve("lock"));

    try (ScratchDirectory first = ScratchDirectory.create(directory);
        ScratchDirectory second = ScratchDirectory.create(directory)) {
      assertThat(directory.toFile().listFiles())
          .containsExactlyInAnyOrder(first.getPath().toFile(), second.getPath().toFile());
    }
  }
}
