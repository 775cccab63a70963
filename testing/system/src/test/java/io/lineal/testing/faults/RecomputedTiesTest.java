package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.plan.Determinism;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crashes a worker between two writes of a view that chooses between 0.0 and -0.0. */
class RecomputedTiesTest {
  private static final String SCRIPT =
      """
      CREATE TEMPORARY VIEW chosen AS
      SELECT k, x FROM (
        SELECT k, x, ROW_NUMBER() OVER (PARTITION BY k ORDER BY x) AS n
        FROM (SELECT id DIV 2 AS k, CAST(IF(id % 2 = 0, '0.0', '-0.0') AS DOUBLE) AS x
              FROM (SELECT id FROM range(400000) DISTRIBUTE BY id)))
      WHERE n = 1;
      INSERT OVERWRITE before_crash SELECT k, CAST(x AS STRING) AS zero FROM chosen;
      COMMIT;
      INSERT OVERWRITE after_crash
      SELECT IF(k = 0, crash_worker_once(k, :marker), k) AS k, CAST(x AS STRING) AS zero FROM chosen""";

  private static final String COMPARISON =
      """
      SELECT COUNT(*), COUNT_IF(a.zero <> b.zero)
      FROM before_crash b JOIN after_crash a USING (k)""";

  @TempDir Path directory;

  @Test
  void bothTablesKeepTheSameZeros() throws IOException, InterruptedException {
    Path jarFile =
        Files.write(directory.resolve("crash.jar"), FunctionJars.createJar(CrashFunctions.class));
    String warehouse = Uris.convertToUri(directory.resolve("warehouse"));
    try (ProcessCluster cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=2",
            "--worker-cores=1",
            "--restart-delay=100ms")) {
      JobService client = cluster.createClient();
      cluster.waitForWorkers();

      JobStatus status =
          runJob(
              client,
              new JobRequest(
                  SCRIPT,
                  Map.of(),
                  warehouse,
                  Map.of("checkpoint", "never", "shuffle.partitions", "16"),
                  Map.of("marker", directory.resolve("crashed").toString()),
                  List.of(Uris.convertToUri(jarFile)),
                  null));

      assertThat(status.stages())
          .extracting(StageStatus::effectiveDeterminism)
          .containsOnly(Determinism.DETERMINISTIC);
      assertThat(status.stages())
          .anyMatch(
              stage -> stage.description().contains("top 1") && stage.recomputedTaskCount() > 0);
      assertThat(status.rollbackCount()).isZero();
      List<List<@Nullable Object>> rows = new ArrayList<>();
      client.readResult(
          runJob(client, new JobRequest(COMPARISON, Map.of(), warehouse)).jobId(), 0, rows::add);
      assertThat(rows).containsExactly(List.of(200_000L, 0L));
    }
  }

  private static JobStatus runJob(JobService client, JobRequest request) {
    JobStatus status =
        client.followJob(client.submitJob(request).jobId(), Duration.ofSeconds(1), _ -> {});
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    return status;
  }
}
