package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Invalid and unsupported SQL is refused with its position. */
class RefusalTest {
  private final TestCatalog catalog = TestCatalog.create(1000);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT rand(a) FROM t                             | SQL_INVALID | 8  | must be a constant
          SELECT a FROM t TABLESAMPLE (5 ROWS) REPEATABLE (1) | SQL_INVALID | 50 | REPEATABLE
          SELECT DATE '2026-02-30'                          | SQL_INVALID     | 13 | not a valid DATE
          SELECT string(a) RLIKE '(a' FROM t                | SQL_INVALID     | 8  | Unclosed group
          SELECT date_format(timestamp(a), 'YYYY') FROM t   | SQL_INVALID     | 8  | pattern letter
          SELECT from_utc_timestamp(timestamp(a), 'Mars') FROM t | SQL_INVALID | 8 | 'Mars'
          SELECT percentile(a, 1.5) FROM t                  | SQL_INVALID     | 8  | between 0 and 1
          SELECT percentile(a, b) FROM t                    | SQL_INVALID     | 8  | may vary
          SELECT count(*) FROM t GROUP BY map(a, b)         | SQL_INVALID     | 24 | grouping key
          SELECT transform(a, x -> x) FROM t                | SQL_INVALID     | 8  | takes no lambda
          SELECT exists(array(a), (x, y) -> x) FROM t       | SQL_INVALID     | 25 | 1 distinct
          SELECT filter(array(a), x -> x + 1) FROM t        | SQL_INVALID     | 8  | Cannot apply filter
          SELECT filter(array(a), x -> sum(x) > 1) FROM t   | SQL_INVALID     | 30 | not allowed in a lambda
          SELECT filter(array(a), x -> (SELECT 1) < x) FROM t | SQL_UNSUPPORTED | 25 | in a lambda
          SET spark.sql.ansi.enabled = false; SELECT 1      | SQL_UNSUPPORTED | 1  | cannot change settings
          DROP VIEW v; SELECT 1                             | SQL_INVALID     | 11 | does not exist
          SELEC 1                                           | SQL_SYNTAX      | 1  | a statement is a query
          ANALYZE TABLE t                                   | SQL_UNSUPPORTED | 1  | This kind of statement
          SELECT a FROM t WHERE                             | SQL_SYNTAX      | 21 | end of input
          SELECT a,, b FROM t                               | SQL_SYNTAX      | 10 | Unexpected ','
          SELECT 'open                                      | SQL_SYNTAX      | 8  | not closed
          SELECT 1 /* open                                  | SQL_SYNTAX      | 10 | not closed
          SELECT 7 // 2                                     | SQL_SYNTAX      | 10 | Unexpected '/'
          SELECT 12abc                                       | SQL_SYNTAX      | 10 | separator
          SELECT 300Y                                       | SQL_INVALID     | 8  | out of range
          SELECT INTERVAL 1 MONTH 2 DAYS                    | SQL_INVALID     | 8  | either years and months
          SELECT :missing                                   | SQL_INVALID     | 8  | Parameter 'missing' has no value
          SELECT a FROM absent                              | TABLE_NOT_FOUND | 15 | --table absent=PATH
          SELECT z FROM u                                   | SQL_INVALID     | 8  | the columns are [u.a, u.e, u.f]
          SELECT a FROM t, u                                | SQL_INVALID     | 8  | ambiguous
          SELECT a, b FROM t GROUP BY a                     | SQL_INVALID     | 11 | 'b' must appear in GROUP BY
          SELECT a FROM t WHERE sum(b) > 1                  | SQL_INVALID     | 23 | not allowed in WHERE
          SELECT sum(sum(b)) FROM t                         | SQL_INVALID     | 12 | not allowed in an aggregate
          SELECT sum(b) s FROM t GROUP BY s                 | SQL_INVALID     | 24 | not allowed here
          SELECT a FROM t WHERE rank() OVER (ORDER BY a) = 1| SQL_INVALID     | 23 | not allowed in WHERE
          SELECT row_number() FROM t                        | SQL_INVALID     | 8  | needs an OVER clause
          SELECT sum(a) OVER (ORDER BY a ROWS 1 FOLLOWING) FROM t | SQL_INVALID | 20 | from FOLLOWING to CURRENT_ROW
          SELECT sum(a) OVER w FROM t WINDOW w AS (ORDER BY a RANGE 1 FOLLOWING) | SQL_INVALID | 41 | from FOLLOWING
          SELECT sum(a) OVER (ORDER BY a ROWS UNBOUNDED FOLLOWING) FROM t | SQL_INVALID | 20 | from UNBOUNDED_FOLLOWING
          SELECT rank() OVER () FROM t                      | SQL_INVALID     | 8  | needs ORDER BY
          SELECT DISTINCT a FROM t ORDER BY b               | SQL_INVALID     | 35 | SELECT DISTINCT
          SELECT a FROM t ORDER BY 2                        | SQL_INVALID     | 26 | outside the select list
          SELECT a FROM t LIMIT 1.5                         | SQL_INVALID     | 23 | constant of type BIGINT
          SELECT a FROM t WHERE b                           | SQL_INVALID     | 23 | must be BOOLEAN
          SELECT nosuch(a) FROM t                           | SQL_INVALID     | 8  | nosuch
          SELECT CAST(items AS INT) FROM t                  | SQL_INVALID     | 8  | cannot be cast
          SELECT (SELECT a, e FROM u) FROM t                | SQL_INVALID     | 9  | returns 2 columns
          SELECT a FROM t UNION SELECT a, e FROM u          | SQL_INVALID     | 1  | different column counts
          SELECT 1; SELECT 2                                | SQL_INVALID     | 1  | Only the last statement
          INSERT INTO u SELECT 1                            | SQL_INVALID     | 13 | The query has 1 columns
          INSERT INTO u (a, z) SELECT 1, 2                  | SQL_INVALID     | 13 | no column [z]
          SELECT * FROM range(1, 9, 0)                      | SQL_INVALID     | 15 | step other than 0
          SELECT CAST(a AS VARIANT) FROM t                  | SQL_UNSUPPORTED | 18 | Type VARIANT
          WITH RECURSIVE r AS (SELECT 1) SELECT * FROM r    | SQL_UNSUPPORTED | 16 | WITH RECURSIVE
          SELECT count(DISTINCT a) OVER () FROM t           | SQL_UNSUPPORTED | 8  | DISTINCT in a window
          SELECT a FROM t WHERE a > ALL (SELECT a FROM u)   | SQL_UNSUPPORTED | 23 | Operator
          SELECT (SELECT max(t.b) FROM u) FROM t            | SQL_UNSUPPORTED | 16 | enclosing query
          """)
  void namesTheCauseAndPosition(String sql, ErrorCode code, int column, String message) {
    assertThatThrownBy(() -> catalog.planJob("-- comment\n" + sql))
        .hasMessageStartingWith("line 2, column " + column + ":")
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("code", code);
  }

  static Stream<String> listOversizedScripts() {
    return Stream.of(
        "SELECT " + "(".repeat(5000) + "1" + ")".repeat(5000),
        "SELECT a" + " + b".repeat(1000) + " FROM t",
        "SELECT " + "- ".repeat(2000) + "a FROM t",
        "SELECT 1 -- " + "x".repeat(5 << 20),
        "SELECT count(*) FROM t GROUP BY CUBE (" + "a, ".repeat(40) + "b)");
  }

  @ParameterizedTest(name = "[{index}]")
  @MethodSource("listOversizedScripts")
  void refusesOversizedScripts(String sql) {
    assertThatThrownBy(() -> catalog.planJob(sql))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SQL_UNSUPPORTED);
  }

  static Stream<String> listGeneratedScripts() {
    return Stream.of(
        "SELECT " + "(".repeat(90) + "a" + ")".repeat(90) + " FROM t",
        "SELECT a FROM t WHERE a IN (" + repeatNumbered("%d", ", ", 20_000) + ")",
        "SELECT a FROM t WHERE " + repeatNumbered("(a = %1$d AND b > %1$d)", " OR ", 1000),
        "SELECT CASE " + repeatNumbered("WHEN a = %1$d THEN %1$d", " ", 3000) + " END FROM t",
        "SELECT " + repeatNumbered("sum(a + %1$d) AS c%1$d", ", ", 2000) + " FROM t GROUP BY b",
        "SELECT * FROM VALUES " + repeatNumbered("(%d, 'x')", ", ", 10_000),
        repeatNumbered("SELECT a, %d FROM t", " UNION ALL ", 500),
        "WITH w0 AS (SELECT a FROM t), "
            + IntStream.range(0, 40)
                .mapToObj(
                    i ->
                        "w%d AS (SELECT a FROM w%2$d UNION ALL SELECT a + 1 FROM w%2$d)"
                            .formatted(i + 1, i))
                .collect(Collectors.joining(", "))
            + " SELECT * FROM w40");
  }

  @ParameterizedTest(name = "[{index}]")
  @MethodSource("listGeneratedScripts")
  void plansLargeGeneratedScripts(String sql) {
    assertThat(catalog.planJob(sql).stages()).hasSizeBetween(1, 50);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void parsesALongChainOfOperatorsInLinearTime() {
    String prefix = "SELECT a FROM t WHERE ";
    assertThatThrownBy(() -> catalog.planJob(prefix + "a = 1 OR ".repeat(100_000) + "a = 1; SELEC"))
        .hasMessageContaining("a statement is a query");
    assertThatThrownBy(() -> catalog.planJob(prefix + "a + ".repeat(200_000) + "a = 1"))
        .hasMessageContaining("A chain of over");
  }

  @Test
  void longConditionKeepsThePrecedenceOfItsOperators() {
    String term = "NOT a BETWEEN %1$d AND b + 1 AND b IS NULL AND a NOT BETWEEN b AND %1$d";
    String explicitTerm =
        "(((NOT (a BETWEEN %1$d AND (b + 1))) AND (b IS NULL)) AND (a NOT BETWEEN b AND %1$d))";

    assertThat(
            catalog.planJob("SELECT a FROM t WHERE " + repeatNumbered(term, " OR ", 20)).stages())
        .isEqualTo(
            catalog
                .planJob("SELECT a FROM t WHERE " + repeatNumbered(explicitTerm, " OR ", 20))
                .stages());
  }

  @Test
  void longQueryKeepsThePrecedenceOfItsSetOperators() {
    String sql = "SELECT a FROM t";
    String explicitSql = sql;
    for (int index = 0; index < 30; index++) {
      String operator = index % 2 == 0 ? " EXCEPT " : " UNION ALL ";
      String term = "SELECT a + %d FROM t INTERSECT SELECT a FROM u".formatted(index);
      sql += operator + term;
      explicitSql = "(" + explicitSql + ")" + operator + "(" + term + ")";
    }

    assertThat(catalog.planJob(sql).stages()).isEqualTo(catalog.planJob(explicitSql).stages());
  }

  private static String repeatNumbered(String template, String separator, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> template.formatted(i))
        .collect(Collectors.joining(separator));
  }
}
