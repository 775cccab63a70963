package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE_PARTITIONS;
import static io.lineal.table.TestWarehouse.SCHEMA;
import static io.lineal.table.TestWarehouse.assertFailure;
import static io.lineal.table.TestWarehouse.createComparison;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.maintenance.Verification;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.testsupport.Slow;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exchanges tables with PyIceberg, an independent implementation of the format. */
@Slow
class PyIcebergTest {
  private static final List<Field> ALL_TYPES =
      List.of(
          new Field("id", DataType.INT),
          new Field("day", DataType.DATE),
          new Field("site name", DataType.STRING),
          new Field("flag", DataType.BOOLEAN),
          new Field("ratio", DataType.FLOAT),
          new Field("score", DataType.DOUBLE),
          new Field("price", DataType.createDecimal(10, 2)),
          new Field("total", DataType.createDecimal(30, 1)),
          new Field("instant", DataType.TIMESTAMP),
          new Field("local", DataType.TIMESTAMP_NTZ),
          new Field(
              "tags",
              DataType.createArray(
                  DataType.createStruct(List.of(new Field("n", DataType.BIGINT))))));

  @TempDir Path directory;
  private final Store store = Stores.create();

  @Test
  void pyIcebergReadsAndPrunesOurTables() throws Exception {
    TestWarehouse warehouse = new TestWarehouse(store, directory.toString());
    TableRows.commitRows(
        warehouse, warehouse.planWrite(OVERWRITE, "region"), List.of(List.of(9L, "replaced")));
    List<String> partitionColumns = List.of("day", "site name", "price", "instant");
    TableRows.commitRows(
        warehouse,
        warehouse
            .createCatalog()
            .planWrite("t", TableTarget.WriteMode.REPLACE, ALL_TYPES, partitionColumns, false),
        List.of(createRow(0, 1), createRow(2, 2)));
    List<Object> nullRow = new ArrayList<>(Collections.nCopies(ALL_TYPES.size(), null));
    // PyIceberg 0.11 reads any NULL array of structs as empty.
    nullRow.set(ALL_TYPES.size() - 1, List.of());
    TableRows.commitRows(
        warehouse,
        warehouse.createCatalog().planWrite("t", OVERWRITE_PARTITIONS, ALL_TYPES, null, false),
        List.of(createRow(1, 1), nullRow));

    runScript("read_table.py", directory.resolve("t").toString());

    Catalog.Table table = warehouse.createCatalog().findTable("t", null);
    assertThat(TableRows.readRows(store, table, null))
        .containsExactlyInAnyOrder(createRow(1, 1), createRow(2, 2), nullRow);
    for (int column = 4; column < 10; column++) {
      DataType type = ALL_TYPES.get(column).type();
      String value = JavaValues.createLiteral(type, createRow(2, 2).get(column)).value();
      assertThat(
              table
                  .planScan(List.of(0), createComparison("<", column, type, value))
                  .getFileList()
                  .decodeFiles())
          .as(type.toString())
          .hasSize(1);
    }
  }

  @Test
  void pyIcebergDeletesOurFiles() throws Exception {
    try (RestCatalogServer server = new RestCatalogServer(Uris.convertToUri(directory))) {
      runScript("write_tables.py", server.getUrl(), directory.toString());
      TestWarehouse warehouse = new TestWarehouse(store, server.getUrl() + "?namespace=analytics");
      TableRows.commitRows(warehouse, warehouse.planWrite(OVERWRITE), List.of(List.of(9L, "eu")));

      runScript("delete_rows.py", server.getUrl());

      assertThat(TableRows.readRows(store, warehouse.createCatalog().findTable("t", null), null))
          .isEmpty();
    }
  }

  @Test
  void weReadAndAppendToPyIcebergTables() throws Exception {
    try (RestCatalogServer server = new RestCatalogServer(Uris.convertToUri(directory))) {
      runScript("write_tables.py", server.getUrl(), directory.toString());
      TestWarehouse warehouse = new TestWarehouse(store, server.getUrl() + "?namespace=analytics");
      Catalog catalog = warehouse.createCatalog();

      Catalog.Table evolved = catalog.findTable("evolved", null);
      assertThat(evolved.getSchema()).extracting(Field::name).containsExactly("id", "area", "note");
      assertThat(TableRows.readRows(store, evolved, null))
          .containsExactlyInAnyOrder(
              Arrays.asList(1L, "eu", null),
              Arrays.asList(2L, "us", null),
              List.of(1L << 40, "eu", "new"));
      assertThat(
              evolved
                  .planScan(List.of(0), createComparison("=", 0, DataType.BIGINT, "2"))
                  .getFileList()
                  .decodeFiles())
          .hasSize(1);
      assertThat(evolved.estimateStatistics(1).uncompressedBytes()).isPositive();
      assertThat(TableRows.readRows(store, catalog.findTable("nested", null), null))
          .hasToString("[[[[k, [2]]], [null]], [[], null]]");
      assertThat(TableRows.readRows(store, catalog.findTable("imported", null), null))
          .containsExactly(List.of(5L, "eu"));
      assertThat(TableRows.readRows(store, catalog.findTable("unsigned", null), null))
          .containsExactly(List.of((long) Integer.MAX_VALUE, Long.MAX_VALUE));
      assertThat(TableRows.readRows(store, catalog.findTable("imported_renamed", null), null))
          .containsExactly(List.of(5L, "eu"));
      assertFailure(
          ErrorCode.TABLE_UNSUPPORTED,
          "exclude_columns",
          () -> catalog.findTable("with_time", null));
      Catalog narrowCatalog =
          new WarehouseCatalog(
              store,
              Map.of("t", server.getUrl() + "?table=analytics.with_time&exclude_columns=at"),
              null,
              Settings.DEFAULT);
      assertThat(TableRows.readRows(store, narrowCatalog.findTable("t", null), null))
          .containsExactly(List.of(1L));
      assertThat(
              catalog.planWrite("bucketed", APPEND, SCHEMA, null, false).layout().partitionFields())
          .hasToString("[bucket(4, id)]");

      TableTarget target = warehouse.planWrite(APPEND);
      assertFailure(
          ErrorCode.INVALID_CAST,
          "NOT NULL",
          () -> TableRows.commitRows(warehouse, target, List.of(Arrays.asList(null, "eu"))));
      TableRows.commitRows(warehouse, target, List.of(List.of(2L, "us")));
      assertThat(TableRows.readRows(store, warehouse.createCatalog().findTable("t", null), null))
          .containsExactlyInAnyOrder(List.of(1L, "eu"), List.of(2L, "us"));
      assertThat(warehouse.openMaintenance().verifySnapshot(null))
          .returns(List.of(), Verification::problems)
          .returns(1, Verification::unrecordedFileCount);
    }
  }

  private static List<Object> createRow(long id, int day) {
    return List.of(
        id,
        LocalDate.of(2027, 1, day),
        "é/" + day,
        day == 1,
        day + 0.5,
        day * 1e10,
        BigDecimal.valueOf(day * 101L - 150, 2),
        new BigDecimal(day + "000000000000000000000.5"),
        Instant.ofEpochSecond(day, 1000),
        LocalDateTime.of(1969, 1, day, 3, 4),
        List.of(List.of(id)));
  }

  private static void runScript(String name, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                MinioServer.findTool("python"),
                Path.of(PyIcebergTest.class.getResource("/" + name).toURI()).toString()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
