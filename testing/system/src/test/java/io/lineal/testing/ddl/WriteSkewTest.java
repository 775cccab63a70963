package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other jobs commit between a job's planning and its commit. */
class WriteSkewTest extends CatalogFixture {
  private static final String SETUP =
      "CREATE TABLE a AS SELECT 1 id; CREATE TABLE b AS SELECT 2 id; CREATE TABLE c AS SELECT 3 id; CREATE TABLE e (id INT); CREATE TABLE f (id INT)";
  private static final String VIEWS =
      "; CREATE VIEW v AS TABLE b; CREATE VIEW nested AS TABLE v; CREATE VIEW constant AS SELECT 7 id";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT OVERWRITE a TABLE b | INSERT OVERWRITE b TABLE a
      INSERT INTO a SELECT count(*) FROM b | INSERT INTO b SELECT count(*) FROM a
      INSERT INTO e SELECT 1 WHERE NOT EXISTS (TABLE f) | INSERT INTO f SELECT 1 WHERE NOT EXISTS (TABLE e)
      DELETE FROM a WHERE EXISTS (TABLE b) | DELETE FROM b WHERE EXISTS (TABLE a)
      INSERT INTO a SELECT count(*) FROM b.files | INSERT INTO b SELECT count(*) FROM a.partitions
      INSERT INTO e SELECT count(*) FROM f.snapshots | INSERT INTO f SELECT count(*) FROM e.history
      INSERT INTO a SELECT count(*) FROM b.refs | SELECT assert_true(sum(id) = 1) FROM a; ALTER TABLE b CREATE TAG audited
      INSERT INTO a TABLE b | INSERT INTO c TABLE a; ALTER TABLE b RENAME COLUMN id TO key
      """)
  void secondOfTwoJobsThatReadEachOthersTargetConflicts(String sql, String otherSql) {
    runJob(SETUP);

    assertThatThrownBy(() -> runAroundAction(sql, () -> runJob(otherSql)))
        .hasMessageContaining("since this job read it");

    runJob(sql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT OVERWRITE a TABLE v | CREATE TABLE d AS TABLE a; CREATE OR REPLACE VIEW v AS TABLE d
      INSERT OVERWRITE a TABLE nested | CREATE OR REPLACE VIEW v AS TABLE c; SELECT assert_true(sum(id) = 1) FROM a
      INSERT OVERWRITE a TABLE constant | INSERT INTO e TABLE a; DROP VIEW constant
      CREATE OR REPLACE VIEW constant AS SELECT 8 id; SELECT assert_true(sum(id) = 2) FROM v | CREATE OR REPLACE VIEW v AS TABLE c; SELECT assert_true(sum(id) = 7) FROM constant
      """)
  void replacedViewIsAChangeOfItsReader(String sql, String otherSql) {
    for (List<String> scripts : List.of(List.of(sql, otherSql), List.of(otherSql, sql))) {
      createNamespace();
      runJob(SETUP + VIEWS);

      assertThatThrownBy(() -> runAroundAction(scripts.getFirst(), () -> runJob(scripts.getLast())))
          .hasMessageContaining("since this job read it");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE d AS TABLE c; CREATE OR REPLACE VIEW v AS TABLE d",
        "INSERT INTO e TABLE a; CREATE OR REPLACE VIEW v AS TABLE b",
        "INSERT INTO e TABLE a; ALTER VIEW v SET TBLPROPERTIES (k = 'v')",
        "INSERT INTO e TABLE a; CREATE OR REPLACE VIEW constant AS TABLE e",
        "INSERT INTO e SELECT * FROM a WHERE id > 5; CREATE OR REPLACE VIEW v AS TABLE e"
      })
  void changeOfAViewWithoutACycleIsNoConflict(String otherSql) {
    String sql = "INSERT INTO a TABLE v";
    for (List<String> scripts : List.of(List.of(sql, otherSql), List.of(otherSql, sql))) {
      createNamespace();
      runJob(SETUP + VIEWS);

      runAroundAction(scripts.getFirst(), () -> runJob(scripts.getLast()));

      assertThat(readRows("TABLE a")).containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void jobThatLostAgainstAViewsReplacementSucceedsWhenRepeated() {
    runJob(SETUP + VIEWS);
    String sql = "INSERT INTO a SELECT id + 10 FROM v";
    String otherSql = "INSERT INTO e TABLE a; CREATE OR REPLACE VIEW v AS TABLE e";
    assertThatThrownBy(() -> runAroundAction(sql, () -> runJob(otherSql)))
        .hasMessageContaining("view " + namespace + ".v since this job read it");

    runJob(sql);

    assertThat(readRows("TABLE a")).containsExactlyInAnyOrder("1", "11");
  }

  @Test
  void lastJobOfACycleOfThreeConflicts() {
    runJob(SETUP);
    String sql = "INSERT OVERWRITE a TABLE b";

    assertThatThrownBy(
            () ->
                runAroundAction(
                    sql,
                    () ->
                        runAroundAction(
                            "INSERT OVERWRITE b TABLE c",
                            () -> runJob("INSERT OVERWRITE c TABLE a"))))
        .hasMessageContaining("since this job read it");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT OVERWRITE a TABLE b | INSERT OVERWRITE b TABLE c
      INSERT OVERWRITE a SELECT * FROM b WHERE id = 2 | INSERT INTO b TABLE a
      """)
  void jobCommitsIfASerialOrderGivesItsResult(String sql, String otherSql) {
    runJob(SETUP);

    runAroundAction(sql, () -> runJob(otherSql));

    assertThat(readRows("TABLE a")).containsExactly("2");
  }

  /** The other job reads one of the job's targets, but none of the files that the job changes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO p TABLE q | INSERT INTO q SELECT id + 4, 2 FROM p WHERE day = 1
      INSERT OVERWRITE p PARTITION (day = 2) SELECT id FROM q | INSERT INTO q SELECT id + 4, 2 FROM p WHERE day = 1
      INSERT INTO e SELECT id FROM q; INSERT INTO a SELECT 7 | INSERT INTO q SELECT id + 4, 2 FROM a WHERE id = 1
      DELETE FROM b WHERE id NOT IN (SELECT id FROM q) | INSERT INTO q SELECT id + 3, 2 FROM b
      INSERT INTO p TABLE q | INSERT INTO q SELECT id + 4, 2 FROM p VERSION AS OF 'fixed'
      INSERT INTO p.branch_side TABLE q; CALL system.fast_forward('p', 'main', 'side') | INSERT INTO q SELECT id + 4, 2 FROM p WHERE day = 1
          INSERT INTO p.branch_side TABLE q; COMMIT; CALL system.fast_forward('p', 'main', 'side') | INSERT INTO q SELECT id + 4, 2 FROM p WHERE day = 1
          INSERT INTO p TABLE q                                   | INSERT INTO q SELECT id + 4, 2 FROM p.branch_side
      INSERT INTO p SELECT * FROM q VERSION AS OF 'fixed' | INSERT INTO q SELECT id + 4, 2 FROM p
      """)
  void jobCommitsIfTheOtherJobWouldHaveReadTheSameFiles(String sql, String otherSql) {
    createTablesWithReferences();

    runAroundAction(sql, () -> runJob(otherSql));

    assertThat(readRows("SELECT id FROM q ORDER BY id")).containsExactly("2", "5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO p SELECT id, 1 FROM q | INSERT INTO q SELECT * FROM p WHERE day = 1
      INSERT OVERWRITE p TABLE q | INSERT INTO q SELECT * FROM p WHERE day = 1
      DELETE FROM p.branch_side WHERE EXISTS (TABLE q.branch_side) | DELETE FROM q.branch_side WHERE EXISTS (TABLE p.branch_side)
      """)
  void jobConflictsIfItChangesTheFilesOfAFilteredScanOrABranch(String sql, String otherSql) {
    createTablesWithReferences();

    assertThatThrownBy(() -> runAroundAction(sql, () -> runJob(otherSql)))
        .hasMessageContaining("since this job read it");
  }

  @Test
  void dropConflictsWithAJobThatHasReadTheTableAndChangedItsAudit() {
    runJob(SETUP);

    assertThatThrownBy(
            () ->
                runAroundAction(
                    "SELECT assert_true(count(*) > 0) FROM b; DROP TABLE a",
                    () -> runJob("DELETE FROM b WHERE EXISTS (TABLE a)")))
        .hasMessageContaining("since this job read it");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DROP TABLE a                                                 | id > 5
          CALL system.fast_forward('a', 'main', 'side')                | id > 5
          CALL system.set_current_snapshot(table => 'a', ref => 'old') | id > 1
          """)
  void statementWithoutAWriteConflictsAsTheFirstOrTheSecondCommit(String statement, String filter) {
    runJob(SETUP);
    runJob("ALTER TABLE a CREATE TAG old; INSERT INTO a SELECT 5");
    runJob("ALTER TABLE a CREATE BRANCH side; INSERT INTO a.branch_side SELECT 6");
    String audited = "SELECT assert_true(sum(id) < 100) FROM b; " + statement;
    String append = "INSERT INTO b SELECT count(*) FROM a WHERE " + filter;

    assertThatThrownBy(() -> runAroundAction(audited, () -> runJob(append)))
        .hasMessageContaining("since this job read it");
    assertThatThrownBy(() -> runAroundAction(append, () -> runJob(audited)))
        .hasMessageContaining("since this job read it");
  }

  private void createTablesWithReferences() {
    runJob(
        SETUP
            + "; CREATE TABLE p PARTITIONED BY (day) AS SELECT 1 id, 1 day; CREATE TABLE q AS SELECT 2 id, 2 day");
    for (String table : List.of("p", "q")) {
      runJob(
          "ALTER TABLE %1$s CREATE TAG fixed; ALTER TABLE %1$s CREATE BRANCH side"
              .formatted(table));
    }
  }

  @Test
  void snapshotIsolationOfTheChangedInputAllowsWriteSkew() {
    runJob(SETUP);
    runJob(
        "ALTER TABLE b SET TBLPROPERTIES ('write.delete.isolation-level' = 'snapshot', 'write.update.isolation-level' = 'snapshot', 'write.merge.isolation-level' = 'snapshot')");

    runAroundAction("INSERT OVERWRITE a TABLE b", () -> runJob("INSERT OVERWRITE b TABLE a"));

    assertThat(readRows("SELECT * FROM a, b")).containsExactly("2|1");
  }
}
