package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts in which {@code t} and {@code u} are names of one table. */
class TableAliasTest {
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

  @BeforeEach
  void createTable() {
    warehouse.runJob("CREATE OR REPLACE TABLE t AS SELECT * FROM VALUES (1), (2) v(id)");
  }

  private static void runScript(String sql, String options) {
    warehouse.runJob(sql, Map.of("u", warehouse.getUri() + "/t" + options));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE id = 1; DELETE FROM u WHERE id = 2",
        "INSERT INTO t VALUES (9); DELETE FROM u WHERE id = 9",
        "DELETE FROM t WHERE id = 1; INSERT INTO t SELECT id FROM U",
        "DELETE FROM u WHERE id = 1; COMMIT; CREATE TABLE c AS SELECT id FROM t",
        "UPDATE t SET id = 0; INSERT INTO t SELECT id FROM v",
        "INSERT OVERWRITE t VALUES (7); INSERT OVERWRITE u VALUES (8); DELETE FROM t WHERE id = 8"
      })
  void refusesTheOtherNameAfterAWrite(String sql) {
    assertThatThrownBy(() -> runScript("CREATE TEMP VIEW v AS TABLE u UNION TABLE t; " + sql, ""))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.SQL_UNSUPPORTED));

    assertThat(warehouse.readRows("TABLE t")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.tag_main", "t.snapshots", "t VERSION AS OF 'main'", "u.files", "link"})
  void refusesAStaleReadAfterAWrite(String relation, @TempDir Path linkDirectory)
      throws IOException {
    Path link =
        Files.createSymbolicLink(
            linkDirectory.resolve("link"), Uris.convertToPath(warehouse.getUri()));
    Map<String, String> tables =
        Map.of("u", warehouse.getUri() + "/t", "link", link.resolve("t").toString());

    for (String laterRelation : List.of(relation, "v", "w")) {
      String sql =
          """
          CREATE TEMP VIEW v AS SELECT 1 x FROM %s; CREATE TEMP VIEW w AS TABLE v;
          DELETE FROM t WHERE id = 1; SELECT count(*) FROM %s"""
              .formatted(relation, laterRelation);
      assertThatThrownBy(() -> warehouse.runJob(sql, tables))
          .hasMessageContaining("after an earlier statement");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      textBlock =
          """
          INSERT INTO p SELECT 2, 'b', 7 ==> 1|5 2|7
          INSERT INTO p SELECT 2, 'b', 7; INSERT INTO p SELECT 3, 'c', 8 ==> 1|5 2|7 3|8
          INSERT OVERWRITE p SELECT 2, 'b', 7 ==> 2|7
          CREATE OR REPLACE TABLE p AS SELECT 'b' email, 2 id ==> 2
          INSERT OVERWRITE p SELECT 2, 'b', 7; UPDATE p SET id = 3 ==> 3|7
          SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE p SELECT 2, 'b', 5 ==> 2|5
          """)
  void hidesExcludedColumnsAfterAWrite(String sql, String expectedRows) {
    warehouse.runJob(
        "CREATE OR REPLACE TABLE p PARTITIONED BY (region) AS SELECT 1 id, 'a' email, 5 region");

    warehouse.runJob(
        sql + "; CREATE OR REPLACE TABLE report AS TABLE p",
        Map.of("p", warehouse.getUri() + "/p?exclude_columns=email"));

    assertThat(warehouse.readRows("TABLE report")).containsExactly(expectedRows.split(" ", -1));
  }

  @Test
  void excludedColumnsIgnoreLetterCaseAndMustExist() {
    warehouse.runJob("CREATE OR REPLACE TABLE t AS SELECT 1 id, 2 phone, 3 Email");

    runScript("CREATE OR REPLACE TABLE report AS TABLE u", "?exclude_columns=PHONE, email");

    assertThat(warehouse.readRows("TABLE report")).containsExactly("1");
    for (String sql : List.of("TABLE u", "INSERT OVERWRITE u SELECT 1, 2, 3; TABLE u")) {
      assertThatThrownBy(() -> runScript(sql, "?exclude_columns=mail"))
          .hasMessageContaining("exclude_columns names 'mail'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO n SELECT 1 id, 'a' day",
        "INSERT INTO n SELECT * FROM VALUES (1, 'a'), (2, 'a') v(id, day); DELETE FROM n WHERE id = 2",
        "CREATE TABLE IF NOT EXISTS n (id INT, day STRING); INSERT INTO n SELECT 1, 'a'",
        "INSERT OVERWRITE n PARTITION (day = 'a') SELECT 1 id"
      })
  void createsATableAtItsDefinedPath(String sql, @TempDir Path tableDirectory) {
    warehouse.runJob(
        sql + "; COMMIT; CREATE OR REPLACE TABLE report AS TABLE n",
        Map.of("n", tableDirectory.resolve("n").toString()));

    assertThat(warehouse.readRows("TABLE report")).containsExactly("1|a");
    assertThat(tableDirectory.resolve("n/metadata/v1.metadata.json")).exists();
  }

  @Test
  void readsTheOtherNameBeforeAWrite() {
    runScript("INSERT INTO t SELECT id + 2 FROM u; DELETE FROM t WHERE id = 3", "");

    assertThat(warehouse.readRows("TABLE t")).containsExactly("1", "2", "4");
  }

  @Test
  void readsAFixedSnapshotAfterAWrite() {
    long snapshotId = warehouse.loadMetadata("t").currentSnapshot().snapshotId();

    runScript(
        "INSERT OVERWRITE t SELECT id + 2 FROM u; INSERT INTO t TABLE u",
        "?snapshot=" + snapshotId);

    assertThat(warehouse.readRows("TABLE t")).containsExactly("1", "2", "3", "4");
  }
}
