package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.Planner;
import io.lineal.planner.explain.Explainer;
import io.lineal.planner.stage.PlanningContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An aggregation that is partitioned like a later join gives the same rows, and stays balanced. */
class CopartitionTest {
  private static final int PARTITION_COUNT = 8;

  /** Key 7 has a third of the rows and NULL a sixth, and neither is among the salted keys. */
  private static final String EVENTS =
      """
      SELECT i AS id, k, md5(k::VARCHAR) AS name, CASE WHEN k = 7 AND range >= 6000 THEN '-0.0'::DOUBLE ELSE k - 7 END AS x,
        md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload
      FROM (SELECT range, range % 6000 AS i, CASE WHEN i % 3 = 0 THEN 7 WHEN i % 6 <> 1 THEN i % 1000 END AS k
            FROM range(7000))
      """;

  private static final String VIEWS =
      """
      WITH u AS (SELECT DISTINCT id, k, name, x, payload FROM events),
      s AS (SELECT u.*, CASE WHEN h.k IS NULL THEN 0 ELSE CAST(id % 4 AS INT) END AS salt
            FROM u LEFT JOIN (SELECT id AS k FROM range(2, 4)) h ON u.k = h.k),
      v AS (SELECT k, name, x, CAST(id % 2 AS INT) AS salt, id FROM events WHERE id % 500 < 100 AND k <> 7 OR id < 5)
      """;

  private static final String SALTED_JOIN =
      "SELECT s.id, payload, v.id FROM s LEFT JOIN v USING (k, salt)";

  @TempDir static Path directory;
  private static Catalog catalog;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    Files.createDirectories(directory.resolve("events"));
    Files.createDirectories(directory.resolve("lines"));
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(
          "COPY (%s) TO '%s/events/0.parquet' (ROW_GROUP_SIZE 2048)".formatted(EVENTS, directory));
      database.execute("COPY (%s) TO '%s/lines/0.csv'".formatted(EVENTS, directory));
    }
    catalog = PlanRunner.createCatalog(directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | SELECT s.id, payload, v.id FROM s LEFT JOIN v USING (k, salt)
          true  | SELECT s.id, v.id FROM v FULL JOIN s ON s.salt = v.salt AND s.name = v.name
          true  | SELECT s.id, v.id FROM s LEFT JOIN v ON s.x = v.x AND CAST(s.salt AS BIGINT) = v.id
          true  | SELECT s.id, c FROM s LEFT JOIN (SELECT k, salt, count(*) AS c FROM s JOIN v USING (k, salt) GROUP BY ALL) USING (k, salt)
          true  | SELECT a.*, v.id FROM (SELECT k, id, count(*) AS c FROM events GROUP BY ALL) a LEFT JOIN v ON a.k = v.k AND coalesce(nullif(c, 1), 0) = v.salt
          true  | SELECT a.id, v.id FROM (SELECT DISTINCT id, k FROM lines WHERE payload > '4') a LEFT JOIN v ON a.k = v.k AND IF(a.id > 9, 0, length(a.k)) = v.salt
          true  | SELECT a.*, v.id FROM (SELECT *, rand(1) AS r FROM s) a LEFT JOIN v USING (k, salt)
          true  | SELECT a.k, r, v.id FROM (SELECT k, salt, rand(1) AS r FROM s) a LEFT JOIN v USING (k, salt)
          false | SELECT u.id, v.id FROM u LEFT JOIN v ON u.k = v.k AND u.id % 2 = v.salt
          false | SELECT c, v.id FROM (SELECT k, name, count(*) AS c FROM events GROUP BY ALL) a LEFT JOIN v ON c = v.id
          """)
  void givesTheSameRows(boolean isCopartitioned, String sql) {
    List<String> expected =
        formatRows(PlanRunner.runPlan(planQuery(sql, "never", "never"), directory));
    assertThat(expected).isNotEmpty();
    JobPlan plan = planQuery(sql, "always", "never");
    assertThat(listCopartitionedStages(plan))
        .as(Explainer.formatText(plan))
        .hasSize(isCopartitioned ? 1 : 0);
    assertThat(formatRows(PlanRunner.runPlanWithSplits(plan, 1, directory))).isEqualTo(expected);
    assertThat(formatRows(PlanRunner.runPlan(planQuery(sql, "always", "always"), directory)))
        .isEqualTo(expected);
  }

  @Test
  void spreadsFrequentKeysAndKeepsTheOthersInTheirTasks() {
    JobPlan plan = planQuery(SALTED_JOIN, "always", "never");
    int producerId = listCopartitionedStages(plan).getFirst().id();
    StagePlan deduplication =
        plan.stages().stream()
            .filter(
                stage -> stage.inputs().stream().anyMatch(input -> input.stageId() == producerId))
            .findFirst()
            .orElseThrow();
    long[][] rowCounts = PlanRunner.countShuffledRows(plan, deduplication.id(), directory);
    long stayingRowCount = 0;
    for (int task = 0; task < PARTITION_COUNT; task++) {
      // An even share is 750 rows, and key 7 alone has 2000.
      assertThat(Arrays.stream(rowCounts[task]).sum()).isBetween(550L, 950L);
      stayingRowCount += rowCounts[task][task];
    }
    // All 3000 rows of infrequent keys, and an eighth of the others.
    assertThat(stayingRowCount).isBetween(3200L, 3550L);
  }

  @Test
  void appliesOnlyToLargeShufflesThatCrossANetwork() {
    for (long factor : new long[] {100, 100_000}) {
      for (boolean hasRemoteWorkers : new boolean[] {false, true}) {
        JobPlan plan =
            Planner.planJob(
                VIEWS + SALTED_JOIN,
                new ScaledCatalog(catalog, _ -> factor),
                PlanRunner.FUNCTIONS,
                Settings.parse(
                    Map.of("scan.late_materialization", "never", "join.broadcast_threshold", "1k")),
                new PlanningContext(Map.of(), 16, 0, List.of(), hasRemoteWorkers));
        assertThat(listCopartitionedStages(plan)).hasSize(hasRemoteWorkers && factor > 100 ? 1 : 0);
      }
    }
  }

  private static List<StagePlan> listCopartitionedStages(JobPlan plan) {
    return plan.stages().stream()
        .filter(stage -> stage.output() instanceof StageOutput.Shuffle(Partitioning.LaterHash _))
        .toList();
  }

  private static JobPlan planQuery(String sql, String mode, String lateMode) {
    return PlanRunner.planQuery(
        VIEWS + sql,
        catalog,
        Map.of(
            "shuffle.copartition",
            mode,
            "scan.late_materialization",
            lateMode,
            "join.broadcast_threshold",
            "100",
            "scan.tasks",
            "3",
            "shuffle.partitions",
            String.valueOf(PARTITION_COUNT)));
  }

  private static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
