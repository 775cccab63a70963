package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.table.catalog.CatalogTable;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Table t had the row (1); it now has a second column and the row (2, 'b'). */
class TableVersionTest {
  private static LinealWarehouse warehouse;
  private static Snapshot first;

  @BeforeAll
  static void createTable(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob("CREATE TABLE t AS SELECT 1 id");
    first = warehouse.loadMetadata("t").currentSnapshot();
    warehouse.runJob("CREATE OR REPLACE TABLE t AS SELECT 2 id, 'b' name");
    CatalogTable catalog = warehouse.openCatalog("t");
    TableMetadata base = catalog.loadMetadata();
    TableMetadata updated =
        TableMetadata.buildFrom(base)
            .setRef("v1", SnapshotRef.tagBuilder(first.snapshotId()).build())
            .setRef("V1", SnapshotRef.tagBuilder(base.currentSnapshot().snapshotId()).build())
            .setRef("audit", SnapshotRef.branchBuilder(first.snapshotId()).build())
            .build();
    assertThat(catalog.tryCommit(base, updated)).isTrue();
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM t VERSION AS OF 'v1' ==> 1
          SELECT * FROM t.tag_v1 ==> 1
          SELECT a.id, b.id FROM t.tag_v1 a, t.tag_V1 b ==> 1|2
          SELECT x.* FROM t FOR SYSTEM_VERSION AS OF 'audit' x ==> 1|null
          SELECT * FROM t.branch_audit ==> 1|null
          SELECT * FROM t VERSION AS OF 'main' ==> 2|b
          SELECT * FROM t VERSION AS OF '$ID' ==> 1
          SELECT * FROM t.snapshot_id_$ID ==> 1
          SELECT * FROM t TIMESTAMP AS OF '$TIME' ==> 1
          SELECT x.* FROM t FOR SYSTEM_TIME AS OF now() + INTERVAL 1 DAY AS x ==> 2|b
          SELECT count(*), count_if(snapshot_id = $ID AND committed_at = '$TIME') FROM t.snapshots ==> 2|1
          SELECT snapshot_id = $ID FROM t.history WHERE NOT is_current_ancestor ==> true
          SELECT record_count, readable_metrics.name.lower_bound, value_counts[1] FROM t.files ==> 1|b|1
          SELECT type FROM t.refs WHERE name = 'v1' ==> TAG
          SELECT count(*) FROM t.delete_files ==> 0
          """)
  void queryReadsTheVersionWithSparksSchema(String query, String expectedRow) {
    assertThat(warehouse.readRows(substituteSnapshot(query))).containsExactly(expectedRow);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM t VERSION AS OF 'v2' ==> no branch or tag 'v2'; it has [V1, audit, main, v1]
          SELECT * FROM t TIMESTAMP AS OF '2001-01-01' ==> no snapshot at or before 2001-01-01
          SELECT * FROM t.files VERSION AS OF 'v1' ==> cannot be read with AS OF
          INSERT INTO t.tag_v1 SELECT 3, 'c' ==> cannot be written
          DELETE FROM t.tag_v1 ==> cannot be written
          INSERT INTO t SELECT 3, 'c'; SELECT * FROM t.tag_main ==> after an earlier statement
          INSERT INTO t SELECT 3, 'c'; SELECT * FROM t TIMESTAMP AS OF '2999-01-01' ==> after an earlier statement
          INSERT INTO t SELECT 3, 'c'; SELECT * FROM t.snapshots ==> after an earlier statement
          """)
  void statementIsRefused(String sql, String expectedMessage) {
    assertThatThrownBy(() -> warehouse.runJob(sql)).hasMessageContaining(expectedMessage);
  }

  @Test
  void tableInANamespaceMayHaveTheNameOfAMetadataTable() {
    warehouse.runJob("CREATE TABLE db.files AS SELECT 7 id");
    assertThat(warehouse.readRows("SELECT * FROM db.files")).containsExactly("7");
    assertThat(warehouse.readRows("SELECT record_count FROM db.files.files")).containsExactly("1");
  }

  private static String substituteSnapshot(String query) {
    return query
        .replace("$ID", Long.toString(first.snapshotId()))
        .replace("$TIME", Instant.ofEpochMilli(first.timestampMillis()).toString());
  }
}
