package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.catalog.directory.DirectoryTable;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Fields that another engine adds to a table whose data file does not have them. */
class MissingFieldTest {
  private static final Types.IntegerType INT = Types.IntegerType.get();
  private static final NestedField X = required(3, "x", INT);

  private final TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");

  @BeforeEach
  void createTable() {
    DataType point = DataType.createStruct(List.of(new Field("x", DataType.INT)));
    List<Field> schema = List.of(new Field("points", DataType.createArray(point)));
    TableRows.commitRows(
        warehouse,
        warehouse.createCatalog().planWrite("t", CREATE, schema, null, false),
        List.of(List.of(List.of(List.of(7L)))));
  }

  private static NestedField createPoints(NestedField... fields) {
    return optional(1, "points", Types.ListType.ofOptional(2, Types.StructType.of(fields)));
  }

  private void setColumns(NestedField... columns) {
    Schema schema = new Schema(columns);
    warehouse.changeMetadata(builder -> builder.setCurrentSchema(schema, schema.highestFieldId()));
  }

  private List<List<Object>> readRows() {
    return TableRows.readRows(
        warehouse.store, warehouse.createCatalog().findTable("t", null), null);
  }

  @Test
  void requiredColumnFailsTheRead() {
    setColumns(createPoints(X), required(4, "added", INT));

    assertFailure(ErrorCode.CORRUPT_INPUT, "'added' of table t is NOT NULL", this::readRows);
  }

  @Test
  void requiredNestedFieldFailsTheRead() {
    setColumns(createPoints(X, required(4, "y", INT)));

    assertFailure(ErrorCode.CORRUPT_INPUT, "'points.element.y' of table t", this::readRows);
  }

  @Test
  void optionalFieldIsNullEvenWithARequiredChild() {
    setColumns(
        createPoints(X, optional(4, "y", INT)),
        optional(5, "added", Types.StructType.of(required(6, "z", INT))));

    assertThat(readRows()).containsExactly(Arrays.asList(List.of(Arrays.asList(7L, null)), null));
  }

  @Test
  void nestedFieldWhoseValueIsOnlyInThePartitionIsRefused() {
    setColumns(createPoints(X), optional(4, "s", Types.StructType.of(optional(5, "c", INT))));
    Schema schema = new DirectoryTable(warehouse.store, "s3://bucket/t").loadMetadata().schema();
    warehouse.changeMetadata(
        builder ->
            builder.setDefaultPartitionSpec(
                PartitionSpec.builderFor(schema).identity("s.c").build()));
    assertThat(readRows()).containsExactly(Arrays.asList(List.of(List.of(7L)), null));
    Store.ObjectInfo file = warehouse.store.listObjects("s3://bucket/t/data").getFirst();
    warehouse.commitForeignSnapshot(
        table ->
            table
                .newAppend()
                .appendFile(
                    DataFiles.builder(table.spec())
                        .withPath(file.uri())
                        .withFileSizeInBytes(file.size())
                        .withRecordCount(1)
                        .withPartitionPath("s.c=5")
                        .build()));

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "only in the file's partition", this::readRows);
  }

  @Test
  void initialDefaultOfANestedFieldIsRefused() {
    warehouse.changeMetadata(builder -> builder.upgradeFormatVersion(3));
    setColumns(
        createPoints(
            X, NestedField.from(optional(4, "y", INT)).withInitialDefault(Literal.of(5)).build()));

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "column y a default value", this::readRows);
  }

  @Test
  void writeDefaultPreventsAnInsertButNotARead() {
    setColumns(
        createPoints(optional(3, "x", INT)),
        NestedField.from(optional(4, "added", INT)).withWriteDefault(Literal.of(5)).build());

    assertThat(readRows()).containsExactly(Arrays.asList(List.of(List.of(7L)), null));
    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "field added", () -> warehouse.planWrite(APPEND));
  }
}
