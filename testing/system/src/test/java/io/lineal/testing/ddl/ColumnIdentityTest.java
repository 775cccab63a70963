package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.write.StagingOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column's values follow its field id, also in staged snapshots and in imported files. */
class ColumnIdentityTest extends CatalogFixture {
  private final Store store = new FileStore(new StoreMetrics());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL system.publish_changes('t', 'x')",
        "CALL system.set_current_snapshot('t', @1)",
        "ALTER TABLE t CREATE BRANCH b AS OF VERSION @1"
      })
  void snapshotOfAReplacedDefinitionReachesNoBranch(String statement) {
    runJob("CREATE TABLE t (id INT, amount INT) TBLPROPERTIES ('write.wap.enabled' = true)");
    runJob("SET spark.wap.id = x; INSERT INTO t VALUES (1, 250)");
    String boundStatement = bindSnapshotIds(statement);

    runJob("CREATE OR REPLACE TABLE t (id INT NOT NULL, amount BIGINT)");
    assertFailure(boundStatement, ErrorCode.SQL_INVALID, "id was made NOT NULL");
    runJob("CREATE OR REPLACE TABLE t (id INT, amount BIGINT)");
    runJob("CREATE OR REPLACE TABLE t (id INT, amount DECIMAL(12, 0))");
    assertFailure(boundStatement, ErrorCode.SQL_INVALID, "amount was replaced");
  }

  @Test
  void columnInAnotherLetterCaseIsAReplacedColumn() {
    runJob(
        "CREATE TABLE t (amount INT) TBLPROPERTIES ('write.wap.enabled' = true); ALTER TABLE t CREATE BRANCH b");
    runJob("SET spark.wap.id = x; INSERT INTO t VALUES (250)");

    assertFailure(
        "CREATE OR REPLACE TABLE t (AMOUNT INT)", ErrorCode.TABLE_UNSUPPORTED, "letter case");
    runJob("ALTER TABLE t DROP BRANCH b");
    runJob("CREATE OR REPLACE TABLE t (AMOUNT INT)");
    assertFailure("CALL system.publish_changes('t', 'x')", ErrorCode.SQL_INVALID, "was replaced");
  }

  @Test
  void branchHasNullInAColumnThatOneScriptDropsAndDefinesAgain() {
    runJob("CREATE TABLE t AS SELECT 1 id, 2 c; ALTER TABLE t CREATE BRANCH b");
    runJob("ALTER TABLE t DROP COLUMN c; CREATE OR REPLACE TABLE t AS SELECT id, 'text' c FROM t");

    assertThat(readRows("TABLE t.branch_b")).containsExactly("1|null");
  }

  @Test
  void rollbackPassesTheAdditionOfADroppedColumn() {
    runJob("CREATE TABLE t AS SELECT 1 id, 2 c; COMMIT; INSERT INTO t VALUES (3, 4)");
    runJob("ALTER TABLE t DROP COLUMN c; ALTER TABLE t ADD COLUMN c STRING");
    runJob(bindSnapshotIds("CALL system.rollback_to_snapshot('t', @0)"));

    assertThat(readRows("TABLE t")).containsExactly("1|null");
  }

  /** A REST catalog accepts the replacement although the branch was created just before it. */
  @Test
  void branchWithTheFilesOfARetypedColumnIsRefused() {
    runJob("CREATE TABLE t AS SELECT 1 id, 'paid' status");
    runJob("CREATE OR REPLACE TABLE t AS SELECT 2 id, 200 status");
    changeMetadata(
        table ->
            TableMetadata.buildFrom(table).setBranchSnapshot(listSnapshotIds().getFirst(), "b"));

    assertFailure("TABLE t.branch_b", ErrorCode.TABLE_UNSUPPORTED, "column status");
    assertThat(readRows(bindSnapshotIds("SELECT * FROM t VERSION AS OF @0")))
        .containsExactly("1|paid");
    assertThat(readRows("TABLE t")).containsExactly("2|200");
  }

  /** A delete file applies to the data files with its partition values. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (5); COMMIT; INSERT INTO t VALUES (6)",
        "DELETE FROM t WHERE id = 1",
        "CALL system.rewrite_manifests(table => 't', spec_id => 0)",
        "CALL system.publish_changes('t', 'x')"
      })
  void rewrittenManifestKeepsThePartitionValuesOfADroppedColumn(String statements) {
    runJob(
        "CREATE TABLE t (id INT, region STRING) PARTITIONED BY (region) TBLPROPERTIES ('write.wap.enabled' = true); INSERT INTO t VALUES (1, 'us'), (2, 'eu')");
    runJob("SET spark.wap.id = x; INSERT INTO t VALUES (3, 'eu')");
    runJob("INSERT INTO t VALUES (4, 'eu')");
    runJob("ALTER TABLE t DROP PARTITION FIELD region; ALTER TABLE t DROP COLUMN region");

    runJob(statements);

    TableMetadata table = loadMetadata("t");
    Manifests manifests = new Manifests(store, table);
    List<String> regions =
        manifests.mapDataFiles(
            manifests.listLiveManifests(table.currentSnapshot(), ManifestContent.DATA),
            file ->
                file.specId() == 0 ? String.valueOf(file.partition().get(0, Object.class)) : null);
    assertThat(regions).contains("eu").isSubsetOf("eu", "us");
    assertThat(table.schema().columns()).hasSize(1);
    assertThat(warehouse.openMaintenance(namespace + ".t").verifySnapshot(null).problems())
        .isEmpty();
  }

  @Test
  void expiryKeepsTheLastSchemaOfADroppedPartitionSourceOrDeleteKey() {
    runJob("CREATE TABLE t PARTITIONED BY (region) AS SELECT 1 id, 'eu' region");
    runJob(
        "ALTER TABLE t DROP PARTITION FIELD region; ALTER TABLE t DROP COLUMN region; ALTER TABLE t ADD COLUMN key INT");
    TableMetadata base = loadMetadata("t");
    DeleteFile file =
        FileMetadata.deleteFileBuilder(base.spec())
            .ofEqualityDeletes(3)
            .withPath(base.location() + "/keys.parquet")
            .withFileSizeInBytes(1)
            .withRecordCount(1)
            .build();
    Snapshot snapshot = openStagedTable(base).newRowDelta().addDeletes(file).apply();
    changeMetadata(table -> TableMetadata.buildFrom(table).setBranchSnapshot(snapshot, "main"));
    runJob("ALTER TABLE t DROP COLUMN key; ALTER TABLE t ADD COLUMN unused INT");
    runJob("ALTER TABLE t DROP COLUMN unused; INSERT INTO t VALUES (2)");

    runJob(
        "CALL system.expire_snapshots(table => 't', older_than => TIMESTAMP '2999-01-01 00:00:00', clean_expired_metadata => true)");

    assertThat(
            loadMetadata("t").schemas().stream()
                .flatMap(schema -> schema.idToName().values().stream()))
        .containsOnly("id", "region", "key");
  }

  @Test
  void exportDoesNotReplaceTheImportedFilesOfItsInput() throws IOException {
    importExport();

    assertFailure(
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet TABLE t"
            .formatted(directory.resolve("export-" + namespace)),
        ErrorCode.SQL_UNSUPPORTED,
        "also reads or writes");
  }

  @Test
  void importedExportIsMatchedByName() throws IOException {
    importExport();

    assertThat(readRows("SELECT price, cost FROM t")).containsExactly("10|3");
  }

  @Test
  void newColumnLacksTheImportedValuesOfADroppedOne() throws IOException {
    importExport();
    runJob("ALTER TABLE t CREATE BRANCH b; ALTER TABLE t DROP COLUMN price");

    assertFailure(
        "ALTER TABLE t ADD COLUMN price INT", ErrorCode.TABLE_UNSUPPORTED, "earlier column");
    runJob("CREATE OR REPLACE TABLE t (cost INT, price INT)");
    assertThat(readRows("TABLE t.branch_b")).containsExactly("3|null");
  }

  /** Spark 4.1 with Iceberg 1.12 returns the same values. */
  @Test
  void renamedColumnsKeepTheirImportedValues() throws IOException {
    importExport(
        "id INT, price INT, s STRUCT<a: INT, b: INT>, l ARRAY<STRUCT<x: INT>>",
        "10 price, 3 id, named_struct('a', 1, 'b', 2) s, array(named_struct('x', 7)) l");
    runJob("ALTER TABLE t CREATE TAG old; INSERT INTO t (id, price) VALUES (4, 20)");

    runJob(
        """
        ALTER TABLE t RENAME COLUMN price TO amount; ALTER TABLE t RENAME COLUMN s.a TO c;
        ALTER TABLE t RENAME COLUMN s TO u; ALTER TABLE t RENAME COLUMN l.element.x TO y""");

    assertThat(readRows("SELECT amount, id, u.c, u.b, l[0].y FROM t"))
        .containsExactlyInAnyOrder("10|3|1|2|7", "20|4|null|null|null");
    assertThat(readRows("SELECT id FROM t WHERE amount = 10")).containsExactly("3");
    assertThat(readRows("SELECT price, s.a FROM t VERSION AS OF 'old'")).containsExactly("10|1");
    runJob("ALTER TABLE t RENAME COLUMN amount TO total; UPDATE t SET id = id + 1");
    assertThat(readRows("SELECT total, id, u.c FROM t"))
        .containsExactlyInAnyOrder("10|4|1", "20|5|null");
  }

  /** In Spark, the first two make the renamed column NULL. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME COLUMN price TO amount; ALTER TABLE t ADD COLUMN price INT",
        "ALTER TABLE t RENAME COLUMN price TO amount; ALTER TABLE t RENAME COLUMN cost TO price",
        "ALTER TABLE t RENAME COLUMN price TO amount; ALTER TABLE t ADD COLUMN PRICE INT",
        "ALTER TABLE t DROP COLUMN price; ALTER TABLE t RENAME COLUMN cost TO price",
        "ALTER TABLE t DROP COLUMN price; ALTER TABLE t ADD COLUMN PRICE INT"
      })
  void alterationThatWouldMakeImportedFilesUnreadableIsRefused(String statements)
      throws IOException {
    importExport();

    assertFailure(statements, ErrorCode.TABLE_UNSUPPORTED, "rewrite those files");
    assertThat(readRows("SELECT price, cost FROM t")).containsExactly("10|3");
  }

  @Test
  void rewrittenImportedFilesPermitAReusedName() throws IOException {
    importExport();

    runJob("INSERT OVERWRITE t TABLE t");
    runJob(
        "ALTER TABLE t UNSET TBLPROPERTIES ('schema.name-mapping.default'); ALTER TABLE t RENAME COLUMN price TO amount; ALTER TABLE t RENAME COLUMN cost TO price");

    assertThat(readRows("SELECT amount, price FROM t")).containsExactly("10|3");
  }

  private void importExport() throws IOException {
    importExport("cost INT, price INT", "10 price, 3 cost");
  }

  /** Does what Spark's add_files does. */
  private void importExport(String columns, String values) throws IOException {
    Path export = directory.resolve("export-" + namespace);
    runJob(
        "CREATE TABLE t (%s); INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT %s"
            .formatted(columns, export, values));
    Path path;
    try (Stream<Path> paths = Files.list(export)) {
      path = paths.filter(entry -> entry.toString().endsWith(".parquet")).findFirst().orElseThrow();
    }
    TableMetadata base = loadMetadata("t");
    DataFile file =
        DataFiles.builder(base.spec())
            .withPath(Uris.convertToUri(path))
            .withFileSizeInBytes(Files.size(path))
            .withRecordCount(1)
            .build();
    Snapshot snapshot = openStagedTable(base).newAppend().appendFile(file).apply();
    String mapping = NameMappingParser.toJson(MappingUtil.create(base.schema()));
    changeMetadata(
        table ->
            TableMetadata.buildFrom(table)
                .setBranchSnapshot(snapshot, "main")
                .setProperties(Map.of(TableProperties.DEFAULT_NAME_MAPPING, mapping)));
  }

  private void changeMetadata(Function<TableMetadata, TableMetadata.Builder> change) {
    warehouse.changeMetadata(namespace + ".t", change);
  }

  private Table openStagedTable(TableMetadata base) {
    return StagingOperations.createTable(store, base, base.location() + "/metadata", 1);
  }
}
