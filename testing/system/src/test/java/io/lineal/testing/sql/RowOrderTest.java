package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sort's order reaches its consumer, although each shuffle permutes the rows. */
class RowOrderTest {
  private static final String SORTED = "WITH s AS (SELECT id FROM range(0, 4, 1, 3) ORDER BY -id) ";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT explode(array(id, 9)) FROM s                                             | 3 9 2 9 1 9 0 9
          SELECT e FROM s LATERAL VIEW explode(array(id, 9)) AS e LIMIT 3                 | 3 9 2
          SELECT e FROM (SELECT explode(array(id, 9)) e FROM s) WHERE e <> 2 LIMIT 3 OFFSET 1 | 9 9 1
          SELECT listagg(e) FROM s LATERAL VIEW explode(array(id, 9)) AS e                | 39291909
          SELECT listagg(v) FROM (SELECT id a, 9L b FROM s) UNPIVOT (v FOR n IN (a, b))   | 39291909
          SELECT e FROM (SELECT explode(array(id, 9)) e, count(*) OVER (PARTITION BY id) c FROM s) WHERE c > 0 | 3 9 2 9 1 9 0 9
          SELECT /*+ REPARTITION(1) */ id FROM s                                          | 3 2 1 0
          SELECT /*+ COALESCE(1) */ id FROM s                                             | 3 2 1 0
          SELECT listagg(id) FROM (SELECT id FROM s DISTRIBUTE BY id % 2)                 | 3210
          SELECT 7 UNION ALL TABLE s UNION ALL SELECT 8                                   | 7 3 2 1 0 8
          TABLE s UNION ALL (SELECT id FROM range(3) ORDER BY string(id))                 | 3 2 1 0 0 1 2
          (TABLE s UNION ALL SELECT 8) UNION ALL (SELECT 7 UNION ALL TABLE s)             | 3 2 1 0 8 7 3 2 1 0
          SELECT * FROM (TABLE s UNION ALL SELECT 8) UNION ALL (TABLE s LIMIT 1)          | 3 2 1 0 8 3
          SELECT * FROM (SELECT 7 UNION ALL TABLE s) LIMIT 3                              | 7 3 2
          SELECT p FROM (SELECT 0 k FROM s ORDER BY k) LATERAL VIEW posexplode(array(1, 2)) AS p, e ORDER BY k, p | 0 0 0 0 1 1 1 1
          """)
  void keepsTheOrder(String query, String expected) {
    assertThat(readValues(SORTED + query).stream().map(String::valueOf))
        .containsExactly(expected.split(" "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ORDER BY -id", "ORDER BY -id LIMIT 3000"})
  void keepsTheOrderThroughTheStagesOfALongChain(String clause) {
    String sql =
        createChain("SELECT id * 2 v, 0 n FROM range(3000) " + clause) + "SELECT v, n FROM c";

    assertThat(readValues(sql))
        .isEqualTo(LongStream.range(0, 3000).mapToObj(index -> 2 * (2999 - index)).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM numbered WHERE id > 6",
        "SELECT n FROM (SELECT * FROM numbered WHERE n > 1) WHERE id > 6",
        "SELECT n FROM numbered OFFSET 7",
        "SELECT id FROM (SELECT * FROM range(0, 9, 1, 1) WHERE monotonically_increasing_id() > 6) WHERE id > 1",
        "SELECT min(n) % 16 FROM numbered JOIN (SELECT * FROM range(7, 9) WHERE id > 0) USING (id) GROUP BY id"
      })
  void laterOperatorsDoNotRenumberRows(String query) {
    assertThat(
            readValues(
                "WITH numbered AS (SELECT id, monotonically_increasing_id() n FROM range(0, 9, 1, 1)) "
                    + query))
        .containsExactlyInAnyOrder(7L, 8L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT /*+ COALESCE(1) */ n FROM t                                                  | 9 3 7 1 8 2
          SELECT /*+ COALESCE(1) */ * FROM (SELECT 5 UNION ALL SELECT n FROM t WHERE n < 9 UNION ALL SELECT max(n) FROM t) | 5 3 7 1 8 2 9
          SELECT /*+ COALESCE(1) */ explode(array(id, 0)) FROM range(3, 0, -1, 3)             | 3 0 2 0 1 0
          WITH v AS (TABLE t) SELECT /*+ COALESCE(1) */ n FROM (TABLE v UNION ALL TABLE v) WHERE n < 4 AND rand(1) < 1 | 3 1 2 3 1 2
          SELECT n FROM t QUALIFY row_number() OVER (ORDER BY 1) > 3 ORDER BY n               | 1 2 8
          SELECT n FROM t QUALIFY row_number() OVER (PARTITION BY n % 2 ORDER BY NULL) = 1 ORDER BY n | 8 9
          SELECT n FROM t QUALIFY row_number() OVER (ORDER BY (SELECT NULL)) > 3 ORDER BY n   | 1 2 8
          SELECT n FROM (SELECT n, 1 c FROM t) QUALIFY row_number() OVER (ORDER BY c) > 3 ORDER BY n | 1 2 8
          SELECT n FROM (SELECT n FROM t LIMIT 4) QUALIFY row_number() OVER (ORDER BY 1) > 2 ORDER BY n | 1 7
          SELECT n FROM t WHERE n > (SELECT min(n) FROM t) QUALIFY row_number() OVER (ORDER BY 1) > 3 ORDER BY n | 2 8
          SELECT /*+ COALESCE(1) */ n FROM t WHERE NOT EXISTS (SELECT * FROM range(3) WHERE id = n) | 9 3 7 8
          SELECT /*+ COALESCE(1) */ n FROM t WHERE n NOT IN (SELECT id FROM range(3)) OR n = 1 | 9 3 7 1 8
          SELECT /*+ COALESCE(1) */ n FROM t a WHERE n > (SELECT count(*) FROM t WHERE n < a.n) + 1 | 9 7 8
          TABLE t UNION ALL (TABLE t ORDER BY n LIMIT 2)                                      | 9 3 7 1 8 2 1 2
          SELECT * FROM ((TABLE t ORDER BY n LIMIT 1) UNION ALL TABLE t) LIMIT 3              | 1 9 3
          SELECT listagg(n) FROM (VALUES (6L), (5L) UNION ALL (TABLE t ORDER BY n)) v(n)      | 65123789
          SELECT last(n, true) OVER (ROWS UNBOUNDED PRECEDING) f FROM VALUES (7), (NULL), (3), (NULL) v(n) ORDER BY f | 3 3 7 7
          """)
  void keepsTheOrderOfFilesWithoutASort(String query, String expected) throws IOException {
    Path table = Files.createDirectory(directory.resolve("t"));
    Files.writeString(table.resolve("a.jsonl"), "{\"n\": 9}\n{\"n\": 3}\n{\"n\": 7}\n");
    Files.writeString(table.resolve("b.jsonl"), "{\"n\": 1}\n{\"n\": 8}\n{\"n\": 2}\n");

    assertThat(readValues(query).stream().map(String::valueOf))
        .containsExactly(expected.split(" "));
  }

  @Test
  void keepsTheOrderOfAFileThroughASubqueryFilter() throws IOException {
    keepsTheOrderOfFilesWithoutASort(
        "SELECT n FROM t WHERE n IN (SELECT id FROM range(10)) QUALIFY row_number() OVER (ORDER BY 1) = 1",
        "9");
  }

  @Test
  void limitReadsEveryPartitionOfALongChain() {
    String sql =
        createChain("SELECT id v, id n FROM range(0, 3000, 1, 3)")
            + "SELECT v, n FROM (SELECT *, rank() OVER (ORDER BY v) FROM c) LIMIT 2000";

    assertThat(readValues(sql)).hasSize(2000).doesNotHaveDuplicates();
  }

  @Test
  void severalTasksSortTheUnsortedInputOfAUnion() {
    String union = "TABLE s UNION ALL SELECT DISTINCT id FROM range(4, 3000)";

    assertThat(readValues(SORTED + union)).startsWith(3L, 2L, 1L, 0L).hasSize(3000);
    assertThat(
            readValues(
                SORTED
                    + "SELECT count(DISTINCT id) FROM (SELECT id, spark_partition_id() p FROM (%s)) GROUP BY p"
                        .formatted(union)))
        .hasSize(3)
        .allSatisfy(rowCount -> assertThat((Long) rowCount).isGreaterThan(500));
  }

  @Test
  void keepsTheOrderThroughHundredsOfUnions() {
    String views =
        IntStream.range(0, 210)
            .mapToObj(i -> ", u%d AS (TABLE u%d UNION ALL SELECT %dL)".formatted(i + 1, i, i + 4))
            .collect(Collectors.joining());

    assertThat(
            readValues("WITH u0 AS (SELECT id FROM range(4) ORDER BY id)" + views + " TABLE u210"))
        .isEqualTo(LongStream.range(0, 214).boxed().toList());
  }

  /** Each projection uses {@code n} three times, so that no two of them merge. */
  private static String createChain(String source) {
    return IntStream.range(0, 410)
        .mapToObj(
            i -> "c%d AS (SELECT v, if(n > %d, n - v, n + v) n FROM c%d), ".formatted(i + 1, i, i))
        .collect(Collectors.joining("", "WITH c0 AS (" + source + "), ", "c AS (TABLE c410) "));
  }

  private List<Object> readValues(String sql) {
    JobPlan plan =
        PlanRunner.planQuery(
            sql,
            PlanRunner.createCatalog(directory),
            Map.of("shuffle.partitions", "3", "scan.tasks", "3"));
    return PlanRunner.runPlan(plan, 1, 1L << 30, directory).rows().stream()
        .map(List::getFirst)
        .toList();
  }
}
