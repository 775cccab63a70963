package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.Uris;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Writes to tables with partition transforms. Iceberg's own transforms give the expected values.
 */
class PartitionTransformTest {
  private static final String DYNAMIC = "SET spark.sql.sources.partitionOverwriteMode = dynamic;";

  /** Rows of region 'a' and 'b', at intervals of 6 hours from 1970. */
  private static final String EVENTS =
      "SELECT id, timestamp_seconds(id * 21600) ts, if(id % 2 = 0, 'a', 'b') region FROM range";

  @TempDir static Path directory;
  @AutoClose private static LinealWarehouse warehouse;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  private static void assertFailure(String sql, String messagePart) {
    assertThatThrownBy(() -> warehouse.runJob(sql)).hasMessageContaining(messagePart);
  }

  /** In {@code value}, x is a BIGINT of any magnitude. {@code encoding} is Iceberg's form of c. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      int(greatest(least(x, 2147483647), -2147483648)); c; bucket(7, c)|truncate(10, c)|truncate(2147483647, c)
      x; c; bucket(1000, c)|truncate(c, 1000)
      CAST(x % 9000000 / 100 AS DECIMAL(9, 2)); string(c); bucket(16, c)|truncate(50, c)
      CAST(x AS DECIMAL(38, 10)); string(c); bucket(16, c)|truncate(7, c)
      concat(repeat('é😀', int(pmod(x, 3))), left(string(x), int(pmod(x, 9)))); c; bucket(16, c)|truncate(3, c)
      unhex(hex(x)); hex(c); bucket(16, c)|truncate(2, c)
      date_add(DATE '1970-01-01', int(x % 100000)); unix_date(c); years(c)|months(c)|days(c)|bucket(5, c)
      timestamp_micros(x % 9000000000000000); unix_micros(c); years(c)|months(c)|days(c)|hours(c)|bucket(5, c)|void(c)
      CAST(timestamp_micros(x % 9000000000000000) AS TIMESTAMP_NTZ); unix_micros(timestamp(c)); year(c)|month(c)|day(c)|hour(c)|bucket(5, c)
      """)
  @SuppressWarnings("unchecked")
  void everyRowIsInThePartitionThatIcebergComputes(String value, String encoding, String fields) {
    for (String field : fields.split("\\|", -1)) {
      String table = "t" + Integer.toUnsignedString((value + field).hashCode());
      warehouse.runJob(
          """
          CREATE TABLE %s PARTITIONED BY (%s) AS SELECT %s AS c FROM (
            SELECT shiftright(xxhash64(id), int(id)) x FROM range(64)
            UNION ALL VALUES (NULL), (0), (-1), (-86400000000), (9223372036854775807), (-9223372036854775807))
          """
              .formatted(table, field, value));
      TableMetadata metadata = warehouse.loadMetadata(table);
      Type type = metadata.schema().findType("c");
      Function<Object, ?> transform =
          ((Transform<Object, ?>) metadata.spec().fields().getFirst().transform()).bind(type);
      Map<String, DataFile> files =
          warehouse.listFiles(table).stream()
              .collect(Collectors.toMap(file -> Uris.getFileName(file.location()), file -> file));
      assertThat(
              warehouse.readRows("SELECT input_file_name(), %s FROM %s".formatted(encoding, table)))
          .hasSize(70)
          .allSatisfy(
              row -> {
                String[] parts = row.split("\\|", -1);
                assertThat(files.get(Uris.getFileName(parts[0])).partition().get(0, Object.class))
                    .as(field)
                    .isEqualTo(transform.apply(parseValue(type, parts[1])));
              });
    }
  }

  private static Object parseValue(Type type, String text) {
    if (text.equals("null")) {
      return null;
    }
    return switch (type.typeId()) {
      case INTEGER, DATE -> Integer.valueOf(text);
      case LONG, TIMESTAMP -> Long.valueOf(text);
      case DECIMAL -> new BigDecimal(text);
      case BINARY -> ByteBuffer.wrap(HexFormat.of().parseHex(text));
      default -> text;
    };
  }

  private static void createEvents(String table, String fields) {
    warehouse.runJob(
        "CREATE TABLE " + table + " PARTITIONED BY (" + fields + ") AS " + EVENTS + "(8)");
  }

  /** Checks the ids that the script itself reads, and those that it commits. */
  private static void assertIds(String script, String table, String expectedIds) {
    String query = "SELECT string(sort_array(collect_list(id))) FROM " + table;
    assertThat(warehouse.readRows(script + ";" + query)).containsExactly(expectedIds);
    assertThat(warehouse.readRows(query)).containsExactly(expectedIds);
  }

  @Test
  void dynamicOverwriteReplacesTheWrittenDays() {
    createEvents("daily", "days(ts), void(id)");
    assertIds(DYNAMIC + "INSERT OVERWRITE daily " + EVENTS + "(5, 6)", "daily", "[0, 1, 2, 3, 5]");
  }

  @Test
  void staticOverwriteNamesOnlyTheIdentityColumns() {
    createEvents("regional", "days(ts), region");
    assertIds(
        "INSERT OVERWRITE regional PARTITION (region = 'a') SELECT 10, timestamp_seconds(0);"
            + DYNAMIC
            + "INSERT OVERWRITE regional "
            + EVENTS
            + "(5, 6)",
        "regional",
        "[1, 3, 5, 10]");
    assertFailure(
        "INSERT OVERWRITE regional PARTITION (ts = '1970-01-01') SELECT 1, 'a'",
        "partitioned by [day(ts), region]");
  }

  @Test
  void rowChangesMoveRowsBetweenPartitions() {
    createEvents("moved", "days(ts), bucket(2, region)");
    warehouse.runJob("UPDATE moved SET ts = ts + INTERVAL 2 DAYS WHERE id = 1");
    warehouse.runJob("DELETE FROM moved WHERE id = 2");
    assertIds(
        "MERGE INTO moved t USING ("
            + EVENTS
            + "(7, 9)) s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *",
        "moved",
        "[0, 1, 3, 4, 5, 6, 8]");
    assertThat(
            warehouse.listFiles("moved").stream()
                .collect(
                    Collectors.toMap(
                        file -> file.partition().get(0, Integer.class),
                        DataFile::recordCount,
                        Long::sum)))
        .isEqualTo(Map.of(0, 2L, 1, 3L, 2, 2L));
  }

  @Test
  void partitionsByNestedFields() {
    warehouse.runJob(
        "CREATE TABLE nested (id INT, s STRUCT<a: INT, b: STRUCT<c: STRING>>) PARTITIONED BY (S.A, truncate(1, s.b.c)); INSERT INTO nested VALUES (1, struct(1, struct('xy'))), (2, struct(1, struct('z'))), (3, NULL)");
    assertIds(
        DYNAMIC + "INSERT OVERWRITE nested VALUES (4, struct(1, struct('xz')))",
        "nested",
        "[2, 3, 4]");
    assertThat(warehouse.readRows("SELECT id FROM nested WHERE s.a = 1 AND s.b.c = 'xz'"))
        .containsExactly("4");
    assertThat(warehouse.loadMetadata("nested").spec().fields())
        .extracting(PartitionField::name)
        .containsExactly("s.a", "s.b.c_trunc");
  }

  @Test
  void overwritesPartitionsThatNoFileOfAnEarlierSpecOverlaps() {
    createEvents("evolved", "region, months(ts)");
    warehouse.changeMetadata(
        "evolved",
        table ->
            TableMetadata.buildFrom(table)
                .setDefaultPartitionSpec(
                    PartitionSpecParser.fromJson(
                        table.schema(),
                        PartitionSpecParser.toJson(table.spec())
                            .replace("month", "day")
                            .replace("1001", "1002"))));
    warehouse.runJob("INSERT INTO evolved " + EVENTS + "(200, 204)");
    assertIds(
        DYNAMIC + "INSERT OVERWRITE evolved " + EVENTS + "(200, 201)",
        "evolved",
        "[0, 1, 2, 3, 4, 5, 6, 7, 200, 201, 203]");
    assertFailure(DYNAMIC + "INSERT OVERWRITE evolved " + EVENTS + "(1)", "earlier partitioning");
    assertIds(
        "INSERT OVERWRITE evolved PARTITION (region = 'a') SELECT 10, timestamp_seconds(0)",
        "evolved",
        "[1, 3, 5, 7, 10, 201, 203]");
    assertIds("DELETE FROM evolved WHERE id = 3", "evolved", "[1, 5, 7, 10, 201, 203]");
    assertThat(warehouse.listFiles("evolved")).extracting(DataFile::specId).containsOnly(1);
  }

  @Test
  void replaceChangesThePartitioningOfAnExistingTable() {
    String replace =
        "REPLACE TABLE replaced PARTITIONED BY (bucket(2, id), days(ts)) AS " + EVENTS + "(2)";
    assertFailure(replace, "replaced");
    createEvents("replaced", "days(ts)");
    assertIds(replace, "replaced", "[0, 1]");
    assertThat(warehouse.loadMetadata("replaced").spec().fields())
        .extracting(PartitionField::fieldId)
        .containsExactly(1001, 1000);
  }

  @Test
  void writesOneFilePerSmallPartition() {
    warehouse.runJob(
        "CREATE TABLE clustered PARTITIONED BY (days(ts), bucket(4, id)) AS SELECT id, timestamp_seconds(id % 5 * 86400) ts FROM range(500000)");
    assertThat(warehouse.listFiles("clustered")).hasSize(20);
  }

  @Test
  void transformsAreFunctions() {
    assertThat(
            warehouse.readRows(
                "SELECT system.bucket(100, 34), system.truncate(10, -1), system.months(DATE '1969-12-31')"))
        .containsExactly("79|-10|-1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      days(id); cannot be partitioned
      hours(d); cannot be partitioned
      days(d), months(d); redundant
      id, id; cannot be partitioned
      bucket(0, id); positive INT
      bucket(id); positive INT
      bucket(3000000000, id); positive INT
      days(2, d); only a column
      weeks(d); Unknown partition transform
      days(missing); missing
      a.element; STRUCT, ARRAY or MAP
      """)
  void refusesInvalidPartitioning(String fields, String messagePart) {
    assertFailure(
        "CREATE TABLE invalid (id INT, d DATE, a ARRAY<INT>) PARTITIONED BY (" + fields + ")",
        messagePart);
  }
}
