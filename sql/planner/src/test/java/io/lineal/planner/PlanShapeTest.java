package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.planner.explain.Explainer;
import io.lineal.planner.logical.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the optimizations that change only the cost of a query. */
class PlanShapeTest {
  private final TestCatalog catalog =
      TestCatalog.create(1000).addTable("dimension", 20_000, "a int 20000, name string 1000");

  private String explainQuery(String sql, String... settings) {
    return Explainer.formatText(catalog.planJob(sql, settings));
  }

  private static List<TableScan> listScans(JobPlan plan) {
    List<PlanNode> nodes = new ArrayList<>(plan.stages().stream().map(StagePlan::root).toList());
    for (int i = 0; i < nodes.size(); i++) {
      nodes.addAll(nodes.get(i).getInputs());
    }
    return nodes.stream()
        .flatMap(
            node -> node instanceof PlanNode.Scan scan ? Stream.of(scan.scan()) : Stream.empty())
        .toList();
  }

  @Test
  void ignoresABroadcastHintOnlyForAWholeTableThatNoWorkerHolds() {
    catalog.addTable("large", 5_000_000_000L, "a int, v bigint");
    String sql = "SELECT /*+ BROADCAST(large) */ b, v FROM t JOIN large USING (a)";

    assertThat(explainQuery(sql)).doesNotContain("BroadcastRead");
    assertThat(explainQuery(sql + " WHERE v % 7 > 1")).contains("BroadcastRead");
  }

  @Test
  void prunesColumnsAndPushesATransitivePredicateIntoBothScans() {
    JobPlan plan =
        catalog.planJob("SELECT f FROM (SELECT * FROM t WHERE a = 5L) x JOIN u ON x.a = u.a");

    Expression expected =
        Expressions.createPredicate(
            "=", new Expression.ColumnReference(0, DataType.INT), Expressions.createInt(5));
    assertThat(listScans(plan))
        .extracting(TableScan::pruningPredicate)
        .containsExactly(expected, expected);
    assertThat(listScans(plan))
        .extracting(TableScan::columns)
        .containsExactlyInAnyOrder(List.of(0), List.of(0, 2));
  }

  @Test
  void rechecksOnlyThePushedFiltersThatCanFail() {
    String sql = "SELECT count(*) FROM t JOIN dimension d ON t.a = d.a WHERE ";

    assertThat(explainQuery(sql + "int(name) > 1"))
        .containsPattern("Filter .*prefilter")
        .containsPattern("Join .*recheck");
    assertThat(explainQuery(sql + "length(name) > 1"))
        .containsPattern("Filter .*length")
        .doesNotContain("recheck");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT b FROM t LEFT JOIN u ON t.a = u.a WHERE e > 1                            | Join INNER
          SELECT b FROM t, u WHERE (t.a = u.a AND b = 1) OR (t.a = u.a AND e = 2)         | Join INNER on ($0 = $2)
          SELECT b FROM t WHERE NOT EXISTS (SELECT 1 FROM dimension d WHERE d.a = t.a)    | Join PROBE_ANTI on ($0 = $2)
          SELECT name FROM dimension LEFT JOIN t USING (a)                                | Join BUILD_OUTER
          SELECT /*+ BROADCAST(u) */ b FROM t JOIN u USING (a)                            | BroadcastRead
          SELECT b FROM t QUALIFY row_number() OVER (PARTITION BY a ORDER BY b) <= 3      | TopN PARTIAL 3
          SELECT b FROM t ORDER BY b                                                      | range of ($0, $1) sampled by stage
          SELECT e FROM u WHERE f IN (SELECT c FROM t)                                    | BroadcastRead
          SELECT c, sum(b) FROM t GROUP BY c                                               | Aggregate PARTIAL
          SELECT b FROM t WHERE 1 + 1 = 3                                                 | Values ()
          """)
  void choosesTheOperator(String sql, String expected) {
    assertThat(explainQuery(sql)).contains(expected);
  }

  @Test
  void pushesTheFiltersOfAllReadersIntoASharedView() {
    String script =
        """
        CREATE TEMPORARY VIEW totals AS SELECT day, a, sum(b) AS total FROM t GROUP BY day, a;
        INSERT OVERWRITE today SELECT * FROM totals WHERE day = :run_date;
        INSERT OVERWRITE earlier SELECT * FROM totals""";

    assertThat(explainQuery(script + " WHERE day < '2026-01-01'"))
        .containsSubsequence("Filter (($2 = 2026-12-01) or ($2 < 2026-01-01))", "Scan t");
    assertThat(listScans(catalog.planJob(script)))
        .extracting(TableScan::pruningPredicate)
        .containsOnlyNulls();
  }

  @Test
  void broadcastsOnlyBelowTheThreshold() {
    String sql = "SELECT b, name FROM t JOIN dimension USING (a)";

    assertThat(explainQuery(sql)).contains("BroadcastRead");
    assertThat(explainQuery(sql, "join.broadcast_threshold=0")).doesNotContain("BroadcastRead");
  }

  @Test
  void reusesAPartitioningOnASubsetOfTheKeys() {
    JobPlan plan =
        catalog.planJob(
            "SELECT a, f, rank() OVER (PARTITION BY a ORDER BY sum(b)) FROM t JOIN u USING (a) GROUP BY a, f");

    assertThat(plan.stages())
        .extracting(StagePlan::description)
        .containsExactly("scan t", "scan u", "join, aggregate, window, return rows");
  }

  @Test
  void filtersAnAggregatedInputByTheKeysOfASmallOne() {
    JobPlan plan =
        catalog.planJob(
            "SELECT name, total FROM dimension JOIN (SELECT a, sum(b) total FROM t GROUP BY a) USING (a) WHERE name = 'x'");

    assertThat(Explainer.formatStage(plan.getStage(2)))
        .containsSubsequence(
            "Aggregate PARTIAL", "Join PROBE_SEMI", "Scan t", "BroadcastRead stage 1");
    assertThat(plan.getStage(2).inputs()).containsExactly(new StageInput(1, true, false));
  }

  @Test
  void splitsOnlyTheInputsWhoseRowsAreIndependent() {
    assertThat(catalog.planJob("SELECT b, e FROM t LEFT JOIN u USING (a)").getStage(3).inputs())
        .containsExactly(new StageInput(1, false, true), new StageInput(2, false, false));
    assertThat(catalog.planJob("SELECT b, e FROM t FULL JOIN u USING (a)").getStage(3).inputs())
        .noneMatch(StageInput::splittable);
    assertThat(
            catalog
                .planJob("SELECT a, sum(e) FROM t JOIN u USING (a) GROUP BY a")
                .getStage(3)
                .inputs())
        .noneMatch(StageInput::splittable);
  }

  @Test
  void splitsAFrequentTablePartitionDespiteTheWritersSort() {
    StagePlan write = catalog.planJob("CREATE TABLE x PARTITIONED BY (f) AS TABLE u").getStage(2);
    StagePlan sortedWrite =
        catalog
            .planJob("CREATE TABLE x PARTITIONED BY (f) AS SELECT * FROM u CLUSTER BY f")
            .getStage(2);

    assertThat(write.description()).isEqualTo("sort, write x");
    assertThat(write.inputs()).singleElement().matches(StageInput::splittable);
    assertThat(sortedWrite.inputs()).noneMatch(StageInput::splittable);
  }

  @Test
  void clustersTheRowsOfAPartitionedTable() {
    JobPlan plan =
        catalog.planJob("CREATE TABLE x PARTITIONED BY (day) AS SELECT a, b, day FROM t");

    assertThat(plan.stages())
        .extracting(StagePlan::description)
        .containsExactly("scan t", "write x");
    assertThat(
            catalog
                .planJob("CREATE TABLE x PARTITIONED BY (day, a, b) AS SELECT a, b, day FROM t")
                .stages())
        .extracting(StagePlan::description)
        .containsExactly("scan t", "sort, write x");
  }

  @Test
  void clustersTheTasksOfAnArrangedQuery() {
    assertThat(countLastSortKeys("SORT BY b")).isEqualTo(2);
    assertThat(countLastSortKeys("ORDER BY a DESC, b")).isEqualTo(3);
    assertThat(countLastSortKeys("DISTRIBUTE BY a")).isEqualTo(1);
    assertThat(countLastSortKeys("SORT BY day, b")).isEqualTo(2);
  }

  private int countLastSortKeys(String clause) {
    JobPlan plan =
        catalog.planJob("CREATE TABLE x PARTITIONED BY (day) AS SELECT a, day FROM t " + clause);
    PlanNode node = plan.stages().getLast().root();
    while (!(node instanceof PlanNode.Sort sort)) {
      node = node.getInputs().getFirst();
    }
    return sort.keys().size();
  }
}
