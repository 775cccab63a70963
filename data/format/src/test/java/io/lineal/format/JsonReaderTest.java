package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableScan;
import io.lineal.core.text.TypeParser;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":1,\"name\":\"é😀\\n\",\"tags\":[1,2.5],\"geo\":{\"ok\":true}}\n{\"id\":2,\"name\":null,\"tags\":[],\"geo\":{}}\n",
        "\uFEFF { \"id\" : 1 , \"name\": \"\\u00e9\\ud83d\\ude00\\n\", \"tags\": [ 1e0, 25E-1 ], \"geo\": {\"ok\": true} }\r\n\r\n \n{\"geo\":{\"ok\":null},\"TAGS\":[],\"\\u0069d\":2}",
        "[{\"id\":1,\"name\":\"é😀\\n\",\"tags\":[1,2.5],\"geo\":{\"ok\":true}},\n{\"id\":2,\"tags\":[],\"geo\":{}}]",
        "{\n  \"id\": 1,\n  \"name\": \"é😀\\n\",\n  \"tags\": [\n1,\n2.5\n],\n  \"geo\": {\"ok\": true}\n}\n{\n\"id\": 2, \"tags\": [], \"geo\": {}\n}\n"
      })
  void readsEverySpellingOfOneTable(String text) {
    TableScan scan = planText(text, Map.of());

    assertThat(scan.schema())
        .isEqualTo(
            TypeParser.parseSchema(
                "id BIGINT, name STRING, tags ARRAY<DOUBLE>, geo STRUCT<ok: BOOLEAN>"));
    assertThat(readRows(scan, 30, 1))
        .containsExactly(
            createRow(1L, "é😀\n", List.of(1.0, 2.5), List.of(true)),
            createRow(2L, null, List.of(), createRow((Object) null)));
    assertThat(readRows(selectColumns(scan, 0, 0)))
        .containsExactly(createRow(1L, 1L), createRow(2L, 2L));
    assertThat(readRows(selectColumns(scan))).hasSize(2);
  }

  @Test
  void readsWhatDuckDbWrites() {
    String query =
        "SELECT range AS id, 'v' || chr(1 + (range % 300)::INT) AS text, [{'x': range / 4}, NULL] AS items FROM range(30000)";
    List<List<Object>> expected =
        readRows(
            planScan(writeWithDuckDb(directory.resolve("t.parquet"), query, "FORMAT parquet")));

    assertThat(
            readRows(
                planScan(writeWithDuckDb(directory.resolve("lines.json"), query, "FORMAT json")),
                7,
                2))
        .isEqualTo(expected);
    assertThat(
            readRows(
                planScan(
                    writeWithDuckDb(
                        directory.resolve("array.json"), query, "FORMAT json, ARRAY true")),
                7,
                2))
        .isEqualTo(expected);
  }

  @Test
  void keepsValuesOfMixedKindsAsText() {
    TableScan scan =
        planText(
            "{\"v\":1,\"n\":9223372036854775808}\n{\"v\":\"a\",\"n\":1}\n{\"v\":{\"b\": [true]}}\n",
            Map.of());

    assertThat(readRows(scan))
        .containsExactly(
            createRow("1", new BigDecimal("9223372036854775808")),
            createRow("a", BigDecimal.ONE),
            createRow("{\"b\": [true]}", null));
  }

  @Test
  void convertsToDeclaredTypes() {
    TableScan scan =
        planText(
            "{\"at\":\"2024-01-31T10:00:00+01:00\",\"price\":1.5,\"count\":\"7\",\"data\":\"AQI=\",\"other\":[{}]}",
            Map.of("schema", "at TIMESTAMP, price DECIMAL(4,2), count INT, data BINARY"));

    assertThat(readRows(scan))
        .containsExactly(
            createRow(
                Instant.parse("2024-01-31T09:00:00Z"),
                new BigDecimal("1.50"),
                7L,
                ByteBuffer.wrap(new byte[] {1, 2})));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {"id":1            | column 8  | the end of the line
      {"id":1,}          | column 9  | a key
      {"id":1} x         | column 10 | a JSON object
      {"id":"a}          | column 10 | a closing quote
      {"id":1,"s":"\\q"} | column 14 | escape
      {"id":1,"s":tru}   | column 13 | a JSON value
      {"id":1,"s":1.}    | column 15 | a digit
      {"id":1.5}         | column 7  | '1.5' in column 'id'
      {"id":[1]}         | column 7  | not a valid BIGINT
      {"id":true}        | column 7  | not a valid BIGINT
      {"id":1,"id":2}    | column 9  | twice
      """)
  void reportsFileLineAndColumnOfMalformedRow(String line, String column, String reason) {
    String text = "{\"id\":0}\n" + line + "\n{\"id\":2}\n";

    assertFailure(
        () -> readRows(planText(text, Map.of("schema", "id BIGINT"))),
        ErrorCode.CORRUPT_INPUT,
        "t.jsonl, line 2, " + column + ":",
        reason);
  }

  @Test
  void refusesTruncatedArrayAndExcessiveNesting() {
    assertFailure(
        () -> planText("[{\"id\":1},\n{\"id\":2}\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "ends before its array");
    assertFailure(
        () -> planText("{\"a\":" + "[".repeat(100_000) + "\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "100 levels");
  }

  @Test
  void failsOnKeyOutsideTheSampleOnlyIfAllColumnsAreRead() {
    String rows = "{\"a\":1,\"b\":2}\n".repeat(100);
    TableScan scan =
        planText(rows + "{\"a\":1,\"c\":2}\n" + rows.repeat(3), Map.of("sample_bytes", "90"));

    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "line 101", "'c'", "sample_bytes");
    assertThat(readRows(selectColumns(scan, 0))).hasSize(401);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "[%s]", "{\"inner\":%s}"})
  void failsOnNestedKeyOutsideTheSampleIfItsColumnIsRead(String nesting) {
    String row = "{\"id\":1,\"other\":2,\"props\":" + nesting + "}\n";
    String rows = row.formatted("{\"a\":1}").repeat(100);
    String text = rows + row.formatted("{\"a\":1,\"promo\":2}") + rows.repeat(3);
    TableScan scan = planText(text, Map.of("sample_bytes", "200"));

    assertFailure(
        () -> readRows(selectColumns(scan, 0, 2)), ErrorCode.CORRUPT_INPUT, "line 101", ".promo'");
    assertThat(readRows(selectColumns(scan, 0, 1))).hasSize(401);
  }

  private TableScan planText(String text, Map<String, String> options) {
    return planScan(options, writeText(directory.resolve("t.jsonl"), text));
  }

  @Test
  void readsObjectsAsDeclaredMaps() {
    Map<String, String> options = Map.of("schema", "m MAP<INT, STRING>");
    Path valid = writeText(directory.resolve("a.json"), "{\"m\": {\"1\": \"x\", \"2\": null}}\n");
    Path duplicate =
        writeText(directory.resolve("b.json"), "{\"m\": {\"1\": \"x\", \"1\": \"y\"}}\n");

    assertThat(readRows(planScan(options, valid)))
        .containsExactly(createRow(List.of(createRow(1L, "x"), createRow(2L, null))));
    assertFailure(
        () -> readRows(planScan(options, duplicate)), ErrorCode.CORRUPT_INPUT, "key '1' of 'm'");
  }

  @ParameterizedTest
  @CsvSource({
    "INT, 1, 01",
    "DOUBLE, 0.0, -0.0",
    "'DECIMAL(30, 1)', 1.51, 1.52",
    "TIMESTAMP, 2024-01-01T01:00:00+01:00, 2024-01-01T00:00:00Z"
  })
  void failsOnMapKeysThatConvertToOneValue(String type, String first, String second) {
    Map<String, String> options = Map.of("schema", "m MAP<%s, INT>".formatted(type));

    assertThat(
            readRows(
                planText(
                    "{\"m\":{\"%s\":1}}\n{\"m\":{\"%s\":2}}\n".formatted(first, second), options)))
        .hasSize(2);
    assertFailure(
        () -> readRows(planText("{\"m\":{\"%s\":1,\"%s\":2}}\n".formatted(first, second), options)),
        ErrorCode.CORRUPT_INPUT,
        "key '%s' of 'm' is a duplicate".formatted(second));
  }
}
