package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The reported count is that of the input, however often its lines were parsed. */
class MalformedCountFaultTest {
  private static final int LINE_COUNT = 200_000;
  private static final int MALFORMED_COUNT = LINE_COUNT / 10;

  /** The scans are complete when the second stage crashes its worker, and then blocks. */
  private static final String SCRIPT =
      """
      INSERT OVERWRITE clean
      SELECT wait_for_file(crash_worker_once(n + bigint(r), :marker), :gate) AS n, r FROM (
        SELECT n, max(r) AS r FROM (SELECT n, rand() AS r FROM raw) GROUP BY n)
      UNION ALL
      SELECT max(n), 0 FROM raw GROUP BY n % 1000""";

  @TempDir Path directory;

  @Test
  void countSurvivesRollbackRecomputationAndFailover() throws IOException, InterruptedException {
    Path input = Files.createDirectory(directory.resolve("raw"));
    for (int file = 0; file < 8; file++) {
      Files.write(
          input.resolve(file + ".json"),
          IntStream.range(file * LINE_COUNT / 8, (file + 1) * LINE_COUNT / 8)
              .mapToObj(n -> "{\"n\":" + n + (n % 10 == 0 ? "" : "}"))
              .toList());
    }
    Path jarFile =
        Files.write(directory.resolve("crash.jar"), FunctionJars.createJar(CrashFunctions.class));
    Path gate = directory.resolve("gate");
    try (ProcessCluster cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--coordinators=2",
            "--workers=2",
            "--worker-cores=1",
            "--restart-delay=100ms")) {
      JobService client = cluster.createClient();
      cluster.waitForWorkers();
      String jobId =
          client
              .submitJob(
                  new JobRequest(
                      SCRIPT,
                      Map.of(
                          "raw",
                          input
                              + "?schema=n BIGINT&mode=DROPMALFORMED&max_malformed_rows="
                              + MALFORMED_COUNT),
                      Uris.convertToUri(directory.resolve("warehouse")),
                      Map.of("checkpoint", "never", "shuffle.partitions", "16", "scan.tasks", "16"),
                      Map.of(
                          "marker",
                          directory.resolve("crashed").toString(),
                          "gate",
                          gate.toString()),
                      List.of(Uris.convertToUri(jarFile)),
                      null))
              .jobId();
      JobStatus status =
          client.followJob(
              jobId,
              Duration.ofMillis(100),
              progress -> {
                if (progress.rollbackCount() > 0 && !Files.exists(gate)) {
                  killLeader(cluster, gate);
                }
              });

      assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
      assertThat(status.rollbackCount()).isPositive();
      assertThat(status.outputs().getFirst().rowCount())
          .isEqualTo(LINE_COUNT - MALFORMED_COUNT + 900);
      assertThat(status.malformedRowCounts()).isEqualTo(Map.of("raw", (long) MALFORMED_COUNT));
    }
  }

  private static void killLeader(ProcessCluster cluster, Path gate) {
    long pid =
        cluster.getStatus().coordinators().stream()
            .filter(entry -> entry.role().equalsIgnoreCase("leader"))
            .findFirst()
            .orElseThrow()
            .pid();
    assertThat(ProcessHandle.of(pid).orElseThrow().destroyForcibly()).isTrue();
    try {
      Files.createFile(gate);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
