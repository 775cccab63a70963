package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DropTableTest extends CatalogFixture {
  @Test
  void dropAndCreateGiveANewTableInOneCommit() {
    runJob("CREATE TABLE t (a INT, p VARCHAR(1)) PARTITIONED BY (p) TBLPROPERTIES (k = 'v')");
    runJob("INSERT INTO t VALUES (1, 'x'); ALTER TABLE t WRITE ORDERED BY a");
    long snapshotId = loadMetadata("t").currentSnapshot().snapshotId();
    addTag("keep", snapshotId);
    int versionCount = loadMetadata("t").previousFiles().size();

    runJob(
        "DROP TABLE t; CREATE TABLE t (p INT, a STRING) PARTITIONED BY (p); INSERT INTO t VALUES (22, 'new')");

    TableMetadata table = loadMetadata("t");
    assertThat(readRows("TABLE t")).containsExactly("22|new");
    assertThat(table.previousFiles()).hasSize(versionCount + 1);
    assertThat(table.snapshots()).hasSize(1);
    assertThat(table.snapshotLog()).hasSize(1);
    assertThat(table.schemas()).hasSize(1);
    assertThat(table.specs()).hasSize(1);
    assertThat(table.refs()).containsOnlyKeys("main");
    assertThat(readRows("SHOW TBLPROPERTIES t"))
        .noneMatch(row -> row.matches("(k|sort-order|write.distribution-mode)\\|.*"));
    assertThatThrownBy(() -> readRows("SELECT * FROM t VERSION AS OF 'keep'"))
        .hasMessageContaining("keep");
    assertThatThrownBy(() -> readRows("SELECT * FROM t VERSION AS OF " + snapshotId))
        .hasMessageContaining("" + snapshotId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; CREATE TABLE IF NOT EXISTS t AS SELECT 'new' b",
        "DROP TABLE IF EXISTS t; INSERT INTO t SELECT 'new' b",
        "DROP TABLE t; INSERT INTO t VALUES ('new'), ('x'); DELETE FROM t WHERE col1 = 'x'",
        "DROP TABLE t; CREATE TEMP VIEW v AS SELECT 'new' b; CREATE TABLE t AS TABLE v",
        "INSERT INTO t VALUES (2); DROP TABLE t; DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 'new' b",
        "INSERT INTO t VALUES (2); COMMIT; DROP TABLE t; CREATE TABLE t AS SELECT 'new' b",
        "ALTER TABLE t ADD COLUMN c INT; DROP TABLE t; CREATE TABLE t AS SELECT 'new' b, 1 c; ALTER TABLE t DROP COLUMN c",
        "CREATE TABLE u AS TABLE t; DROP TABLE t; CREATE TABLE t AS SELECT 'new' b FROM u; DROP TABLE u"
      })
  void laterStatementsCreateTheDroppedTable(String script) {
    runJob("CREATE TABLE t PARTITIONED BY (a) AS SELECT 1 a");

    assertThat(readRows(script + "; TABLE t")).containsExactly("new");

    assertThat(readRows("TABLE t")).containsExactly("new");
    assertThat(loadMetadata("t").snapshots()).hasSize(1);
    assertThat(readRows("SHOW TABLES")).containsExactly("$N|t|false");
  }

  @Test
  void nextExpiryDeletesTheFilesOfATableThatWasCreatedAgain() throws IOException {
    runJob("CREATE TABLE t PARTITIONED BY (a) AS SELECT 1 a");
    runJob("DROP TABLE t; CREATE TABLE t AS SELECT 'new' b");

    warehouse.openMaintenance(namespace + ".t").expireSnapshots(Instant.EPOCH, 1);

    try (Stream<Path> files =
        Files.walk(Uris.convertToPath(loadMetadata("t").location()).resolve("data"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".parquet"))).hasSize(1);
    }
    assertThat(readRows("TABLE t")).containsExactly("new");
  }

  @Test
  void failedScriptKeepsTheTable() {
    runJob("CREATE TABLE t AS SELECT 1 a");

    assertFailure(
        "DROP TABLE t; CREATE TABLE t AS SELECT 1 / id a FROM range(2)",
        ErrorCode.DIVIDE_BY_ZERO,
        "");
    assertFailure("DROP TABLE t; TABLE t", ErrorCode.TABLE_NOT_FOUND, "does not exist");
    assertFailure(
        "CREATE TABLE gate AS SELECT 1 / (a - 1) b FROM t; DROP TABLE gate; DROP TABLE t",
        ErrorCode.DIVIDE_BY_ZERO,
        "");

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void droppedTableCanBeCreatedByALaterJob() {
    for (int i = 0; i < 3; i++) {
      runJob("CREATE TABLE t AS SELECT %d a%<d".formatted(i));
      assertThat(readRows("TABLE t")).containsExactly("" + i);

      runJob("DROP TABLE T PURGE");

      assertThat(loadMetadata("t")).isNull();
      assertThat(readRows("SHOW TABLES")).isEmpty();
      assertThat(readRows("SHOW NAMESPACES IN $N")).isEmpty();
    }
    assertFailure("TABLE t", ErrorCode.TABLE_NOT_FOUND, "does not exist");
    assertFailure("DROP TABLE t", ErrorCode.TABLE_NOT_FOUND, "does not exist");
    runJob("DROP TABLE IF EXISTS t");
  }

  @Test
  void dropDeletesTheFilesOfADirectoryAfterTheyAreCopied() throws IOException {
    runJob("CREATE TABLE t AS SELECT 1 a");

    runJob("CREATE TABLE archive AS TABLE t; DROP TABLE t");
    runJob("INSERT INTO archive VALUES (2)");

    assertThat(readRows("TABLE archive")).containsExactlyInAnyOrder("1", "2");
    try (Stream<Path> files =
        Files.walk(directory.resolve(isRest() ? "rest" : "warehouse", namespace, "t"))) {
      assertThat(files.anyMatch(file -> file.toString().endsWith(".parquet"))).isEqualTo(isRest());
    }
  }

  @Test
  void truncateKeepsTheDefinitionAndTheHistory() {
    runJob("CREATE TABLE t PARTITIONED BY (a) AS SELECT 1 a, 2 b");

    runJob("SET spark.sql.sources.partitionOverwriteMode = dynamic; TRUNCATE TABLE t");

    assertThat(readRows("TABLE t")).isEmpty();
    assertThat(loadMetadata("t").snapshots()).hasSize(2);
    assertThat(
            readRows(
                "INSERT INTO t VALUES (1, 1); TRUNCATE TABLE t; INSERT INTO t VALUES (3, 4); TABLE t"))
        .containsExactly("3|4");
    assertThat(readRows("TABLE t")).containsExactly("3|4");
    assertFailure("TRUNCATE TABLE missing", ErrorCode.TABLE_NOT_FOUND, "missing");
  }

  private void addTag(String tag, long snapshotId) {
    CatalogTable catalog = warehouse.openCatalog(namespace + ".t");
    TableMetadata base = catalog.loadMetadata();
    TableMetadata tagged =
        TableMetadata.buildFrom(base)
            .setRef(tag, SnapshotRef.tagBuilder(snapshotId).build())
            .build();
    assertThat(catalog.tryCommit(base, tagged)).isTrue();
  }
}
