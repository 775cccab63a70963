package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.IcebergValues;
import io.lineal.table.scan.TableResolver;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each data file has one value and no metrics, so only its partition can exclude it. */
class TransformPruningTest {
  private static final Map<String, DataType> TYPES =
      Map.of(
          "INT", DataType.INT,
          "BIGINT", DataType.BIGINT,
          "DECIMAL", DataType.createDecimal(4, 2),
          "STRING", DataType.STRING,
          "BINARY", DataType.BINARY,
          "DATE", DataType.DATE,
          "TIMESTAMP", DataType.TIMESTAMP);

  private final TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");
  private DataType type = DataType.INT;

  /** Values are spelled as literals store them: days, microseconds, unscaled digits or hex. */
  @ParameterizedTest
  @CsvSource({
    "bucket[16], INT, 1 2 3 34 null, =, 34, 3 34",
    "bucket[16], STRING, iceberg a null, =, iceberg, iceberg",
    "bucket[16], INT, 1 34 null, <>, 34, 1 34",
    "bucket[16], INT, 1 34 null, <, 0, 1 34",
    "truncate[10], INT, -11 -10 -1 0 9 10, >=, 9, 0 9 10",
    "truncate[10], INT, -11 -10 -1 0 9 10, <, -10, -11",
    "truncate[10], INT, -2147483647 5, <, 0, -2147483647",
    "truncate[10], BIGINT, -9223372036854775807 5, >=, -9223372036854775807, -9223372036854775807 5",
    "truncate[50], DECIMAL, -1 49 50 9999, >, 49, 50 9999",
    "truncate[2], STRING, a abz ac b, =, abc, abz",
    "truncate[2], STRING, a abz ac b, >, a, abz ac b",
    "truncate[1], BINARY, 01ff 03 ff01, <>, 01, 01ff 03 ff01",
    "truncate[1], BINARY, 01ff 03, =, 0102, 01ff",
    "year, DATE, 364 365 729 730, =, 729, 365 729",
    "year, DATE, 365 729 730, >, 729, 730",
    "month, DATE, 31 58 59, <, 59, 31 58",
    "day, TIMESTAMP, 86400000000 172799999999 172800000000, >=, 172800000000, 172800000000",
    "hour, TIMESTAMP, -1 7199999999 7200000000, <=, 7199999999, -1 7199999999",
    "day, TIMESTAMP, -86399000001 -259200000000, =, -86399000001, -86399000001",
    "hour, TIMESTAMP, -3599000001 -10800000000, >=, -3600000000, -3599000001",
    "void, INT, 1 2 null, =, 1, 1 2 null",
  })
  void filesThatCannotMatchAreOmitted(
      String transform,
      String typeName,
      String values,
      String operator,
      String constant,
      String expected) {
    createTable(TYPES.get(typeName));
    appendFiles(transform, values);
    assertThat(listFiles(TestWarehouse.createComparison(operator, 0, type, constant)))
        .containsExactlyInAnyOrder(expected.split(" "));
  }

  @Test
  void eachFileIsPrunedByItsOwnSpec() {
    createTable(DataType.INT);
    appendFiles("bucket[16]", "1 34");
    appendFiles("truncate[10]", "29 30");
    Expression equality = TestWarehouse.createComparison("=", 0, type, "34");
    assertThat(listFiles(equality)).containsExactlyInAnyOrder("34", "30");
    assertThat(listFiles(new Expression.Call("not", List.of(equality), DataType.BOOLEAN, null)))
        .hasSize(4);
  }

  private void createTable(DataType columnType) {
    type = columnType;
    warehouse.commitFiles(
        warehouse
            .createCatalog()
            .planWrite("t", WriteMode.CREATE, List.of(new Field("c", type)), null, false),
        "job");
  }

  /** Each file has its own manifest and is named after its value. */
  private void appendFiles(String transform, String values) {
    TableMetadata metadata =
        new TableResolver(warehouse.store, Map.of(), warehouse.location)
            .getCatalog("t")
            .loadMetadata();
    Schema schema = metadata.schema();
    PartitionSpec spec =
        PartitionSpecParser.fromJson(
            schema,
            "{\"spec-id\": 1, \"fields\": [{\"name\": \"p\", \"transform\": \"%s\", \"source-id\": 1, \"field-id\": %d}]}"
                .formatted(transform, metadata.lastAssignedPartitionId() + 1));
    warehouse.changeMetadata(builder -> builder.setDefaultPartitionSpec(spec));
    for (String value : values.split(" ", -1)) {
      GenericRecord row = GenericRecord.create(schema);
      row.set(
          0,
          IcebergValues.convertLiteral(
              new Expression.Literal(value.equals("null") ? null : value, type)));
      PartitionKey key = new PartitionKey(spec, schema);
      key.partition(row);
      warehouse.commitForeignSnapshot(
          table ->
              table
                  .newFastAppend()
                  .appendFile(
                      DataFiles.builder(table.spec())
                          .withPath("s3://bucket/t/data/" + value + ".parquet")
                          .withPartition(key)
                          .withFileSizeInBytes(1)
                          .withRecordCount(1)
                          .build()));
    }
  }

  private Stream<String> listFiles(Expression predicate) {
    return warehouse
        .createCatalog()
        .findTable("t", null)
        .planScan(List.of(0), predicate)
        .getFileList()
        .decodeFiles()
        .stream()
        .map(InputFile::uri)
        .map(uri -> Uris.getFileName(uri).replace(".parquet", ""));
  }
}
