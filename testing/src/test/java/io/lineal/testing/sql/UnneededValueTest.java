package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Valid queries must not fail on a value that their result does not need. */
class UnneededValueTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "A join key is computed for every row of its input",
      withExceptions = AssertionError.class)
  void joinKeyOfARowThatAnEarlierKeyRejects() {
    assertResult(
        "SELECT count(*) FROM range(3) a JOIN range(1, 3) b ON a.id = b.id AND 2 DIV a.id = 2 DIV b.id",
        "2");
  }

  @Test
  @ExpectedToFail(
      value = "The conjunct is evaluated below the subquery's join",
      withExceptions = AssertionError.class)
  void conjunctAfterASubquery() {
    assertResult(
        "SELECT count(*) FROM range(3) WHERE id IN (SELECT id FROM range(1, 3)) AND 2 DIV id > 0",
        "2");
  }

  @Test
  @ExpectedToFail(value = "Every argument is evaluated", withExceptions = AssertionError.class)
  void argumentBesideANull() {
    assertResult("SELECT nullif(id, 0) + 1 DIV id FROM range(1)", "NULL");
  }

  @Test
  @ExpectedToFail(
      value = "The implicit cast is evaluated outside the function",
      withExceptions = AssertionError.class)
  void implicitCastInATryFunction() {
    assertResult("SELECT try_add(id, concat('x', id)) FROM range(1)", "NULL");
  }

  @Test
  @ExpectedToFail(
      value = "The row count of an unused subquery is checked",
      withExceptions = AssertionError.class)
  void unusedScalarSubqueryWithSeveralRows() {
    assertResult("SELECT id FROM (SELECT id, (SELECT id FROM range(2)) unused FROM range(1))", "0");
  }

  private void assertResult(String sql, String expected) {
    EngineResult result = new LinealEngine(directory).runQuery(sql, "UTC");
    if (result.kind() == EngineResult.Kind.REFUSED || result.kind() == EngineResult.Kind.CRASHED) {
      throw new IllegalStateException(result.text());
    }
    assertThat(result.text()).isEqualTo("bigint = [" + expected + "]");
  }
}
