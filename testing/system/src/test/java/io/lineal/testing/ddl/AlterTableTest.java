package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlterTableTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    runJob(
        "CREATE TABLE t (a INT NOT NULL, s STRUCT<x: INT, y: INT>, p VARCHAR(2)) PARTITIONED BY (p); INSERT INTO t SELECT 1, named_struct('x', 2, 'y', 3), 'p'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
      ALTER TABLE t ADD COLUMNS (b STRING FIRST, c ARRAY<INT> AFTER A)           => * EXCEPT (s)  => null|1|null|p
      ALTER TABLE t ADD COLUMN s.z INT FIRST; ALTER TABLE t DROP COLUMN S.X      => s.*           => null|3
      ALTER TABLE t RENAME COLUMN a TO b; ALTER TABLE t ADD COLUMN a INT         => a, b          => null|1
      ALTER TABLE t DROP COLUMN a; ALTER TABLE t ADD COLUMN a INT                => a             => null
      ALTER TABLE t DROP COLUMNS IF EXISTS (s, missing)                          => *             => 1|p
      ALTER TABLE t ALTER COLUMN a TYPE BIGINT                                   => typeof(a), a  => bigint|1
      ALTER TABLE t CHANGE COLUMN a a BIGINT AFTER p                             => * EXCEPT (s)  => p|1
      ALTER TABLE t ALTER a DROP NOT NULL; UPDATE t SET a = NULL                 => a             => null
      ALTER TABLE t ALTER p TYPE STRING; UPDATE t SET p = 'long'                 => p             => long
      ALTER TABLE t RENAME COLUMN p TO q; INSERT INTO t SELECT 2, s, 'q' FROM t  => max(q), sum(a) => q|3
      ALTER TABLE t ADD COLUMN b INT; UPDATE t SET b = a + 1                     => b             => 2
      ALTER TABLE t ADD COLUMN b INT; COMMIT; UPDATE t SET b = a + 1             => b             => 2
      ALTER TABLE t ADD COLUMN b INT; COMMIT; ALTER TABLE t RENAME COLUMN b TO c => c             => null
      INSERT INTO t (a) VALUES (5); ALTER TABLE t RENAME COLUMN a TO b           => sum(b)        => 6
      INSERT INTO t (a) VALUES (5); ALTER TABLE t ADD COLUMN b INT FIRST; INSERT INTO t (a, b) VALUES (1, 7) => sum(a), sum(b) => 7|7
      INSERT INTO t (a) VALUES (5); COMMIT; ALTER TABLE t ALTER a TYPE BIGINT; INSERT INTO t (a) VALUES (5000000000) => sum(a) => 5000000006
      ALTER TABLE t DROP PARTITION FIELD p; ALTER TABLE t DROP COLUMNS p, s      => *             => 1
      ALTER TABLE t RENAME COLUMN a TO b; CREATE OR REPLACE TABLE t AS SELECT b, 2 a FROM t => *  => 1|2
      """)
  void laterStatementsAndJobsSeeTheAlteration(String script, String selectList, String expected) {
    String query = "SELECT " + selectList + " FROM t";

    assertThat(readRows(script + "; " + query)).containsExactly(expected);
    assertThat(readRows(query)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
      ADD COLUMN A INT                                 => SQL_INVALID     => A
      ADD COLUMN b INT NOT NULL                        => SQL_INVALID     => optional -> required
      ALTER COLUMN p SET NOT NULL                      => SQL_INVALID     => optional -> required
      ALTER COLUMN a TYPE STRING                       => SQL_INVALID     => Cannot change column type
      ALTER COLUMN a                                   => SQL_SYNTAX      => expected TYPE
      DROP COLUMN p                                    => SQL_INVALID     => partition field
      DROP COLUMN missing                              => SQL_INVALID     => does not exist
      DROP COLUMNS s.x, s.y                            => SQL_INVALID     => at least one field
      RENAME COLUMN a TO S                             => SQL_INVALID     => Cannot alter
      ADD PARTITION FIELD days(a)                      => SQL_INVALID     => day
      DROP PARTITION FIELD bucket(4, a)                => SQL_INVALID     => Cannot find partition field
      SET TBLPROPERTIES ('format-version' = '3')       => SQL_UNSUPPORTED => reserved
      SET TBLPROPERTIES ('current-snapshot-id' = '3')  => SQL_UNSUPPORTED => reserved
      SET TBLPROPERTIES ('lineal.dropped' = 'true')    => SQL_UNSUPPORTED => reserved
      UNSET TBLPROPERTIES ('lineal.transaction.1')     => SQL_UNSUPPORTED => reserved
      SET TBLPROPERTIES ('write.target-file-size-bytes' = 'large') => SQL_INVALID => must be an integer
      ADD COLUMN b INT DEFAULT 1                       => SQL_UNSUPPORTED => default
      SET LOCATION '/elsewhere'                        => SQL_UNSUPPORTED => not supported
      DROP IDENTIFIER FIELDS a                         => SQL_UNSUPPORTED => not supported
      SET IDENTIFIER FIELDS a                          => SQL_UNSUPPORTED => not supported
      DROP IF EXISTS PARTITION (p = 'p')               => SQL_UNSUPPORTED => not supported
      """)
  void refusedClauseChangesNothing(String clause, ErrorCode code, String message) {
    String version = loadMetadata("t").metadataFileLocation();

    assertFailure("ALTER TABLE t ADD COLUMN z INT; ALTER TABLE t " + clause, code, message);

    assertThat(loadMetadata("t").metadataFileLocation()).isEqualTo(version);
  }

  @Test
  void newFilesHaveTheNewPartitioning() {
    runJob("ALTER TABLE t ADD PARTITION FIELD bucket(4, a) AS shard");
    runJob(
        "ALTER TABLE t REPLACE PARTITION FIELD shard WITH truncate(10, a); ALTER TABLE t DROP PARTITION FIELD p; INSERT INTO t (a) VALUES (15), (16), (25)");

    assertThat(readRows("DESCRIBE t")).endsWith("# Partitioning||", "Part 0|truncate(10, a)|");
    assertThat(readRows("SELECT partition.a_trunc_10, record_count FROM $N.t.files"))
        .containsExactlyInAnyOrder("null|1", "10|2", "20|1");
  }

  @Test
  void propertiesCommentsAndWriteOrderAreStored() {
    runJob(
        "ALTER TABLE t SET TBLPROPERTIES (k = 'v', 'gone' = 1); COMMENT ON TABLE t IS 'clicks'; ALTER TABLE t ALTER a COMMENT 'key'");
    runJob(
        "ALTER TABLE t UNSET TBLPROPERTIES IF EXISTS (gone); ALTER TABLE t WRITE ORDERED BY bucket(2, a) DESC, s.x NULLS LAST");

    assertThat(loadMetadata("t").properties())
        .containsEntry("k", "v")
        .containsEntry("comment", "clicks")
        .doesNotContainKey("gone");
    assertThat(readRows("DESCRIBE t a"))
        .containsExactly("col_name|a", "data_type|int", "comment|key");
    assertThat(readRows("SHOW TBLPROPERTIES t"))
        .contains(
            "sort-order|bucket(2, a) DESC NULLS LAST, s.x ASC NULLS LAST",
            "write.distribution-mode|range");
    runJob("ALTER TABLE t WRITE DISTRIBUTED BY PARTITION LOCALLY ORDERED BY (truncate(5, a))");
    assertThat(readRows("SHOW TBLPROPERTIES t"))
        .contains("sort-order|truncate(a, 5) ASC NULLS FIRST", "write.distribution-mode|hash");
    assertThat(loadMetadata("t").snapshots()).hasSize(1);
    runJob("ALTER TABLE t WRITE UNORDERED; COMMENT ON TABLE t IS NULL");
    assertThat(loadMetadata("t").sortOrder().isUnsorted()).isTrue();
    assertThat(loadMetadata("t").properties()).doesNotContainKey("comment");
  }

  @Test
  void newTableIsCreatedWithItsAlterations() {
    runJob(
        """
        CREATE TABLE u (a INT, b INT) TBLPROPERTIES (k = 'old', gone = 1);
        ALTER TABLE u SET TBLPROPERTIES (k = 'new'); ALTER TABLE u UNSET TBLPROPERTIES (gone);
        ALTER TABLE u DROP COLUMN b; ALTER TABLE u ADD COLUMN c INT;
        ALTER TABLE u ADD PARTITION FIELD bucket(2, c); ALTER TABLE u WRITE ORDERED BY a DESC;
        INSERT INTO u VALUES (1, 7), (2, 7)""");

    assertThat(readRows("SELECT * FROM u WHERE c = 7")).containsExactly("2|7", "1|7");
    assertThat(loadMetadata("u").properties()).containsEntry("k", "new").doesNotContainKey("gone");
    assertThat(loadMetadata("u").spec().fields()).hasSize(1);
  }

  @Test
  void viewSeesTheAlteredTable() {
    assertThat(
            readRows(
                "CREATE TEMP VIEW v AS SELECT a FROM t; ALTER TABLE t RENAME COLUMN a TO b; ALTER TABLE t ADD COLUMN a INT; TABLE v"))
        .containsExactly("null");
  }

  @Test
  void alterationThatThePendingRewriteCannotFollowIsRefused() {
    assertFailure(
        "DELETE FROM t WHERE a = 5; ALTER TABLE t DROP COLUMN s",
        ErrorCode.SQL_UNSUPPORTED,
        "move it before the write");
  }

  @Test
  void renameNeedsARestCatalog() {
    if (!isRest()) {
      assertFailure("ALTER TABLE t RENAME TO u", ErrorCode.SQL_UNSUPPORTED, "REST");
      return;
    }
    assertThat(readRows("ALTER TABLE t RENAME TO U; INSERT INTO u (a) VALUES (2); SHOW TABLES"))
        .containsExactly("$N|u|false");
    assertThat(readRows("SELECT sum(a) FROM u")).containsExactly("3");

    runJob(
        "CREATE TABLE tmp AS SELECT 9 a; ALTER TABLE u RENAME TO old; ALTER TABLE tmp RENAME TO $N.u; DROP TABLE old; DROP TABLE IF EXISTS tmp");

    assertThat(readRows("TABLE u")).containsExactly("9");
    assertThat(readRows("SHOW TABLES")).containsExactly("$N|u|false");
    assertFailure(
        "CREATE TABLE w AS SELECT 1 a; ALTER TABLE u RENAME TO w", ErrorCode.SQL_INVALID, "exists");
    assertFailure("ALTER TABLE u RENAME TO w; TABLE u", ErrorCode.TABLE_NOT_FOUND, "renamed");
    assertFailure(
        "ALTER TABLE u RENAME TO w; CREATE TABLE u AS SELECT 1 a",
        ErrorCode.SQL_UNSUPPORTED,
        "two jobs");
  }
}
