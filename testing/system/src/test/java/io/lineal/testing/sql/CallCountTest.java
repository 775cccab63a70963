package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.Functions;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No rewrite copies, caches or drops a volatile call, a user function's call or a raised error. */
class CallCountTest {
  @TempDir static Path directory;
  private static Functions functions;

  @BeforeAll
  static void loadFunctions() throws IOException {
    Path jar =
        Files.write(
            directory.resolve("counting.jar"), FunctionJars.createJar(CountingFunctions.class));
    functions = FunctionRegistry.create(List.of(jar));
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(
        firstSeed,
        firstSeed + Integer.getInteger("lineal.query_count", 4 * CountingQuery.RELATIONS.size()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void callsEachFunctionOncePerRow(int seed) {
    CountingQuery query = new CountingQuery(seed);
    CountingFunctions.CALL_COUNTS.clear();

    List<List<Object>> rows = runQuery(query.getSql(), seed);

    assertThat(rows)
        .as(query.getSql())
        .isEqualTo(LongStream.range(0, CountingQuery.ROW_COUNT).mapToObj(List::of).toList());
    assertThat(CountingFunctions.CALL_COUNTS)
        .as(query.getSql())
        .isEqualTo(query.getExpectedCallCounts());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1000 | SELECT count(DISTINCT r) FROM (SELECT id % 2 k FROM range(1000)) o, LATERAL (SELECT o.k + rand() r) x
          1000 | SELECT count(DISTINCT u) FROM (SELECT (SELECT concat(o.k, uuid())) u FROM (SELECT id % 2 k FROM range(1000)) o)
          1000 | SELECT count(DISTINCT r) FROM (SELECT id % 2 k FROM range(1000)) o, LATERAL (SELECT rand() r FROM range(2) WHERE id = o.k) x
          0    | SELECT count_if(a = b) FROM (SELECT id k, id % 2 p, 1 v FROM range(9)) PIVOT (concat(count(v), uuid()) FOR p IN (0 a, 1 b))
          1    | SELECT count(*) FROM (SELECT id % 2 p, id v FROM range(9)) PIVOT (sum(v) FILTER (WHERE rand() < 2) FOR p IN (0, 1))
          2    | SELECT count(*) FROM (SELECT count_deterministic(0, id % 2) FROM range(9) GROUP BY count_deterministic(0, id % 2))
          1    | SELECT count(*) FROM (SELECT count_deterministic(0, id % 2) v FROM range(9) GROUP BY v HAVING count_deterministic(0, id % 2) > 0)
          2    | SELECT count(*) FROM (SELECT count_deterministic(0, id) BETWEEN 1 AND 2 FROM range(9) GROUP BY count_deterministic(0, id) BETWEEN 1 AND 2)
          1    | SELECT DISTINCT count_deterministic(0, id % 2) FROM range(9) ORDER BY count_deterministic(0, id % 2) DESC LIMIT 1
          1    | SELECT count(b.id) FROM range(1) a LEFT JOIN range(1) b ON count_deterministic(0, a.id) IN (SELECT 0)
          1    | SELECT count(*) FROM VALUES ('1'), ('x') t(s) WHERE is_number(s) AND int(s) > 0
          1    | SELECT count(*) FROM (SELECT s FROM VALUES ('1'), ('x') t(s) WHERE is_number(s)) WHERE int(s) > 0
          1    | SELECT count_if(if(is_number(s), parse_number(s) BETWEEN 1 AND 2, false)) FROM VALUES ('1'), ('x') t(s)
          1    | SELECT count(*) FROM VALUES ('1'), ('x') t(s), range(9) WHERE is_number(s) AND parse_number(s) = id
          1    | SELECT count(*) FROM VALUES ('1'), ('x') t(s), range(9) WHERE is_number(s) AND bigint(s) = id
          1    | SELECT count(*) FROM VALUES (1, '5'), (1, 'x') t(k, s) WHERE k IN (SELECT id FROM range(3)) AND is_number(s) AND int(s) > 1
          1    | SELECT count(*) FROM VALUES (1, '5'), (1, 'x') t(k, s), range(9) WHERE k IN (SELECT id FROM range(3)) AND is_number(s) AND bigint(s) = id
          1    | SELECT count(*) FROM VALUES ('1'), ('x') t(s) WHERE int(s) IN (SELECT id FROM range(3)) AND is_number(s)
          1    | SELECT count(*) FROM VALUES ('1'), ('x') t(s) WHERE EXISTS (SELECT 1 FROM range(3) WHERE id = int(s)) AND is_number(s)
          1    | SELECT count(*) FROM VALUES (1, '5'), (9, 'x') t(k, s) WHERE EXISTS (SELECT 1 FROM range(3) WHERE id = k) AND parse_number(s) > 1
          1    | SELECT count(*) FROM VALUES (1, '5'), (9, 'x') t(k, s) WHERE k < (SELECT max(id) FROM range(3)) AND parse_number(s) > 1
          1    | SELECT count(id) FROM VALUES ('1'), ('x') t(s) LEFT JOIN range(9) ON s <> 'x' AND parse_number(s) = id
          1    | SELECT sum(CASE WHEN id > 1 THEN raise_error('bad') ELSE id END) FROM range(2)
          2    | SELECT count_if(true OR raise_error('bad')) FROM range(2)
          """)
  void returnsTheExpectedValue(long expected, String sql) {
    assertThat(runQuery(sql, 0)).isEqualTo(List.of(List.of(expected)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s, parse_number(s) n, count_deterministic(0, length(s)) c FROM t",
        "SELECT *, parse_number(s) n FROM (SELECT s, count_deterministic(0, length(s)) c FROM t)"
      })
  void callsASharedFunctionOnlyForTheReadersOfItsColumn(String view) {
    returnsTheExpectedValue(
        3,
        """
        WITH t(s) AS (VALUES ('1'), ('x')), v AS (%s)
        SELECT sum(n) FROM (SELECT n + c n FROM v WHERE s <> 'x' UNION ALL SELECT c FROM v WHERE s = 'x')"""
            .formatted(view));
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "Two filters read one view, CTE or DataFrame. Only one needs the result of a Python or Java function, and both need that of a later call",
      effect =
          "The first function also gets the other filter's rows, and fails the job if it raises for one. Guard it with `CASE`, or call it last")
  @ExpectedToFail(
      value = "The whole input of a call that both readers need is shared",
      withExceptions = AssertionError.class)
  void callsAFunctionBelowASharedCallOnlyForTheReadersOfItsColumn() {
    callsASharedFunctionOnlyForTheReadersOfItsColumn(
        "SELECT *, count_deterministic(0, length(s)) c FROM (SELECT s, parse_number(s) n FROM t)");
  }

  @Test
  void callsAUserFunctionAfterTheSubqueryThatGuardsIt() {
    returnsTheExpectedValue(
        1,
        "SELECT count(*) FROM VALUES (1, '5'), (9, 'x') t(k, s) WHERE k IN (SELECT id FROM range(3)) AND parse_number(s) > 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          reads no outer column       | SELECT r FROM range(9) o, LATERAL (SELECT rand() r)
          needs an aggregate function | SELECT * FROM range(9) PIVOT (uuid() FOR id IN (0, 1))
          a user function             | SELECT (SELECT max((SELECT count_deterministic(0, m.id))) FROM range(9) m WHERE m.id < o.id) FROM range(9) o
          """)
  void refusesACallThatRowsWouldShare(String message, String sql) {
    assertThatThrownBy(() -> planQuery(sql, 0))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN id = 1 THEN # ELSE id END FROM range(2)",
        "SELECT CASE id WHEN 1 THEN # ELSE 'a' END FROM range(2)",
        "SELECT if(id = 1, #, id) FROM range(2)",
        "SELECT coalesce(nullif(id, 1), #) FROM range(2)",
        "SELECT nvl(#, id) FROM range(2)",
        "SELECT id = 0 OR # FROM range(2)",
        "SELECT # OR true FROM range(2)",
        "SELECT # AND false FROM range(2)",
        "SELECT # = NULL FROM range(2)",
        "SELECT NOT # FROM range(2)",
        "SELECT # IS NULL FROM range(2)",
        "SELECT # IN (1, 2) FROM range(2)",
        "SELECT # BETWEEN 1 AND 2 FROM range(2)",
        "SELECT try_cast(# AS INT) FROM range(2)",
        "SELECT CAST(# AS ARRAY<INT>) FROM range(2)",
        "SELECT CAST(array(#) AS ARRAY<INT>) FROM range(2)",
        "SELECT named_struct('a', id, 'b', #).a FROM range(2)",
        "SELECT id FROM range(2) WHERE id = 0 OR #",
        "SELECT id FROM range(2) WHERE CASE WHEN id = 1 THEN # ELSE true END",
        "SELECT id FROM range(2) WHERE # IS NULL OR true",
        "SELECT id FROM range(2) GROUP BY id HAVING if(id = 1, #, true)",
        "SELECT a.id FROM range(2) a LEFT JOIN range(2) b ON a.id = b.id AND if(a.id = 1, #, true)",
        "SELECT count(#) FROM range(2)",
        "SELECT sum(#) FROM range(2)",
        "SELECT max(#) OVER () FROM range(2)",
        "SELECT id FROM range(2) ORDER BY #",
        "SELECT count(*) FROM range(2) GROUP BY #",
        "SELECT id FROM range(2) UNION ALL SELECT #",
        "SELECT id FROM VALUES (1), (#) t(id)",
        "SELECT (SELECT if(o.id = 1, #, 0)) FROM range(2) o",
        "SELECT transform(array(id), e -> if(e = 1, #, e)) FROM range(2)"
      })
  void keepsARaisedError(String template) {
    for (String call : List.of("raise_error('bad')", "assert_true(false, 'bad')")) {
      JobPlan plan = planQuery(template.replace("#", call), 0);

      assertThatThrownBy(() -> PlanRunner.runPlan(plan, directory))
          .isInstanceOf(LinealException.class)
          .hasMessageContaining("'bad'");
    }
  }

  @Test
  void skewSplitDoesNotRepeatAUserFunction() {
    for (int seed = 1; seed < 40; seed += 2) {
      CountingFunctions.CALL_COUNTS.clear();
      runQuery(
          "SELECT v FROM range(12) b LEFT JOIN (SELECT id, count_deterministic(0, max(id)) v FROM range(12) GROUP BY id) a USING (id)",
          seed);

      assertThat(CountingFunctions.CALL_COUNTS).as("seed " + seed).isEqualTo(Map.of(0, 12));
    }
  }

  @Test
  void deterministicUserFunctionKeepsTheStagesDeterministic() {
    JobPlan plan =
        planQuery(
            "SELECT count_deterministic(0, a.id) FROM range(9) a JOIN range(9) b ON count_deterministic(1, a.id) = b.id",
            0);

    assertThat(plan.stages()).allMatch(stage -> stage.determinism() == Determinism.DETERMINISTIC);
  }

  private static JobPlan planQuery(String sql, int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    Map<String, String> settings =
        Map.of(
            "shuffle.partitions",
            Integer.toString(random.nextInt(1, 6)),
            "shuffle.copartition",
            "always",
            "scan.tasks",
            Integer.toString(random.nextInt(1, 4)),
            "join.broadcast_threshold",
            random.nextBoolean() ? "0" : "32m");
    return PlanRunner.planQuery(sql, PlanRunner.createCatalog(directory), settings, functions);
  }

  private static List<List<Object>> runQuery(String sql, int seed) {
    try {
      return PlanRunner.runPlanWithFunctions(planQuery(sql, seed), functions, seed, directory);
    } catch (RuntimeException e) {
      throw new AssertionError(e + " in\n" + sql, e);
    }
  }
}
