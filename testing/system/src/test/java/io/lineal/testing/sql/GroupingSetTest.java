package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.Catalog;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares aggregations that precede the expansion of their grouping sets with DuckDB. */
class GroupingSetTest {
  private static final List<String> CALLS =
      List.of(
          "count(*)",
          "count(v)",
          "sum(v)",
          "sum(a)",
          "sum(price)",
          "min(b)",
          "max(v)",
          "bool_and(v > 0)",
          "count(*) FILTER (WHERE v > 40)",
          "sum(v) FILTER (WHERE a = 9)",
          "count(DISTINCT v)",
          "count(DISTINCT a)",
          "count(DISTINCT id)",
          "sum(DISTINCT v)",
          "count(DISTINCT b) FILTER (WHERE v > 0)");
  private static final List<String> GROUPINGS =
      List.of(
          "ROLLUP(a, b, c)",
          "CUBE(a, b, c)",
          "a, ROLLUP(b, c)",
          "GROUPING SETS ((a, b, c), (a), (a), ())");
  private static final List<String> SOURCES =
      List.of("t", "(SELECT DISTINCT * FROM t)", "(SELECT t.* FROM t JOIN t u ON t.id = u.id + 1)");
  private static final List<String> HAVING_CLAUSES =
      List.of("", "", "HAVING grouping(c) = 1", "HAVING b IS NULL", "HAVING count(*) > 20");

  @TempDir static Path directory;
  private static ReferenceDatabase reference;
  private static Catalog catalog;

  @BeforeAll
  static void createTable() throws SQLException, IOException {
    reference = new ReferenceDatabase();
    reference.execute(
        """
        CREATE TABLE t AS
        SELECT id, nullif(id % 4, 2)::INT a, nullif('b' || id % 5, 'b1') b, id % 3 c,
               nullif(id * 31 % 101 - 50, 7) v, (id % 13 / 8)::DECIMAL(12, 3) price
        FROM range(600) r(id)""");
    reference.exportTables(directory, 3);
    catalog = PlanRunner.createCatalog(directory);
  }

  @AfterAll
  static void closeReference() throws SQLException {
    reference.close();
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDuckDbAndExpandsOnlyGroups(int seed) throws SQLException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<String> calls =
        Stream.generate(() -> chooseElement(random, CALLS)).limit(random.nextInt(1, 6)).toList();
    String sql =
        "SELECT a, b, c, grouping(b), %s FROM %s GROUP BY %s %s"
            .formatted(
                String.join(", ", calls),
                chooseElement(random, SOURCES),
                chooseElement(random, GROUPINGS),
                chooseElement(random, HAVING_CLAUSES));
    JobPlan plan = planQuery(sql, random.nextInt(1, 6));

    assertThat(ReferenceDatabase.formatRows(PlanRunner.runPlanWithSplits(plan, seed, directory)))
        .as(sql)
        .containsExactlyInAnyOrderElementsOf(ReferenceDatabase.formatRows(reference.runQuery(sql)));
    assertThat(listExpandInputs(plan))
        .as(sql)
        .isNotEmpty()
        .allMatch(PlanNode.Aggregate.class::isInstance);
  }

  @Test
  void emptyInputHasNoGroups() {
    JobPlan plan = planQuery("SELECT a, count(*) FROM t WHERE v * v < 0 GROUP BY ROLLUP(a)", 3);

    assertThat(PlanRunner.runPlan(plan, directory)).isEmpty();
  }

  @Test
  void subtotalMayExceedTheResultType() {
    String sql =
        """
        SELECT sum(if(id < 2, 9223372036854775807, -9223372036854775807)) FROM range(4)
        GROUP BY ROLLUP(id < 2) HAVING grouping_id() = 1""";

    assertThat(PlanRunner.runPlan(planQuery(sql, 3), directory)).containsExactly(List.of(0L));
  }

  @Test
  void expandsRowsIfAllKeysTogetherAreNearlyUnique() {
    JobPlan plan = planQuery("SELECT count(*) FROM t GROUP BY GROUPING SETS (v, price, b)", 3);

    assertThat(listExpandInputs(plan)).singleElement().isInstanceOf(PlanNode.Scan.class);
  }

  private static JobPlan planQuery(String sql, int partitionCount) {
    return PlanRunner.planQuery(
        sql,
        catalog,
        Map.of("shuffle.partitions", String.valueOf(partitionCount), "scan.tasks", "3"));
  }

  private static List<PlanNode> listExpandInputs(JobPlan plan) {
    return plan.stages().stream()
        .flatMap(stage -> streamNodes(stage.root()))
        .filter(PlanNode.Expand.class::isInstance)
        .map(expand -> expand.getInputs().getFirst())
        .toList();
  }

  private static Stream<PlanNode> streamNodes(PlanNode node) {
    return Stream.concat(
        Stream.of(node), node.getInputs().stream().flatMap(GroupingSetTest::streamNodes));
  }

  private static String chooseElement(Random random, List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
