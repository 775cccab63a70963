package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.SnapshotRef;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Table t starts with the snapshots {1} and {1, 2}, and the branch b at the second. */
class BranchTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    runJob(
        "CREATE TABLE t TBLPROPERTIES ('write.wap.enabled' = true) AS SELECT 1 a; COMMIT; INSERT INTO t VALUES (2); ALTER TABLE t CREATE BRANCH b");
  }

  /** Each script runs as one job, whose last query must see what later jobs see. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      quoteCharacter = '"',
      textBlock =
          """
      INSERT INTO t.branch_b VALUES (3); UPDATE t.branch_b SET a = 5 WHERE a = 1 ==> 1 2 ==> 2 3 5
      INSERT OVERWRITE t.branch_b SELECT a + 5 FROM t ==> 1 2 ==> 6 7
      TRUNCATE TABLE t.branch_b; COMMIT; INSERT INTO t SELECT count(*) FROM t.branch_b ==> 0 1 2 ==> ""
      DELETE FROM t.branch_b WHERE a = 1; CALL system.fast_forward('t', 'main', 'b') ==> 2 ==> 2
      SET spark.wap.branch = b; INSERT INTO t SELECT max(a) + 1 FROM t; DELETE FROM t WHERE a = 1; RESET spark.wap.branch ==> 1 2 ==> 2 3
      ALTER TABLE t DROP BRANCH b; SET spark.wap.branch = b; INSERT INTO t SELECT max(a) + 1 FROM t; RESET spark.wap.branch ==> 1 2 ==> 1 2 3
      CALL system.rollback_to_snapshot('t', @0); INSERT INTO t SELECT a + 5 FROM t ==> 1 6 ==> 1 2
      ALTER TABLE t REPLACE BRANCH b AS OF VERSION @0; COMMIT; UPDATE t.branch_b SET a = 7 ==> 1 2 ==> 7
      INSERT INTO t VALUES (3); CALL system.set_current_snapshot(table => 't', ref => 'b') ==> 1 2 ==> 1 2
      SET spark.wap.id = x; DELETE FROM t WHERE a = 1 ==> 1 2 ==> 1 2
      INSERT INTO t REPLACE WHERE a > 1 SELECT a * 10 FROM t ==> 1 10 20 ==> 1 2
      WITH v AS (SELECT 1 a) INSERT INTO t.branch_b BY NAME REPLACE WHERE a IN (TABLE v) SELECT 7 a ==> 1 2 ==> 2 7
      CALL system.rollback_to_snapshot('t', @0); ALTER TABLE t DROP BRANCH b; COMMIT; SET spark.wap.branch = b; UPDATE t SET a = 7; RESET spark.wap.branch ==> 1 ==> 7
      ALTER TABLE t ADD COLUMN c INT; INSERT INTO t.branch_b VALUES (3, 4) ==> 1 2 ==> 1 2 3
      """)
  void scriptChangesOnlyItsBranch(String script, String mainRows, String branchRows) {
    String query =
        "SELECT (SELECT array_join(sort_array(collect_list(a)), ' ') FROM t), (SELECT array_join(sort_array(collect_list(a)), ' ') FROM t.branch_b)";

    assertThat(readRows(bindSnapshotIds(script) + ";" + query))
        .containsExactly(mainRows + "|" + branchRows);
    assertThat(readRows(query)).containsExactly(mainRows + "|" + branchRows);
    assertThat(warehouse.openMaintenance(namespace + ".t").verifySnapshot(null).problems())
        .isEmpty();
  }

  @Test
  void auditPublishesOnlyRowsThatPassIt() {
    String script =
        """
        ALTER TABLE t CREATE OR REPLACE BRANCH `night-5`;
        INSERT INTO t.`branch_night-5` VALUES (%d);
        SELECT assert_true(min(a) > 0) FROM t.`branch_night-5`;
        CALL system.fast_forward('t', 'main', 'night-5');
        ALTER TABLE t DROP BRANCH `night-5`;
        ALTER TABLE t CREATE TAG good RETAIN 7 DAYS""";

    assertThatThrownBy(() -> runJob(script.formatted(-1))).hasMessageContaining("assert");
    assertThat(listSnapshotIds()).hasSize(2);
    runJob(script.formatted(3));

    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder("1", "2", "3");
    assertThat(loadMetadata("t").refs())
        .containsOnlyKeys("main", "b", "good")
        .containsEntry(
            "good",
            SnapshotRef.tagBuilder(listSnapshotIds().getLast())
                .maxRefAgeMs(Duration.ofDays(7).toMillis())
                .build());
  }

  @Test
  void tagsSurroundTheWriteOfTheirScript() {
    runJob(
        "ALTER TABLE t CREATE TAG before; DELETE FROM t WHERE a = 1; ALTER TABLE t CREATE TAG after; CREATE TABLE u AS SELECT 1 a; ALTER TABLE u CREATE TAG first");

    assertThat(readRows("TABLE t.tag_before")).containsExactlyInAnyOrder("1", "2");
    assertThat(readRows("TABLE t.tag_after")).containsExactly("2");
    assertThat(readRows("TABLE u.tag_first")).containsExactly("1");
  }

  @Test
  void stagedWriteIsPublishedOnceAfterLaterCommits() {
    runJob("SET spark.wap.id = night-5; INSERT INTO t VALUES (3)");
    runJob("INSERT INTO t VALUES (4)");
    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder("1", "2", "4");

    List<String> result = readRows("CALL system.publish_changes('t', 'night-5')");

    assertThat(result).containsExactly(bindSnapshotIds("@2|@4"));
    assertFailure(
        bindSnapshotIds("CALL system.cherrypick_snapshot('t', @2)"),
        ErrorCode.COMMIT_CONFLICT,
        "night-5");
    runJob("CALL system.expire_snapshots('t', now())");
    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder("1", "2", "3", "4");
    assertThat(warehouse.openMaintenance(namespace + ".t").verifySnapshot(null).problems())
        .isEmpty();
  }

  @Test
  void resultDescribesTheTableThatTheCommitFinds() {
    assertThat(
            readRows(
                "INSERT INTO t.branch_b VALUES (3); CALL spark_catalog.system.fast_forward(to => 'b', branch => 'main', table => '$N.t')"))
        .containsExactly(bindSnapshotIds("main|@1|@2"));
    assertThat(readRows(bindSnapshotIds("CALL system.rollback_to_snapshot('t', @0)")))
        .containsExactly(bindSnapshotIds("@2|@0"));
    assertThat(readRows("CALL system.fast_forward('t', 'c', 'b')"))
        .containsExactly(bindSnapshotIds("c|null|@2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      quoteCharacter = '"',
      textBlock =
          """
      INSERT INTO t.branch_b SELECT a + 5 FROM t.branch_b ==> INSERT INTO t VALUES (3) ==> t.branch_b ==> 1 2 6 7
      DELETE FROM t.branch_b WHERE a = 1 ==> INSERT INTO t.branch_b VALUES (3) ==> t.branch_b ==> 2 3
      ALTER TABLE t CREATE BRANCH c; INSERT INTO t.branch_c VALUES (4) ==> INSERT INTO t VALUES (3) ==> t.branch_c ==> 1 2 3 4
      ALTER TABLE t REPLACE BRANCH b; INSERT INTO t.branch_b VALUES (4) ==> INSERT INTO t VALUES (3) ==> t.branch_b ==> 1 2 3 4
      ALTER TABLE t CREATE TAG x; INSERT INTO t VALUES (4) ==> INSERT INTO t VALUES (3) ==> t.tag_x ==> 1 2 3
      """)
  void independentChangesBothCommit(
      String script, String otherScript, String relation, String expectedRows) {
    runAroundAction(script, () -> runJob(otherScript));

    assertThat(readRows("TABLE " + relation))
        .containsExactlyInAnyOrder(expectedRows.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      quoteCharacter = '"',
      textBlock =
          """
      SELECT assert_true(min(a) > 0) FROM t.branch_b; CALL system.fast_forward('t', 'main', 'b') ==> INSERT INTO t.branch_b VALUES (-1)
      INSERT INTO t.branch_b VALUES (4); CALL system.fast_forward('t', 'main', 'b') ==> INSERT INTO t VALUES (3)
      INSERT INTO t.branch_b SELECT a FROM t ==> INSERT INTO t VALUES (3)
      INSERT INTO t.branch_b VALUES (4) ==> ALTER TABLE t DROP BRANCH b
      UPDATE t.branch_b SET a = 4 ==> INSERT INTO t.branch_b VALUES (3)
      ALTER TABLE t CREATE BRANCH c; INSERT OVERWRITE t.branch_c TABLE t.branch_c ==> INSERT INTO t VALUES (3)
      ALTER TABLE t CREATE BRANCH c; COMMIT; INSERT OVERWRITE t.branch_c TABLE t.branch_c ==> INSERT INTO t VALUES (3)
      SET spark.wap.branch = c; INSERT OVERWRITE t TABLE t ==> INSERT INTO t VALUES (3)
      SET spark.wap.branch = c; INSERT OVERWRITE t TABLE t ==> SET spark.wap.branch = c; INSERT INTO t VALUES (3)
      CREATE TABLE export AS TABLE t; ALTER TABLE t CREATE TAG exported ==> INSERT INTO t VALUES (3)
      ALTER TABLE t CREATE TAG x ==> ALTER TABLE t CREATE TAG x
      CALL system.rollback_to_timestamp('t', TIMESTAMP '2100-01-01') ==> INSERT INTO t VALUES (3)
      CALL system.set_current_snapshot(table => 't', ref => 'b') ==> INSERT INTO t VALUES (3)
      CALL system.set_current_snapshot(table => 't', ref => 'b'); INSERT INTO t VALUES (4) ==> INSERT INTO t VALUES (3)
      ALTER TABLE t REPLACE BRANCH b ==> INSERT INTO t.branch_b VALUES (3)
      """)
  void dependentChangeConflictsAndMovesNothing(String script, String otherScript) {
    Map<String, SnapshotRef> expectedRefs = new HashMap<>();

    assertThatThrownBy(
            () ->
                runAroundAction(
                    script,
                    () -> {
                      runJob(otherScript);
                      expectedRefs.putAll(loadMetadata("t").refs());
                    }))
        .isInstanceOfSatisfying(
            LinealException.class,
            error ->
                assertThat(error.getCode()).as("%s", error).isEqualTo(ErrorCode.COMMIT_CONFLICT));

    assertThat(loadMetadata("t").refs()).isEqualTo(expectedRefs);
  }

  @Test
  void refusesWhatItCannotDo() {
    """
    INSERT INTO t.branch_x VALUES (3) ==> TABLE_NOT_FOUND ==> CREATE BRANCH
    INSERT OVERWRITE t.branch_x VALUES (3) ==> TABLE_NOT_FOUND ==> CREATE BRANCH
    INSERT INTO missing.branch_b SELECT 3 a ==> TABLE_NOT_FOUND ==> is no branch
    CREATE OR REPLACE TABLE t AS SELECT 1 c; CREATE OR REPLACE TABLE t AS SELECT 'x' a ==> SQL_UNSUPPORTED ==> add COMMIT
    INSERT INTO t VALUES (3); CALL system.fast_forward('t', 'b', 'main'); COMMIT; ALTER TABLE t ADD COLUMN c INT; TABLE t.branch_b ==> SQL_UNSUPPORTED ==> two jobs
    CALL system.rewrite_manifests('t'); ALTER TABLE t CREATE TAG x; ALTER TABLE t RENAME COLUMN a TO c ==> SQL_UNSUPPORTED ==> add COMMIT
    ALTER TABLE t CREATE TAG x; INSERT INTO t.branch_x VALUES (3) ==> SQL_INVALID ==> is a tag
    ALTER TABLE t CREATE BRANCH b ==> SQL_INVALID ==> already exists
    ALTER TABLE t DROP BRANCH main ==> SQL_INVALID ==> Cannot remove main
    ALTER TABLE t CREATE TAG x AS OF VERSION 5 ==> SQL_INVALID ==> unknown snapshot
    CREATE OR REPLACE TABLE t.branch_b AS SELECT 1 a ==> SQL_UNSUPPORTED ==> share the definition
    SET spark.wap.branch = b; CREATE OR REPLACE TABLE t AS SELECT 1 a ==> SQL_UNSUPPORTED ==> share the definition
    SET spark.wap.branch = 'b'; TABLE t ==> SQL_SYNTAX ==> quotes
    SET spark.wap.branch = b; SET spark.wap.id = x; INSERT INTO t VALUES (3) ==> SQL_INVALID ==> both
    INSERT INTO t VALUES (3); INSERT INTO t.branch_b VALUES (3) ==> SQL_UNSUPPORTED ==> add COMMIT
    INSERT INTO t VALUES (3); ALTER TABLE t CREATE TAG x; INSERT INTO t VALUES (4) ==> SQL_UNSUPPORTED ==> add COMMIT
    INSERT INTO t VALUES (3); ALTER TABLE t CREATE TAG x; TABLE t.tag_x ==> SQL_UNSUPPORTED ==> after an earlier statement
    INSERT INTO t.branch_b VALUES (3); SELECT * FROM t VERSION AS OF 'b' ==> SQL_UNSUPPORTED ==> after an earlier statement
    ALTER TABLE t CREATE BRANCH B; INSERT INTO t.branch_b VALUES (3); TABLE t.branch_B ==> SQL_UNSUPPORTED ==> letter case
    INSERT INTO t.branch_b VALUES (3); ALTER TABLE t ADD COLUMN c INT ==> SQL_UNSUPPORTED ==> two jobs
    CREATE TABLE u AS SELECT 1 a; INSERT INTO u.branch_b VALUES (3) ==> SQL_UNSUPPORTED ==> later job
    CALL system.publish_changes('t', 'x') ==> SQL_INVALID ==> WAP id 'x'
    CALL system.rollback_to_snapshot('t') ==> SQL_INVALID ==> needs the argument snapshot_id
    CALL system.rollback_to_snapshot(table => 't', 5) ==> SQL_INVALID ==> named ones last
    CALL system.rollback_to_snapshot('t; DROP TABLE t', 5) ==> SQL_INVALID ==> several statements
    CALL system.rollback_to_snapshot('u', 5) ==> TABLE_NOT_FOUND ==> does not exist
    CALL other.system.rollback_to_snapshot('t', 5) ==> SQL_INVALID ==> name the catalog
    CALL system.migrate('t') ==> SQL_UNSUPPORTED ==> rewrite_data_files
    """
        .lines()
        .map(line -> line.split(" ==> ", -1))
        .forEach(parts -> assertFailure(parts[0], ErrorCode.valueOf(parts[1]), parts[2]));
  }
}
