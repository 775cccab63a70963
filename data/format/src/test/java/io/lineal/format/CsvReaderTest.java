package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableScan;
import io.lineal.core.text.TypeParser;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvReaderTest {
  private static final String CLEAN =
      """
      id,name,amount,day
      1,"Smith, Zoë",1234.5,2024-01-31
      2,"say ""hi""\",,2024-02-03
      """;

  @TempDir Path directory;

  static Stream<String> listVariants() {
    return Stream.of(
        CLEAN,
        "\uFEFF" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.strip(),
        "\n" + CLEAN.replace("\n2,", "\n\n  \n2,") + "\n\n",
        "Sales report\n\n" + CLEAN,
        "Sales, January\nExported on 2024-03-01\n\n" + CLEAN,
        "Sales report,,,\n,,,\n" + CLEAN,
        "# generated\n" + CLEAN,
        CLEAN.replace("id,name,amount,day", "ID , Name,AMOUNT ,Day"),
        CLEAN.replace("\n", ",\n"),
        CLEAN.replace("\"\"hi\"\"", "\\\"hi\\\""),
        CLEAN.replace(",,", ",NULL,"),
        CLEAN.replace("1234.5", "\"1,234.5\""),
        CLEAN.replace("1234.5", "1.2345E3"),
        CLEAN.replace("2024-01-31", "31/01/2024").replace("2024-02-03", "03/02/2024"),
        CLEAN.replace("2024-01-31", "1/31/2024").replace("2024-02-03", "2/3/2024"),
        CLEAN.replace("2024-01-31", "31 JAN 2024").replace("2024-02-03", "3 Feb 2024"),
        "id;name;amount;day\n1;Smith, Zoë;1.234,5;31.01.2024\n2;say \"hi\";;03.02.2024\n",
        "sep=|\r\nid|name|amount|day\r\n1|Smith, Zoë|1234.5|2024/01/31\r\n2|say \"hi\"||2024/02/03\r\n",
        "id\tname\tamount\tday\n1\tSmith, Zoë\t1234.5\t2024-01-31\n2\tsay \"hi\"\t\t2024-02-03\n",
        "id, name, amount, day\n1, \"Smith, Zoë\", 1234.5, 2024-01-31\n2, \"say \"\"hi\"\"\", , 2024-02-03\n",
        "\"id\",\"name\",\"amount\",\"day\"\n\"1\",\"Smith, Zoë\",\"1234.5\",\"2024-01-31\"\n\"2\",\"say \"\"hi\"\"\",\"\",\"2024-02-03\"\n");
  }

  @ParameterizedTest
  @MethodSource("listVariants")
  void readsEverySpellingOfOneTable(String text) {
    TableScan scan = planText(text, Map.of());

    assertThat(scan.schema())
        .map(field -> field.name().toLowerCase(Locale.ROOT) + " " + field.type())
        .containsExactly("id BIGINT", "name STRING", "amount DOUBLE", "day DATE");
    List<List<Object>> expected =
        List.of(
            createRow(1L, "Smith, Zoë", 1234.5, LocalDate.of(2024, 1, 31)),
            createRow(2L, "say \"hi\"", null, LocalDate.of(2024, 2, 3)));
    assertThat(readRows(scan)).isEqualTo(expected);
    assertThat(readRows(scan, text.length() + 9, 1)).isEqualTo(expected);
  }

  @Test
  void infersOnlyTypesThatKeepTheText() {
    TableScan scan =
        planText(
            """
        zip,code,wide,flag,letter,time,mixed,empty,list
        01234,5f,99999999999999999999,TRUE,y,2024-01-31T10:00:00Z,1,,"1,2"
        99999,1d,1,false,n,2024-02-01,n/a,,"3,4,5"
        """,
            Map.of());

    assertThat(scan.schema())
        .isEqualTo(
            TypeParser.parseSchema(
                "zip STRING, code STRING, wide DECIMAL(38,0), flag BOOLEAN, letter STRING, time TIMESTAMP, mixed STRING, empty STRING, list STRING"));
  }

  @Test
  void distinguishesNullFromEmptyAndFromMarkersInStrings() {
    String text = "id,text\n1,\n2,\"\"\n3,NULL\n4,NA\n,\n";

    assertThat(readRows(planText(text, Map.of("skip_empty_rows", "true"))))
        .map(row -> row.get(1))
        .containsExactly(null, null, "NULL", "NA");
    assertThat(readRows(planText(text, Map.of("null_value", "NA", "skip_empty_rows", "false"))))
        .map(row -> row.get(1))
        .containsExactly(null, "", "NULL", null, null);
  }

  @Test
  void readsFileWithoutHeader() {
    assertThat(planText("1,a\n2,b\n", Map.of()).schema())
        .isEqualTo(TypeParser.parseSchema("_c0 BIGINT, _c1 STRING"));
    assertThat(readRows(planText("1|a|\n2|b|\n", Map.of("schema", "id INT, name STRING"))))
        .containsExactly(createRow(1L, "a"), createRow(2L, "b"));
    assertThat(readRows(planText("a,b\nc,d\n", Map.of("header", "false")))).hasSize(2);
  }

  @Test
  void matchesDeclaredColumnsByNameOrPosition() {
    Map<String, String> options = Map.of("schema", "price DECIMAL(5,2), id INT");
    List<Object> expected = createRow(new BigDecimal("2.50"), 1L);

    assertThat(readRows(planText("ID,other,Price\n1,x,2.5\n", options))).containsExactly(expected);
    String renamed = "Unit price,Key\n2.5,1\n";
    Map<String, String> withHeader = Map.of("schema", options.get("schema"), "header", "true");
    assertFailure(() -> planText(renamed, options), ErrorCode.CORRUPT_INPUT, "header=true");
    assertThat(readRows(planText(renamed, withHeader))).containsExactly(expected);
    assertThat(readRows(planText("id,cost\n1,2.5\n", withHeader)))
        .containsExactly(createRow(null, 1L));
    assertFailure(
        () -> planText("cost,id\n2.5,1\n", withHeader),
        ErrorCode.CORRUPT_INPUT,
        "neither by name nor by position");
  }

  @Test
  void matchesEachFileByItsOwnHeader() {
    TableScan scan =
        planScan(
            Map.of("header", "true"),
            writeText(directory.resolve("a.csv"), "id,name\n1,a\n"),
            writeText(directory.resolve("b.csv"), ""),
            writeText(directory.resolve("c.csv"), "NAME,size,id\nb,7,2.5\n"),
            writeText(directory.resolve("d.csv"), "id,name\n"));

    assertThat(readRows(scan, 5, 2))
        .containsExactly(createRow(1.0, "a", null), createRow(2.5, "b", 7L));
  }

  @Test
  void appliesTimeZoneAndPatterns() {
    TableScan scan =
        planText(
            "a,b,c\n2024-07-01 12:00:00,7/1/2024 1:05 PM,01/Jul/2024:12:00:00 +0000\n",
            Map.of("time_zone", "Europe/Paris", "date_format", "M/d/yyyy"));

    assertThat(readRows(scan))
        .containsExactly(
            createRow(
                Instant.parse("2024-07-01T10:00:00Z"),
                Instant.parse("2024-07-01T11:05:00Z"),
                Instant.parse("2024-07-01T12:00:00Z")));
  }

  @Test
  void refusesAmbiguousText() {
    assertFailure(
        () -> planText("id,day\n1,01/02/2024\n", Map.of()),
        ErrorCode.INVALID_ARGUMENT,
        "'day'",
        "01/02/2024",
        "date_format");
    assertFailure(
        () -> planText("id;price\n1;1,234\n", Map.of()),
        ErrorCode.INVALID_ARGUMENT,
        "'price'",
        "decimal_separator");
    assertFailure(
        () -> planText("country,2023,2024\nFR,1,2\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "header=true");
    assertFailure(
        () -> planText("city,n\nRome,1\nOslo,2\nTotal,3\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "row of totals");
    assertFailure(() -> planText("id,ID\n1,2\n", Map.of()), ErrorCode.CORRUPT_INPUT, "twice");
    assertFailure(
        () -> planText("tags\na|b\nc|d\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "line 2",
        "delimiter");
  }

  @Test
  void reportsFileLineAndColumnOfMalformedRow() {
    assertFailure(
        () -> planText("a,b\r\n1,\"x\r\ny\"\r\n2,é,extra\r\n3,z\r\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "t.csv, line 4, column 5",
        "3 fields");
    assertFailure(
        () -> planText("a,b\n1,x;y\n2,x;y,z\n3,x;y\n4;y\n5,x;y\n", Map.of("header", "true")),
        ErrorCode.CORRUPT_INPUT,
        "line 3",
        "separated by ','");
    assertFailure(
        () -> planText("a,b\n1,2\n3\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "line 3, column 2",
        "1 fields");
    assertFailure(
        () -> planText("a,b\n1,2\n3,\"x\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "line 3, column 3",
        "never closed");
    assertFailure(
        () -> planText("a,b\n1,2\n3,\"x\"y\n", Map.of()),
        ErrorCode.CORRUPT_INPUT,
        "line 3, column 6",
        "closing quote");
    assertFailure(
        () -> readRows(planText("a,b\n1,2\n3,4x\n", Map.of("schema", "a INT, b INT"))),
        ErrorCode.CORRUPT_INPUT,
        "line 3, column 3",
        "'4x' in column 'b'",
        "INT");
  }

  @ParameterizedTest
  @CsvSource({"1,1.5", "2024-01-31,2024-01-31 10:00:00", "99999999999999999999,0.5", "true,maybe"})
  void failsOnValueOutsideTheSampleThatDoesNotFit(String usual, String odd) {
    String rows = ("x," + usual + "\n").repeat(1000);
    TableScan scan =
        planText(
            "a,b\n" + rows + "x," + odd + "\n" + rows.repeat(3),
            Map.of("sample_bytes", "300", "header", "true"));

    assertFailure(
        () -> readRows(scan, 9, 1),
        ErrorCode.CORRUPT_INPUT,
        "line 1002, column 3",
        odd,
        "inferred from a sample");
  }

  @Test
  void failsOnColumnOutsideTheSampleOnlyIfAllColumnsAreRead() {
    TableScan scan =
        planScan(
            Map.of("sample_files", "1", "header", "true"),
            writeText(directory.resolve("a.csv"), "a,b\n1,2\n"),
            writeText(directory.resolve("b.csv"), "a,b,c\n3,4,5\n"));

    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "b.csv", "column 'c'");
    assertThat(readRows(selectColumns(scan, 1))).containsExactly(createRow(2L), createRow(4L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "windows-1252"})
  void needsOptionForAnotherEncoding(String encoding) {
    Path file = writeBytes(directory.resolve("t.csv"), CLEAN.getBytes(Charset.forName(encoding)));

    assertFailure(() -> planScan(file), ErrorCode.CORRUPT_INPUT, "not valid UTF-8", "encoding");
    assertThat(readRows(planScan(Map.of("encoding", encoding), file), 3, 1))
        .map(row -> row.get(1))
        .containsExactly("Smith, Zoë", "say \"hi\"");
  }

  @Test
  void refusesInvalidOptions() {
    assertFailure(
        () -> planText(CLEAN, Map.of("sep", ";")),
        ErrorCode.INVALID_ARGUMENT,
        "'sep'",
        "delimiter");
    assertFailure(
        () -> planText(CLEAN, Map.of("delimiter", "::")),
        ErrorCode.INVALID_ARGUMENT,
        "'::'",
        "one ASCII character");
    assertFailure(
        () -> planText(CLEAN, Map.of("header", "1")), ErrorCode.INVALID_ARGUMENT, "true or false");
    assertFailure(() -> planText("", Map.of()), ErrorCode.INVALID_ARGUMENT, "t.csv", "schema");
  }

  private TableScan planText(String text, Map<String, String> options) {
    return planScan(options, writeText(directory.resolve("t.csv"), text));
  }
}
