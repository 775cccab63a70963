package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lineal.core.plan.JobPlan;
import io.lineal.planner.explain.Explainer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pilot measures what the planner would guess, and changes no result. */
class PilotTest {
  private static final int ROW_COUNT = 200_000;

  @TempDir static Path directory;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(
          """
          CREATE TABLE clicks AS SELECT range AS id, IF(hash(range) %% 5 = 0, 7, range) AS visitor,
            repeat('x', 90) || IF(hash(range + 1) %% 10 < 9, 'kept', 'gone') || range AS url,
            IF(range %% 2 = 0, '1', 'malformed') AS amount, range %% 50 = 0 AS is_rare
          FROM range(%d);
          CREATE TABLE visitors AS SELECT range AS visitor, 'name' || range AS name FROM range(100000)
          """
              .formatted(ROW_COUNT));
      database.exportTables(directory, 4);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          url LIKE '%kept%'                       | 0.9
          is_rare AND url LIKE '%x%'              | 0.02
          NOT is_rare                             | 0.98
          visitor = 7                             | 0.2
          id < 100000 AND url LIKE '%gone%'       | 0.05
          visitor = 7 OR url LIKE '%gone%'        | 0.28
          CAST(amount AS INT) > 5                 | 0.5
          """)
  void measuresAGuessedSelectivity(String predicate, double expectedShare) {
    double byteCount =
        estimateShuffledBytes(
            "SELECT /*+ REPARTITION(id) */ id FROM clicks WHERE " + predicate, "always");

    assertThat(byteCount / Long.BYTES / ROW_COUNT).isCloseTo(expectedShare, withinPercentage(15));
  }

  @Test
  void measuresTheWidthOfAComputedString() {
    String sql = "SELECT /*+ REPARTITION(text) */ concat(upper(url), url) AS text FROM clicks";

    assertThat(estimateShuffledBytes(sql, "always") / ROW_COUNT)
        .isCloseTo(203, withinPercentage(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "never"})
  void skipsASmallTable(String mode) {
    assertThat(
            estimateShuffledBytes(
                "SELECT /*+ REPARTITION(id) */ id FROM clicks WHERE url LIKE '%kept%'", mode))
        .isEqualTo(0.1 * Long.BYTES * ROW_COUNT);
  }

  @Test
  void evaluatesNoVolatileCall() {
    String sql =
        "SELECT /*+ REPARTITION(id) */ id FROM clicks WHERE url LIKE concat('%kept%', repeat('x', int(rand())))";

    assertThat(estimateShuffledBytes(sql, "always")).isEqualTo(estimateShuffledBytes(sql, "never"));
  }

  @Test
  void leavesTheErrorOfAValueToTheJob() {
    String sql =
        "SELECT /*+ REPARTITION(text) */ repeat(url, CAST(amount AS INT)) AS text FROM clicks";

    assertThat(estimateShuffledBytes(sql, "always")).isEqualTo(estimateShuffledBytes(sql, "never"));
  }

  @Test
  void doesNotDeduplicateByTheSkewedKeyOfALaterJoin() {
    String sql =
        "SELECT * FROM (SELECT DISTINCT id, visitor FROM clicks) LEFT JOIN visitors USING (visitor)";

    assertThat(describeFirstOutput(sql, "never")).contains("hash of ($1)");
    assertThat(describeFirstOutput(sql, "always")).contains("hash of ($0, $1)");
  }

  @Test
  void deduplicatesByTheEvenKeyOfALaterJoin() {
    String sql =
        "SELECT * FROM (SELECT DISTINCT id, visitor FROM clicks) c LEFT JOIN visitors v ON c.id = v.visitor";

    assertThat(describeFirstOutput(sql, "always")).contains("hash of ($0)");
  }

  @Test
  void doesNotPartitionASaltedViewByItsSkewedKey() {
    String sql =
        """
        CREATE TEMPORARY VIEW salted AS SELECT id, visitor, int(rand() * 64) AS salt FROM clicks;
        INSERT OVERWRITE named SELECT * FROM salted JOIN visitors USING (visitor);
        INSERT OVERWRITE ranked SELECT *, rank() OVER (PARTITION BY visitor, salt ORDER BY id) r FROM salted""";

    assertThat(describeFirstOutput(sql, "never")).contains("hash of ($1)");
    assertThat(describeFirstOutput(sql, "always")).contains("hash of ($1, $2)");
  }

  private static double estimateShuffledBytes(String sql, String mode) {
    return (double) planQuery(sql, mode).stages().getLast().estimatedBytes();
  }

  private static String describeFirstOutput(String sql, String mode) {
    return Explainer.formatStage(planQuery(sql, mode).stages().getFirst());
  }

  private static JobPlan planQuery(String sql, String mode) {
    return PlanRunner.planQuery(
        sql,
        PlanRunner.createCatalog(directory),
        Map.of(
            "plan.pilot",
            mode,
            "shuffle.partitions",
            "1000",
            "join.broadcast_threshold",
            "0",
            "scan.late_materialization",
            "never"));
  }
}
