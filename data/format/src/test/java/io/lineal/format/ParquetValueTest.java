package io.lineal.format;

import static io.lineal.format.ParquetFooters.*;
import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the values of columns whose meaning depends on the footer or on the table's type. */
class ParquetValueTest {
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "org.apache.spark.legacyDateTime=, 0000-12-30, 0001-01-01",
    "org.apache.spark.legacyDateTime=, 1582-10-14, 1582-10-04",
    "org.apache.spark.legacyDateTime=, 1582-10-15, 1582-10-15",
    "org.apache.spark.legacyDateTime=, 1000-03-06, 1000-03-01",
    "org.apache.spark.version=2.4.8, 0000-12-30, 0001-01-01",
    "writer.date.proleptic=false, 0000-12-30, 0001-01-01",
    "org.apache.spark.version=3.0.0, 0000-12-30, 0000-12-30",
    "org.apache.spark.legacyINT96=, 0000-12-30, 0000-12-30"
  })
  void rebasesLegacyDates(String properties, LocalDate stored, LocalDate expected) {
    Path file = writeColumn(directory, DataType.DATE, List.of(stored), setProperties(properties));

    assertThat(readPrunedValues(file, "=", expected)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "UTC, 0000-12-30T00:00:00.000001Z, 0001-01-01T00:00:00.000001Z",
    "America/Los_Angeles, 0000-12-30T08:00:00Z, 0001-01-01T07:52:58Z",
    "America/Los_Angeles, 1850-01-01T08:00:00Z, 1850-01-01T07:52:58Z",
    "Asia/Manila, 1800-01-01T00:00:00Z, 1800-01-01T23:56:00Z",
    "Asia/Manila, 1899-07-01T00:00:00Z, 1899-07-01T00:00:00Z",
    "Asia/Almaty, 1582-10-14T18:30:00Z, 1582-10-14T19:22:12Z",
    "America/Yellowknife, 1000-03-05T08:00:00Z, 1000-02-28T01:00:00Z",
    "GMT+8:00, 0000-12-30T00:00:00Z, 0001-01-01T00:00:00Z",
    "-3:0, 0000-12-30T03:00:00Z, 0001-01-01T03:00:00Z",
    "CET, 1895-01-01T00:00:00Z, 1895-01-01T00:00:00Z",
    "America/Los_Angeles, 1950-01-01T08:00:00Z, 1950-01-01T08:00:00Z"
  })
  void rebasesLegacyTimestampsInTheWritersZone(String zone, Instant stored, Instant expected) {
    Consumer<FileMetaData> legacyInt64 =
        setProperties("org.apache.spark.legacyDateTime=;org.apache.spark.timeZone=" + zone);
    Path int64 = writeColumn(directory, DataType.TIMESTAMP, List.of(stored), legacyInt64);
    long storedMicros = stored.getEpochSecond() * 1_000_000 + stored.getNano() / 1000;
    Path int96 =
        rewriteFooter(
            writeInt96(storedMicros),
            setProperties("org.apache.spark.legacyINT96=;org.apache.spark.timeZone=" + zone));

    assertThat(readPrunedValues(int64, "=", expected)).containsExactly(expected);
    assertThat(readValues(planScan(int96))).containsExactly(expected);
    assertThat(readValues(planScan(rewriteFooter(int96, legacyInt64)))).containsExactly(stored);
  }

  @Test
  void readsInt96ThatOverflowedInSpark() {
    assertThat(readValues(planScan(writeInt96(9_089_380_393_200_000_000L))))
        .containsExactly(Instant.parse("+290000-12-30T23:00:00Z"));
  }

  @Test
  void readsTimestampsOfTwelveBytes() {
    byte[] beforeEpoch =
        ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN).putLong(-1000).putInt(-1).array();
    LogicalType type =
        LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.NANOS(new NanoSeconds())));
    Path file = writeFixedBytes(beforeEpoch, element -> element.setLogicalType(type));
    Instant expected = Instant.parse("1969-12-31T23:59:59.999999Z");

    assertThat(readPrunedValues(file, "=", expected)).containsExactly(expected);
  }

  @Test
  void truncatesNanosecondsOnlyOnRequest() {
    Path file =
        writeWithDuckDb(
            directory.resolve("a.parquet"),
            "SELECT '1969-12-31 23:59:59.999999999'::TIMESTAMP_NS c",
            "FORMAT parquet");
    LocalDateTime expected = LocalDateTime.of(1969, 12, 31, 23, 59, 59, 999_999_000);

    assertFailure(() -> readRows(planScan(file)), ErrorCode.CORRUPT_INPUT, "truncate_nanoseconds");
    assertThat(readValues(planScan(Map.of("truncate_nanoseconds", "true"), file)))
        .containsExactly(expected);
    assertFailure(
        () -> readRows(planScan(Map.of("schema", "c TIMESTAMP_NTZ"), file)),
        ErrorCode.CORRUPT_INPUT,
        "truncate_nanoseconds");
  }

  @Test
  void rebasesInTheTablesZoneIfTheFooterHasNone() {
    Path file =
        writeColumn(
            directory,
            DataType.TIMESTAMP,
            List.of(Instant.parse("1850-01-01T08:00:00Z")),
            setProperties("org.apache.spark.version=2.4.8"));

    assertThat(readValues(planScan(Map.of("time_zone", "America/Los_Angeles"), file)))
        .containsExactly(Instant.parse("1850-01-01T07:52:58Z"));
  }

  @Test
  void honoursTheIntervalsAndCollationsOfSparksSchema() {
    Path file =
        writeWithDuckDb(
            directory.resolve("a.parquet"),
            "SELECT 14 a, [{'x': 5::BIGINT}] b, 'A' c",
            """
            KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '{"type":"struct","fields":[
              {"name":"a","type":"interval month"},
              {"name":"b","type":{"type":"array","elementType":
                {"type":"struct","fields":[{"name":"x","type":"interval day"}]}}},
              {"name":"c","type":"string","metadata":{"__COLLATIONS":{"c":"spark.UTF8_LCASE"}}}]}'}""");
    TableScan scan = planScan(file);

    assertThat(scan.schema().getFirst().type()).isEqualTo(DataType.INTERVAL_YEAR_MONTH);
    assertThat(scan.schema().get(1).type().getElementType().children().getFirst().type())
        .isEqualTo(DataType.INTERVAL_DAY_TIME);
    assertThat(readRows(selectColumns(scan, 0, 1))).hasToString("[[14, [[5]]]]");
    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "'c'", "collation");
    assertThat(readValues(planScan(Map.of("schema", "c STRING"), file))).containsExactly("A");
  }

  @Test
  void readsZonelessTimestampsAsUtcInATimestampColumn() {
    Path zoneless =
        writeColumn(
            directory,
            DataType.TIMESTAMP_NTZ,
            List.of(LocalDateTime.of(2024, 1, 2, 3, 4)),
            _ -> {});
    Instant expected = Instant.parse("2024-01-02T03:04:00Z");

    assertThat(readValues(planScan(Map.of("schema", "c TIMESTAMP"), zoneless)))
        .containsExactly(expected);
    assertThat(readValues(planScan(zoneless, writeInt96(0))))
        .containsExactly(expected, Instant.EPOCH);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          9007199254740992::BIGINT      | DOUBLE       | 9.007199254740992E15 |
          9007199254740993::BIGINT      | DOUBLE       |                      | would be rounded
          9223372036854775807::BIGINT   | DOUBLE       |                      | would be rounded
          2147483647::UINTEGER          | INT          | 2147483647           |
          2147483648::UINTEGER          | INT          |                      | out of range
          9223372036854775807::UBIGINT  | BIGINT       | 9223372036854775807  |
          9223372036854775808::UBIGINT  | BIGINT       |                      | out of range
          -1.5::DECIMAL(38,20)          | DECIMAL(2,1) | -1.5                 |
          -1.55::DECIMAL(9,2)           | DECIMAL(2,1) |                      | would be rounded
          10::INTEGER                   | DECIMAL(2,1) |                      | out of range
          """)
  void convertsToADeclaredTypeExactlyOrFails(
      String value, String type, String expected, String expectedError) {
    Path file =
        writeWithDuckDb(
            directory.resolve("a.parquet"), "SELECT %s c".formatted(value), "FORMAT parquet");
    TableScan scan = planScan(Map.of("schema", "c " + type), file);

    if (expected != null) {
      assertThat(readValues(scan)).singleElement().hasToString(expected);
    } else {
      assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "'c'", type, expectedError);
    }
  }

  @Test
  void readsADecimalOf76DigitsAsADeclaredDecimal() {
    BigDecimal expected = new BigDecimal("-12345678901234567890.123456789");
    BigInteger unscaled = expected.setScale(38).unscaledValue();
    Path file =
        writeFixedBytes(
            unscaled.toByteArray(),
            element ->
                element.setConverted_type(ConvertedType.DECIMAL).setPrecision(76).setScale(38));

    assertThat(readValues(planScan(Map.of("schema", "c DECIMAL(38,9)"), file)))
        .containsExactly(expected);
    assertFailure(() -> readRows(planScan(file)), ErrorCode.CORRUPT_INPUT, "option schema");
  }

  @Test
  void readsANumberOfAnUnknownLogicalTypeOnlyIfDeclared() {
    Path file =
        setUnknownLogicalType(writeColumn(directory, DataType.BIGINT, List.of(7L), _ -> {}));

    assertFailure(() -> readRows(planScan(file)), ErrorCode.CORRUPT_INPUT, "unknown logical type");
    assertThat(readValues(planScan(Map.of("schema", "c BIGINT"), file))).containsExactly(7L);
  }

  @Test
  void neverPrunesBytesOfAnUnknownLogicalType() {
    Path file = writeColumn(directory, DataType.BINARY, List.of((Object) new byte[] {1}), _ -> {});
    Object otherValue = new byte[] {2};
    assertThat(readPrunedValues(file, "=", otherValue)).isEmpty();

    assertThat(readPrunedValues(setUnknownLogicalType(file), "=", otherValue)).hasSize(1);
  }

  @Test
  void aCorruptFileFailsOnlyItsScanIfTheSchemaIsDeclared() {
    Path valid = writeColumn(directory, DataType.BIGINT, List.of(7L), _ -> {});
    Path corrupt = writeText(directory.resolve("b.parquet"), "an interrupted upload");
    TableScan scan = planScan(Map.of("schema", "c BIGINT"), valid, corrupt);

    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "b.parquet");
    assertThat(
            readValues(createParquetScan(scan.schema(), Map.of(), List.of(pinFile(valid)), null)))
        .containsExactly(7L);
  }

  private static Consumer<FileMetaData> setProperties(String text) {
    List<KeyValue> entries =
        Arrays.stream(text.split(";", -1))
            .map(entry -> entry.split("=", -1))
            .map(entry -> new KeyValue(entry[0]).setValue(entry[1]))
            .toList();
    return footer -> footer.setKey_value_metadata(entries);
  }

  /** Changes the id of the union's field from 1, STRING, to 9, which the format does not use. */
  private static Path setUnknownLogicalType(Path file) {
    return rewriteFooter(
        file,
        footer -> {
          footer.getSchema().getLast().setLogicalType(LogicalType.STRING(new StringType()));
          footer.getSchema().getLast().unsetField_id();
        },
        bytes -> {
          // In Thrift's compact form: the name, the header of field 10, and that of the union's
          // field.
          String text = new String(bytes, StandardCharsets.ISO_8859_1);
          bytes[text.indexOf("cl\034") + 2] = (byte) 0x9c;
        });
  }

  /** Encodes as Spark does, in 64-bit arithmetic. */
  private Path writeInt96(long micros) {
    long julianMicros = micros + JULIAN_DAY_OF_EPOCH * MICROS_PER_DAY;
    byte[] value =
        ByteBuffer.allocate(12)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(julianMicros % MICROS_PER_DAY * 1000)
            .putInt((int) (julianMicros / MICROS_PER_DAY))
            .array();
    return writeFixedBytes(value, element -> element.setType(Type.INT96));
  }

  /**
   * Writes one FIXED_LEN_BYTE_ARRAY value. A plain page of UUIDs is just their bytes, so its first
   * bytes serve for any length up to 32.
   */
  private Path writeFixedBytes(byte[] value, Consumer<SchemaElement> annotate) {
    String hex = HexFormat.of().formatHex(Arrays.copyOf(value, 32));
    Path file =
        writeWithDuckDb(
            directory.resolve(hex + ".parquet"),
            "SELECT c::UUID c FROM (VALUES ('%s'), ('%s')) t(c)"
                .formatted(hex.substring(0, 32), hex.substring(32)),
            "DICTIONARY_SIZE_LIMIT 0");
    return rewriteFooter(
        file,
        footer -> {
          SchemaElement element = footer.getSchema().getLast().setType_length(value.length);
          element.unsetLogicalType();
          annotate.accept(element);
          footer.setNum_rows(1).getRow_groups().getFirst().setNum_rows(1);
          getFirstChunk(footer)
              .setNum_values(1)
              .getStatistics()
              .setMin_value(value)
              .setMax_value(value);
        });
  }
}
