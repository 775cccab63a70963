package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Table t starts with three commits, each of which has added a file to both of its partitions. */
class MaintenanceTest extends CatalogFixture {
  private static final String COMPACTION =
      "CALL system.rewrite_data_files(table => 't', options => map('min-input-files', '2')%s)";
  private static final String TOTALS = "SELECT count(*), sum(a) FROM t";

  @BeforeEach
  void createTable() {
    String rows = "SELECT id a, timestamp_seconds(id %% 2 * 86400) ts FROM range(%d, %d)";
    runJob(
        "CREATE TABLE t PARTITIONED BY (days(ts)) AS %s; COMMIT; INSERT INTO t %s; COMMIT; INSERT INTO t %s"
            .formatted(rows.formatted(20, 30), rows.formatted(0, 10), rows.formatted(10, 20)));
  }

  @Test
  void compactionLeavesOneFileInEachSelectedPartition() {
    long byteCount =
        listFiles().stream()
            .filter(file -> file.partition().get(0, Integer.class) == 1)
            .mapToLong(DataFile::fileSizeInBytes)
            .sum();

    assertThat(readRows("CALL system.rewrite_data_files('t')")).containsExactly("0|0|0|0|0");
    assertThat(readRows(COMPACTION.formatted(", where => \"to_date(ts) = '1970-01-02'\"")))
        .containsExactly("3|1|" + byteCount + "|0|0");

    assertThat(loadMetadata("t").currentSnapshot().operation()).isEqualTo("replace");
    assertThat(readRows("SELECT file_count, record_count FROM t.partitions ORDER BY partition"))
        .containsExactly("3|15", "1|15");
    assertThat(readRows(COMPACTION.formatted("") + ";" + TOTALS)).containsExactly("30|435");
    assertThat(listFiles()).hasSize(2);
    assertIntact("30|435");
  }

  @Test
  void numberIsNoCutoff() {
    assertFailure(
        "CALL system.expire_snapshots('t', 1500000000000)", ErrorCode.SQL_INVALID, "not a BIGINT");
    assertFailure(
        "CALL system.rollback_to_timestamp('t', 1.5e12)", ErrorCode.SQL_INVALID, "not a DOUBLE");
    assertFailure(
        "CALL system.expire_snapshots('t', '202001')", ErrorCode.SQL_INVALID, "year 202001");
    runJob("CALL system.expire_snapshots('t', timestamp_millis(1500000000000))");

    assertThat(listSnapshotIds()).hasSize(3);
  }

  @Test
  void metadataTablesListTheFilesThatACompactionHasRemoved() {
    runJob(COMPACTION.formatted(""));

    assertThat(
            readRows(
                "SELECT status, count(*), sum(data_file.record_count) FROM t.entries GROUP BY 1"))
        .containsExactlyInAnyOrder("1|2|30", "2|6|30");
    assertThat(readRows("SELECT count(*) FROM t.all_entries WHERE status = 1"))
        .containsExactly("8");
    assertThat(readRows("SELECT count(*), sum(record_count) FROM t.all_files"))
        .containsExactly("8|60");
  }

  @Test
  void compactionAppliesTheCurrentPartitioningAndThenHasNothingToDo() {
    runJob(
        "CREATE OR REPLACE TABLE t PARTITIONED BY (bucket(2, a), bucket(40, s)) AS SELECT id a, md5(CAST(id AS STRING)) s FROM range(40000); COMMIT; ALTER TABLE t DROP PARTITION FIELD bucket(40, s)");
    String call =
        "CALL system.rewrite_data_files(table => 't', options => map('target-file-size-bytes', '%d'))";

    runJob(call.formatted(10_000_000));

    assertThat(listFiles()).hasSize(2);
    assertThat(readRows(call.formatted(10_000_000))).containsExactly("0|0|0|0|0");
    assertIntact("40000|799980000");
  }

  @Test
  void compactionFillsFilesOfTheTargetSize() {
    runJob(
        "CREATE OR REPLACE TABLE t TBLPROPERTIES ('write.target-file-size-bytes' = 200000) PARTITIONED BY (p) AS SELECT id a, id % 2 p, md5(CAST(id AS STRING)) s FROM range(400000)");
    long targetBytes = listFiles().stream().mapToLong(DataFile::fileSizeInBytes).sum() / 6;
    String call =
        "CALL system.rewrite_data_files(table => 't', options => map('target-file-size-bytes', '%d'))"
            .formatted(targetBytes);

    runJob(call);

    assertThat(listFiles())
        .hasSizeBetween(5, 7)
        .allMatch(file -> file.fileSizeInBytes() < 1.8 * targetBytes);
    assertThat(readRows(call)).containsExactly("0|0|0|0|0");
    assertIntact("400000|79999800000");
  }

  @Test
  void sortStrategyOrdersEachFile() {
    runJob(COMPACTION.formatted(", strategy => 'sort', sort_order => 'a DESC NULLS LAST'"));

    assertThat(readRows("SELECT a FROM t WHERE ts = timestamp_seconds(0) AND a % 10 = 0"))
        .containsExactly("20", "10", "0");
    assertThat(loadMetadata("t").sortOrder().isUnsorted()).isTrue();
  }

  /** Each pair of expressions has four ascending values, whose keys differ in the same two bits. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "int(x) | y",
        "x - 4 | date_add(DATE '1970-01-01', int(y))",
        "timestamp_seconds(x) | y",
        "chr(64 + x) | cast(chr(96 + y) AS BINARY)",
        "double(x + 4) | cast(y + 4 AS DECIMAL(9, 2))"
      })
  void zOrderInterleavesItsColumns(String first, String second) {
    runJob(
        "CREATE TABLE z AS SELECT x, y, %s a, named_struct('c', %s) b FROM (SELECT id %% 4 x, id DIV 4 y FROM range(16))"
            .formatted(first, second));

    runJob(
        "CALL system.rewrite_data_files('z', 'sort', 'ZORDER(A, b.c)', map('rewrite-all', 'true'))");

    assertThat(String.join(" ", readRows("SELECT concat(x, y) FROM z")))
        .isEqualTo("00 01 10 11 02 03 12 13 20 21 30 31 22 23 32 33");
    assertThat(loadMetadata("z").sortOrder().isUnsorted()).isTrue();
  }

  @Test
  void zOrderKeepsNullsAndPartitions() {
    runJob(
        "ALTER TABLE t ADD COLUMN b BOOLEAN; INSERT INTO t VALUES (NULL, timestamp_seconds(0), true)");

    runJob(COMPACTION.formatted(", sort_order => 'zorder(b, a)'"));

    assertThat(readRows("SELECT file_count, record_count FROM t.partitions ORDER BY partition"))
        .containsExactly("1|16", "1|15");
  }

  @Test
  void maintenanceScriptCommitsBesideAnAppend() {
    runAroundAction(
        COMPACTION.formatted("")
            + "; CALL system.rewrite_manifests('t'); CALL system.expire_snapshots('t', now())",
        () -> runJob("INSERT INTO t VALUES (100, timestamp_seconds(0))"));

    assertThat(readRows("SELECT operation FROM t.snapshots"))
        .containsExactly("append", "replace", "replace");
    assertThat(readRows("SELECT existing_data_files_count FROM t.manifests")).containsExactly("3");
    assertIntact("31|535");
  }

  @Test
  void compactionConflictsWithAChangeOfItsFiles() {
    assertThatThrownBy(
            () ->
                runAroundAction(
                    COMPACTION.formatted(""), () -> runJob("DELETE FROM t WHERE a = 5")))
        .hasMessageContaining("has removed a file");

    assertIntact("29|430");
  }

  @Test
  void manifestsAreRewrittenIntoRangesOfPartitions() {
    assertThat(readRows("CALL system.rewrite_manifests('t')")).containsExactly("3|1");
    assertThat(readRows("CALL system.rewrite_manifests('t')")).containsExactly("0|0");

    runJob(
        "ALTER TABLE t SET TBLPROPERTIES ('commit.manifest.target-size-bytes' = 2000); CALL system.rewrite_manifests('t')");

    assertThat(
            readRows(
                "SELECT DISTINCT partition_summaries[0].lower_bound, partition_summaries[0].upper_bound FROM t.manifests"))
        .containsExactlyInAnyOrder("1970-01-01|1970-01-01", "1970-01-02|1970-01-02");
    assertIntact("30|435");
  }

  @Test
  void expiryDeletesTheFilesThatOnlyExpiredSnapshotsName() {
    List<Path> oldPaths =
        listFiles().stream().map(file -> Uris.convertToPath(file.location())).toList();
    runJob(
        bindSnapshotIds("ALTER TABLE t CREATE TAG first AS OF VERSION @0;")
            + COMPACTION.formatted(""));
    assertThat(readRows("CALL system.expire_snapshots('t')")).containsExactly("0|0|0|0|0|0");

    assertThat(
            readRows(
                "CALL system.expire_snapshots(table => 't', older_than => now(), retain_last => 1)"))
        .containsExactly("4|0|0|2|2|0");

    assertThat(oldPaths).filteredOn(Files::exists).hasSize(2);
    assertThat(readRows("SELECT count(*) FROM t.tag_first")).containsExactly("10");
    assertIntact("30|435");
  }

  @Test
  void expiryPrecedesTheLaterWriteOfItsScript() {
    runJob("CALL system.expire_snapshots('t', now() + INTERVAL 1 DAY); DELETE FROM t");

    assertThat(readRows(bindSnapshotIds(TOTALS + " VERSION AS OF @0"))).containsExactly("30|435");
    assertThat(listSnapshotIds()).hasSize(2);
  }

  @Test
  void refusesWhatItCannotDo() {
    """
    CALL system.rewrite_data_files(table => 't', options => map('output-spec-id', '0')) ==> SQL_UNSUPPORTED ==> [output-spec-id]
    CALL system.rewrite_data_files(table => 't', options => map('min-input-files', 'x')) ==> SQL_INVALID ==> min-input-files cannot be 'x'
    CALL system.rewrite_data_files(table => 't', options => map('target-file-size-bytes', 0)) ==> SQL_INVALID ==> must be between
    CALL system.rewrite_data_files(table => 't', where => 'b = 1') ==> SQL_INVALID ==> where cannot be 'b = 1'
    CALL system.rewrite_data_files(table => 't', where => 'a < rand()') ==> SQL_INVALID ==> deterministic
    CALL system.rewrite_data_files('t', 'sort') ==> SQL_INVALID ==> no sort order
    CALL system.rewrite_data_files('t', 'sort', 'zorder(a DESC, ts)') ==> SQL_INVALID ==> only column names
    CALL system.rewrite_data_files('t', 'sort', 'zorder(a), zorder(ts)') ==> SQL_INVALID ==> sort_order
    CALL system.rewrite_data_files('t', 'sort', 'zorder(a, b)', map('rewrite-all', 'true')) ==> SQL_INVALID ==> b
    DELETE FROM t WHERE a = 1; $C ==> SQL_UNSUPPORTED ==> two jobs
    $C; COMMIT; DELETE FROM t WHERE a = 1 ==> SQL_UNSUPPORTED ==> two jobs
    $C; INSERT INTO t TABLE t ==> SQL_UNSUPPORTED ==> add COMMIT
    CALL system.rewrite_manifests(table => 't', spec_id => 4) ==> SQL_INVALID ==> spec 4
    CALL system.expire_snapshots(table => 't', retain_last => 0) ==> SQL_INVALID ==> at least 1
    ALTER TABLE t SET TBLPROPERTIES ('gc.enabled' = false); CALL system.expire_snapshots('t') ==> SQL_INVALID ==> GC is disabled
    """
        .replace("$C", COMPACTION.formatted(""))
        .lines()
        .map(line -> line.split(" ==> ", -1))
        .forEach(parts -> assertFailure(parts[0], ErrorCode.valueOf(parts[1]), parts[2]));
  }

  private List<DataFile> listFiles() {
    return warehouse.listFiles(namespace + ".t");
  }

  private void assertIntact(String expectedTotals) {
    assertThat(readRows(TOTALS)).containsExactly(expectedTotals);
    assertThat(warehouse.openMaintenance(namespace + ".t").verifySnapshot(null).problems())
        .isEmpty();
  }
}
