package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.Uris;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table's properties, sort order and constraints apply to each write. */
class WritePropertiesTest {
  private static final String ROWS = "SELECT id, md5(string(id)) s FROM range(100000) ORDER BY id";

  @TempDir static Path directory;
  @AutoClose private static LinealWarehouse warehouse;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  private static void assertFailure(String sql, String messagePart) {
    assertThatThrownBy(() -> warehouse.runJob(sql)).hasMessageContaining(messagePart);
  }

  private static List<DataFile> createTable(String table, String properties, String query) {
    warehouse.runJob(
        "CREATE TABLE %s TBLPROPERTIES (%s) AS %s".formatted(table, properties, query));
    return warehouse.listFiles(table);
  }

  /** Returns DuckDB's single result of {@code query}, in which $F is the file. */
  private static String inspectFile(DataFile file, String query) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
        ResultSet result =
            connection
                .createStatement()
                .executeQuery(
                    query.replace(
                        "$F",
                        "'" + Uris.convertToPath(Uris.normalizeUri(file.location())) + "'"))) {
      result.next();
      return result.getString(1);
    }
  }

  @Test
  void appliesMetricsModes() {
    DataFile file =
        createTable(
                "modes",
                "write.metadata.metrics.column.a = 'none', 'write.metadata.metrics.column.b' 'counts', 'write.metadata.metrics.column.c' = 'truncate(2)', 'write.metadata.metrics.column.d' = 'full'",
                "SELECT s a, s b, s c, s d, s e FROM (SELECT repeat('é', 5000) s)")
            .getFirst();
    assertThat(file.valueCounts()).containsOnlyKeys(2, 3, 4, 5);
    assertThat(decodeBounds(file.lowerBounds()))
        .isEqualTo(Map.of(3, "éé", 4, "é".repeat(5000), 5, "é".repeat(16)));
    assertThat(decodeBounds(file.upperBounds()))
        .isEqualTo(Map.of(3, "éê", 4, "é".repeat(5000), 5, "é".repeat(15) + "ê"));
  }

  private static Map<Integer, String> decodeBounds(Map<Integer, ByteBuffer> bounds) {
    return bounds.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                bound -> StandardCharsets.UTF_8.decode(bound.getValue()).toString()));
  }

  @Test
  void onlyTheFirstHundredColumnsHaveMetricsByDefault() {
    String query =
        IntStream.range(0, 120)
            .mapToObj(i -> "1 c" + i)
            .collect(Collectors.joining(", ", "SELECT ", ""));
    assertThat(createTable("wide", "a = 1", query).getFirst().lowerBounds()).hasSize(100);
    assertThat(warehouse.readRows("SELECT count(c119), max(c119) FROM wide WHERE c118 = 1"))
        .containsExactly("1|1");
  }

  @ParameterizedTest
  @CsvSource({"snappy, SNAPPY", "GZIP, GZIP", "lz4, LZ4_RAW", "uncompressed, UNCOMPRESSED"})
  void appliesTheCodec(String codec, String expectedName) throws SQLException {
    DataFile file =
        createTable(codec, "'write.parquet.compression-codec' = '" + codec + "'", ROWS).getFirst();
    assertThat(
            inspectFile(file, "SELECT string_agg(DISTINCT compression) FROM parquet_metadata($F)"))
        .isEqualTo(expectedName);
    assertThat(inspectFile(file, "SELECT count(*) FROM $F WHERE s = md5(id::VARCHAR)"))
        .isEqualTo("100000");
  }

  @ParameterizedTest
  @CsvSource({"zstd, -100", "gzip, 0"})
  void appliesTheCompressionLevel(String codec, int lowLevel) {
    String properties =
        "'write.parquet.compression-codec' = '" + codec + "', 'write.parquet.compression-level' = ";
    String query =
        "SELECT concat(id, md5(string(pmod(hash(id), 300))), md5(string(id % 91))) s FROM range(9000)";
    assertThat(createTable(codec + 9, properties + 9, query).getFirst().fileSizeInBytes())
        .isLessThan(
            createTable(codec + 1, properties + "'" + lowLevel + "'", query)
                    .getFirst()
                    .fileSizeInBytes()
                / 2);
  }

  @Test
  void appliesFileAndRowGroupSizes() throws SQLException {
    List<DataFile> files =
        createTable(
            "sized",
            "'write.target-file-size-bytes' = 400000, 'write.parquet.row-group-size-bytes' = 100000",
            ROWS);
    assertThat(files.subList(0, files.size() - 1))
        .isNotEmpty()
        .allSatisfy(file -> assertThat(file.fileSizeInBytes()).isBetween(400_000L, 440_000L));
    assertThat(
            inspectFile(files.getFirst(), "SELECT num_row_groups FROM parquet_file_metadata($F)"))
        .isEqualTo("4");
  }

  @Test
  void resumesTheDictionaryAfterFilesOfDistinctStrings() throws SQLException {
    warehouse.runJob(
        "CREATE TABLE mixed PARTITIONED BY (truncate(10000, id)) AS SELECT id, md5(string(if(id < 10000, id, id % 3))) s FROM range(200000) ORDER BY id");
    DataFile last =
        Collections.max(
            warehouse.listFiles("mixed"),
            Comparator.comparing(file -> file.partition().get(0, Long.class)));
    assertThat(
            inspectFile(
                last, "SELECT encodings FROM parquet_metadata($F) WHERE path_in_schema = 's'"))
        .contains("RLE_DICTIONARY");
  }

  @Test
  void writesDeltaEncodingsOnRequest() throws SQLException {
    DataFile file =
        createTable("delta", "'lineal.parquet.delta-encodings' = TRUE", ROWS).getFirst();
    assertThat(inspectFile(file, "SELECT string_agg(encodings) FROM parquet_metadata($F)"))
        .contains("DELTA_BINARY_PACKED", "DELTA_LENGTH_BYTE_ARRAY");
    assertThat(inspectFile(file, "SELECT count(*) FROM $F WHERE s = md5(id::VARCHAR)"))
        .isEqualTo("100000");
  }

  @Test
  void sortsEachFileByTheSortOrder() throws SQLException {
    warehouse.runJob("CREATE TABLE ordered (id BIGINT, s STRING) PARTITIONED BY (bucket(2, id))");
    warehouse.changeMetadata(
        "ordered",
        table ->
            TableMetadata.buildFrom(table)
                .setDefaultSortOrder(
                    SortOrder.builderFor(table.schema())
                        .desc(
                            org.apache.iceberg.expressions.Expressions.truncate("s", 1),
                            NullOrder.NULLS_FIRST)
                        .asc("id")
                        .build()));
    for (String sql :
        List.of(
            "INSERT INTO ordered SELECT id, md5(string(nullif(id, 5))) FROM range(1500000)",
            "UPDATE ordered SET s = 'z' WHERE id < 100")) {
      warehouse.runJob(sql);
      assertThat(warehouse.listFiles("ordered")).isNotEmpty();
      for (DataFile file : warehouse.listFiles("ordered")) {
        assertThat(
                inspectFile(
                    file,
                    "SELECT bool_and(is_sorted) FROM (SELECT file_row_number + 1 = row_number() OVER (ORDER BY s[1] DESC NULLS FIRST, id) is_sorted FROM read_parquet($F, file_row_number = true))"))
            .isEqualTo("true");
      }
    }
  }

  @Test
  void reportsThePropertiesThatItCannotApply() {
    warehouse.runJob(
        "CREATE TABLE noticed (id INT) COMMENT 'Clicks' TBLPROPERTIES ('format-version' = '2', 'write.format.default' = 'ORC', 'write.parquet.bloom-filter-enabled.column.id' = true, 'write.delete.mode' = 'copy-on-write')");
    assertThat(warehouse.loadMetadata("noticed").properties())
        .containsEntry("comment", "Clicks")
        .doesNotContainKey("format-version");
    assertThat(
            warehouse
                .runJob("INSERT INTO noticed VALUES (1)")
                .outputs()
                .getFirst()
                .ignoredProperties())
        .containsExactly(
            "write.format.default=ORC", "write.parquet.bloom-filter-enabled.column.id=true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      format-version; 3; only version 2
      uuid; x; reserved
      encryption.key-id; k; encrypted
      write.parquet.compression-codec; zip; zstd, snappy
      write.parquet.compression-level; 23; to 22
      write.target-file-size-bytes; 128MB; an integer
      write.metadata.metrics.column.emial; none; names no column
      write.metadata.metrics.default; off; none, counts
      write.distribution-mode; random; none, hash or range
      """)
  void refusesAnInvalidProperty(String key, String value, String messagePart) {
    assertFailure(
        "CREATE TABLE invalid (email STRING) TBLPROPERTIES ('%s' = '%s')".formatted(key, value),
        messagePart);
  }

  @Test
  void enforcesNotNullWithoutMetrics() {
    warehouse.runJob(
        "CREATE TABLE required (id INT NOT NULL COMMENT 'key', s STRING) TBLPROPERTIES ('write.metadata.metrics.default' = 'none'); INSERT INTO required VALUES (1, NULL)");
    assertThat(warehouse.loadMetadata("required").schema().findField("id").isRequired()).isTrue();
    assertFailure("INSERT INTO required SELECT nullif(id, 1), 'a' FROM range(3)", "NOT NULL");
    assertFailure("UPDATE required SET id = length(s)", "NOT NULL");
    assertThat(warehouse.readRows("TABLE required")).containsExactly("1|null");
  }

  @Test
  void enforcesNotNullOnNestedFields() {
    warehouse.runJob("CREATE TABLE deep (s STRUCT<x: INT>, a ARRAY<INT>, m MAP<INT, INT>)");
    Type type = Types.IntegerType.get();
    Schema schema =
        new Schema(
            Types.NestedField.optional(
                1, "s", Types.StructType.of(Types.NestedField.required(4, "x", type))),
            Types.NestedField.optional(2, "a", Types.ListType.ofRequired(5, type)),
            Types.NestedField.optional(3, "m", Types.MapType.ofRequired(6, 7, type, type)));
    warehouse.changeMetadata(
        "deep", table -> TableMetadata.buildFrom(table).setCurrentSchema(schema, 7));
    warehouse.runJob(
        "INSERT INTO deep VALUES (NULL, NULL, NULL), (struct(1), array(2), map(3, 4))");
    assertFailure("INSERT INTO deep SELECT struct(NULL), NULL, NULL", "s.x");
    assertFailure("INSERT INTO deep SELECT NULL, array(1, NULL), NULL", "a.element");
    assertFailure("INSERT INTO deep SELECT NULL, NULL, map(1, NULL)", "m.value");
    assertThat(warehouse.readRows("SELECT s.x, a[0], m[3] FROM deep"))
        .containsExactly("1|2|4", "null|null|null");
  }
}
