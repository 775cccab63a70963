package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan with late materialization succeeds whenever the plan without it does. */
class PlanVariantTest {
  @TempDir static Path directory;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(
          """
          CREATE TABLE items AS SELECT range AS id, range % 5 AS quantity, repeat('u', 40) || range % 9 AS url,
            (range % 3 - 1) * 0.0::DOUBLE AS price, DATE '2026-12-01' + (range % 40)::INT AS day FROM range(100);
          CREATE TABLE gifts AS SELECT range AS id FROM range(2);
          CREATE TABLE offers AS SELECT range AS id, 30::BIGINT AS unit_price FROM range(10)
          """);
      database.exportTables(directory, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT url, price FROM items GROUP BY url, price",
        "SELECT url, price, g.id FROM (SELECT id, url, price FROM items GROUP BY ALL) LEFT JOIN gifts g USING (id)",
        """
        WITH marked AS (
          SELECT i.*, to_date(concat_ws('-', year(day), month(day), '01')) > '2026-12-05' AND g.id IS NOT NULL AS is_late
          FROM items i LEFT JOIN gifts g USING (id))
        SELECT url, is_late, unit_price FROM marked LEFT JOIN offers USING (id)""",
        """
        WITH marked AS (SELECT i.*, g.id AS gift_id FROM items i LEFT JOIN gifts g ON i.id = g.id)
        SELECT m.url, o.unit_price FROM marked m LEFT JOIN offers o
          ON m.id = o.id AND m.quantity <> 0 AND IF(m.gift_id IS NULL, 60 div m.quantity, o.id) = o.unit_price"""
      })
  void everyVariantHasTheSameRows(String sql) {
    List<List<Object>> expected = PlanRunner.runPlan(planQuery(sql, "never"), directory);

    for (String mode : List.of("auto", "output", "always", "exceptions")) {
      assertThat(PlanRunner.runPlan(planQuery(sql, mode), directory))
          .as(mode)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void aVariantWithTooManyStagesIsSkipped() {
    StringBuilder script = new StringBuilder();
    for (int index = 0; index < 1100; index++) {
      script.append(
          "CREATE TABLE t%d AS SELECT id, url FROM items WHERE quantity = 1;".formatted(index));
    }

    assertThat(planQuery(script.toString(), "auto").stages()).hasSize(1100);
  }

  private static JobPlan planQuery(String sql, String mode) {
    return PlanRunner.planQuery(
        sql, PlanRunner.createCatalog(directory), Map.of("scan.late_materialization", mode));
  }
}
