package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * F37 to F40: a volatile call is evaluated once per row, in one place. Bounds are over 10 sigma
 * wide.
 */
class VolatileCallTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{0}: {3}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          F37 | 0    | 0    | SELECT count_if(r >= 0.5) FROM (SELECT r FROM (SELECT rand() r FROM range(10000)) WHERE r < 0.5)
          F37 | 700  | 1300 | SELECT count(*) FROM range(10000) WHERE rand() < 0.1
          F37 | 700  | 1300 | SELECT count(*) FROM range(10000) TABLESAMPLE (10 PERCENT)
          F37 | 1600 | 2400 | SELECT count(*) FROM range(10000) WHERE rand() BETWEEN 0.4 AND 0.6
          F37 | 0    | 0    | SELECT count_if(CASE floor(rand() * 2) WHEN 0 THEN false WHEN 1 THEN false ELSE true END) FROM range(10000)
          F37 | 0    | 0    | SELECT count_if(nullif(floor(rand() * 2), 1) = 1) FROM range(10000)
          F37 | 0    | 0    | SELECT count_if(coalesce(if(rand() < 0.5, 1, NULL), 2) IS NULL) FROM range(10000)
          F37 | 0    | 0    | SELECT count_if(a <> b) FROM (SELECT rand() a, a b FROM range(10000))
          F37 | 0    | 0    | SELECT count_if(r >= 0.5) FROM (SELECT rand() r FROM range(10000) GROUP BY id HAVING r < 0.5)
          F37 | 0    | 0    | SELECT count_if(r >= 0.5) FROM (SELECT rand() r FROM range(10000) QUALIFY r < 0.5 AND rank() OVER (ORDER BY id) > 0)
          F37 | 4    | 4    | SELECT count(DISTINCT b) + count(*) - 4 FROM (SELECT floor(rand() * 4) b, count(*) FROM range(10000) GROUP BY b)
          F37 | 0    | 0    | SELECT count(*) FROM (SELECT floor(rand() * 9) r FROM range(10000)) x JOIN range(9) y ON x.r = y.id WHERE r <> id
          F38 | 4950 | 4950 | WITH w AS (SELECT id, rand() < 0.5 f FROM range(100)) SELECT (SELECT sum(id) FROM w WHERE f) + (SELECT sum(id) FROM w WHERE NOT f)
          F38 | 9000 | 9000 | WITH w AS (SELECT id, floor(rand() * 64) salt FROM range(9000)) SELECT count(*) FROM w a JOIN w b USING (id, salt)
          F38 | 0    | 0    | CREATE TEMPORARY VIEW v AS SELECT uuid() FROM range(999); SELECT count(*) FROM (TABLE v EXCEPT TABLE v)
          F38 | 50   | 50   | WITH w AS (SELECT id FROM range(9000) WHERE id > 0 LIMIT 50) SELECT count(*) FROM w a JOIN w b USING (id)
          F38 | 0    | 0    | SELECT count_if(n IS NULL) FROM (SELECT (SELECT max(id) FROM range(9) WHERE id <= r) n FROM (SELECT rand() r FROM range(999)))
          F38 | 9000 | 9000 | SELECT count(*) FROM (SELECT rand() r FROM range(9000) ORDER BY r LIMIT 2000000)
          F39 | 0    | 0    | SELECT count_if(a = b) FROM (SELECT rand() a, rand() b FROM range(10000))
          F39 | 0    | 0    | SELECT count(*) FROM range(10000) WHERE rand() = rand()
          F39 | 2000 | 3000 | SELECT count(*) FROM range(10000) WHERE rand() < 0.5 AND rand() < 0.5
          F39 | 0    | 0    | SELECT count_if(a = b) FROM (SELECT max(rand()) a, max(rand()) b FROM range(1000) GROUP BY id)
          F39 | 0    | 0    | SELECT count_if(a = b) FROM (SELECT max(rand()) OVER w a, max(rand()) OVER w b FROM range(999) WINDOW w AS (PARTITION BY id))
          F39 | 0    | 0    | SELECT count_if(a <> b) FROM (SELECT r a, r b FROM (SELECT rand() r FROM range(10000)))
          F40 | 9990 | 9999 | SELECT count(DISTINCT rand()) FROM range(9999)
          F40 | 0    | 0    | SELECT count_if(p > r) FROM (SELECT r, lag(r) OVER (ORDER BY r) p FROM (SELECT rand() r FROM range(9999)))
          F40 | 0    | 0    | SELECT count_if(n NOT BETWEEN 340 AND 660) FROM (SELECT count(*) n FROM range(9) a, range(1000) b WHERE rand() < 0.5 GROUP BY a.id)
          F40 | 9    | 9    | SELECT count(*) FROM (SELECT a.id FROM range(9) a JOIN range(1000) b ON a.id + rand() < a.id + 0.5 GROUP BY a.id HAVING count(*) < 900)
          F40 | 9    | 9    | SELECT count(DISTINCT r) FROM (SELECT rand() r FROM range(9)) a, range(1000) b
          F40 | 0    | 0    | SELECT count_if(n <> 100) FROM (SELECT count(*) n FROM range(10000) GROUP BY id % 100 HAVING rand() < 0.5)
          """)
  void keepsEachCallInItsPlace(String failure, long minimum, long maximum, String sql) {
    for (String threshold : List.of("0", "32m")) {
      JobPlan plan =
          PlanRunner.planQuery(
              sql,
              PlanRunner.createCatalog(directory),
              Map.of(
                  "shuffle.partitions",
                  "5",
                  "scan.tasks",
                  "3",
                  "join.broadcast_threshold",
                  threshold));

      assertThat((Long) PlanRunner.runPlan(plan, directory).getFirst().getFirst())
          .as(failure)
          .isBetween(minimum, maximum);
    }
  }
}
