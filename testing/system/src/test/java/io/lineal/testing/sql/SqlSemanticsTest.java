package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.planner.Planner;
import io.lineal.planner.stage.PlanningContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the parts of Spark SQL that DuckDB lacks or defines differently. */
class SqlSemanticsTest {
  private static final String VIEWS =
      """
      CREATE TEMPORARY VIEW sales AS SELECT * FROM VALUES
        ('de', 'web', 10), ('de', 'shop', 20), ('fr', 'web', 5), ('fr', 'web', NULL) AS s(country, channel, amount);
      CREATE TEMPORARY VIEW names AS SELECT * FROM VALUES ('de', 'Germany'), ('it', 'Italy') AS n(country, name);
      CREATE TEMPORARY VIEW carts AS SELECT * FROM VALUES (1, array(7, 8)), (2, array()), (3, NULL) AS c(id, items);
      """;

  @TempDir Path directory;

  private List<String> runQuery(String sql, Map<String, String> settings) {
    PlanningContext context =
        new PlanningContext(
            Map.of(
                "day",
                "2026-12-01",
                "n",
                "2",
                "source",
                "names",
                "name",
                "O'Brien",
                "text",
                "x' OR '1' = '1"),
            2,
            0,
            List.of());
    JobPlan plan =
        Planner.planJob(
            VIEWS + sql,
            PlanRunner.createCatalog(directory),
            PlanRunner.FUNCTIONS,
            Settings.parse(settings),
            context);
    return ReferenceDatabase.formatRows(PlanRunner.runPlan(plan, directory));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "queries.txt", delimiterString = "==>", quoteCharacter = '\0')
  void returnsTheExpectedRows(String sql, String expected) {
    for (Map<String, String> settings :
        List.of(
            Map.<String, String>of(),
            Map.of(
                "shuffle.partitions", "3", "scan.tasks", "2", "join.broadcast_threshold", "0"))) {
      List<String> rows = runQuery(sql, settings);

      assertThat(
              String.join(
                  "; ",
                  sql.replaceAll("\\([^()]*\\)", "").matches(".*ORDER BY[^)]*")
                      ? rows
                      : rows.stream().sorted().toList()))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT (SELECT amount FROM sales)                                          | SUBQUERY_MULTIPLE_ROWS
          SELECT (SELECT amount FROM sales s WHERE s.country = n.country) FROM names n | SUBQUERY_MULTIPLE_ROWS
          SELECT 2147483647 + 1                                                      | ARITHMETIC_OVERFLOW
          SELECT amount / 0 FROM sales                                               | DIVIDE_BY_ZERO
          SELECT CAST(country AS INT) FROM sales                                     | INVALID_CAST
          SELECT 1 FROM sales JOIN names USING (country) WHERE int(name) > 0         | INVALID_CAST
          SELECT sum(9223372036854775807 - id), count(DISTINCT id) FROM carts        | ARITHMETIC_OVERFLOW
          SELECT rank() OVER (ORDER BY -id) id FROM carts QUALIFY id = 1             | SQL_INVALID
          SELECT collect_list(amount) RESPECT NULLS FROM sales                       | SQL_UNSUPPORTED
          SELECT 1 IN (1, 2) = true                                                  | SQL_INVALID
          SELECT 1 FROM carts WHERE id IN (1, 2) = true                              | SQL_INVALID
          SELECT 1 FROM carts WHERE id IN (SELECT 1) = true                          | SQL_INVALID
          """)
  void failsOnBadData(String sql, ErrorCode code) {
    assertThatThrownBy(() -> runQuery(sql, Map.of())).hasFieldOrPropertyWithValue("code", code);
  }
}
