package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid queries must not fail on a value that their result does not need. */
class UnneededValueTest {
  @TempDir Path directory;

  @Test
  void guardedJoinKeyOfARowThatAnEarlierKeyRejects() {
    assertResult(
        "SELECT count(*) FROM range(3) a JOIN range(1, 3) b ON a.id = b.id AND IF(a.id = b.id, 2 DIV a.id, NULL) = 2 DIV b.id",
        "2");
  }

  @Test
  void conjunctAfterASubquery() {
    assertResult(
        "SELECT count(*) FROM range(3) WHERE id IN (SELECT id FROM range(1, 3)) AND 2 DIV id > 0",
        "2");
  }

  @Test
  void argumentBesideANull() {
    assertResult("SELECT nullif(id, 0) + 1 DIV id FROM range(1)", "NULL");
  }

  @Test
  void implicitCastInATryFunction() {
    assertResult("SELECT try_add(id, concat('x', id)) FROM range(1)", "NULL");
  }

  @Test
  void unusedScalarSubqueryWithSeveralRows() {
    assertResult("SELECT id FROM (SELECT id, (SELECT id FROM range(2)) unused FROM range(1))", "0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      quoteCharacter = '\0',
      textBlock =
          """
          SELECT count(*) FROM range(3) WHERE id >= (SELECT min(id) FROM range(1, 3)) AND 2 DIV id > 0 ==> 2
          SELECT count(*) FROM range(3) a WHERE NOT EXISTS (SELECT 1 FROM range(1) b WHERE a.id = b.id) AND 2 DIV id > 1 ==> 1
          SELECT count(*) FROM range(3) WHERE id IN (SELECT id FROM range(1, 3)) AND assert_true(id > 0) IS NULL ==> 2
          SELECT count(*) FROM range(4) a WHERE id > (SELECT min(id) FROM range(4) b WHERE a.id % 2 = b.id % 2) AND assert_true(id > 1) IS NULL AND id < 3 ==> 1
          SELECT count(*) FROM range(3) WHERE id > 0 AND assert_true(id >= (SELECT min(id) FROM range(1, 3))) IS NULL AND id IN (SELECT id FROM range(2)) ==> 1
          SELECT count(*) FROM range(3) a, range(1, 3) b WHERE assert_true(a.id >= (SELECT min(id) FROM range(1, 3))) IS NULL AND a.id = b.id ==> 2
          WITH v AS (SELECT a.id x, b.id y FROM range(3) a, range(1, 3) b) SELECT count(*) FROM v WHERE assert_true(x >= (SELECT min(id) FROM range(1, 3))) IS NULL AND x = y ==> 2
          SELECT count(*) FROM range(3) a WHERE EXISTS (SELECT 1 FROM range(3) b WHERE b.id IN (SELECT id FROM range(1, 3)) AND assert_true(b.id >= 0) IS NULL AND a.id = b.id) ==> 2
          SELECT count(*) FROM (SELECT id FROM range(3) QUALIFY row_number() OVER (ORDER BY id) > 1 AND assert_true(id > 0) IS NULL) ==> 2
          SELECT sum(nullif(id % 3, 0) + 6 DIV (id % 3)) FROM range(30000) ==> 120000
          SELECT count(*) FROM range(30000) WHERE nullif(id % 3, 0) < 2 DIV (id % 3) ==> 10000
          SELECT sum((6 DIV (id % 3)) DIV nullif(id % 3, 0)) FROM range(30000) ==> 70000
          SELECT sum(if(id = 0, NULL, array(5L, 7L))[int(1 DIV id)]) FROM range(3) ==> 12
          SELECT count(regexp_extract('1', string(1 DIV (id + 1)), 0)) + count(nullif(id, 0) + 1 DIV id) FROM range(3) ==> 5
          SELECT count(*) FROM range(3) WHERE nullif(id, 0) IN (2 DIV id, 1) ==> 1
          SELECT sum(size(if(id = 0, NULL, array(1L)) || array(2 DIV id))) FROM range(3) ==> 4
          SELECT count(round(double(concat('x', id)), NULL)) + count(bround('x', NULL)) FROM range(3) ==> 0
          SELECT count(CASE nullif(id, 0) WHEN 'x' THEN 1 END) FROM range(1) ==> 0
          SELECT count(nullif(nullif(id, 0), 2 DIV id)) FROM range(3) ==> 2
          SELECT sum(try_multiply(id, elt(int(id) + 1, 'x', '5', '7'))) FROM range(3) ==> 19
          SELECT count(*) FROM (SELECT (SELECT b.id FROM range(4) b WHERE b.id % 2 = a.id) FROM range(3) a) ==> 3
          """)
  void otherRowsKeepTheirValues(String sql, String expected) {
    assertResult(sql, expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM range(3) WHERE id IN (SELECT id FROM range(2)) AND 2 DIV id > 0",
        "SELECT sum(nullif(id, 0) + 1 DIV (id % 5000)) FROM range(9000)",
        "SELECT round(nullif(id, 0), int(1 DIV id)) FROM range(1)",
        "SELECT if(id = 0, NULL, array(1L)) || array('x') FROM range(1)",
        "SELECT sequence(concat('x', id), date(NULL)) FROM range(1)",
        "SELECT CASE nullif(id, 0) WHEN 'x' THEN 1 END FROM range(2)",
        "SELECT try_add(id, int(concat('x', id))) FROM range(1)",
        "SELECT id FROM (SELECT id, (SELECT id FROM range(2)) n FROM range(1)) WHERE n > 5",
        "SELECT id FROM (SELECT id FROM range(2) WHERE assert_true(id > 0) IS NULL) WHERE id > 0",
        "SELECT id FROM range(2) WHERE assert_true(id > (SELECT min(id) FROM range(2))) IS NULL AND id > 0",
        "SELECT id FROM range(2) WHERE assert_true(id > (SELECT min(id) FROM range(2))) IS NULL AND id IN (SELECT id FROM range(1, 3))",
        "SELECT id FROM range(2) WHERE id IN (SELECT id FROM range(2)) AND assert_true(id > 0) IS NULL AND id > 0",
        "SELECT id FROM (SELECT id FROM range(2) WHERE id IN (SELECT id FROM range(2)) AND assert_true(id > 0) IS NULL) WHERE id > 0",
        "SELECT id FROM range(2) WHERE if(id > 0, true, raise_error('x')) AND id > 0",
        "WITH v AS (SELECT id FROM range(2) WHERE assert_true(id > 0) IS NULL) SELECT 1 FROM v JOIN range(1, 9) r USING (id) WHERE r.id > 0"
      })
  void neededValueOrEarlierAssertionStillFails(String sql) {
    assertThat(new LinealEngine(directory).runQuery(sql, "UTC").kind())
        .isEqualTo(EngineResult.Kind.FAILED);
  }

  @Test
  void longChainOfSkippedArgumentsTakesNoExponentialTime() {
    String terms =
        IntStream.range(0, 60)
            .mapToObj(i -> " + nullif(id - %1$d, 0) + 0 DIV (id - %1$d)".formatted(i))
            .collect(Collectors.joining());

    assertResult("SELECT count(id" + terms + ") FROM range(64)", "4");
  }

  private void assertResult(String sql, String expected) {
    EngineResult result = new LinealEngine(directory).runQuery(sql, "UTC");
    if (result.kind() == EngineResult.Kind.REFUSED || result.kind() == EngineResult.Kind.CRASHED) {
      throw new IllegalStateException(result.text());
    }
    assertThat(result.text()).isEqualTo("bigint = [" + expected + "]");
  }
}
