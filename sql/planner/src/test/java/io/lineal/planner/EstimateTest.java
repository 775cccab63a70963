package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lineal.core.plan.JobPlan;
import io.lineal.planner.explain.Explainer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the estimates through the plans that they select. */
class EstimateTest {
  private static final long ROW_COUNT = 300_000_000;

  private final TestCatalog catalog =
      TestCatalog.create(100_000_000)
          .addTable("events", ROW_COUNT, "id bigint, ts timestamp")
          .addTable("campaigns", 20_000, "campaign_id int 20000, name string");

  /** Returns the estimated input of the stage that follows the filter. */
  private double estimateShuffledBytes(String predicate) {
    return (double)
        catalog
            .planJob("SELECT /*+ REPARTITION(id) */ id FROM events WHERE " + predicate)
            .stages()
            .getLast()
            .estimatedBytes();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CAST(ts AS DATE) >= DATE '2026-12-03'                       | 28
          DATE '2026-12-03' > to_date(ts)                             | 2
          to_date(ts) = '2026-12-14'                                  | 1
          to_date(ts) IN ('2026-12-14', '2026-12-15', '2026-12-20')   | 3
          to_date(ts) BETWEEN '2026-12-05' AND '2026-12-24'           | 20
          ts >= TIMESTAMP '2026-12-04 00:00:00'                       | 27
          date_trunc('week', ts) >= TIMESTAMP '2026-12-07 00:00:00'   | 24
          year(ts) = 2026                                             | 30
          """)
  void estimatesARangeThroughAMonotonicFunction(String predicate, int dayCount) {
    assertThat(30 * estimateShuffledBytes(predicate) / estimateShuffledBytes("true"))
        .isCloseTo(dayCount, within(0.1));
  }

  @Test
  void doesNotPartitionAViewByTheKeyOfABroadcastJoin() {
    JobPlan plan =
        catalog.planJob(
            """
        CREATE TEMPORARY VIEW salted AS SELECT campaign_id, visitor_id, int(rand() * 64) salt FROM clicks;
        INSERT OVERWRITE named SELECT * FROM salted JOIN campaigns USING (campaign_id);
        INSERT OVERWRITE ranked SELECT *, rank() OVER (PARTITION BY visitor_id, salt ORDER BY campaign_id) r FROM salted""");

    assertThat(Explainer.formatStage(plan.stages().getFirst()))
        .contains("salted: scan clicks", "hash of ($1, $2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {">= 500", "> 499"})
  void broadcastsTheKeysThatACountShowsToBeFew(String comparison) {
    JobPlan plan =
        catalog.planJob(
            """
        SELECT c.*, CASE WHEN h.visitor_id IS NULL THEN 0 ELSE rand() END salt
        FROM (SELECT DISTINCT click_id, visitor_id FROM clicks) c
        LEFT JOIN (SELECT visitor_id FROM clicks GROUP BY visitor_id HAVING count(*) %s) h USING (visitor_id)"""
                .formatted(comparison));

    assertThat(Explainer.formatStage(plan.stages().getLast())).contains("BroadcastRead");
  }

  @Test
  void explainsWhichSizesCanReviseThePlan() {
    String sql = "SELECT b, f FROM t LEFT JOIN (SELECT * FROM u WHERE %s) x USING (a)";

    assertThat(Explainer.formatText(catalog.planJob(sql.formatted("f LIKE '%x%'"))))
        .contains("The plan is revised if stage 2 has far fewer than the estimated 5000000 rows");
    assertThat(
            Explainer.formatText(catalog.planJob(sql.formatted("f LIKE '%x%' AND f LIKE '%y%'"))))
        .contains("The plan is revised if stage 1 has far more than the estimated 500000 rows");
    assertThat(catalog.planJob(sql.formatted("true")).sizeChecks()).isEmpty();
  }
}
