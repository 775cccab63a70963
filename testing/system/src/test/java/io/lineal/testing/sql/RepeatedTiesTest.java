package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.lineal.client.JobRequest;
import io.lineal.core.error.LinealException;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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
  void archiveAndRemovalAgreeOnATableThatTheScriptRebuilds(@TempDir Path directory)
      throws IOException {
    assertMove(
        "xxhash64(id) amount, md5(string(id)) id",
        "CREATE TABLE incoming AS TABLE t; NEXT JOB CREATE OR REPLACE TABLE t AS TABLE incoming; CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        directory);
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void generatedArchiveAndRemovalSelectTheSameRows(int seed, @TempDir Path directory)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    String load =
        chooseText(
            random,
            "",
            "CREATE TABLE incoming AS TABLE t; NEXT JOB CREATE OR REPLACE TABLE t AS TABLE incoming;",
            "CREATE TABLE incoming AS SELECT * FROM t WHERE customer = 1; DELETE FROM t WHERE customer = 1; NEXT JOB INSERT INTO t TABLE incoming;",
            "INSERT OVERWRITE t SELECT amount DIV 2, tags, upper(id), day, customer FROM t;",
            "UPDATE t SET amount = 0 WHERE customer = 2;");
    String report =
        chooseText(
            random,
            "",
            "CREATE TABLE report AS %s;".formatted(generateSelection(random, "amount", true)),
            "CREATE TABLE report AS SELECT day, customer, max(amount) m FROM t GROUP BY 1, 2 ORDER BY day LIMIT 3;");
    String archive =
        generateSelection(random, chooseText(random, "*", "customer, id", "id, amount"), true);
    String removal =
        chooseText(
            random,
            "DELETE FROM t WHERE id IN (%s)".formatted(generateSelection(random, "id", true)),
            "DELETE FROM t WHERE md5(id) NOT IN (%s)"
                .formatted(generateSelection(random, "md5(id)", false)),
            "MERGE INTO t USING (%s) s ON t.id = s.id WHEN MATCHED THEN DELETE"
                .formatted(generateSelection(random, "*", true)),
            "INSERT OVERWRITE t "
                + generateSelection(random, "amount, tags, id, day, customer", false));

    assertMove(
        "xxhash64(id) amount, array(id % 7) tags, md5(string(id)) id",
        "%s %s CREATE TABLE part AS %s; %s".formatted(load, report, archive, removal), directory);
  }

  /** Returns a query for the first 50 rows of {@code t} by day, or for the others. */
  private static String generateSelection(
      SplittableRandom random, String columns, boolean selectsFirst) {
    String source =
        chooseText(
            random,
            "t",
            "(SELECT t.* FROM t JOIN range(5) r ON r.id = customer)",
            "(SELECT t.* FROM range(3) r RIGHT JOIN t ON r.id = customer)",
            "(SELECT t.* FROM (SELECT DISTINCT customer FROM t) JOIN t USING (customer))",
            "(SELECT DISTINCT customer, id, day, tags, amount FROM t)",
            "(WITH v AS (SELECT day, id, customer, amount, tags FROM t) TABLE v)",
            "(SELECT t.* FROM t LATERAL VIEW explode(tags) AS tag)",
            "(SELECT * FROM t WHERE customer < 2 UNION ALL SELECT * FROM t WHERE customer >= 2)");
    String selection =
        chooseText(
            random,
            "ORDER BY day " + (selectsFirst ? "LIMIT 50" : "OFFSET 50"),
            "QUALIFY row_number() OVER (ORDER BY day) " + (selectsFirst ? "<= 50" : "> 50"),
            "QUALIFY ntile(12) OVER (ORDER BY day) " + (selectsFirst ? "= 1" : "> 1"));
    return "SELECT %s FROM %s %s".formatted(columns, source, selection);
  }

  private static String chooseText(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  @Test
  void mapColumnBreaksTiesOfAParallelWindow(@TempDir Path directory) throws IOException {
    String rows =
        "SELECT t.* FROM t JOIN range(5) r ON r.id = customer QUALIFY ntile(12) OVER (ORDER BY day)";
    assertMove(
        "map(id % 2, 'a') attributes, md5(string(id)) id",
        "CREATE TABLE part AS %1$s = 1; INSERT OVERWRITE t %1$s > 1".formatted(rows),
        Map.of("shuffle.partitions", "4"),
        directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE part AS SELECT DISTINCT * FROM t WHERE day = 1 OR customer > 0 LIMIT 50; DELETE FROM t WHERE id IN ((SELECT id FROM t WHERE day = 1 UNION SELECT id FROM t WHERE customer > 0) LIMIT 50)",
        "CREATE TABLE part AS SELECT *, rank() OVER (ORDER BY day) r FROM t QUALIFY row_number() OVER (ORDER BY day) <= 50 AND r = 1; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE items AS SELECT id, 1 price FROM t; NEXT JOB CREATE TABLE part AS SELECT max(amount) m, id, day FROM items JOIN t USING (id) GROUP BY id, day ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE part AS SELECT max(amount) m, id, day FROM t GROUP BY ROLLUP (id, day) ORDER BY day NULLS LAST LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE part AS SELECT * FROM t SORT BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT t.id FROM t JOIN range(5) r ON r.id = customer ORDER BY day LIMIT 50)",
        "INSERT OVERWRITE t TABLE t; CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; DELETE FROM t WHERE day > 5; UPDATE t SET amount = 0 WHERE customer = 1; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE part AS SELECT max(amount) m, lower(id) id FROM t GROUP BY lower(id) ORDER BY count(*) LIMIT 50; DELETE FROM t WHERE lower(id) IN (SELECT lower(id) FROM t GROUP BY lower(id) ORDER BY count(*) LIMIT 50)",
        "CREATE TABLE part AS SELECT o.* FROM range(5) r, LATERAL (SELECT * FROM t WHERE customer = r.id ORDER BY day LIMIT 10) o; DELETE FROM t WHERE id IN (SELECT t.id FROM t JOIN range(5) r ON r.id = customer QUALIFY row_number() OVER (PARTITION BY customer ORDER BY day) <= 10)",
        "CREATE TEMP VIEW v AS SELECT t.* FROM t JOIN range(5) r ON r.id = customer ORDER BY day; CREATE TABLE part AS SELECT *, rand(7) d FROM v WHERE customer > 0 LIMIT 50; MERGE INTO t USING (SELECT id FROM v WHERE customer > 0 LIMIT 50) s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)",
        "CREATE TABLE part AS SELECT b.* FROM t a JOIN t b ON a.amount = b.amount ORDER BY a.day LIMIT 50; DELETE FROM t WHERE EXISTS (SELECT 1 FROM (SELECT id FROM t ORDER BY day LIMIT 50) o WHERE o.id >= t.id AND o.id <= t.id LIMIT 1)",
        "CREATE TABLE part AS SELECT * FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.id >= t.id LIMIT 1) AND (SELECT count(*) FROM t u WHERE u.id <= t.id) > 0 ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM (TABLE t INTERSECT TABLE t) ORDER BY day LIMIT 50)",
        "CREATE TABLE part AS SELECT * FROM (SELECT * FROM t UNION SELECT * FROM t) ORDER BY day LIMIT 50; COMMIT; UPDATE t SET amount = NULL WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (ORDER BY day) n FROM t) WHERE n <= 50); DELETE FROM t WHERE amount IS NULL",
        "CREATE TABLE c AS SELECT id customer, id % 2 priority FROM range(5); NEXT JOB CREATE TABLE part AS SELECT * FROM t JOIN c USING (customer) ORDER BY priority + day DESC LIMIT 50; CREATE TABLE kept AS SELECT t.* FROM t JOIN c ON c.customer = t.customer ORDER BY priority + day DESC OFFSET 50; INSERT OVERWRITE t TABLE kept"
      })
  void commonColumnsBreakTies(String script, @TempDir Path directory) throws IOException {
    assertMove("xxhash64(id) amount, md5(string(id)) id", script, directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE report AS SELECT customer, lag(amount) OVER (PARTITION BY customer ORDER BY day) p FROM t; CREATE TABLE part AS SELECT DISTINCT id, day FROM t WHERE customer < 4 ORDER BY day",
        "CREATE TABLE report AS SELECT DISTINCT customer, day FROM t ORDER BY day LIMIT 5; CREATE TABLE part AS SELECT DISTINCT id, day FROM t WHERE customer < 4 ORDER BY day",
        "CREATE TABLE part AS SELECT a.id, p.id parent FROM t a LEFT JOIN t p ON p.seq = a.seq DIV 2 WHERE a.customer < 4 ORDER BY a.day"
      })
  void filterColumnOfARemovalBreaksTiesLast(String archive, @TempDir Path directory)
      throws IOException {
    assertMove(
        "xxhash64(id) amount, md5(string(id)) id, id seq",
        archive
            + " LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t WHERE customer < 4 ORDER BY day LIMIT 50)",
        directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE part AS SELECT a.id, p.id parent FROM t p JOIN t a ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50; DELETE FROM t WHERE id IN (SELECT a.id FROM t a JOIN t p ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50)",
        "CREATE TABLE part AS SELECT a.id, p.id parent FROM t p JOIN t a ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t JOIN (SELECT customer FROM t GROUP BY customer HAVING count(*) > 1) USING (customer) ORDER BY day LIMIT 50)",
        "CREATE TABLE part AS WITH x AS (TABLE t) SELECT a.*, p.id parent FROM t a LEFT JOIN x p ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50; DELETE FROM t WHERE (customer, id) IN (SELECT customer, id FROM t ORDER BY day LIMIT 50)",
        "CREATE TEMP VIEW v AS SELECT p.id parent, a.id FROM t p JOIN t a USING (customer, day) WHERE p.seq = pmod(a.seq + 15, 600) ORDER BY day LIMIT 50; CREATE TABLE part AS TABLE v; DELETE FROM t WHERE id IN (SELECT id FROM v)",
        "CREATE TABLE part AS SELECT a.id, p.id parent, p.day parent_day FROM t a JOIN t p ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE refunds AS SELECT id order_id FROM t WHERE seq % 7 > 0; NEXT JOB CREATE TABLE part AS SELECT md5(string(seq)) id FROM t LEFT JOIN refunds ON t.id = order_id GROUP BY order_id, seq, day ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE report AS SELECT * FROM t ORDER BY day LIMIT 5; CREATE TABLE part AS SELECT a.*, p.day parent_day FROM t a LEFT JOIN t p ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM part)",
        "CREATE TABLE part AS SELECT a.* FROM t a LEFT JOIN t p ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50; DELETE FROM t WHERE (customer, id) IN (SELECT customer, id FROM t ORDER BY day LIMIT 50)",
        "CREATE TABLE part AS SELECT a.id, p.id parent FROM t p RIGHT JOIN t a ON p.seq = a.seq DIV 2 ORDER BY a.day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)",
        "UPDATE t SET customer = 0 WHERE customer = 1; CREATE TEMP VIEW v AS SELECT p.id parent, a.* FROM t p JOIN t a ON p.seq = a.seq DIV 2; CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM v QUALIFY row_number() OVER (ORDER BY day) <= 50)",
        "CREATE TABLE part AS SELECT a.id, p.id parent FROM t a JOIN t p ON p.seq = a.seq DIV 2 ORDER BY p.day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM (SELECT DISTINCT a.id, p.day FROM t a JOIN t p ON p.seq = a.seq DIV 2) ORDER BY day LIMIT 50)"
      })
  void selfJoinKeepsTheOrderOfTies(String script, @TempDir Path directory) throws IOException {
    assertMove("md5(string(id)) id, id seq", script, directory);
  }

  @Test
  void reportDoesNotChangeTheTiesOfARemovalByTwoColumns(@TempDir Path directory)
      throws IOException {
    assertMove(
        "md5(string(id)) id",
        """
        CREATE TABLE report AS SELECT customer FROM t ORDER BY day LIMIT 5;
        CREATE TABLE part AS SELECT DISTINCT id, day FROM t ORDER BY day LIMIT 50;
        DELETE FROM t WHERE (customer, id) IN (SELECT customer, id FROM t ORDER BY day LIMIT 50)""",
        directory);
  }

  /** The format argument of each archive is its ordering. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE part AS SELECT a.id, p.id parent FROM (SELECT * FROM t WHERE seq < 15) p JOIN t a USING (customer, day) ORDER BY %s LIMIT 50",
        "CREATE TABLE part AS SELECT id FROM (SELECT DISTINCT customer + 1 c, lower(id) id, day FROM t) a WHERE c > 0 ORDER BY %s LIMIT 50"
      })
  void failsOnlyOnTiesThatNoCommonColumnBreaks(String archive, @TempDir Path directory)
      throws IOException {
    String columns = "md5(string(id)) id, id seq";
    String script =
        archive + "; DELETE FROM t WHERE id IN (SELECT id FROM t a ORDER BY %1$s LIMIT 50)";

    assertThatThrownBy(
            () -> assertMove(columns, script.formatted("day"), directory.resolve("tied")))
        .hasMessageContaining("Add a unique column to both orderings");
    assertMove(columns, script.formatted("day, a.id"), directory.resolve("unique"));
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A report or archive over a self-join or aggregation repeats the ordering or unordered `LIMIT` of a removal, and [no common column](sql.md#determinism) breaks its ties",
      effect =
          "The job fails, even if the statements need not or would agree. Add a unique sort key")
  @ExpectedToFail(
      value = "The planner cannot tell a report from an archive",
      withExceptions = LinealException.class)
  void ambiguousReportDoesNotFailARemoval(@TempDir Path directory) throws IOException {
    assertMove(
        "md5(string(id)) id",
        """
        CREATE TABLE report AS SELECT a.id, p.id other FROM t p JOIN t a USING (customer, day) ORDER BY day LIMIT 5;
        CREATE TABLE part AS SELECT * FROM t ORDER BY day LIMIT 50;
        DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)""",
        directory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "lower(id) id"})
  void failsOnTiesIfEachOrderingHidesTheKeyOfTheOther(String key, @TempDir Path directory) {
    String script =
        """
        CREATE TABLE part AS SELECT DISTINCT %s, day FROM t ORDER BY day LIMIT 50;
        DELETE FROM t WHERE seq IN (SELECT seq FROM t GROUP BY seq, day ORDER BY day LIMIT 50)"""
            .formatted(key);

    assertThatThrownBy(() -> assertMove("id seq, md5(string(id)) id", script, directory))
        .hasMessageContaining("Add a unique column to both orderings");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE part AS SELECT p.id parent, t.id FROM t p JOIN t ON p.seq = t.seq DIV 2 LIMIT 100; DELETE FROM t WHERE id IN (SELECT id FROM t LIMIT 50)",
        "CREATE TABLE part AS SELECT md5(string(max(seq))) id FROM t GROUP BY day, upper(t.id) ORDER BY day LIMIT 50; DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY day LIMIT 50)"
      })
  void failsOnTiesOfUnequalLimitsOrUnselectedKeys(String script, @TempDir Path directory) {
    assertThatThrownBy(() -> assertMove("id seq, md5(string(id)) id", script, directory))
        .hasMessageContaining("Add a unique column to both orderings");
  }

  @Test
  @KnownIssue.SameAs("ambiguousReportDoesNotFailARemoval")
  @ExpectedToFail(
      value = "Only sort keys rule out an input of a self-join",
      withExceptions = LinealException.class)
  void paddedInputDoesNotMakeAnArchiveAmbiguous(@TempDir Path directory) throws IOException {
    assertMove(
        "id seq, md5(string(id)) id",
        """
        CREATE TABLE part AS SELECT t.*, p.id parent FROM t LEFT JOIN t p ON p.seq = t.seq DIV 2 LIMIT 50;
        DELETE FROM t WHERE id IN (SELECT id FROM t LIMIT 50)""",
        directory);
  }

  @Test
  void ambiguousSelfJoinSucceedsWithoutTies(@TempDir Path directory) throws IOException {
    assertMove(
        "md5(string(id)) id, id seq, map(1, id) attributes",
        """
        CREATE TABLE part AS SELECT a.*, p.id other FROM t p JOIN t a ON p.seq = a.seq ORDER BY a.seq LIMIT 50;
        INSERT OVERWRITE t SELECT * FROM t ORDER BY seq OFFSET 50""",
        directory);
  }

  @Test
  void archiveWithoutTheKeyOfTheRemovalHasTheSameRows(@TempDir Path directory) throws IOException {
    assertMove(
        "id seq, md5(string(id)) id",
        """
        CREATE TABLE part AS SELECT DISTINCT id, day FROM t ORDER BY day LIMIT 50;
        DELETE FROM t WHERE seq IN (SELECT seq FROM t ORDER BY day LIMIT 50)""",
        directory);
  }

  @Test
  void updatedColumnBreaksTiesLast(@TempDir Path directory) throws IOException {
    assertMove(
        "xxhash64(id) amount, md5(string(id)) id",
        """
        CREATE TABLE part AS SELECT DISTINCT * FROM t ORDER BY day LIMIT 50;
        UPDATE t SET amount = xxhash64(amount);
        INSERT OVERWRITE t SELECT * FROM t ORDER BY day OFFSET 50""",
        directory);
  }

  private static void assertMove(String columns, String script, Path directory) throws IOException {
    assertMove(columns, script, Map.of(), directory);
  }

  private static void assertMove(
      String columns, String script, Map<String, String> settings, Path directory)
      throws IOException {
    try (LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      warehouse.runJob(
          "CREATE TABLE t AS SELECT " + columns + ", id % 3 day, id % 5 customer FROM range(600)");

      for (String sql : Splitter.on("NEXT JOB").split(script)) {
        warehouse.runJob(new JobRequest(sql, Map.of(), warehouse.getUri()).withSettings(settings));
      }

      assertThat(
              warehouse.readRows(
                  "SELECT count(*), count(DISTINCT id), sum(n) FROM (SELECT id, 0 n FROM t UNION ALL SELECT id, 1 FROM part)"))
          .as(script)
          .containsExactly("600|600|50");
    }
  }
}
