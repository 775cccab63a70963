package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Checks on generated scripts that {@code rand(7) < 0.6} and {@code rand(7) >= 0.6} give disjoint
 * and complete parts. Every relation has the columns {@code id}, which is unique, {@code k} and
 * {@code v}.
 */
class SeededSplitTest {
  private static final int ROW_COUNT = 600;
  private static final String ROWS = "SELECT id, id % 5 k, concat('v', id % 3) v FROM range(600)";

  private static final List<String> SOURCES =
      List.of("stored", "csv_rows", "json_rows", "(" + ROWS + ")");

  /** Steps that keep all rows, and with them their keys. */
  private static final List<String> NEUTRAL_STEPS =
      List.of(
          "(SELECT * FROM %s ORDER BY v DESC)",
          "(SELECT * FROM %s ORDER BY k LIMIT 100000)",
          "(SELECT * FROM %s LIMIT 100000)",
          "(SELECT * FROM %s DISTRIBUTE BY k)",
          "(SELECT /*+ REPARTITION(3) */ * FROM %s)",
          "(SELECT id, k, max(v) OVER (PARTITION BY k) v FROM %s)",
          "(SELECT * FROM %s QUALIFY row_number() OVER (PARTITION BY k ORDER BY rand(8)) > 0)",
          "(SELECT * FROM %s WHERE k IN (SELECT k FROM names))",
          "(SELECT id, k, (SELECT max(name) FROM names n WHERE n.k = r.k) v FROM %s r)",
          "(SELECT id, k, (SELECT max(name) FROM names n WHERE n.k >= r.k) v FROM %s r)",
          "(SELECT * FROM %s WHERE rand(9) < 2)",
          "(SELECT id, k, string(rand(7)) v FROM %s)",
          "(SELECT r.* FROM %s r ANTI JOIN names n ON n.k = r.k + 99)");

  /** Steps that form new rows. The first three keep all ids. */
  private static final List<String> DERIVING_STEPS =
      List.of(
          "(SELECT id, k, name v FROM %s JOIN names USING (k))",
          "(SELECT id, k, name v FROM names JOIN %s USING (k))",
          "(SELECT DISTINCT * FROM %s)",
          "(SELECT id, r.k, name v FROM %s r LEFT JOIN names n ON r.k = n.k + 2)",
          "(SELECT coalesce(id, 90000 + n.k) id, coalesce(r.k, 0) k, v FROM %s r FULL JOIN names n ON r.k = n.k + 2)",
          "(SELECT id div 2 id, min(k) k, max(v) v FROM %s GROUP BY 1)",
          "(SELECT coalesce(id, -9) id, count(DISTINCT k) % 5 k, max(v) v FROM %s GROUP BY ROLLUP (id))",
          "(SELECT id * 2 + e id, k, v FROM %s LATERAL VIEW explode(array(0, 1)) AS e)",
          "(SELECT id * 2 id, k, v FROM %s UNION ALL SELECT 1, 0, 'v')",
          "(SELECT id * 2 id, k, v FROM %s UNION ALL SELECT id * 2 + 1, k, v FROM stored)");

  /** Each selects the ids that pass the comparison {@code %2$s} and have {@code k <> 3}. */
  private static final List<String> READERS =
      List.of(
          "SELECT id FROM %s WHERE rand(7) %s 0.6 AND k <> 3",
          "SELECT id FROM %s WHERE k <> 3 AND rand(7) %s 0.6",
          "SELECT id FROM (SELECT * FROM %s WHERE rand(7) %s 0.6) WHERE k <> 3 AND (v <> '' OR v IS NULL)",
          "SELECT id FROM (SELECT *, rand(7) r FROM %s) WHERE r %s 0.6 AND k <> 3",
          "SELECT id FROM %s WHERE k <> 3 AND rand(7) %s (SELECT max(k) * 0.15 FROM names)",
          "SELECT id FROM (SELECT *, rand(7) r, count(*) OVER (PARTITION BY v) n FROM %s) WHERE r %s 0.6 AND n > 0 AND k <> 3",
          "SELECT id FROM (SELECT * FROM %s WHERE rand(7) %s 0.6) JOIN names USING (k) WHERE names.k <> 3");

  /** Statements that change {@code t}, but neither add nor remove an id that is not negative. */
  private static final List<String> NEUTRAL_CHANGES =
      List.of(
          "INSERT INTO t VALUES (-1, 0, 'v')",
          "INSERT INTO t SELECT -2 - id, k, v FROM t WHERE id >= 0",
          "DELETE FROM t WHERE id < 0 AND k > 1",
          "UPDATE t SET v = 'u' WHERE k = 1",
          "UPDATE t SET v = 'u' WHERE rand(7) < 0.3",
          "UPDATE t r SET v = (SELECT max(name) FROM names n WHERE n.k >= r.k) WHERE rand(7) < 0.5",
          "MERGE INTO t USING names s ON t.k = s.k + 2 WHEN MATCHED THEN UPDATE SET v = name WHEN NOT MATCHED THEN INSERT (id, k, v) VALUES (-1, 0, name)",
          "MERGE INTO t USING names s ON t.k = s.k + 2 WHEN MATCHED AND rand(7) < 0.5 THEN UPDATE SET v = name");

  /** Each removes the rows of {@code t} that have {@code rand(7) < 0.6}, or sets v to 'removed'. */
  private static final List<String> REMOVALS =
      List.of(
          "DELETE FROM t WHERE rand(7) < 0.6",
          "DELETE FROM t WHERE k IN (SELECT k FROM names) AND rand(7) < (SELECT 0.6)",
          "DELETE FROM t WHERE id IN (SELECT id FROM t TABLESAMPLE (60 PERCENT) REPEATABLE (7))",
          "UPDATE t SET v = 'removed' WHERE rand(7) < 0.6",
          "UPDATE t SET v = if(rand(7) < 0.6, 'removed', v)",
          "INSERT OVERWRITE t SELECT * FROM t WHERE rand(7) >= 0.6",
          "MERGE INTO t USING range(9000) s ON t.id = s.id WHEN MATCHED AND rand(7) < 0.6 THEN DELETE",
          "MERGE INTO t USING range(9000) s ON t.id = s.id WHEN MATCHED AND rand(7) < 0.6 THEN DELETE WHEN NOT MATCHED AND false THEN INSERT (id) VALUES (0)",
          "MERGE INTO t USING (SELECT 1) s ON false WHEN NOT MATCHED BY SOURCE AND rand(7) < 0.6 THEN DELETE");

  private static LinealWarehouse warehouse;
  private static Path directory;

  @BeforeAll
  static void createTables(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        "CREATE TABLE stored PARTITIONED BY (k) AS "
            + ROWS
            + "; CREATE TABLE names AS SELECT id k, concat('n', id) name FROM range(5)");
    writeTextTable("csv_rows", "csv", "id,k,v\n", "%d,%d,\"v\n%d\"\n");
    writeTextTable("json_rows", "json", "", "{\"id\": %d, \"k\": %d, \"v\": \"v%d\"}\n\n");
  }

  /** Writes a file that tasks divide, and a compressed one. */
  private static void writeTextTable(String name, String extension, String header, String row)
      throws IOException {
    Path table = Files.createDirectories(directory.resolve("warehouse").resolve(name));
    for (int part = 0; part < 2; part++) {
      String text =
          IntStream.range(part * ROW_COUNT / 2, (part + 1) * ROW_COUNT / 2)
              .mapToObj(id -> row.formatted(id, id % 5, id % 3))
              .collect(Collectors.joining("", header, ""));
      try (OutputStream output =
          part == 0
              ? Files.newOutputStream(table.resolve("a." + extension))
              : new GZIPOutputStream(
                  Files.newOutputStream(table.resolve("b." + extension + ".gz")))) {
        output.write(text.getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 27));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void twoJobsWithOtherSettingsDivideARelation(int seed) {
    Random random = createRandom(seed);
    String source = chooseItem(SOURCES, random);
    List<String> steps = chooseItems(DERIVING_STEPS, random);
    String low = createPart(createRelation(source, steps, random), "<", random);
    String high = createPart(createRelation(source, steps, random), ">=", random);

    List<List<Object>> lowRows = runQuery(low, random);
    List<List<Object>> highRows = runQuery(high, random);

    assertThat(Stream.concat(lowRows.stream(), highRows.stream()).map(List::getFirst).sorted())
        .as("%s%n%s", low, high)
        .isEqualTo(readIds(source, steps, random));
    assertThat(List.of(lowRows, highRows)).allMatch(rows -> !rows.isEmpty());
  }

  /** A step that only one of the parts has keeps all ids. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void oneScriptDividesARelationOrIsRefused(int seed) {
    Random random = createRandom(seed);
    String source = chooseItem(SOURCES, random);
    List<String> steps = chooseItems(DERIVING_STEPS, random);
    boolean usesView = random.nextBoolean();
    String view = createRelation(source, steps, random);
    List<String> parts = new ArrayList<>();
    for (String comparison : List.of("<", ">=")) {
      String relation = usesView ? "w" : createRelation(source, steps, random);
      List<String> ownSteps =
          !usesView && random.nextInt(3) == 0
              ? List.of(DERIVING_STEPS.get(random.nextInt(3)))
              : List.of();
      parts.add(createPart(createRelation(relation, ownSteps, random), comparison, random));
    }
    String script =
        "CREATE TEMP VIEW w AS SELECT * FROM %s; (%s) UNION ALL (%s)"
            .formatted(view, parts.getFirst(), parts.getLast());

    try {
      assertThat(runQuery(script, random).stream().map(List::getFirst).sorted())
          .as(script)
          .isEqualTo(readIds(source, steps, random));
    } catch (LinealException e) {
      assertThat(e.getCode()).as("%s%n%s", script, e).isEqualTo(ErrorCode.SQL_UNSUPPORTED);
      assertThat(e).as(script).hasMessageContaining("is repeated at");
      assertThat(usesView).as("%s%n%s", script, e).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void archivesExactlyTheRemovedRows(int seed) {
    Random random = createRandom(seed);
    warehouse.runJob("CREATE OR REPLACE TABLE t PARTITIONED BY (k) AS " + ROWS);
    boolean appendsRows = random.nextBoolean();
    List<String> statements = new ArrayList<>(chooseItems(NEUTRAL_CHANGES, random));
    if (appendsRows) {
      statements.add("INSERT INTO t SELECT id + 600, k, v FROM t WHERE id >= 0");
    }
    statements.add("CREATE OR REPLACE TABLE archive AS SELECT id FROM t WHERE rand(7) < 0.6");
    List<String> changes = chooseItems(NEUTRAL_CHANGES, random);
    statements.addAll(changes);
    statements.add(REMOVALS.get(seed % REMOVALS.size()));
    String script = String.join(";\n", statements);

    // A copy and a later DELETE can replace rows.
    if (changes.equals(NEUTRAL_CHANGES.subList(1, 3))) {
      assertThatThrownBy(() -> warehouse.runJob(script)).hasMessageContaining("would not be equal");
      return;
    }
    warehouse.runJob(
        new JobRequest(script, Map.of(), warehouse.getUri()).withSettings(chooseSettings(random)));

    assertThat(
            warehouse.readRows(
                """
                SELECT count(*), count(DISTINCT id), avg(is_archived) BETWEEN 0.4 AND 0.8 FROM (
                  SELECT id, 1 is_archived FROM archive UNION ALL SELECT id, 0 FROM t WHERE v <> 'removed')
                WHERE id >= 0"""))
        .as(script)
        .containsExactly("%1$d|%1$d|true".formatted(appendsRows ? 2 * ROW_COUNT : ROW_COUNT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | INSERT OVERWRITE t TABLE t
          true  | INSERT INTO t SELECT id, k, 'new' FROM t; DELETE FROM t WHERE v <> 'new'
          true  | INSERT INTO t SELECT id, k, 'new' FROM t; INSERT OVERWRITE t SELECT * FROM t WHERE v = 'new'
          true  | MERGE INTO t USING (TABLE t) s ON false WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE THEN DELETE
          false | INSERT INTO t SELECT -1, k, name FROM names WHERE k >= (SELECT max(k) FROM t); DELETE FROM t WHERE id < 0
          false | MERGE INTO t USING names n ON t.id = n.k WHEN MATCHED AND n.k < 0 THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (-1)
          false | INSERT OVERWRITE t SELECT id, k, string(rand(7)) FROM t
          false | CREATE OR REPLACE TABLE copy AS TABLE t; COMMIT; CREATE OR REPLACE TABLE t AS TABLE copy
          false | INSERT OVERWRITE t PARTITION (k = 9) SELECT -1, 'v'; COMMIT
          true  | INSERT OVERWRITE t SELECT DISTINCT * FROM t
          true  | INSERT OVERWRITE t SELECT id, k, name FROM t JOIN names USING (k)
          true  | INSERT OVERWRITE t PARTITION (k = 0) SELECT id, 'u' FROM t WHERE k = 0; COMMIT
          true  | CREATE OR REPLACE TABLE copy AS SELECT * FROM t WHERE k = 0; DELETE FROM t WHERE k = 0; INSERT INTO t TABLE copy
          true  | CREATE OR REPLACE TABLE c AS SELECT * FROM t WHERE k = 0; DELETE FROM t WHERE k = 0; INSERT INTO t SELECT c.* FROM c LEFT JOIN t ON c.id = t.id WHERE t.id IS NULL
          true  | CREATE OR REPLACE TABLE c AS SELECT * FROM t WHERE k = 0; DELETE FROM t WHERE k = 0; MERGE INTO t USING c ON t.id = c.id WHEN NOT MATCHED THEN INSERT *
          true  | CREATE OR REPLACE TABLE c AS SELECT * FROM t WHERE k = 0; INSERT OVERWRITE t SELECT * FROM t WHERE k <> 0; INSERT INTO t TABLE c
          true  | CREATE OR REPLACE TABLE s (id BIGINT, k BIGINT, v STRING); INSERT INTO s TABLE t; INSERT OVERWRITE t TABLE s
          true  | CREATE OR REPLACE TABLE s (id BIGINT, k BIGINT, v STRING); INSERT INTO s SELECT * FROM t WHERE k = 0; DELETE FROM t WHERE k = 0; INSERT INTO t TABLE s
          true  | CREATE OR REPLACE TABLE c AS SELECT * FROM t WHERE k = 0; CREATE OR REPLACE TABLE s (id BIGINT, k BIGINT, v STRING); INSERT INTO s TABLE c; DELETE FROM t WHERE k = 0; MERGE INTO t USING s c ON t.id = c.id WHEN NOT MATCHED THEN INSERT *
          false | CREATE OR REPLACE TABLE s (id BIGINT, k BIGINT, v STRING); INSERT OVERWRITE s TABLE t; INSERT OVERWRITE t TABLE s
          false | CREATE OR REPLACE TABLE s (id BIGINT, k BIGINT, v STRING); INSERT INTO s VALUES (-1, 0, 'v'); DELETE FROM t WHERE id < 0; MERGE INTO t USING s c ON t.id = c.id WHEN NOT MATCHED THEN INSERT *
          false | CREATE OR REPLACE TABLE c AS SELECT * FROM t WHERE k = 0; DELETE FROM t WHERE id < 0; MERGE INTO t USING c ON t.id = c.id WHEN MATCHED THEN UPDATE SET v = 'u'
          false | CREATE OR REPLACE TABLE c AS SELECT * FROM t WHERE k = 0; UPDATE t SET v = 'u'; MERGE INTO t USING c ON t.id = c.id WHEN NOT MATCHED THEN INSERT *
          false | CREATE OR REPLACE TABLE c AS SELECT * FROM t WHERE k = 0; DELETE FROM t WHERE -1 - id IN (SELECT id FROM c); MERGE INTO t USING (SELECT -1 id, 0 k, 'v' v) c ON t.id = c.id WHEN NOT MATCHED THEN INSERT *
          false | INSERT OVERWRITE t TABLE t; INSERT INTO t SELECT -1, k, v FROM t
          false | DELETE FROM t WHERE id < 0; CREATE OR REPLACE TABLE c AS SELECT -1 id, k, v FROM t; INSERT INTO t TABLE c
          false | CREATE OR REPLACE TABLE c AS TABLE t; UPDATE c SET v = 'u'; MERGE INTO c USING names n ON c.id = -1 WHEN NOT MATCHED THEN INSERT (id, k, v) VALUES (-1, n.k, name); INSERT OVERWRITE t TABLE c
          true  | CREATE OR REPLACE TABLE c AS SELECT id, k, v FROM drawn WHERE k = 0; DELETE FROM t WHERE k = 0; INSERT INTO t TABLE c
          true  | CREATE OR REPLACE TABLE c AS TABLE drawn; DELETE FROM t WHERE id < 0; INSERT INTO t SELECT -1, k, v FROM c WHERE r < 0.5
          false | DELETE FROM t WHERE id < 0; INSERT INTO t SELECT -1, k, name FROM names; INSERT INTO t SELECT -2, k, v FROM t
          """)
  void splitAroundARewriteIsExactOrRefused(boolean mayBeRefused, String rewrite) {
    for (String rows : List.of("(SELECT *, rand(7) r FROM t)", "drawn")) {
      checkSplit("t", rows, rewrite, mayBeRefused);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | t JOIN d USING (k) | DELETE FROM d WHERE k = 0; INSERT INTO d VALUES (0, 'z')
          true  | t JOIN d USING (k) | DELETE FROM d; INSERT INTO d TABLE names
          true  | t JOIN d USING (k) | INSERT OVERWRITE d PARTITION (k = 0) SELECT 'z'
          true  | t LEFT JOIN d USING (k) | DELETE FROM d; MERGE INTO d USING names n ON d.k = n.k WHEN NOT MATCHED THEN INSERT *
          false | t JOIN d USING (k) | UPDATE d SET name = 'z'; INSERT INTO d VALUES (9, 'z')
          true  | t JOIN d USING (k) | INSERT INTO d VALUES (9, 'z'); DELETE FROM d WHERE k = 9
          true  | t JOIN d USING (k) | DELETE FROM t WHERE id < 0; INSERT INTO d VALUES (9, 'z')
          true  | t JOIN d USING (k) | INSERT INTO d SELECT k, 'z' FROM names; DELETE FROM d WHERE name <> 'z'
          true  | t JOIN d USING (k) | MERGE INTO d USING names n ON false WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE THEN DELETE
          true  | t JOIN d USING (k) WHERE name <> 'z' | UPDATE d SET name = 'z'; INSERT INTO d TABLE names
          true  | t JOIN d USING (k) | UPDATE t SET k = (k + 1) % 5
          true  | t JOIN d USING (k) | INSERT OVERWRITE d SELECT 4 - k, name FROM d
          true  | t JOIN (SELECT * FROM d QUALIFY row_number() OVER (PARTITION BY k ORDER BY name DESC) = 1) USING (k) | INSERT INTO d SELECT k, 'z' FROM names
          true  | t JOIN (SELECT * FROM d ORDER BY name DESC LIMIT 5) USING (k) | INSERT INTO d SELECT k, 'z' FROM names
          true  | t LEFT JOIN d USING (k) | DELETE FROM d WHERE k < 3
          true  | t LEFT JOIN (SELECT * FROM d WHERE name = 'z') USING (k) | INSERT INTO d VALUES (0, 'z')
          true  | d FULL JOIN t USING (k) | DELETE FROM d WHERE k < 3
          true  | (SELECT DISTINCT id, t.k, v FROM t CROSS JOIN d) | DELETE FROM d WHERE k < 3
          true  | (SELECT DISTINCT * FROM t) | INSERT INTO t SELECT id, id % 5, concat('v', id % 3) FROM range(600)
          true  | (SELECT * FROM t WHERE k < 2 UNION ALL SELECT * FROM t WHERE k >= 2) | UPDATE t SET k = 4 - k
          true  | t LATERAL VIEW explode(split(v, ',')) AS e WHERE e <> 'z' | UPDATE t SET v = concat('z,', v)
          false | t JOIN d USING (k) | DELETE FROM t WHERE id IN (TABLE archive); DELETE FROM d WHERE k = 9
          false | t JOIN d USING (k) | INSERT INTO t VALUES (-1, 0, 'v'); INSERT INTO d VALUES (9, 'z')
          false | t LEFT JOIN d USING (k) | DELETE FROM t WHERE id IN (TABLE archive); UPDATE d SET name = 'z'
          false | t JOIN names USING (k) ANTI JOIN d ON d.k - 9 = id | INSERT INTO d VALUES (8, 'z')
          false | (SELECT id, max(k) k, max(v) v FROM t GROUP BY id) | UPDATE t SET v = 'z'
          false | t JOIN d USING (k) | MERGE INTO d USING names n ON d.k = n.k WHEN MATCHED THEN UPDATE SET name = 'z' WHEN NOT MATCHED THEN INSERT *
          false | (SELECT t.* FROM t LEFT JOIN t previous ON previous.id = t.id - 1) | UPDATE t SET v = 'z' WHERE id = 5
          true  | (SELECT t.* FROM t LEFT JOIN t previous ON previous.id = t.id - 1) | DELETE FROM t WHERE id IN (TABLE archive)
          false | t SEMI JOIN d USING (k) | DELETE FROM d; INSERT INTO d TABLE names
          """)
  void splitOfAJoinAroundWritesIsExactOrRefused(
      boolean mayBeRefused, String source, String writes) {
    warehouse.runJob("CREATE OR REPLACE TABLE d PARTITIONED BY (k) AS TABLE names");
    checkSplit(source, "drawn", writes, mayBeRefused);
    // Self-joins, self-unions and generators must be one view.
    if (!source.matches(".*(previous|UNION|explode).*")) {
      warehouse.runJob("CREATE OR REPLACE TABLE d PARTITIONED BY (k) AS TABLE names");
      checkSplit(source, "(SELECT *, rand(7) r FROM %s)".formatted(source), writes, mayBeRefused);
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A script draws with one seed before and after writes that [can change the rows' keys](sql.md#seeded-draws), such as an overwrite of a joined table, or a `DELETE` and an `INSERT` on one",
      effect =
          "The script is refused, even if no key changes or no result depends on the draws. Use `rand()` or a hash of a column")
  @ExpectedToFail(
      value = "The planner cannot tell a salt from a split",
      withExceptions = LinealException.class)
  void readsASaltedJoinAroundAnOverwriteOfItsInput() {
    warehouse.runJob("CREATE OR REPLACE TABLE rates AS SELECT k, 1 rate FROM names");

    assertThat(
            warehouse.readRows(
                """
                CREATE TEMP VIEW salted AS SELECT rate, int(rand(42) * 16) salt FROM stored JOIN rates USING (k);
                CREATE TEMP VIEW total AS SELECT sum(cost) cost FROM (SELECT sum(rate) cost FROM salted GROUP BY salt);
                CREATE OR REPLACE TABLE report AS TABLE total;
                INSERT OVERWRITE rates SELECT id, 2 FROM range(5);
                SELECT report.cost old_cost, total.cost FROM report CROSS JOIN total"""))
        .containsExactly("600|1200");
  }

  @Test
  @KnownIssue.SameAs("readsASaltedJoinAroundAnOverwriteOfItsInput")
  @ExpectedToFail(
      value = "The planner cannot tell a written row from a new version of a removed row",
      withExceptions = AssertionError.class)
  void splitsAJoinAroundAnUnrelatedDeletionAndInsertion() {
    checkSplit(
        "t JOIN names USING (k)",
        "drawn",
        "DELETE FROM t WHERE id IS NULL; INSERT INTO t VALUES (-1, 0, 'v')",
        false);
  }

  @Test
  @KnownIssue.SameAs("readsASaltedJoinAroundAnOverwriteOfItsInput")
  @ExpectedToFail(
      value = "An overwrite counts as a change of all columns",
      withExceptions = AssertionError.class)
  void splitsAJoinAroundAnOverwriteThatOnlyFilters() {
    checkSplit(
        "t JOIN names USING (k)",
        "drawn",
        "INSERT OVERWRITE t SELECT * FROM t WHERE id >= 0",
        false);
  }

  @Test
  void refusesASplitOfAJoinThatIsStoredAgain() {
    warehouse.runJob("CREATE OR REPLACE TABLE d AS TABLE names");
    String script =
        """
        %1$s; CREATE OR REPLACE TABLE archive AS SELECT id FROM staging WHERE rand(7) < 0.6;
        INSERT OVERWRITE d SELECT 4 - k, name FROM d; %1$s; SELECT id FROM staging WHERE rand(7) >= 0.6"""
            .formatted("CREATE OR REPLACE TABLE staging AS SELECT id FROM stored JOIN d USING (k)");

    assertThatThrownBy(() -> warehouse.runJob(script)).hasMessageContaining("would not be equal");
  }

  @Test
  void splitsAStoredJoinAroundAnUpdateOfItsFilterColumn() {
    assertThat(
            warehouse.readRows(
                """
                CREATE OR REPLACE TABLE t AS SELECT id, '' part FROM stored JOIN names USING (k);
                UPDATE t SET part = 'low' WHERE part = '' AND rand(7) < 0.6;
                UPDATE t SET part = 'high' WHERE part = '' AND rand(7) >= 0.6;
                SELECT DISTINCT part FROM t"""))
        .containsExactlyInAnyOrder("low", "high");
  }

  /** Splits {@code rows}, which may name the view {@code drawn} over {@code source}. */
  private static void checkSplit(String source, String rows, String writes, boolean mayBeRefused) {
    warehouse.runJob("CREATE OR REPLACE TABLE t PARTITIONED BY (k) AS " + ROWS);
    String script =
        """
          CREATE TEMP VIEW drawn AS SELECT *, rand(7) r FROM %3$s;
          CREATE OR REPLACE TABLE archive AS SELECT id FROM %1$s WHERE r < 0.6; %2$s;
          INSERT OVERWRITE t SELECT id, k, v FROM %1$s WHERE r >= 0.6;
          SELECT count(*), count(DISTINCT id) FROM (TABLE archive UNION ALL SELECT id FROM t) WHERE id >= 0"""
            .formatted(rows, writes, source);

    try {
      assertThat(warehouse.readRows(script)).as(script).containsExactly("600|600");
    } catch (LinealException e) {
      assertThat(e).hasMessageContaining("would not be equal");
      assertThat(mayBeRefused).as("%s%n%s", script, e).isTrue();
    }
  }

  /** Each query has at least 600 rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rand(7) r FROM (SELECT id FROM csv_rows)",
        "SELECT rand(7) r FROM (SELECT id FROM json_rows UNION ALL SELECT id FROM csv_rows)",
        "SELECT rand(7) r FROM (TABLE stored UNION ALL TABLE stored UNION ALL (TABLE stored UNION ALL TABLE stored))",
        "SELECT rand(7) r FROM stored a JOIN stored b ON a.id div 3 = b.id div 3",
        "SELECT rand(7) r FROM stored a JOIN stored b USING (id) JOIN stored c USING (id)",
        "SELECT rand(7) r FROM stored JOIN (SELECT DISTINCT id, k FROM stored) USING (id)",
        "SELECT rand(7) r FROM stored a FULL JOIN names n ON a.k = n.k + 3",
        "SELECT rand(7) r FROM stored GROUP BY CUBE (id, k)",
        "SELECT rand(7) r FROM stored LATERAL VIEW OUTER explode(array_repeat(1, int(k)))",
        "SELECT (SELECT max(rand(7)) FROM names n WHERE n.k = s.k) r FROM stored s",
        "INSERT INTO stored TABLE stored; INSERT INTO stored TABLE stored; UPDATE stored SET v = 'u' WHERE k = 1; SELECT rand(7) r FROM stored",
        "MERGE INTO stored t USING stored s ON t.id = s.id + 300 WHEN NOT MATCHED THEN INSERT *; SELECT rand(7) r FROM stored"
      })
  void noTwoRowsShareADraw(String script) {
    warehouse.runJob("CREATE OR REPLACE TABLE copy AS TABLE stored");

    List<String> draws = warehouse.readRows(script.replace("stored", "copy"));

    assertThat(draws).hasSizeGreaterThanOrEqualTo(ROW_COUNT).doesNotHaveDuplicates();
  }

  /** {@code low} and {@code high} are the halves of {@code t} by the same seed. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rand(7) r FROM t ANTI JOIN low USING (id)",
        "SELECT rand(7) r FROM t SEMI JOIN high USING (id)",
        "SELECT rand(7) r FROM t WHERE id NOT IN (TABLE low)",
        "SELECT rand(7) r FROM t WHERE id IN (SELECT id FROM t TABLESAMPLE (50 PERCENT) REPEATABLE (7))",
        "SELECT rand(7) r FROM t WHERE EXISTS (SELECT 1 FROM low WHERE low.id = t.id)",
        "SELECT rand(7) r FROM t JOIN (SELECT DISTINCT id FROM low) USING (id)",
        "SELECT rand(7) r FROM (SELECT DISTINCT id FROM low) JOIN t USING (id)",
        "SELECT rand(7) r FROM t LEFT JOIN (SELECT id, count(*) n FROM low GROUP BY id) USING (id) WHERE n IS NULL",
        "SELECT rand(7) r FROM (SELECT id FROM t LEFT JOIN (SELECT id, count(*) n FROM low GROUP BY id) USING (id) ORDER BY n LIMIT 200)",
        "SELECT rand(7) r FROM (TABLE part UNION ALL SELECT id FROM t ANTI JOIN low USING (id))",
        "SELECT rand(7) r FROM part, (SELECT id FROM t ANTI JOIN low USING (id))",
        "CREATE OR REPLACE TABLE part AS TABLE low; SELECT rand(7) r FROM t ANTI JOIN part USING (id)",
        "INSERT INTO part TABLE low; SELECT rand(7) r FROM t ANTI JOIN part USING (id)",
        "MERGE INTO t USING low s ON t.id = s.id WHEN MATCHED THEN UPDATE SET r = rand(7); SELECT r FROM t WHERE r >= 0",
        "MERGE INTO t USING low s ON t.id = s.id WHEN MATCHED THEN UPDATE SET r = rand(7) WHEN NOT MATCHED THEN INSERT (id) VALUES (0); SELECT r FROM t WHERE r >= 0"
      })
  void refusesTheSeedOfTheSampleThatAJoinMatched(String script) {
    assertSeedIsRefused(script);

    assertThat(readDrawsBesideHalves(script.replace("rand(7)", "rand(8)")))
        .anyMatch(draw -> draw < 0.1)
        .anyMatch(draw -> draw > 0.9);
  }

  /** Each script moves rows from {@code t} to {@code part}. Its format argument is the seed. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE part AS SELECT id FROM t ANTI JOIN low USING (id) WHERE rand(%1$d) < 0.7; DELETE FROM t WHERE rand(%1$d) < 0.7 AND id NOT IN (TABLE low)",
        "CREATE OR REPLACE TABLE part AS SELECT id FROM t WHERE rand(%1$d) < 0.3 AND id IN (TABLE low); MERGE INTO t USING low s ON t.id = s.id WHEN MATCHED AND rand(%1$d) < 0.3 THEN DELETE",
        "CREATE OR REPLACE TABLE part AS SELECT id FROM t JOIN (SELECT r, count(*) n FROM t WHERE rand(7) < 0.8 GROUP BY r) USING (r) WHERE rand(%1$d) >= 0.8; DELETE FROM t WHERE rand(%1$d) >= 0.8"
      })
  void splitAboveAJoinWithASampleNeedsAnotherSeed(String split) {
    String script = split + "; SELECT id FROM t UNION ALL TABLE part";

    assertSeedIsRefused(script.formatted(7));

    assertThat(readDrawsBesideHalves(script.formatted(8)))
        .hasSize(ROW_COUNT)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rand(7) r FROM t WHERE id NOT IN (TABLE low) AND rand(7) < 0.5",
        "SELECT d FROM (SELECT id, rand(7) d FROM t, (SELECT count(*) n FROM low)) SEMI JOIN low USING (id) WHERE d >= 0.5",
        "SELECT d FROM (SELECT n, rand(7) d FROM t LEFT JOIN (SELECT id, count(*) n FROM low GROUP BY id) USING (id)) WHERE n = 1 AND d >= 0.5",
        "SELECT d FROM (SELECT id, rand(7) d FROM t SEMI JOIN (SELECT id FROM range(600) WHERE rand(7) < 0.5) USING (id)) SEMI JOIN low USING (id) WHERE d >= 0.5"
      })
  void drawEqualsTheSamplesIfNoJoinSelectedByIt(String script) {
    assertThat(readDrawsBesideHalves(script)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t.id, rand(7) d FROM t JOIN t parent ON parent.id = t.id DIV 2",
        "SELECT id, rand(7) d FROM t TABLESAMPLE (80 PERCENT) REPEATABLE (7)",
        "SELECT id, rand(7) d FROM (SELECT id FROM t WHERE id < 200 UNION ALL SELECT id FROM t WHERE id >= 200)"
      })
  void writeKeepsTheDrawsOfAView(String view) {
    for (String change :
        List.of(
            "UPDATE t SET r = 0 WHERE id = 5",
            "DELETE FROM t WHERE id < 0",
            "INSERT INTO t SELECT * FROM t WHERE id < 0")) {
      String script =
          "CREATE TEMP VIEW drawn AS %s; CREATE OR REPLACE TABLE part AS SELECT id FROM drawn WHERE d < 0.5; %s; DELETE FROM t WHERE id IN (SELECT id FROM drawn WHERE d < 0.5); SELECT id FROM t UNION ALL TABLE part";

      assertThat(readDrawsBesideHalves(script.formatted(view, change)))
          .as(change)
          .hasSize(ROW_COUNT)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t LEFT JOIN h",
        "t LEFT JOIN part ON t.id = part.id LEFT JOIN h",
        "h RIGHT JOIN t",
        "t FULL JOIN h",
        "h FULL JOIN t"
      })
  void unmatchedRowsOfAnOuterJoinDrawIndependentlyOfTheSample(String join) {
    assertThat(
            readDrawsBesideHalves(
                "WITH h AS (SELECT id FROM t ORDER BY rand(7) LIMIT 300) SELECT rand(7) FROM %s ON t.id = h.id WHERE h.id IS NULL"
                    .formatted(join)))
        .anyMatch(draw -> draw < 0.1)
        .anyMatch(draw -> draw > 0.9);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT DISTINCT id FROM t", "SELECT id FROM t JOIN range(600) USING (id)"})
  void refusesAMergeWhoseInsertedRowsHaveOtherKeysThanTheDeletedOnes(String source) {
    String script =
        "CREATE OR REPLACE TABLE part AS SELECT id FROM t WHERE false; MERGE INTO part USING (%s) s ON part.id = s.id WHEN NOT MATCHED AND rand(7) < 0.5 THEN INSERT *; DELETE FROM t WHERE rand(7) < 0.5; TABLE part";

    assertThatThrownBy(() -> readDrawsBesideHalves(script.formatted(source)))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("is repeated at");
  }

  @Test
  void refusalOfAViewThatReadsItsOwnSampleNamesARemedyThatWorks() {
    String script =
        "CREATE TEMP VIEW pending AS SELECT id, rand(7) d FROM t ANTI JOIN part USING (id); INSERT INTO part SELECT id FROM pending WHERE d < 0.5; ";

    assertThatThrownBy(() -> readDrawsBesideHalves(script + "SELECT d FROM pending"))
        .hasMessageContaining("with another seed");
    assertThat(readDrawsBesideHalves(script + "SELECT rand(8) FROM t ANTI JOIN part USING (id)"))
        .hasSizeBetween(200, 400);
  }

  @Test
  void repeatedOrderingDoesNotSeparateIdenticalGenerators() {
    String rows = "SELECT id FROM t LATERAL VIEW explode(array(1)) WHERE rand(7) ";

    assertThat(
            readDrawsBesideHalves(
                "CREATE OR REPLACE TABLE part AS %1$s < 0.8; CREATE OR REPLACE TABLE preview AS SELECT id FROM t ORDER BY id LIMIT 9; (%1$s >= 0.8 ORDER BY id LIMIT 999) UNION ALL TABLE part"
                    .formatted(rows)))
        .hasSize(ROW_COUNT)
        .doesNotHaveDuplicates();
  }

  @Test
  void equallyNamedFilesOfAListDrawIndependently() throws IOException {
    List<String> paths = new ArrayList<>();
    for (String name : List.of("archive/clicks", "clicks")) {
      Path path = Files.createDirectories(directory.resolve(name));
      Files.writeString(path.resolve("part-0.csv"), "id\n1\n2\n");
      paths.add(path.toString());
    }

    warehouse.runJob(
        new JobRequest(
            "CREATE OR REPLACE TABLE draws AS SELECT rand(7) r FROM clicks",
            Map.of("clicks", String.join(",", paths) + "?header=true"),
            warehouse.getUri()));

    assertThat(warehouse.readRows("TABLE draws")).hasSize(4).doesNotHaveDuplicates();
  }

  private static void assertSeedIsRefused(String script) {
    assertThatThrownBy(() -> readDrawsBesideHalves(script))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.SQL_UNSUPPORTED))
        .hasMessageContainingAll("rand(7) is repeated above a join", "use different seeds");
  }

  private static List<Double> readDrawsBesideHalves(String script) {
    warehouse.runJob(
        "CREATE OR REPLACE TABLE t AS SELECT id, -1D r FROM range(600); CREATE OR REPLACE TABLE part AS SELECT -1L id");
    return warehouse
        .readRows(
            "CREATE TEMP VIEW low AS SELECT id FROM t WHERE rand(7) < 0.5; CREATE TEMP VIEW high AS SELECT id FROM t WHERE rand(7) >= 0.5; "
                + script)
        .stream()
        .map(Double::valueOf)
        .toList();
  }

  private static List<Object> readIds(String source, List<String> steps, Random random) {
    String relation = steps.stream().reduce(source, SeededSplitTest::applyStep);
    return runQuery("SELECT id FROM " + relation + " WHERE k <> 3", random).stream()
        .map(List::getFirst)
        .sorted()
        .toList();
  }

  private static String createRelation(String source, List<String> steps, Random random) {
    return Stream.concat(chooseItems(NEUTRAL_STEPS, random).stream(), steps.stream())
        .reduce(source, SeededSplitTest::applyStep);
  }

  private static String applyStep(String relation, String step) {
    return step.replace("%s", relation);
  }

  private static String createPart(String relation, String comparison, Random random) {
    return chooseItem(READERS, random).formatted(relation, comparison);
  }

  private static List<List<Object>> runQuery(String sql, Random random) {
    return PlanRunner.runPlanWithSplits(
        PlanRunner.planQuery(
            sql, PlanRunner.createCatalog(directory.resolve("warehouse")), chooseSettings(random)),
        random.nextLong(),
        directory);
  }

  private static Map<String, String> chooseSettings(Random random) {
    return Map.of(
        "scan.tasks", chooseItem(List.of("1", "3", "11"), random),
        "shuffle.partitions", chooseItem(List.of("1", "2", "5"), random),
        "join.broadcast_threshold", chooseItem(List.of("0", "32m"), random),
        "join.shared_filter", chooseItem(List.of("never", "always"), random),
        "scan.late_materialization", chooseItem(List.of("never", "always"), random));
  }

  /** The first values of {@link Random} are alike for adjacent seeds. */
  private static Random createRandom(int seed) {
    return new Random(new SplittableRandom(seed).nextLong());
  }

  private static List<String> chooseItems(List<String> items, Random random) {
    return Stream.generate(() -> chooseItem(items, random)).limit(random.nextInt(3)).toList();
  }

  private static String chooseItem(List<String> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
