package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.planner.Planner;
import io.lineal.planner.explain.Explainer;
import io.lineal.planner.stage.PlanningContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Bloom filter on a shared view changes no result. */
class SharedFilterTest {
  private static final String VIEWS =
      """
      WITH s AS (SELECT DISTINCT id, k, g, label FROM events),
      best AS (SELECT s.k, s.g, max(s.label) AS label, count(*) AS c
               FROM s JOIN visits v ON s.k = v.k AND s.g <= v.n GROUP BY s.k, s.g)
      """;

  enum Effect {
    REMOVES,
    MASKS,
    NONE
  }

  @TempDir static Path directory;
  private static Catalog catalog;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    Files.createDirectories(directory.resolve("events"));
    Files.createDirectories(directory.resolve("visits"));
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(
          """
          COPY (SELECT range % 2900 AS id, CASE WHEN range % 29 > 0 THEN md5((range % 580)::VARCHAR) END AS k,
                  nullif(range % 5, 4) AS g, CASE WHEN range % 3 > 0 THEN md5((range % 50)::VARCHAR) END AS label
                FROM range(3000))
          TO '#/events/0.parquet' (ROW_GROUP_SIZE 2048);
          COPY (SELECT CASE WHEN range > 0 THEN md5((range % 150 * 4)::VARCHAR) END AS k, range % 4 AS n
                FROM range(200))
          TO '#/visits/0.parquet'
          """
              .replace("#", directory.toString()));
    }
    catalog = PlanRunner.createCatalog(directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          REMOVES | SELECT id, c FROM s JOIN best USING (k, g)
          REMOVES | SELECT id, k FROM s LEFT SEMI JOIN best USING (k, label)
          REMOVES | SELECT best.k, c, id FROM best LEFT JOIN s ON s.k = best.k AND s.g = best.g + 1
          MASKS   | SELECT id, c FROM s LEFT JOIN best USING (k, label)
          MASKS   | SELECT id, s.g, c FROM s LEFT JOIN best ON s.k = best.k AND s.g = best.g AND s.label <=> best.label
          MASKS   | SELECT s.g, count(*), sum(c) FROM s LEFT JOIN best USING (k, g) GROUP BY s.g
          MASKS   | SELECT best.k, count(*), sum(id) FROM s LEFT JOIN best USING (k, g) GROUP BY best.k
          MASKS   | SELECT id FROM s LEFT ANTI JOIN best USING (k, g)
          MASKS   | SELECT id, EXISTS (SELECT 1 FROM best WHERE best.k = s.k AND best.label < s.label) FROM s
          NONE    | SELECT id, s.k, c FROM s LEFT JOIN best USING (k, g)
          NONE    | SELECT id, c FROM s LEFT JOIN best ON s.k <=> best.k
          NONE    | SELECT id, c FROM s LEFT JOIN best ON s.k = best.label
          NONE    | SELECT id, c FROM s LEFT JOIN best ON s.label = best.k
          NONE    | SELECT id, c FROM s FULL JOIN best USING (k, g)
          NONE    | SELECT id, k NOT IN (SELECT k FROM best) FROM s
          NONE    | SELECT id, c FROM s LEFT JOIN (SELECT k, c FROM best UNION ALL SELECT md5('1'), 0) b USING (k)
          NONE    | SELECT id, c FROM s JOIN (SELECT s.k, count(n) c FROM s LEFT JOIN visits USING (k) GROUP BY s.k) b USING (k)
          NONE    | SELECT a.id, b.id FROM s a JOIN s b ON a.k = b.k AND a.id < b.id
          NONE    | SELECT c FROM best UNION ALL SELECT count(k) FROM s
          """)
  void givesTheSameRows(Effect expectedEffect, String sql) {
    List<String> expected =
        formatRows(PlanRunner.runPlan(planQuery(sql, "never", "never", "0"), directory));
    assertThat(expected).isNotEmpty();
    assertThat(findEffect(planQuery(sql, "always", "never", "1k"))).isEqualTo(expectedEffect);
    int seed = 0;
    for (String lateMode : List.of("never", "always")) {
      for (String threshold : List.of("1k", "32m")) {
        JobPlan plan = planQuery(sql, "always", lateMode, threshold);
        assertThat(formatRows(PlanRunner.runPlanWithSplits(plan, seed++, directory)))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void masksOnlyWhereShufflesCrossANetwork() {
    String sql =
        VIEWS.replace("v.n", "v.n AND v.n % 3 = 1")
            + "SELECT id, c FROM s LEFT JOIN best USING (k, label)";
    Catalog large = new ScaledCatalog(catalog, _ -> 10_000L);
    for (boolean hasRemoteWorkers : new boolean[] {false, true}) {
      JobPlan plan =
          Planner.planJob(
              sql,
              large,
              PlanRunner.FUNCTIONS,
              Settings.DEFAULT,
              new PlanningContext(Map.of(), 16, 0, List.of(), hasRemoteWorkers));
      assertThat(findEffect(plan)).isEqualTo(hasRemoteWorkers ? Effect.MASKS : Effect.NONE);
    }
  }

  private static Effect findEffect(JobPlan plan) {
    String text = Explainer.formatText(plan);
    if (text.contains("or by task where")) {
      return Effect.MASKS;
    }
    return text.contains("bloom_mask") ? Effect.REMOVES : Effect.NONE;
  }

  private static JobPlan planQuery(String sql, String mode, String lateMode, String threshold) {
    return PlanRunner.planQuery(
        VIEWS + sql,
        catalog,
        Map.of(
            "join.shared_filter", mode,
            "scan.late_materialization", lateMode,
            "join.broadcast_threshold", threshold,
            "scan.tasks", "3",
            "shuffle.partitions", "5"));
  }

  private static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
