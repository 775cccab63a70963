package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.planner.explain.Explainer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares range joins below a bound on a rank with DuckDB. {@code -Dlineal.query_count} and {@code
 * -Dlineal.first_seed} widen the test.
 */
class AsOfJoinTest {
  /** Key 0 has half of the rows. The arguments are the number of timestamps and of rows. */
  private static final String TABLE =
      """
      (SELECT id, id %% 50 AS batch, nullif(CASE WHEN id %% 2 = 0 THEN 0 ELSE id %% 97 END, 5) AS k,
              nullif(id * 7919 %% %1$d, 3) AS ts, CAST(id * 31 %% %1$d - 4 AS DOUBLE) * (id %% 3 - 1) AS x,
              'common prefix ' || CAST(nullif(id * 13 %% %1$d, 1) AS STRING) AS name
       FROM range(%2$d) t(id))""";

  @TempDir static Path directory;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void generatedQueryMatchesDuckDb(int seed) throws SQLException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    String column = chooseValue(random, "ts", "ts", "x", "name");
    String range =
        "c.%1$s %2$s o.%1$s".formatted(column, chooseValue(random, "<", "<=", ">", ">="));
    if (!column.equals("name") && random.nextBoolean()) {
      range =
          "c.%1$s <= o.%1$s AND c.%1$s > o.%1$s - %2$d".formatted(column, random.nextInt(1, 40));
    }
    String condition =
        chooseValue(
                random,
                "c.k = o.k AND ",
                "c.k = o.k AND ",
                "c.k IS NOT DISTINCT FROM o.k AND ",
                "c.k = o.id AND ",
                "c.id = o.k AND ",
                "")
            + range
            + chooseValue(random, "", "", " AND (c.id + o.id) % 11 = 0", " AND c.batch < o.batch");
    String pairs =
        "SELECT o.id AS o_id, o.batch, c.id AS c_id, c.batch AS c_batch, c.%s AS v FROM %s ON %s"
            .formatted(
                column,
                chooseValue(random, "o JOIN c", "c JOIN o", "o LEFT JOIN c", "c RIGHT JOIN o"),
                condition);
    boolean usesRank = random.nextInt(3) == 0;
    String ordering =
        chooseValue(random, "", "", "o_id % 2, ")
            + chooseValue(random, "v", "v DESC")
            + chooseValue(random, " NULLS FIRST", " NULLS LAST")
            + chooseValue(random, "", ", c_batch DESC NULLS LAST", ", (c_id + o_id) % 3 NULLS LAST")
            + (usesRank ? "" : ", o_id, c_id NULLS LAST");
    int timestampCount = random.nextBoolean() ? 60 : 2000;
    boolean hasMoreClicks = random.nextBoolean();
    String sql =
        """
        WITH o AS %s, c AS %s
        SELECT o_id, c_id, %s() OVER (PARTITION BY %s ORDER BY %s) AS n FROM (%s) QUALIFY n <= %d"""
            .formatted(
                TABLE.formatted(timestampCount, hasMoreClicks ? 120 : 1500),
                TABLE.formatted(timestampCount, hasMoreClicks ? 5000 : 300),
                usesRank ? "rank" : "row_number",
                chooseValue(random, "o_id", "o_id", "batch"),
                ordering,
                random.nextInt(5) == 0
                    ? pairs + " UNION ALL " + pairs.replace(" ON ", " ON c.id % 2 = 0 AND ")
                    : pairs,
                random.nextBoolean() ? 1 : random.nextInt(2, 6));

    assertThat(compareWithDuckDb(sql, random)).as(sql).contains("nearest");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          o JOIN c      | o.id, c.batch | c.ts DESC, c.id
          o JOIN c      | o.id          | (c.id + o.id) % 7, c.ts DESC, c.id
          c LEFT JOIN o | o.id          | c.ts DESC NULLS LAST, c.id
          o FULL JOIN c | o.id          | c.ts DESC NULLS LAST, c.id
          """)
  void keepsAllPairsWhereAnyCanBeFirst(String join, String partitionKeys, String ordering)
      throws SQLException {
    String sql =
        """
        WITH o AS %s, c AS %s
        SELECT o.id AS o_id, c.id AS c_id FROM %s ON c.k = o.k AND c.ts <= o.ts
        QUALIFY row_number() OVER (PARTITION BY %s ORDER BY %s) = 1"""
            .formatted(
                TABLE.formatted(60, 100), TABLE.formatted(60, 400), join, partitionKeys, ordering);

    assertThat(compareWithDuckDb(sql, new Random(0))).doesNotContain("nearest");
  }

  /** Enumerating the pairs, which are over 10^10, would take many minutes. */
  @ParameterizedTest
  @CsvSource({"200000, 600000", "600000, 200000"})
  void joinsAKeyThatIsFrequentOnBothSides(long orderCount, long clickCount) {
    String sql =
        """
        SELECT count(*), count_if(c_id = least(o_id, %2$d - 1)) FROM (
          SELECT o.id AS o_id, c.id AS c_id FROM range(%1$d) o JOIN range(%2$d) c
          ON sign(c.id + 1) = sign(o.id + 1) AND c.id <= o.id
          QUALIFY row_number() OVER (PARTITION BY o.id ORDER BY c.id DESC) = 1)"""
            .formatted(orderCount, clickCount);
    JobPlan plan =
        PlanRunner.planQuery(
            sql, PlanRunner.createCatalog(directory), Map.of("join.broadcast_threshold", "0"));

    assertThat(PlanRunner.runPlan(plan, directory))
        .containsExactly(List.of(orderCount, orderCount));
  }

  /** Runs {@code sql} in memory, with spills and with skew splits, and returns its plan. */
  private static String compareWithDuckDb(String sql, Random random) throws SQLException {
    List<String> expected;
    try (ReferenceDatabase reference = new ReferenceDatabase()) {
      expected = formatRows(reference.runQuery(sql));
    }
    JobPlan plan =
        PlanRunner.planQuery(
            sql,
            PlanRunner.createCatalog(directory),
            Map.of(
                "shuffle.partitions",
                chooseValue(random, "1", "3"),
                "scan.tasks",
                chooseValue(random, "1", "3"),
                "join.broadcast_threshold",
                chooseValue(random, "0", "32m")));
    PlanRunner.Outcome inMemory = PlanRunner.runPlan(plan, random.nextLong(), 1L << 30, directory);
    PlanRunner.Outcome spilled =
        PlanRunner.runPlan(plan, random.nextLong(), random.nextInt(2) * 200_000L, directory);

    assertThat(formatRows(inMemory.rows())).as(sql).isEqualTo(expected);
    assertThat(formatRows(spilled.rows())).as(sql).isEqualTo(expected);
    assertThat(spilled.fingerprints()).as(sql).isEqualTo(inMemory.fingerprints());
    assertThat(formatRows(PlanRunner.runPlanWithSplits(plan, random.nextLong(), directory)))
        .as(sql)
        .isEqualTo(expected);
    return Explainer.formatText(plan);
  }

  private static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream().map(List::toString).sorted().toList();
  }

  private static String chooseValue(Random random, String... values) {
    return values[random.nextInt(values.length)];
  }
}
