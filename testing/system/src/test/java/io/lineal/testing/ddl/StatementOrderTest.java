package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Table t starts with the ids 1 and 2 in day 1, 3 and 4 in day 2, and the branch b. */
class StatementOrderTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    runJob(
        """
        CREATE TABLE t (id INT, day INT) PARTITIONED BY (day) TBLPROPERTIES ('write.wap.enabled' = true,
          'write.delete.isolation-level' = 'snapshot', 'write.update.isolation-level' = 'snapshot',
          'write.merge.isolation-level' = 'snapshot');
        INSERT INTO t VALUES (1, 1), (2, 1), (3, 2), (4, 2);
        ALTER TABLE t CREATE BRANCH b""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      textBlock =
          """
      DELETE FROM t.branch_b WHERE id = 1; COMMIT; DELETE FROM t WHERE id = 3 ==> 1|1 2|1 4|2
      TRUNCATE TABLE t; INSERT OVERWRITE t.branch_main VALUES (7, 1) ==> 7|1
      TRUNCATE TABLE t; SET spark.wap.branch = main; INSERT OVERWRITE t VALUES (7, 1) ==> 7|1
      DELETE FROM t.branch_main WHERE id > 1; INSERT INTO t SELECT count(*), 5 FROM t.branch_main ==> 1|1 1|5
      INSERT OVERWRITE t.branch_main VALUES (600, 3); ALTER TABLE t REPLACE PARTITION FIELD day WITH id ==> 600|3
      """)
  void identifiesATargetByItsTableAndBranch(String script, String expectedRows) {
    runJob(script);

    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder(expectedRows.split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t SELECT DISTINCT * FROM t",
        "COMMIT; INSERT OVERWRITE t SELECT DISTINCT * FROM t",
        "INSERT INTO t SELECT max(id) + 1, 1 FROM t"
      })
  void snapshotIsolationDoesNotApplyToALaterQuery(String statements) {
    assertConflict("DELETE FROM t WHERE id < 0; " + statements, "INSERT INTO t VALUES (9, 1)");

    assertThat(readRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "2", "3", "4", "9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (5, 1); ALTER TABLE t DROP COLUMN id; ALTER TABLE t ADD COLUMN id INT",
        "CREATE OR REPLACE TABLE t AS SELECT 1 day, 2 other"
      })
  void branchIsReadWithTheColumnsAtItsPosition(String statements) {
    String query = "SELECT to_json(struct(*)) FROM t.branch_b UNION ALL TABLE v";
    String view = "CREATE TEMP VIEW v AS SELECT to_json(struct(*)) j FROM t VERSION AS OF 'b';";

    assertThat(readRows(view + "CREATE TABLE u AS TABLE t.branch_b;" + statements + ";" + query))
        .containsOnly("{\"day\":1}", "{\"day\":2}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO u VALUES (3, 'c'); $COMMIT $REPLACE; ALTER TABLE u CREATE TAG x",
        "INSERT INTO u VALUES (3, 'c'); $COMMIT $REPLACE; COMMIT; ALTER TABLE u ADD COLUMN other INT; ALTER TABLE u CREATE TAG x",
        "CALL system.publish_changes('u', 'w'); $COMMIT ALTER TABLE u DROP COLUMN note; ALTER TABLE u CREATE TAG x",
        "CALL system.publish_changes('u', 'w'); $COMMIT $REPLACE; ALTER TABLE u CREATE TAG x"
      })
  void columnChangeAfterASnapshotNeedsACommitBeforeItsTag(String template) {
    runJob("CREATE TABLE u TBLPROPERTIES ('write.wap.enabled' = true) AS SELECT 1 id, 'a' note");
    runJob("SET spark.wap.id = w; INSERT INTO u VALUES (3, 'c')");
    runJob("INSERT INTO u VALUES (2, 'b')");
    String script =
        template.replace(
            "$REPLACE", "ALTER TABLE u DROP COLUMN note; ALTER TABLE u ADD COLUMN note STRING");

    assertFailure(script.replace("$COMMIT", ""), ErrorCode.SQL_UNSUPPORTED, "add COMMIT");
    runJob(script.replace("$COMMIT", "COMMIT;"));

    assertThat(readRows("TABLE u.tag_x")).containsExactlyInAnyOrder("1|a", "2|b", "3|c");
  }

  @Test
  void replacedColumnAfterAPublicationNeedsACommit() {
    runJob("SET spark.wap.id = w; INSERT INTO t VALUES (5, 1)");
    String script =
        "CALL system.publish_changes('t', 'w'); %s ALTER TABLE t DROP COLUMN id; ALTER TABLE t ADD COLUMN id INT";

    assertFailure(script.formatted(""), ErrorCode.SQL_UNSUPPORTED, "add COMMIT");
    runJob(script.formatted("COMMIT;"));

    assertThat(readRows("SELECT count(*), count(id) FROM t")).containsExactly("5|0");
  }

  @Test
  void tagOfAWriteAfterAColumnChangeHasTheNewColumns() {
    runJob(
        "INSERT INTO t VALUES (5, 1); ALTER TABLE t ADD COLUMN c INT; INSERT INTO t VALUES (6, 1, 7); ALTER TABLE t ALTER COLUMN c COMMENT 'new'; ALTER TABLE t CREATE TAG x");

    assertThat(readRows("SELECT count(*), sum(c) FROM t.tag_x")).containsExactly("6|7");
  }

  @Test
  void statementReadsItsBranchInAnotherSpelling() {
    runJob("DELETE FROM T.branch_b WHERE id IN (SELECT id + 1 FROM t.branch_b)");

    assertThat(readRows("TABLE t.branch_b")).containsExactly("1|1");
  }

  @Test
  void snapshotIsolationAppliesToEachRowLevelStatement() {
    runAroundAction(
        "DELETE FROM t WHERE id > 3; UPDATE t SET id = -id WHERE id > 1",
        () -> runJob("INSERT INTO t VALUES (9, 1)"));

    assertThat(readRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "-2", "-3", "9");
  }

  @Test
  void exportIsPublishedWithTheStatementsOfItsCommit() {
    Path archive = directory.resolve("archive-" + namespace);
    String script =
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT id FROM t WHERE day = 1; DELETE FROM t WHERE day = 1; COMMIT"
            .formatted(archive);

    assertFailure(
        script + "; INSERT INTO u SELECT 1 / (day - 2) r FROM t",
        ErrorCode.SQL_UNSUPPORTED,
        "Remove that COMMIT");
    runJob(script);

    assertThat(readRows("SELECT id FROM t")).containsExactlyInAnyOrder("3", "4");
    assertThat(readRows("SELECT id FROM parquet.`%s`".formatted(archive)))
        .containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void expiryUsesTheRetentionAtItsPosition() {
    runJob("INSERT INTO t VALUES (5, 1); COMMIT; INSERT INTO t VALUES (6, 1)");
    String expiry =
        "ALTER TABLE t SET TBLPROPERTIES ('history.expire.min-snapshots-to-keep' = 10); CALL system.expire_snapshots('t', TIMESTAMP '2099-01-01 00:00:00');";
    String reset = "ALTER TABLE t UNSET TBLPROPERTIES ('history.expire.min-snapshots-to-keep')";

    assertFailure(expiry + reset, ErrorCode.SQL_UNSUPPORTED, "add COMMIT");
    runJob(expiry + "COMMIT;" + reset);
    runJob(expiry + "CREATE OR REPLACE TABLE t AS TABLE t");

    assertThat(listSnapshotIds()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITION (day = 1, country) VALUES (%d, 'c%1$d')",
        "PARTITION (day = 1, country = 'c') VALUES (%d)"
      })
  void cherryPickOfAStaticOverwriteConflictsWithAnyChangeOfItsPartitions(String clause) {
    runJob(
        "CREATE TABLE s (run INT, day INT, country STRING) PARTITIONED BY (day, country) TBLPROPERTIES ('write.wap.enabled' = true)");
    for (int run = 1; run <= 2; run++) {
      runJob(
          "SET spark.sql.sources.partitionOverwriteMode = static; SET spark.wap.id = r%d; INSERT OVERWRITE s %s"
              .formatted(run, clause.formatted(run)));
    }
    runJob("CALL system.publish_changes('s', 'r1')");

    assertFailure(
        "CALL system.publish_changes('s', 'r2')", ErrorCode.COMMIT_CONFLICT, "cherry-pick");
    assertThat(readRows("SELECT run FROM s")).containsExactly("1");
  }

  @Test
  void overwriteOfOnePartitionIsPublishedAfterACommitToAnother() {
    runJob("SET spark.wap.id = x; INSERT OVERWRITE t PARTITION (day = 1) VALUES (7)");
    runJob("INSERT INTO t VALUES (5, 2)");
    runJob("CALL system.publish_changes('t', 'x')");

    assertThat(readRows("SELECT id FROM t")).containsExactlyInAnyOrder("3", "4", "5", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET spark.wap.branch = audit;", "SET spark.wap.id = x;"})
  void createTableAsDoesNotBypassTheAudit(String setting) {
    String properties = " TBLPROPERTIES ('write.wap.enabled' = true)";

    assertFailure(
        setting + "CREATE TABLE u" + properties + " AS SELECT 1 a",
        ErrorCode.SQL_UNSUPPORTED,
        "use INSERT");
    runJob(setting + "CREATE TABLE u (a INT)" + properties + "; CREATE TABLE v AS SELECT 1 a");
    assertFailure(
        setting + "CREATE OR REPLACE TABLE v" + properties + " AS SELECT 2 a",
        ErrorCode.SQL_UNSUPPORTED,
        "use INSERT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t SET TBLPROPERTIES (k = 'v')",
        "ALTER TABLE t CREATE TAG x",
        "DROP TABLE t"
      })
  void statementConflictsWithTheRecreationOfItsTable(String statement) {
    assertConflict(statement, "DROP TABLE t; CREATE TABLE t AS SELECT 'new' name");

    assertThat(loadMetadata("t").refs()).containsOnlyKeys("main");
    runJob("DROP TABLE t; CREATE TABLE t AS SELECT 1 a; COMMIT; " + statement);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE TABLE u", "CREATE OR REPLACE TABLE t", "DROP TABLE t; CREATE TABLE t"})
  void alterationAfterACreationKeepsTheDeclaredTypes(String creation) {
    String name = creation.substring(creation.length() - 1);
    runJob(
        "%s (id TINYINT, day INT, country VARCHAR(2)); ALTER TABLE %s WRITE ORDERED BY country"
            .formatted(creation, name));

    assertThatThrownBy(() -> runJob("INSERT INTO %s VALUES (1, 1, 'Germany')".formatted(name)))
        .hasMessageContaining("country");
    assertThatThrownBy(() -> runJob("INSERT INTO %s VALUES (300, 1, 'DE')".formatted(name)))
        .hasMessageContaining("id");
  }

  @Test
  void expiryAfterARecreationKeepsFilesThatOtherTablesMayShare() {
    runJob("ALTER TABLE t SET TBLPROPERTIES ('gc.enabled' = false)");
    List<DataFile> files = warehouse.listFiles(namespace + ".t");

    runJob("DROP TABLE t; CREATE TABLE t AS SELECT 1 a");
    runJob("CALL system.expire_snapshots('t')");

    assertThat(files)
        .hasSize(2)
        .allSatisfy(file -> assertThat(Uris.convertToPath(file.location())).exists());
  }

  void assertConflict(String script, String otherScript) {
    assertThatThrownBy(() -> runAroundAction(script, () -> runJob(otherScript)))
        .isInstanceOfSatisfying(
            LinealException.class,
            error ->
                assertThat(error.getCode()).as("%s", error).isEqualTo(ErrorCode.COMMIT_CONFLICT));
  }
}
