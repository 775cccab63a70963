package io.lineal.table;

import static io.lineal.table.TestWarehouse.SCHEMA;
import static io.lineal.table.TestWarehouse.assertFailure;
import static io.lineal.table.TestWarehouse.createComparison;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.planning.WarehouseCatalog;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileTableTest {
  private final Store store = new MemoryStore();

  @Test
  void partitionDirectoriesBecomeTypedColumnsAndPruneFiles() {
    writeFile("day=2027-01-01/hour=01/site=a%2Fb+c/x.parquet", 1);
    writeFile("day=2027-01-02/hour=2/site=7/x.parquet", 2);
    writeFile("day=__HIVE_DEFAULT_PARTITION__/hour=3/site=7/x.parquet", 3);
    Catalog.Table table = openTable("s3://bucket/t");

    assertThat(table.getSchema().subList(2, 5))
        .containsExactly(
            new Field("day", DataType.DATE),
            new Field("hour", DataType.INT),
            new Field("site", DataType.STRING));
    assertThat(TableRows.readRows(store, table, createComparison("<", 3, DataType.INT, "2")))
        .containsExactly(List.of(1L, "eu", LocalDate.of(2027, 1, 1), 1L, "a/b+c"));
    assertThat(
            table
                .planScan(List.of(0), createComparison(">", 2, DataType.DATE, "0"))
                .getFileList()
                .decodeFiles())
        .hasSize(2);
    assertThat(table.estimateRowCount()).isEqualTo(3);
    assertThat(table.estimateStatistics(4).distinctCount()).isEqualTo(2);
    assertThat(openTable("s3://bucket/t?partitions=string").getSchema().get(3).type())
        .isEqualTo(DataType.STRING);
    assertThat(openTable("s3://bucket/t/day=2027-01-02/hour=*").getSchema())
        .extracting(Field::name)
        .containsExactly("id", "region", "hour", "site");
  }

  @Test
  void refusesPartitionValueWhoseEscapesAreNotUtf8() {
    writeFile("site=a%E9/x.parquet", 1);
    writeFile("site=b%C3%A9%EF%BF%BD$1%/x.parquet", 2);

    assertFailure(ErrorCode.INVALID_ARGUMENT, "'a%E9'", () -> openTable("s3://bucket/t"));
    assertThat(openTable("s3://bucket/t?partitions=ignore").getSchema()).isEqualTo(SCHEMA);
    assertThat(TableRows.readRows(store, openTable("s3://bucket/t/site=b*"), null))
        .containsExactly(List.of(2L, "eu", "b\u00E9\uFFFD$1%"));
  }

  @Test
  void storedPartitionColumnKeepsItsType() {
    writeFile("REGION=007/x.parquet", 1);

    assertThat(TableRows.readRows(store, openTable("s3://bucket/t"), null))
        .containsExactly(List.of(1L, "007"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-07 10%3A00%3A00",
        "2027-01-07%2010%3A00%3A00%2B00",
        "2027-01-07 11%3A00%3A00.000000%2B01%3A00",
        "2027-01-07 15%3A30%3A00+0530",
        "2027-01-07 02%3A00%3A00-08",
        "2027-01-07T10%3A00%3A00Z"
      })
  void timestampPartitionMayHaveAnOffset(String text) {
    writeFile("hour=" + text + "/x.parquet", 1);
    Catalog.Table table = openTable("s3://bucket/t?schema=id BIGINT, hour TIMESTAMP");

    assertThat(TableRows.readRows(store, table, null))
        .containsExactly(List.of(1L, Instant.parse("2027-01-07T10:00:00Z")));
  }

  @Test
  void inconsistentPartitionsAreRefused() {
    writeFile("a=1/x.parquet", 1);
    writeFile("x.parquet", 2);

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "inconsistent", () -> openTable("s3://bucket/t"));
    assertThat(openTable("s3://bucket/t?partitions=ignore").getSchema()).isEqualTo(SCHEMA);
  }

  @Test
  void overlappingListElementsReadEachFileOnce() {
    writeFile("a.parquet", 1);
    writeFile("b.parquet", 2);

    assertThat(
            TableRows.readRows(store, openTable("s3://bucket/t/a.parquet,s3://bucket/t/*"), null))
        .hasSize(2);
    assertFailure(
        ErrorCode.TABLE_NOT_FOUND,
        "s3://bucket/t/c.parquet",
        () -> openTable("s3://bucket/t/a.parquet,s3://bucket/t/c.parquet"));
  }

  @Test
  void filesArePinnedAtFirstUse() {
    writeFile("a.parquet", 1);
    Catalog catalog = new WarehouseCatalog(store, Map.of(), "s3://bucket", Settings.DEFAULT);
    catalog.findTable("t", null);
    writeFile("b.parquet", 2);
    assertThat(TableRows.readRows(store, catalog.findTable("T", null), null)).hasSize(1);
    writeFile("a.parquet", 3);

    assertFailure(
        ErrorCode.INPUT_CHANGED,
        "a.parquet",
        () -> TableRows.readRows(store, catalog.findTable("t", null), null));
  }

  @Test
  void formatComesFromTheOptionTheExtensionOrTheMagicNumber() {
    writeFile("000000_0", 1);
    assertThat(openTable("s3://bucket/t").getSchema()).isEqualTo(SCHEMA);
    assertFailure(
        ErrorCode.INVALID_ARGUMENT, "format=orc", () -> openTable("s3://bucket/t?format=orc"));

    store.putObject("s3://bucket/t/log.txt", List.of(ByteBuffer.allocate(9)));
    assertFailure(
        ErrorCode.INVALID_ARGUMENT, "?format=csv", () -> openTable("s3://bucket/t/log.txt"));

    writeFile("a.parquet", 1);
    store.putObject("s3://bucket/t/b.csv.gz", List.of());
    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED, "different formats", () -> openTable("s3://bucket/t"));
  }

  @Test
  void unfinishedCopiesAreSkippedOrRefused() {
    for (String name :
        List.of("t/a.csv", "t/a.csv._COPYING_", "u/a.csv", "u/a.csv.tmp", "v/a.csv", "v/a.csv.1")) {
      store.putObject("s3://bucket/" + name, List.of(StandardCharsets.UTF_8.encode("id\n1\n")));
    }

    assertThat(TableRows.readRows(store, openTable("s3://bucket/t"), null)).hasSize(1);
    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED, "a.csv.tmp", () -> openTable("s3://bucket/u?format=csv"));
    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "a.csv.1", () -> openTable("s3://bucket/v"));
    assertThat(TableRows.readRows(store, openTable("s3://bucket/v?format=csv"), null)).hasSize(2);
  }

  private Catalog.Table openTable(String definition) {
    return new WarehouseCatalog(store, Map.of("t", definition), null, Settings.DEFAULT)
        .findTable("t", null);
  }

  private void writeFile(String relativePath, long id) {
    TableTarget target =
        new TestWarehouse(store, "s3://scratch").planWrite(TableTarget.WriteMode.CREATE);
    DataFile file =
        TableRows.writeFiles(store, target, "s3://scratch/files", List.of(List.of(id, "eu")))
            .getFirst();
    store.putObject(
        "s3://bucket/t/" + relativePath, List.of(ByteBuffer.wrap(store.readObject(file.uri()))));
  }
}
