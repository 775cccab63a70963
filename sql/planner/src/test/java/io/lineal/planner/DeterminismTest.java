package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;
import io.lineal.planner.explain.Explainer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeterminismTest {
  private final TestCatalog catalog = TestCatalog.create(1000);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT a, sum(b), count(DISTINCT c), avg(b) FROM t GROUP BY a             | DETERMINISTIC
          SELECT current_timestamp(), current_date, a FROM t                        | DETERMINISTIC
          SELECT * FROM t ORDER BY a                                                | DETERMINISTIC
          SELECT * FROM t ORDER BY a LIMIT 10 OFFSET 3                              | DETERMINISTIC
          SELECT * FROM t ORDER BY a LIMIT 5000000                                  | DETERMINISTIC
          SELECT b, row_number() OVER (PARTITION BY a ORDER BY c) FROM t            | DETERMINISTIC
          SELECT lag(b) OVER (PARTITION BY a ORDER BY c) FROM t                     | DETERMINISTIC
          SELECT rank() OVER w, sum(b) OVER w FROM t WINDOW w AS (ORDER BY c)       | DETERMINISTIC
          SELECT /*+ REPARTITION(9, a) */ * FROM t                                  | DETERMINISTIC
          SELECT a FROM (SELECT a, rand() FROM t)                                   | DETERMINISTIC
          SELECT a FROM t LIMIT 10                                                  | ORDER_SENSITIVE
          SELECT a FROM t WHERE b > 1 LIMIT 10                                      | ORDER_SENSITIVE
          SELECT a FROM t TABLESAMPLE (10 ROWS)                                     | ORDER_SENSITIVE
          SELECT first(b) FROM t GROUP BY a                                         | ORDER_SENSITIVE
          SELECT any_value(b), count(DISTINCT c) FROM t                             | ORDER_SENSITIVE
          SELECT collect_list(b) FROM t GROUP BY a                                  | ORDER_SENSITIVE
          SELECT sum(d) FROM t                                                      | ORDER_SENSITIVE
          SELECT sum(d) OVER (PARTITION BY a) FROM t                                | ORDER_SENSITIVE
          SELECT sum(d) OVER (ORDER BY c ROWS 9 PRECEDING) FROM t                   | ORDER_SENSITIVE
          SELECT last_value(b) OVER (PARTITION BY a ORDER BY c) FROM t              | ORDER_SENSITIVE
          SELECT b, rank() OVER w, row_number() OVER w FROM t WINDOW w AS (ORDER BY c) | ORDER_SENSITIVE
          SELECT /*+ REPARTITION(9) */ * FROM t                                     | ORDER_SENSITIVE
          SELECT transform(array(a), x -> x + b) FROM t                             | DETERMINISTIC
          SELECT a FROM t WHERE exists(array(b), x -> x < rand())                   | RANDOM
          SELECT monotonically_increasing_id() FROM t                               | RANDOM
          SELECT uuid() FROM t                                                      | RANDOM
          SELECT stage_attempt_id()                                                 | RANDOM
          SELECT * FROM VALUES (rand())                                             | RANDOM
          SELECT count(*) FROM t TABLESAMPLE (10 PERCENT)                           | RANDOM
          SELECT a FROM t ORDER BY rand() LIMIT 5                                   | RANDOM
          SELECT a FROM t DISTRIBUTE BY rand()                                      | RANDOM
          SELECT b FROM t LEFT JOIN u ON t.a = u.a AND rand() < 0.5                 | RANDOM
          SELECT b FROM t WHERE a IN (SELECT a FROM u WHERE rand() < 0.5)           | RANDOM
          SELECT b FROM t WHERE d > (SELECT rand())                                 | RANDOM
          """)
  void labelsTheLastStage(String sql, Determinism expected) {
    assertThat(catalog.planJob(sql).stages().getLast().effectiveDeterminism()).isEqualTo(expected);
  }

  @Test
  void followsAnOriginThroughViewsUnionsJoinsAggregatesAndWindows() {
    JobPlan plan =
        catalog.planJob(
            """
            CREATE TEMPORARY VIEW drawn (a, draw) AS SELECT a, rand() FROM t;
            WITH mixed AS (SELECT a, CAST(draw * 9 AS INT) AS bucket FROM drawn UNION ALL SELECT a, 0 FROM u),
                 totals AS (SELECT f, sum(bucket) AS total FROM mixed JOIN u USING (a) GROUP BY f)
            SELECT max(total) OVER () AS peak FROM totals""");

    StagePlan last = plan.stages().getLast();
    assertThat(last.determinism()).isEqualTo(Determinism.DETERMINISTIC);
    assertThat(last.inheritedOrigins())
        .singleElement()
        .extracting(Explainer::formatOrigin)
        .asString()
        .startsWith("total <- bucket <- draw <- rand() at 1:52, stage ");
  }

  /** Digests decide which task gets a group, on which no draw depends. */
  @ParameterizedTest
  @CsvSource({"d", "d LATERAL VIEW explode(array(1)) x"})
  void keepsDigestsBelowASeededDraw(String input) {
    String sql =
        """
        WITH d AS (SELECT DISTINCT channel, landing_url, user_agent FROM clicks)
        SELECT channel, landing_url, user_agent FROM %s WHERE rand(1) < 0.5""";

    assertThat(explainLatePlan(sql.formatted(input)))
        .contains("keyed_hash")
        .doesNotContain("DrawKey");
  }

  private String explainLatePlan(String sql) {
    return Explainer.formatText(catalog.planJob(sql, "scan.late_materialization=always"));
  }

  @Test
  void reportsAnOriginThatOnlySelectsRows() {
    JobPlan plan = catalog.planJob("SELECT a, count(*) FROM t WHERE RAND() < 0.1 GROUP BY a");

    assertThat(Explainer.formatStage(plan.stages().getLast()))
        .contains("inherited: rows <- RAND() at 1:33, stage 1");
  }

  @Test
  void sharesARandomViewAcrossACommit() {
    JobPlan plan =
        catalog.planJob(
            """
            CREATE TEMPORARY VIEW drawn AS SELECT a, b, rand() AS r FROM t;
            INSERT OVERWRITE first_output SELECT a, r FROM drawn;
            COMMIT;
            INSERT OVERWRITE second_output SELECT b FROM drawn WHERE r < 0.5""");

    assertThat(plan.stages())
        .extracting(StagePlan::determinism)
        .containsExactly(Determinism.RANDOM, Determinism.DETERMINISTIC, Determinism.DETERMINISTIC);
    assertThat(plan.stages()).extracting(StagePlan::commitGroup).containsExactly(0, 0, 1);
    assertThat(Explainer.formatText(plan))
        .contains("ShuffleRead stage 1 ($0, $2)", "ShuffleRead stage 1 ($1, $2)");
  }

  @Test
  void evaluatesTheAttemptIdInTheStageOfItsSelectList() {
    JobPlan plan =
        catalog.planJob(
            "SELECT stage_attempt_id(), rand() AS r, rank() OVER (PARTITION BY a ORDER BY b) FROM t ORDER BY r");

    assertThat(plan.stages())
        .filteredOn(stage -> !stage.origins().isEmpty())
        .singleElement()
        .satisfies(stage -> assertThat(stage.origins()).hasSize(2));
  }
}
