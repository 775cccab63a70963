package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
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

/** Reading columns by row id gives the rows that shuffling them gives. */
class LateMaterializationTest {
  @TempDir static Path directory;
  private static Catalog catalog;

  /** Rows repeat across files, and many differ in exactly one column, or only by NULL and ''. */
  @BeforeAll
  static void createTables() throws SQLException, IOException {
    Files.createDirectories(directory.resolve("events"));
    Files.createDirectories(directory.resolve("visits"));
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      int[] bounds = {0, 9000, 9000, 9010, 14_000};
      for (int file = 0; file + 1 < bounds.length; file++) {
        database.execute(
            """
            COPY (SELECT range AS position, (hash(range) %% 700)::INT AS k,
                    [NULL, '', 'a', repeat('u', 900) || 1, repeat('u', 900) || 2][1 + (hash(range, 1) %% 5)::INT] AS url,
                    [NULL, '', 'a'][1 + (hash(range, 2) %% 3)::INT] AS referrer,
                    [NULL, 0, 18446744073709551616][1 + (hash(range, 3) %% 3)::INT]::DECIMAL(30, 0) AS cost,
                    (range %% 2 - 0.5)::DOUBLE * 0 AS zero, [range %% 2] AS tags
                  FROM range(%d, %d) r)
            TO '%s/events/%d.parquet' (ROW_GROUP_SIZE 2048, DICTIONARY_SIZE_LIMIT 3)
            """
                .formatted(bounds[file], bounds[file + 1], directory, file));
      }
      database.execute(
          "COPY (SELECT (range %% 450)::INT AS k, range AS n FROM range(600)) TO '%s/visits/0.parquet'"
              .formatted(directory));
    }
    catalog = PlanRunner.createCatalog(directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          keyed_hash | SELECT DISTINCT k, url, referrer, cost FROM events
          keyed_hash | SELECT DISTINCT k, url, referrer, string(zero), zero, tags FROM events
          keyed_hash | SELECT url, referrer, k, count(*), sum(position) FROM events GROUP BY ALL
          Expand     | SELECT url, k, count(*) FROM events GROUP BY GROUPING SETS ((url, k), (url, k, cost))
          keyed_hash | WITH u AS (SELECT DISTINCT k, url, cost FROM events) SELECT u.*, c FROM u LEFT JOIN (SELECT k, count(*) c FROM u GROUP BY k) USING (k)
          Join       | SELECT * FROM (SELECT DISTINCT k, url, referrer, zero FROM events WHERE position > 9) JOIN visits USING (k) WHERE length(url) < n
          keyed_hash | SELECT url, referrer, length(referrer), c FROM (SELECT url, referrer, k % 7, count(*) c FROM events GROUP BY ALL)
          keyed_hash | SELECT DISTINCT url, n, r FROM (SELECT DISTINCT k, url, referrer, referrer AS r, length(url) FROM events) JOIN visits USING (k)
          'RowLookup|RowIdFilter' | WITH u AS (SELECT DISTINCT k, url, cost FROM events) SELECT url, cost FROM u a WHERE EXISTS (SELECT 1 FROM u b WHERE a.k = b.k + 1 AND a.url < b.url)
          RowLookup  | SELECT * FROM events JOIN visits USING (k)
          RowLookup  | SELECT n, url, url AS copy, upper(referrer) FROM visits JOIN events USING (k)
          RowLookup  | SELECT * FROM events LEFT JOIN visits USING (k) WHERE position BETWEEN 4200 AND 9005
          RowLookup  | SELECT * FROM events WHERE k NOT IN (SELECT k FROM visits)
          RowLookup  | SELECT a.position, b.position, a.url, b.url FROM events a JOIN events b ON a.position = b.position + 1
          RowLookup  | SELECT url, rank() OVER (PARTITION BY k ORDER BY position) FROM events
          RowLookup  | SELECT url, n FROM events JOIN visits USING (k) ORDER BY n LIMIT 50
          RowLookup  | SELECT url FROM visits LEFT JOIN events USING (k)
          RowLookup  | SELECT url, n FROM visits FULL JOIN events USING (k)
          TopN       | SELECT * FROM events QUALIFY row_number() OVER (PARTITION BY k ORDER BY cost) = 1
          """)
  void givesTheSameRows(String operatorPattern, String sql) {
    List<String> expected = formatRows(PlanRunner.runPlan(planQuery(sql, "never", 3), directory));
    assertThat(expected).isNotEmpty();
    for (int taskCount : new int[] {1, 2, 37}) {
      JobPlan plan = planQuery(sql, taskCount == 2 ? "output" : "always", taskCount);
      assertThat(Explainer.formatText(plan)).containsPattern(operatorPattern);
      assertThat(formatRows(PlanRunner.runPlan(plan, taskCount, 50_000, directory).rows()))
          .isEqualTo(expected);
      assertThat(formatRows(PlanRunner.runPlanWithSplits(plan, taskCount, directory)))
          .isEqualTo(expected);
    }
  }

  @Test
  void isChosenOnlyWhereItMovesFewerBytes() {
    String twoShuffles =
        "SELECT *, count(*) OVER (PARTITION BY n) FROM events JOIN visits USING (k)";
    Catalog large = new ScaledCatalog(catalog, _ -> 100_000L);
    assertThat(explainQuery(twoShuffles, large)).contains("RowLookup");
    assertThat(explainQuery(twoShuffles.replace("SELECT *", "SELECT cost, position"), large))
        .doesNotContain("RowLookup");
    assertThat(explainQuery("SELECT * FROM events WHERE k > 3", large)).doesNotContain("RowLookup");
  }

  @Test
  void looksUpAWideColumnBeforeItsFirstUse() {
    String sql =
        """
        SELECT *, count(*) OVER (PARTITION BY %s)
        FROM (SELECT *, count(*) OVER (PARTITION BY n) FROM events JOIN visits USING (k))""";
    Catalog large = new ScaledCatalog(catalog, _ -> 50_000L);
    assertThat(explainQuery(sql.formatted("instr(url, n)"), large).split("RowLookup")).hasSize(3);
    assertThat(explainQuery(sql.formatted("length(url)"), large).split("RowLookup")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"50000, 2", "50000000, 3"})
  void addsHashesAsRowPairsGrow(long scale, int expectedHashCount) {
    String plan =
        explainQuery(
            "SELECT DISTINCT position, url FROM events", new ScaledCatalog(catalog, _ -> scale));
    assertThat(plan.split("keyed_hash")).hasSize(expectedHashCount + 1);
  }

  private static String explainQuery(String sql, Catalog tables) {
    return Explainer.formatText(PlanRunner.planQuery(sql, tables, Map.of()));
  }

  private static JobPlan planQuery(String sql, String mode, int scanTaskCount) {
    return PlanRunner.planQuery(
        sql,
        catalog,
        Map.of(
            "scan.late_materialization",
            mode,
            "scan.tasks",
            Integer.toString(scanTaskCount),
            "shuffle.partitions",
            "5",
            "join.broadcast_threshold",
            "0"));
  }

  private static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
