package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Row ids and default rows pass the operators that they can, and {@code explain} describes it. */
class DeferralPlacementTest {
  private static final String SPARSE = "only rows that draw or match";

  private static final String SALTED_QUERY =
      """
      WITH u AS (%s),
      s AS (SELECT u.*, %s AS salt FROM u LEFT JOIN hot h USING (visitor)),
      t AS (SELECT s.visitor, s.id, count(*) AS n FROM s JOIN orders o
            ON s.visitor = o.visitor AND s.salt = o.revenue AND s.ts < o.ts AND s.ts > o.ts - 2 GROUP BY ALL)
      SELECT s.*, n FROM s LEFT JOIN t USING (visitor, id)""";

  @TempDir static Path directory;
  private static Catalog catalog;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(PipelineQueryGenerator.TABLES);
      database.execute(
          "UPDATE clicks SET url = repeat(url, 3); UPDATE app_clicks SET url = repeat(url, 3)");
      database.exportTables(directory, 3);
    }
    catalog =
        new ScaledCatalog(
            PlanRunner.createCatalog(directory),
            name -> name.endsWith("clicks") || name.equals("orders") ? 100_000L : 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT DISTINCT * FROM clicks                                                   | if(h.visitor IS NULL, 0, int(rand() * 64))
          SELECT DISTINCT * FROM clicks                                                   | int(rand() * coalesce(h.salt_count, 1))
          SELECT DISTINCT * FROM clicks                                                   | nvl2(h.visitor, int(rand() * 64), 0)
          SELECT *, rand() AS uniform FROM clicks                                         | if(h.visitor IS NULL, 0, int(u.uniform * 64))
          SELECT * FROM clicks JOIN channels USING (channel)                              | if(h.visitor IS NULL, 0, int(rand() * 64))
          SELECT DISTINCT * FROM clicks LEFT JOIN channels USING (channel)                | if(h.visitor IS NULL, 0, int(rand() * 64))
          SELECT DISTINCT * FROM clicks WHERE channel NOT IN (SELECT weight FROM channels) | if(h.visitor IS NULL, 0, int(rand() * 64))
          SELECT * FROM clicks WHERE ts > (SELECT min(ts) FROM orders) - 1                | if(h.visitor IS NULL, 0, int(rand() * 64))
          """)
  void onlyActiveRowsEnterTheRandomStage(String source, String draw) {
    String sql =
        SALTED_QUERY
            .formatted(source, draw)
            .replace("SELECT u.*,", "SELECT u.id, u.visitor, u.ts, u.url, u.channel,");

    assertThat(planNotes(sql, "exceptions"))
        .singleElement()
        .asString()
        .contains("clicks defers", "url", SPARSE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, lag(ts) OVER (PARTITION BY visitor ORDER BY ts) FROM clicks",
        "SELECT * FROM orders o FULL JOIN clicks c USING (visitor) QUALIFY rank() OVER (PARTITION BY id ORDER BY code) < 3",
        "SELECT id, max(url), count(*) FROM clicks GROUP BY id QUALIFY count(*) OVER (PARTITION BY count(*)) > 1",
        "SELECT id, max_by(url, ts), sum(code) FROM clicks GROUP BY id",
        """
        SELECT *, count(*) OVER (PARTITION BY visitor) FROM (
          SELECT visitor, url, weight FROM clicks LEFT JOIN channels USING (channel)
          UNION ALL SELECT visitor, url, 0 FROM app_clicks)"""
      })
  void rowIdPassesTheOperator(String sql) {
    assertThat(planNotes(sql, "auto"))
        .anyMatch(note -> note.matches("clicks.* defers .*url.*"))
        .noneMatch(note -> note.contains("cannot defer"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM clicks ORDER BY ts                          | clicks cannot defer url past Sort on ts
          SELECT *, count(*) OVER (PARTITION BY url) FROM clicks    | clicks cannot defer url past Window on url
          SELECT *, count(*) OVER (PARTITION BY code) FROM clicks   | Window on code needs every row
          """)
  void explainNamesTheObstacle(String sql, String expectedText) {
    JobPlan plan = PlanRunner.planQuery(sql, catalog, Map.of());

    assertThat(Explainer.formatText(plan)).contains(expectedText);
    assertThat(Explainer.toJson(plan).get("deferred_columns").toString()).contains(expectedText);
  }

  private static List<String> planNotes(String sql, String mode) {
    return PlanRunner.planQuery(sql, catalog, Map.of("scan.late_materialization", mode))
        .deferralNotes()
        .stream()
        .filter(note -> !note.startsWith("orders"))
        .toList();
  }
}
