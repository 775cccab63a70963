package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.storage.Uris;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testsupport.ProcessTest;
import io.lineal.testsupport.SingleJvm;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares queries that spill and split skewed partitions with DuckDB, on worker processes with
 * small heaps. {@code -Dlineal.query_count}, {@code -Dlineal.first_seed} and {@code
 * -Dlineal.row_count} widen the test.
 */
@ProcessTest
@SingleJvm
class SpillDifferentialTest {
  private static final int FIRST_SEED = Integer.getInteger("lineal.first_seed", 0);
  private static final int ROW_COUNT = Integer.getInteger("lineal.row_count", 200_000);

  /** Each count serves one round of all query shapes. One partition spills, and 24 are split. */
  private static final List<String> PARTITION_COUNTS = List.of("1", "24", "2", "500");

  private static final List<StageStatus> STAGES = new ArrayList<>();

  @TempDir static Path directory;
  private static ReferenceDatabase reference;
  private static ProcessCluster cluster;

  @TempDir Path warehouse;

  @BeforeAll
  static void startCluster() throws SQLException, IOException {
    reference = new ReferenceDatabase();
    reference.execute("SET threads = 4");
    reference.execute(SkewedQueries.createTable("lhs", 7, ROW_COUNT, FIRST_SEED));
    reference.execute(SkewedQueries.createTable("rhs", 8, ROW_COUNT, FIRST_SEED));
    reference.exportTables(directory, 8);
    cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=2",
            "--worker-cores=2",
            "--worker-memory=320m");
  }

  @AfterAll
  static void stopClusterAndCheckCoverage() throws SQLException {
    cluster.close();
    reference.close();
    assertThat(STAGES).anyMatch(stage -> stage.spilledBytes() > 0);
    assertThat(STAGES).anyMatch(stage -> stage.skewSplitCount() > 0);
  }

  static IntStream listSeeds() {
    return IntStream.range(
        FIRST_SEED,
        FIRST_SEED + Integer.getInteger("lineal.query_count", SkewedQueries.SHAPE_COUNT + 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDuckDb(int seed) throws SQLException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    String query = new SkewedQueries(random).generateQuery(seed % SkewedQueries.SHAPE_COUNT);
    Map<String, String> settings =
        Map.of(
            "scan.tasks",
            "4",
            "shuffle.partitions",
            PARTITION_COUNTS.get(seed / SkewedQueries.SHAPE_COUNT % PARTITION_COUNTS.size()),
            "join.broadcast_threshold",
            random.nextBoolean() ? "0" : "32m");
    String context = "seed %d, %s: %s".formatted(seed, settings, query);

    JobStatus status = runJob("INSERT OVERWRITE output " + query, settings);

    assertThat(status.state())
        .as("%s%n%s", context, status.errorMessage())
        .isEqualTo(JobState.SUCCEEDED);
    STAGES.addAll(status.stages());
    System.out.printf(
        "%.1f s, %d bytes spilled, %d skew splits, %s%n",
        status.wallSeconds(),
        status.stages().stream().mapToLong(StageStatus::spilledBytes).sum(),
        status.stages().stream().mapToInt(StageStatus::skewSplitCount).sum(),
        context);
    reference.execute("CREATE OR REPLACE TEMP TABLE expected AS " + query);
    String actual =
        status.outputs().getFirst().rowCount() == 0
            ? "FROM expected WHERE false"
            : "FROM '%s/output/data/**/*.parquet'".formatted(warehouse);
    assertThat(
            reference.runQuery(
                """
                (SELECT 'missing', * FROM (FROM expected EXCEPT ALL %1$s) LIMIT 3)
                UNION ALL (SELECT 'unexpected', * FROM (%1$s EXCEPT ALL FROM expected) LIMIT 3)"""
                    .formatted(actual)))
        .as("%s", context)
        .isEmpty();
  }

  private JobStatus runJob(String sql, Map<String, String> settings) {
    Map<String, String> tables =
        Map.of(
            "lhs", Uris.convertToUri(directory.resolve("lhs")),
            "rhs", Uris.convertToUri(directory.resolve("rhs")));
    JobService client = cluster.createClient();
    JobRequest request = new JobRequest(sql, tables, Uris.convertToUri(warehouse));
    String jobId = client.submitJob(request.withSettings(settings)).jobId();
    return client.followJob(jobId, Duration.ofSeconds(10), _ -> {});
  }
}
