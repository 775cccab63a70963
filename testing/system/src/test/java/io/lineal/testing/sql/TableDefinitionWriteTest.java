package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobStatus;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Partitioning;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.StructProjection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a write keeps of a table, and how it converts values. The expected values are Spark's. */
class TableDefinitionWriteTest {
  private static final String SET_MODE = "SET spark.sql.sources.partitionOverwriteMode = %s;\n";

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

  private static void assertFailure(String sql, String messagePart) {
    assertThatThrownBy(() -> warehouse.runJob(sql)).hasMessageContaining(messagePart);
  }

  private static Map<String, String> omitMarkers(Map<String, String> properties) {
    Map<String, String> others = new TreeMap<>(properties);
    others.keySet().removeIf(MarkerProperties::isTransactionProperty);
    return others;
  }

  private static TableMetadata.Builder addBranch(TableMetadata table) {
    return TableMetadata.buildFrom(table)
        .setRef("audit", SnapshotRef.branchBuilder(table.currentSnapshot().snapshotId()).build());
  }

  /** Spark's writer of delete files needs this projection for every partition spec. */
  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "`CREATE OR REPLACE` gives a partition column an incompatible type",
      effect =
          "Spark's `merge-on-read` `DELETE` and `UPDATE` fail [until the earlier partitioning is expired](writes.md#columns-and-types)")
  @ExpectedToFail(
      value = "The former partition field has no source column, because the column has a new id",
      withExceptions = IllegalArgumentException.class)
  void everySpecHasAProjectionAfterAPartitionColumnChangesItsType() {
    warehouse.runJob("CREATE TABLE retyped_partition PARTITIONED BY (p) AS SELECT 1 id, 1 p");
    warehouse.runJob(
        "CREATE OR REPLACE TABLE retyped_partition PARTITIONED BY (p) AS SELECT 1 id, 'a' p");
    TableMetadata metadata = warehouse.loadMetadata("retyped_partition");
    Types.StructType partitionType =
        Partitioning.partitionType(
            new BaseTable(new StaticTableOperations(metadata, null, null), "retyped_partition"));

    for (PartitionSpec spec : metadata.specs()) {
      assertThat(StructProjection.create(partitionType, spec.partitionType()).projectedFields())
          .isEqualTo(spec.fields().size());
    }
  }

  @Test
  void refusesAColumnWithTheFormerNameOfAPartitionColumn() {
    warehouse.runJob("CREATE TABLE renamed_partition PARTITIONED BY (p) AS SELECT 1 id, 1 p");
    warehouse.changeMetadata(
        "renamed_partition",
        table ->
            TableMetadata.buildFrom(table)
                .setCurrentSchema(
                    new Schema(
                        table.schema().findField("id"),
                        Types.NestedField.from(table.schema().findField("p"))
                            .withName("q")
                            .build()),
                    table.lastColumnId()));

    assertFailure(
        "CREATE OR REPLACE TABLE renamed_partition AS SELECT 1 id, 1 q, 2 p",
        "choose another name");
  }

  @Test
  void overwriteKeepsTheDefinitionAndHistory() {
    warehouse.runJob(
        "CREATE TABLE spend (campaign_id INT, spend DECIMAL(18, 2) COMMENT 'EUR'); INSERT INTO spend VALUES (7, 5)");
    TableMetadata before =
        warehouse.changeMetadata(
            "spend",
            table ->
                addBranch(table)
                    .setCurrentSchema(
                        new Schema(
                            List.of(
                                Types.NestedField.required(
                                    1, "campaign_id", Types.IntegerType.get()),
                                table.schema().findField(2))),
                        2)
                    .setDefaultSortOrder(SortOrder.builderFor(table.schema()).asc("spend").build())
                    .setProperties(Map.of("owner", "ads")));

    warehouse.runJob("INSERT OVERWRITE spend SELECT 1 campaign_id, 1234567 / 1e6 spend");
    assertFailure(
        "INSERT OVERWRITE spend SELECT NULL, 1", "campaign_id of table spend is NOT NULL");

    assertFailure("INSERT OVERWRITE spend (spend) SELECT 1 WHERE false", "cannot omit it");

    TableMetadata after = warehouse.loadMetadata("spend");
    assertThat(warehouse.readRows("TABLE spend")).containsExactly("1|1.23");
    assertThat(after.currentSchemaId()).isEqualTo(before.currentSchemaId());
    assertThat(after.schema().findField(2).doc()).isEqualTo("EUR");
    assertThat(after.sortOrder()).isEqualTo(before.sortOrder());
    assertThat(omitMarkers(after.properties())).isEqualTo(omitMarkers(before.properties()));
    assertThat(after.ref("audit")).isEqualTo(before.ref("audit"));
    assertThat(after.currentSnapshot().parentId()).isEqualTo(before.currentSnapshot().snapshotId());
  }

  @Test
  void replaceKeepsTheFieldIdsOfPromotedColumns() {
    warehouse.runJob("CREATE TABLE promoted AS SELECT 1 a, 1.5F b, 1.25 c, 'x' d");
    warehouse.changeMetadata("promoted", TableDefinitionWriteTest::addBranch);

    assertFailure(
        "CREATE OR REPLACE TABLE promoted AS SELECT 1 d",
        "branch audit, which would read column d as NULL");
    warehouse.runJob("CREATE OR REPLACE TABLE promoted AS SELECT 10.25 c, 1D b, 1L a, 1 e");

    assertThat(warehouse.loadMetadata("promoted").schema().columns())
        .extracting(Types.NestedField::fieldId)
        .containsExactly(3, 2, 1, 5);
  }

  @Test
  void replaceDropsTheDeclarationsOfTheOldColumns() {
    warehouse.runJob("CREATE TABLE redeclared (x TINYINT COMMENT 'old')");
    warehouse.runJob("CREATE OR REPLACE TABLE redeclared (x INT)");
    warehouse.runJob("INSERT INTO redeclared VALUES (300)");

    assertThat(warehouse.readRows("TABLE redeclared")).containsExactly("300");
    assertThat(warehouse.loadMetadata("redeclared").schema().findField("x").doc()).isNull();
  }

  @Test
  void refusesPermutedColumnNames() {
    warehouse.runJob("CREATE TABLE pairs (a INT, b INT)");

    assertFailure("INSERT OVERWRITE pairs SELECT 1 b, 2 a", "BY NAME");
    assertFailure("INSERT INTO pairs SELECT 1 B, 2 A", "BY NAME");
    warehouse.runJob(
        """
        INSERT OVERWRITE pairs BY NAME SELECT 1 b, 2 a;
        INSERT INTO pairs (a, b) SELECT 3 b, 4 a;
        INSERT INTO pairs SELECT a, a FROM VALUES (5) t(a);
        INSERT INTO pairs SELECT 6 x, 7 a""");
    assertThat(warehouse.readRows("TABLE pairs")).containsExactly("2|1", "3|4", "5|5", "6|7");
  }

  @Test
  void usingParquetMovesPartitionColumnsToTheEnd() {
    warehouse.runJob(
        "CREATE TABLE moved (p INT, q INT, a INT) USING parquet PARTITIONED BY (q, p)");
    warehouse.runJob("INSERT INTO moved VALUES (1, 2, 3)");
    warehouse.runJob("CREATE TABLE selected USING parquet PARTITIONED BY (P) AS SELECT 1 p, 2 a");
    warehouse.runJob("CREATE TABLE unmoved USING iceberg PARTITIONED BY (p) AS SELECT 1 p, 2 a");

    assertThat(warehouse.readRows("SELECT a, q, p FROM moved")).containsExactly("1|2|3");
    assertThat(warehouse.readRows("TABLE selected")).containsExactly("2|1");
    assertThat(warehouse.readRows("TABLE unmoved")).containsExactly("1|2");
  }

  @Test
  void enforcesDeclaredTypesInLaterJobs() {
    assertFailure(
        "CREATE TABLE narrow (t TINYINT); INSERT INTO narrow VALUES (300)",
        "column 't' of table 'narrow'");
    warehouse.runJob("CREATE TABLE narrow (t TINYINT, s SMALLINT, v VARCHAR(3))");

    assertFailure(
        "INSERT INTO narrow (t) SELECT id FROM range(129)", "column 't' of table 'narrow'");
    assertFailure("INSERT OVERWRITE narrow (s) VALUES (-32769)", "column 's' of table 'narrow'");
    assertFailure("INSERT INTO narrow (v) VALUES ('abc d')", "longer than VARCHAR(3)");
    assertFailure("INSERT INTO narrow (v) SELECT id FROM range(1001)", "longer than VARCHAR(3)");
    warehouse.runJob(
        "INSERT INTO narrow VALUES (127, -32768, 'äöü'), (NULL, 1.9, 'a     '), (0, 0, NULL)");
    assertThat(warehouse.readRows("TABLE narrow"))
        .containsExactly("0|0|null", "127|-32768|äöü", "null|1|a     ");
  }

  @ParameterizedTest
  @CsvSource({"CHAR(3), does not pad", "ARRAY<TINYINT>, nested", "STRUCT<v: VARCHAR(3)>, nested"})
  void refusesATypeThatNoWriteWouldEnforce(String type, String messagePart) {
    assertFailure("CREATE TABLE unenforced (x %s)".formatted(type), messagePart);
  }

  @Test
  void convertsByAnsiStoreAssignment() {
    warehouse.runJob("CREATE TABLE typed (i INT, d DATE, s STRING, a ARRAY<INT>)");

    for (String source :
        List.of(
            "(i) SELECT '1'",
            "(i) SELECT true",
            "(i) SELECT current_timestamp()",
            "(d) SELECT '2027-01-08'",
            "(s) SELECT array(1)",
            "(a) SELECT array('1')")) {
      assertFailure("INSERT INTO typed " + source, "cannot store");
    }
    assertFailure(
        "INSERT INTO typed (a) SELECT array(id << 40) FROM range(2)",
        "column 'a' of table 'typed'");
    warehouse.runJob(
        "INSERT OVERWRITE typed SELECT 1.9, TIMESTAMP '2027-01-08 23:00:00', true, array(2.5)");
    assertThat(warehouse.readRows("SELECT i, string(d), s, a[0] FROM typed"))
        .containsExactly("1|2027-01-08|true|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          auto;    SELECT 9, 1, 1;                       9
          dynamic; PARTITION (a, b) SELECT 9, 1, 1;      2 3 9
          static;  SELECT 9, 1, 1;                       9
          static;  PARTITION (a, b) SELECT 9, 1, 1;      9
          static;  PARTITION (a = 1, b) SELECT 9, 1;     3 9
          static;  PARTITION (a, b = 1) SELECT 9, 1 WHERE false; 2
          DYNAMIC; SELECT 9, 1, 1;                       2 3 9
          dynamic; SELECT 9, 1, 1 WHERE false;           1 2 3
          dynamic; PARTITION (a = 1, b) SELECT 9, 1;     2 3 9
          dynamic; PARTITION (a = 1, b = '1') SELECT 9 WHERE false; 1 2 3
          auto;    PARTITION (a = 1, b = '1') SELECT 9 WHERE false; 2 3
          """)
  void honoursThePartitionOverwriteMode(String mode, String source, String expectedIds) {
    warehouse.runJob(
        "CREATE OR REPLACE TABLE modes PARTITIONED BY (a, b) AS SELECT * FROM VALUES (1, 1, 1), (2, 1, 2), (3, NULL, 1) t(id, a, b)");
    String query = "SELECT id FROM modes";

    assertThat(
            warehouse.readRows(
                SET_MODE.formatted(mode) + "INSERT OVERWRITE modes " + source + ";" + query))
        .containsExactly(expectedIds.split(" "))
        .isEqualTo(warehouse.readRows(query));
  }

  @Test
  void dynamicOverwriteOfAnUnpartitionedTableNeedsARow() {
    warehouse.runJob("CREATE TABLE whole AS SELECT 1 x");
    String script =
        SET_MODE.formatted("dynamic") + "INSERT OVERWRITE whole SELECT 2 WHERE %s; TABLE whole";

    assertThat(warehouse.readRows(script.formatted(false)))
        .containsExactly("1")
        .isEqualTo(warehouse.readRows("TABLE whole"));
    assertThat(warehouse.readRows(script.formatted(true)))
        .containsExactly("2")
        .isEqualTo(warehouse.readRows("TABLE whole"));
  }

  @Test
  void refusesToWriteThroughTheSnapshotOption() {
    JobStatus.Output output =
        warehouse.runJob("CREATE TABLE pinned AS SELECT 1 x").outputs().getFirst();
    Map<String, String> tables =
        Map.of("t", output.location() + "?snapshot=" + output.snapshotId());

    assertThatThrownBy(() -> warehouse.runJob("INSERT INTO t VALUES (2)", tables))
        .hasMessageContaining("read-only");
  }

  @Test
  void readsThePartitionDirectoryNullAsAString() throws IOException {
    for (String value : List.of("01", "NULL")) {
      Path partition = Files.createDirectories(directory.resolve("warehouse/codes/code=" + value));
      Files.writeString(partition.resolve("rows.json"), "{\"x\": 1}");
    }

    assertThat(warehouse.readRows("SELECT code FROM codes")).containsExactly("01", "NULL");
  }

  @Test
  void refusesADynamicPartitionColumnWithoutAnOverwriteMode() {
    warehouse.runJob("CREATE TABLE ambiguous (id INT) PARTITIONED BY (a INT, b INT)");

    for (String source : List.of("(a, b) SELECT 9, 1, 1", "(a = 1, b) SELECT 9, 1")) {
      assertFailure("INSERT OVERWRITE ambiguous PARTITION " + source, "needs an overwrite mode");
    }
  }

  @Test
  void refusesAnUnknownPartitionOverwriteMode() {
    assertFailure(SET_MODE.formatted("partial") + "SELECT 1", "static or dynamic");
  }

  @Test
  void reportsWhetherAWriteCreatedItsTable() {
    assertThat(
            warehouse
                .runJob("INSERT INTO reported SELECT 1 x; COMMIT; INSERT INTO reported SELECT 2")
                .outputs())
        .extracting(JobStatus.Output::created)
        .containsExactly(true, false);
  }

  @Test
  void storesANamespaceAsADirectory() {
    warehouse.runJob("CREATE TABLE sp.cow AS SELECT 1 x");

    assertThat(warehouse.runJob("INSERT INTO SP.Cow VALUES (2)").outputs().getFirst().location())
        .endsWith("/warehouse/sp/cow");
    assertThat(warehouse.readRows("TABLE sp.cow")).containsExactly("1", "2");
    assertFailure("TABLE sp.cow.data", "is a table, not a namespace");
  }

  @Test
  void opensATableWhoseDirectoryNameHasAPeriod() {
    // Release 0.2.0 stored table old.name in this directory.
    warehouse.runJob("CREATE TABLE t AS SELECT 1 x", Map.of("t", warehouse.getUri() + "/old.name"));
    warehouse.runJob("INSERT INTO Old.Name VALUES (2)");

    assertThat(warehouse.readRows("TABLE old.name")).containsExactly("1", "2");
    assertThat(directory.resolve("warehouse/old")).doesNotExist();
    warehouse.runJob("CREATE TABLE t AS SELECT 3 x", Map.of("t", warehouse.getUri() + "/old/name"));
    assertFailure("TABLE old.name", "choose one with --table");
  }

  @Test
  void declaredTypeEndsWhenAnotherEngineReplacesTheTable() {
    warehouse.runJob("CREATE TABLE replaced (a TINYINT)");
    CatalogTable catalog = warehouse.openCatalog("replaced");
    TableMetadata base = catalog.loadMetadata();
    TableMetadata replacement =
        base.buildReplacement(
            base.schema(), base.spec(), base.sortOrder(), base.location(), Map.of());
    assertThat(catalog.tryCommit(base, replacement)).isTrue();

    warehouse.runJob("INSERT INTO replaced SELECT 300");
    warehouse.runJob("INSERT INTO replaced SELECT 400");

    assertThat(warehouse.readRows("TABLE replaced")).containsExactly("300", "400");
  }
}
