package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE_PARTITIONS;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.table.write.ConsistencyRecord;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Table states that the Iceberg specification or S3 allows, and that other programs create. */
class IcebergSpecificationTest {
  private final TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");

  @Test
  void snapshotWithAvroDeleteFilesIsRefusedAndCanBeOverwritten() {
    TableCommit first = warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitForeignSnapshot(
        table ->
            table
                .newRowDelta()
                .addDeletes(
                    FileMetadata.deleteFileBuilder(table.spec())
                        .ofEqualityDeletes(1)
                        .withPath("s3://bucket/t/data/deletes.avro")
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build()));

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "not Parquet", warehouse::readIds);
    assertThat(warehouse.readIds(first.snapshotId(), null)).containsExactly(1L);
    warehouse.commitRow(OVERWRITE, "b", 2);
    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @Test
  void boundsOfADatePromotedToATimestampAreInDays() {
    long epochDay = 20_000;
    TableTarget target =
        warehouse
            .createCatalog()
            .planWrite("t", CREATE, List.of(new Field("day", DataType.DATE)), null, false);
    warehouse.commitFiles(target, "a", warehouse.stageFile(target, "a", epochDay));
    Schema promoted =
        new Schema(Types.NestedField.optional(1, "day", Types.TimestampType.withoutZone()));
    warehouse.changeMetadata(
        builder -> builder.upgradeFormatVersion(3).setCurrentSchema(promoted, 1));
    String midnight = Long.toString(epochDay * Dates.MICROS_PER_DAY);

    assertThat(
            warehouse.readIds(
                null, TestWarehouse.createComparison("=", 0, DataType.TIMESTAMP_NTZ, midnight)))
        .containsExactly(epochDay);
    assertThat(
            warehouse.readIds(
                null, TestWarehouse.createComparison("<", 0, DataType.TIMESTAMP_NTZ, midnight)))
        .isEmpty();
  }

  @Test
  void formatVersionAfterThreeIsRefused() {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.changeMetadata(builder -> builder.upgradeFormatVersion(4));

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "format version 4", warehouse::readIds);
    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED,
        "format version 4",
        () -> warehouse.openMaintenance().verifySnapshot(null));
  }

  @Test
  void partitionOfNanCanBeCleared() {
    List<Field> schema =
        List.of(new Field("id", DataType.BIGINT), new Field("score", DataType.DOUBLE));
    TableTarget target =
        warehouse.createCatalog().planWrite("t", CREATE, schema, List.of("score"), false);
    TableRows.commitRows(warehouse, target, List.of(List.of(1L, Double.NaN), List.of(2L, 0.5)));

    warehouse.commitFiles(
        warehouse
            .createCatalog()
            .planWrite("t", OVERWRITE_PARTITIONS, schema, null, false)
            .withClearedPartitions(
                List.of(List.of(JavaValues.createLiteral(DataType.DOUBLE, Double.NaN)))),
        "b");

    assertThat(
            TableRows.readRows(
                warehouse.store, warehouse.createCatalog().findTable("t", null), null))
        .containsExactly(List.of(2L, 0.5));
  }

  @Test
  void tableCanBeCreatedBesideDirectoryMarkers() {
    warehouse.store.putObject("s3://bucket/t/", List.of());
    warehouse.store.putObject("s3://bucket/t/data_$folder$", List.of());

    warehouse.commitRow(CREATE, "a", 1);

    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void consistencyRecordOfALaterVersionIsNotReportedAsCorrupt() {
    byte[] content = "{\"format_version\": 4, \"new_field\": 1}".getBytes(StandardCharsets.UTF_8);

    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED,
        "format version 4",
        () -> ConsistencyRecord.decodeRecord("s3://bucket/record", content));
  }

  @Test
  void appendDoesNotHidePlainFilesInADataDirectory() {
    warehouse.store.putObject("s3://bucket/t/data/part-0.parquet", List.of());

    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED,
        "not an Iceberg table",
        () -> warehouse.planWrite(TableTarget.WriteMode.APPEND));
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://bucket", "s3://bucket/t*", "s3://bucket/t,s3://bucket/t"})
  void metadataIsNotReadAsAJsonTable(String definition) {
    warehouse.commitRow(CREATE, "a", 1);
    Catalog catalog =
        new WarehouseCatalog(warehouse.store, Map.of("u", definition), null, Settings.DEFAULT);

    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED,
        "metadata of an Iceberg table",
        () -> catalog.findTable("u", null));
  }

  @Test
  void tableCreatedAfterItWasPinnedAsMissingStaysMissing() {
    Catalog catalog = warehouse.createCatalog();
    assertThat(catalog.findTable("t", null)).isNull();

    warehouse.commitRow(CREATE, "a", 1);

    assertThat(catalog.findTable("t", null)).isNull();
  }

  @Test
  void requiredKeyOfAMapDoesNotPreventAnAppend() {
    List<Field> schema =
        List.of(
            new Field("id", DataType.BIGINT),
            new Field("labels", DataType.createMap(DataType.STRING, DataType.INT)));
    for (long id = 1; id <= 2; id++) {
      TableTarget target =
          warehouse
              .createCatalog()
              .planWrite("t", TableTarget.WriteMode.APPEND, schema, null, false);
      warehouse.commitFiles(target, "job" + id, warehouse.stageFile(target, "job" + id, id));
    }

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }
}
