package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.planner.logical.Lists;
import io.lineal.storage.Uris;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETE removes a file unread if its metadata proves that every row matches. */
class MetadataDeleteTest {
  private static final String ROWS =
      """
      SELECT id, CAST(id DIV 10 AS INT) p, nullif(id, 25) n,
        CASE WHEN id = 15 THEN double('NaN') ELSE double(id) END d, float(id) f,
        concat(repeat('x', 20), id) s, concat('k', id DIV 10) k,
        timestamp_seconds(1772323200 + id DIV 10 * 86400 + id % 10 * 7200) ts
      FROM range(40)""";

  /** Each column with its values in ascending order, and the transforms that suit it. */
  private record Domain(String column, List<String> values, List<String> partitionFields) {}

  private static final List<Domain> DOMAINS =
      List.of(
          new Domain(
              "i",
              List.of("-7", "-1", "0", "3", "4", "12", "2147483647"),
              List.of("i", "truncate(4, i)", "bucket(3, i)")),
          new Domain(
              "d",
              Lists.map(
                  List.of("-Infinity", "-1.5", "-0.0", "0.0", "2.5", "Infinity", "NaN"),
                  "double('%s')"::formatted),
              List.of("d")),
          new Domain(
              "f",
              Lists.map(
                  List.of("-Infinity", "-1.5", "-0.0", "0.1", "2.5", "1e30", "NaN"),
                  "float('%s')"::formatted),
              List.of("f")),
          new Domain(
              "s",
              List.of(
                  "''",
                  "'a'",
                  "'aaaaaaaaaaaaaaaa'",
                  "'aaaaaaaaaaaaaaaab'",
                  "'aaaaaaaaaaaaaaaac'",
                  "'aaaaaaaaaaaaaaab'",
                  "'\u00e9'"),
              List.of("s", "truncate(2, s)", "bucket(2, s)")),
          new Domain(
              "ts",
              Lists.map(
                  List.of(
                      "1969-12-31 23:59:59.5",
                      "2026-03-07 23:59:59.999999",
                      "2026-03-08 00:00:00",
                      "2026-03-08 04:30:00",
                      "2026-03-08 23:00:00",
                      "2026-03-15 05:00:00",
                      "2027-01-01 03:00:00"),
                  "TIMESTAMP '%sZ'"::formatted),
              List.of("days(ts)", "hours(ts)", "years(ts)")),
          new Domain(
              "b",
              List.of("false", "false", "false", "true", "true", "true", "true"),
              List.of("b")));

  @TempDir static Path directory;
  private static LinealWarehouse warehouse;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  /** File {@code n} has the ids from {@code 10 n} to {@code 10 n + 9}, and one day. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          p        | true                                     | 0123
          p        | p < 2                                    | 01
          p        | p % 2 = 1                                | 13
          k        | upper(k) LIKE 'K1%' AND id < 20          | 1
          p        | id BETWEEN 5 AND 29                      | 12
          p        | p IN (0, NULL) OR id >= 35               | 0
          p        | p NOT IN (1, 2)                          | 03
          p        | n >= 10                                  | 13
          p        | NOT (n <=> 5)                            | 123
          p        | (n < 10) IS NOT TRUE                     | 123
          p        | n IS NOT NULL                            | 013
          p        | d < 30                                   | 02
          p        | d >= 10                                  | 123
          p        | f < 20.5                                 | 01
          p        | s LIKE 'y%' OR s > 'x'                   | 0123
          p        | k = 'k2'                                 | 2
          days(ts) | ts < '2026-03-03'                        | 01
          days(ts) | to_date(ts) = '2026-03-02'               | 1
          days(ts) | CAST(ts AS DATE) <> '2026-03-02'         | 023
          days(ts) | year(ts) = 2026 AND id > 9               | 123
          """)
  void removesProvenFilesUnread(String partitioning, String predicate, String provenFiles)
      throws IOException {
    createTable(partitioning);
    List<String> expected =
        warehouse.readRows("SELECT id FROM t WHERE (%s) IS NOT TRUE".formatted(predicate));
    corruptFiles("t", provenFiles);
    assertThat(warehouse.readRows("DELETE FROM t WHERE %s; SELECT id FROM t".formatted(predicate)))
        .isEqualTo(expected);
    assertThat(warehouse.readRows("SELECT id FROM t")).isEqualTo(expected);
  }

  @Test
  void predicateThatCanFailIsEvaluated() {
    createTable("p");
    assertThatThrownBy(() -> warehouse.runJob("DELETE FROM t WHERE 1 / (id - 3) > 5 OR p >= 0"))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIVIDE_BY_ZERO));
  }

  @Test
  void jobCountsOnlyTheRowsThatItWrites() throws IOException {
    createTable("p");
    corruptFiles("t", "01");
    warehouse.runJob("DELETE FROM t WHERE id < 23");
    assertThat(warehouse.loadMetadata("t").currentSnapshot().summary())
        .containsEntry("deleted-data-files", "3")
        .containsEntry("added-records", "7")
        .containsEntry("total-records", "17");
  }

  @Test
  void deleteFilesStillApplyToTheOtherFiles() throws IOException, SQLException {
    warehouse.runJob("CREATE TABLE u AS SELECT id FROM range(0, 10, 1, 1)");
    for (int start = 10; start < 40; start += 10) {
      warehouse.runJob("INSERT INTO u SELECT id + %d FROM range(0, 10, 1, 1)".formatted(start));
    }
    String positions =
        warehouse.listFiles("u").stream()
            .map(file -> "SELECT '%s' file_path, 5::BIGINT pos".formatted(file.location()))
            .sorted()
            .collect(Collectors.joining(" UNION ALL "));
    new ForeignDeletes(warehouse, "u", directory.resolve("deletes.parquet"))
        .deletePositions(positions, 4);
    corruptFiles("u", "0");
    warehouse.runJob("DELETE FROM u WHERE id < 13");
    assertThat(warehouse.readRows("SELECT count(*), min(id), count_if(id % 10 = 5) FROM u"))
        .containsExactly("24|13|0");
  }

  @Test
  void laterStatementsKeepTheirSeededDraws() {
    String query = "; SELECT id, rand(7) FROM t";
    createTable("p");
    warehouse.runJob("ALTER TABLE t CREATE BRANCH scanned");
    assertThat(warehouse.readRows("DELETE FROM t WHERE id < 23" + query))
        .hasSize(17)
        .isEqualTo(
            warehouse.readRows(
                ("DELETE FROM t WHERE id + 0 * p < 23" + query)
                    .replace("FROM t", "FROM t.branch_scanned")));
  }

  /** A subquery hides the predicate from the proof, so the branch gets the scanning DELETE. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void agreesWithTheScanningDelete(int seed) {
    Random random = new Random(seed);
    warehouse.runJob("DROP TABLE IF EXISTS t");
    warehouse.runJob(
        "CREATE TABLE t (i INT, d DOUBLE, f FLOAT, s STRING, ts TIMESTAMP, b BOOLEAN)");
    for (int step = 0; step < 3; step++) {
      String field = selectItem(DOMAINS.get((seed + step * 2) % 6).partitionFields(), random);
      warehouse.runJob("ALTER TABLE t ADD PARTITION FIELD " + field);
      for (int i = 0; i < 3; i++) {
        warehouse.runJob(createInsert("t", random));
      }
      warehouse.runJob("ALTER TABLE t DROP PARTITION FIELD " + field);
    }
    warehouse.runJob("ALTER TABLE t ALTER COLUMN i TYPE BIGINT");
    String zone = "SET TIME ZONE '%s'; ".formatted(seed % 2 == 0 ? "UTC" : "America/New_York");
    for (int round = 0; round < 8; round++) {
      String first = createPredicate(random, 2);
      String second = createPredicate(random, 1);
      String between =
          selectItem(
              List.of(
                  "",
                  createInsert("TARGET", random) + ";",
                  "UPDATE TARGET SET i = 4 WHERE %s;".formatted(createPredicate(random, 0))),
              random);
      String script =
          random.nextBoolean()
              ? "%s DELETE FROM TARGET WHERE (%s) GUARD".formatted(between, first)
              : "DELETE FROM TARGET WHERE (%s) GUARD; %s DELETE FROM TARGET WHERE (%s) GUARD"
                  .formatted(first, between, second);
      warehouse.runJob(
          "ALTER TABLE t CREATE OR REPLACE BRANCH x; ALTER TABLE t CREATE OR REPLACE BRANCH y");
      List<String> expected =
          warehouse.readRows(
              (zone + script + "; TABLE TARGET")
                  .replace("TARGET", "t.branch_x")
                  .replace("GUARD", "AND EXISTS (SELECT * FROM range(1))"));
      assertThat(
              warehouse.readRows(
                  (zone + script + "; TABLE TARGET")
                      .replace("TARGET", "t.branch_y")
                      .replace("GUARD", "")))
          .as(script)
          .isEqualTo(expected);
      assertThat(warehouse.readRows(zone + "TABLE t.branch_y")).as(script).isEqualTo(expected);
    }
  }

  /** The rows have adjacent values, so that the files have narrow bounds. */
  private static String createInsert(String table, Random random) {
    List<Integer> starts = Lists.map(DOMAINS, _ -> random.nextInt(6));
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < 3; row++) {
      List<String> values = new ArrayList<>();
      for (int i = 0; i < DOMAINS.size(); i++) {
        values.add(
            random.nextInt(8) == 0
                ? "NULL"
                : DOMAINS.get(i).values().get(starts.get(i) + random.nextInt(2)));
      }
      rows.add("(" + String.join(", ", values) + ")");
    }
    return "INSERT INTO %s VALUES %s".formatted(table, String.join(", ", rows));
  }

  private static String createPredicate(Random random, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return selectItem(
              List.of(
                  "(%s) AND (%s)",
                  "(%s) OR (%s)", "NOT (%s)", "(%s) IS NOT TRUE", "(%s) IS FALSE", "(%s) IS NULL"),
              random)
          .formatted(createPredicate(random, depth - 1), createPredicate(random, depth - 1));
    }
    Domain domain = selectItem(DOMAINS, random);
    String function =
        domain.column().equals("ts")
            ? selectItem(
                List.of("%s", "to_date(%s)", "year(%s)", "date_trunc('DAY', %s)", "date(%s)"),
                random)
            : "%s";
    Supplier<String> constants =
        () ->
            random.nextInt(12) == 0
                ? "NULL"
                : function.formatted(selectItem(domain.values(), random));
    return function.formatted(domain.column())
        + selectItem(
                List.of(
                    " = %s",
                    " <> %s",
                    " < %s",
                    " <= %s",
                    " > %s",
                    " >= %s",
                    " <=> %s",
                    " IN (%s, %s)",
                    " NOT IN (%s, %s)",
                    " BETWEEN %s AND %s",
                    " IS NULL",
                    " IS NOT NULL"),
                random)
            .formatted(constants.get(), constants.get());
  }

  private static <T> T selectItem(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  private static void createTable(String partitioning) {
    warehouse.runJob("DROP TABLE IF EXISTS t");
    warehouse.runJob("CREATE TABLE t PARTITIONED BY (%s) AS %s".formatted(partitioning, ROWS));
  }

  private static void corruptFiles(String table, String fileNumbers) throws IOException {
    List<DataFile> files = warehouse.listFiles(table);
    int fieldId = warehouse.loadMetadata(table).schema().findField("id").fieldId();
    assertThat(files).hasSize(4);
    for (DataFile file : files) {
      if (fileNumbers.contains(Integer.toString(file.lowerBounds().get(fieldId).get(0) / 10))) {
        Files.write(
            Path.of(URI.create(Uris.normalizeUri(file.location()))),
            new byte[(int) file.fileSizeInBytes()]);
      }
    }
  }
}
