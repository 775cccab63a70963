package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No rewrite makes a query fail by a hash or comparison of a map that the query only carries. */
class MapColumnTest {
  @TempDir static Path directory;
  private static LinealWarehouse warehouse;
  private static Catalog catalog;

  @BeforeAll
  static void createTable() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        "CREATE TABLE t PARTITIONED BY (k) AS SELECT map('a', id) m, id % 6 k, id FROM range(60)");
    catalog = PlanRunner.createCatalog(directory.resolve("warehouse"));
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  /** The result is the sum of the values of all maps {@code m} that the query returns. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          339  | SELECT max_by(m, id) m FROM t GROUP BY k HAVING count(DISTINCT id) = 10
          1770 | SELECT explode(l) m FROM (SELECT collect_list(m) l, count(DISTINCT id) n FROM t GROUP BY k) WHERE n = 10
          59   | SELECT collect_list(m)[0] m FROM (SELECT * FROM t ORDER BY id DESC)
          59   | SELECT first(m) m FROM (SELECT * FROM t ORDER BY id DESC)
          398  | SELECT max_by(m, id) m FROM t GROUP BY ROLLUP (k)
          1711 | SELECT lag(m) OVER (ORDER BY id) m FROM t
          3540 | SELECT max_by(m, id) OVER () m FROM t
          1770 | SELECT m FROM t QUALIFY row_number() OVER (ORDER BY k) > 0
          270  | SELECT m FROM t ORDER BY k LIMIT 10
          1711 | SELECT m FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.id > a.m['a'] LIMIT 1)
          1770 | SELECT a.m FROM t a JOIN t b USING (id) WHERE b.id IN (SELECT id FROM t WHERE k < 9)
          """)
  void returnsMaps(long expectedSum, String query) {
    for (long factor : List.of(1L, 100_000_000L)) {
      JobPlan plan =
          PlanRunner.planQuery(
              "SELECT sum(m['a']) FROM (" + query + ")",
              new ScaledCatalog(catalog, _ -> factor),
              Map.of("shuffle.partitions", "3", "scan.tasks", "2"));

      assertThat(PlanRunner.runPlan(plan, directory)).containsExactly(List.of(expectedSum));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE u PARTITIONED BY (k) AS TABLE large",
        "CREATE OR REPLACE TABLE u PARTITIONED BY (k) AS SELECT array(struct(m)) s, k FROM large",
        "MERGE INTO t USING large s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"
      })
  void dividesALargePartitionAmongTasks(String statement) {
    JobPlan plan =
        PlanRunner.planQuery(
            "CREATE TEMP VIEW large AS SELECT map('a', id) m, id % 600 k, id FROM range(10000000000); "
                + statement,
            PlanRunner.createCatalog(directory.resolve("warehouse")),
            Map.of());

    assertThat(Explainer.formatText(plan)).containsIgnoringCase("pmod(xxhash64(");
  }
}
