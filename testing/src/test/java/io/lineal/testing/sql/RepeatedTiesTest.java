package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements of one script that repeat an ordering with ties select the same rows. */
class RepeatedTiesTest {
  /**
   * Each script puts 50 rows of {@code t} into {@code part}, and leaves the others in {@code t}.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; DELETE FROM t WHERE id NOT IN (SELECT id FROM (SELECT id, day d FROM t) ORDER BY d LIMIT 9999 OFFSET 50)",
        "CREATE TEMP VIEW oldest AS SELECT * FROM t QUALIFY row_number() OVER (PARTITION BY customer ORDER BY day) <= 10; CREATE TABLE part AS TABLE oldest; UPDATE t SET amount = 0 WHERE customer = 1; DELETE FROM t WHERE id IN (SELECT id FROM oldest)",
        "CREATE TABLE part AS SELECT * FROM t QUALIFY ntile(12) OVER (ORDER BY day) = 1; INSERT OVERWRITE t SELECT * FROM t WHERE id IN (SELECT id FROM t QUALIFY ntile(12) OVER (ORDER BY day) > 1)",
        "CREATE TEMP VIEW sorted AS SELECT * FROM t ORDER BY day; CREATE TABLE part AS SELECT * FROM sorted WHERE customer > 0 LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM sorted WHERE customer > 0 LIMIT 50)",
        "CREATE TABLE part AS SELECT *, rand(7) d FROM (SELECT * FROM t ORDER BY day LIMIT 50); DELETE FROM t WHERE (amount, id, day, customer) IN (SELECT * FROM t ORDER BY day LIMIT 50)"
      })
  void archiveAndRemovalSelectTheSameTiedRows(String script, @TempDir Path directory)
      throws IOException {
    assertMove("xxhash64(id) amount, md5(string(id)) id", script, directory);
  }

  /** The keys of these rows differ between the statements, but both read the same columns. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE part AS SELECT t.* FROM t LEFT JOIN range(5) r ON r.id = customer ORDER BY day LIMIT 50",
        "CREATE TABLE part AS SELECT DISTINCT * FROM t ORDER BY day LIMIT 50",
        "CREATE TABLE part AS SELECT *, rand(7) d FROM (SELECT DISTINCT * FROM t ORDER BY day LIMIT 50)"
      })
  void columnsBreakTiesIfAnOrderingHasOtherKeys(String archive, @TempDir Path directory)
      throws IOException {
    assertMove(
        "md5(string(id)) id",
        archive
            + "; DELETE FROM t WHERE (id, customer) IN (SELECT id, customer FROM t ORDER BY day LIMIT 50)",
        directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; CREATE TABLE report AS SELECT id FROM t ORDER BY day LIMIT 9; NEXT JOB INSERT OVERWRITE t SELECT * FROM t ORDER BY day OFFSET 50",
        "CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; NEXT JOB CREATE TABLE report AS SELECT id FROM t ORDER BY customer LIMIT 9; INSERT OVERWRITE t SELECT * FROM t ORDER BY day OFFSET 50"
      })
  void reportDoesNotChangeTheTiesOfItsJob(String scripts, @TempDir Path directory)
      throws IOException {
    assertMove("xxhash64(id) id", scripts, directory);
  }

  @Test
  void columnsBreakTiesIfRowsAreInsertedAgain(@TempDir Path directory) throws IOException {
    assertMove(
        "xxhash64(id) id",
        "CREATE OR REPLACE TABLE t PARTITIONED BY (customer) AS TABLE t; NEXT JOB CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; INSERT OVERWRITE t PARTITION (customer = 0) SELECT id, day FROM t WHERE customer = 0; COMMIT; INSERT OVERWRITE t SELECT * FROM t ORDER BY day OFFSET 50",
        directory);
  }

  @Test
  @ExpectedToFail(
      value = "The keys are those of a table that the script does not write",
      withExceptions = AssertionError.class)
  void archiveAndRemovalAgreeOnATableThatTheScriptRebuilds(@TempDir Path directory)
      throws IOException {
    assertMove(
        "xxhash64(id) amount, md5(string(id)) id",
        "CREATE TABLE incoming AS TABLE t; NEXT JOB CREATE OR REPLACE TABLE t AS TABLE incoming; CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        directory);
  }

  private static void assertMove(String columns, String script, Path directory) throws IOException {
    try (LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      warehouse.runJob(
          "CREATE TABLE t AS SELECT " + columns + ", id % 3 day, id % 5 customer FROM range(600)");

      Splitter.on("NEXT JOB").split(script).forEach(warehouse::runJob);

      assertThat(
              warehouse.readRows(
                  "SELECT count(*), count(DISTINCT id), sum(n) FROM (SELECT id, 0 n FROM t UNION ALL SELECT id, 1 FROM part)"))
          .containsExactly("600|600|50");
    }
  }
}
