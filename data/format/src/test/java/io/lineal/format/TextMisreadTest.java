package io.lineal.format;

import static io.lineal.format.TestFiles.assertFailure;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.selectColumns;
import static io.lineal.format.TestFiles.writeBytes;
import static io.lineal.format.TestFiles.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableScan;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that has a plausible but wrong reading must give the right value or an error. */
class TextMisreadTest {
  private static final String LONG_INTEGER = "1234567890".repeat(4);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "+4915112345678,+14155550100",
    "1.5,9007199254740993",
    "1,1234567890123456789012345678901234567890",
    "12e45,123e4567",
    "1,' 007'"
  })
  void infersStringForTextThatANumberWouldChange(String first, String second) {
    assertThat(readRows(planCsv("a,b\nx,%s\nx,%s\n".formatted(first, second), Map.of())))
        .containsExactly(createRow("x", first), createRow("x", second));
  }

  @Test
  void infersNumbersForSignsAndRoundDoubles() {
    assertThat(readRows(planCsv("a,b\n+5,0.5\n-3,100000000000000000000000\n", Map.of())))
        .containsExactly(createRow(5L, 0.5), createRow(-3L, 1e23));
  }

  @ParameterizedTest
  @CsvSource({"75001,01234", "1,+4915112345678", "1.5,30d", "1.5,9007199254740993", "1.5,1e999"})
  void failsOnValueOutsideTheSampleThatTheTypeWouldChange(String usual, String odd) {
    TableScan scan = planOutsideSample(usual, odd, Map.of());

    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "line 1002", odd);
  }

  @ParameterizedTest
  @CsvSource({
    "DOUBLE,5f",
    "DOUBLE,0x1p3",
    "DOUBLE,1e309",
    "FLOAT,1e39",
    "DATE,2024-1-1 5",
    "TIMESTAMP_NTZ,2024-01-31T10:00:00Z",
    "TIMESTAMP_NTZ,2024-01-31 10:00:00-05:00",
    "TIMESTAMP_NTZ,31/01/2024 10:00:00+01:00"
  })
  void failsOnValueThatADeclaredTypeWouldChange(String type, String value) {
    TableScan scan = planCsv("a,b\n1," + value + "\n", Map.of("schema", "a INT, b " + type));

    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, value, type);
  }

  @Test
  void failsOnDateWhoseFieldOrderTheSampleDidNotShow() {
    assertFailure(
        () -> planOutsideSample("01/01/2024", "01/02/2024", Map.of()),
        ErrorCode.INVALID_ARGUMENT,
        "date_format");
    assertThat(
            readRows(
                planOutsideSample("01/01/2024", "01/02/2024", Map.of("date_format", "M/d/yyyy"))))
        .contains(createRow("x", LocalDate.of(2024, 1, 2)));
  }

  @Test
  void failsOnAmbiguousNumberInADeclaredColumn() {
    assertFailure(
        () -> planCsv("a;b\nx;1.234\n", Map.of("schema", "a STRING, b DOUBLE")),
        ErrorCode.INVALID_ARGUMENT,
        "'1.234'",
        "decimal_separator");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a\tb\nx\t1,234\n",
        "a|b\nx|1,234\nx|980\n",
        "a\tb\nx\t1.234\nx\t980\n",
        "a\tb\nx\t1.234\n",
        "a,b\nx,\"1,234\"\n",
        "a;b\nx;1.234\nx;980\n",
        "a;b\n01067;1,234\n",
        "a;b;c\n1.000,2;1.234;0.5\n"
      })
  void failsOnNumberWhoseSeparatorNoValueSettles(String text) {
    assertFailure(
        () -> planCsv(text, Map.of()), ErrorCode.INVALID_ARGUMENT, "'b'", "decimal_separator");
    for (String separator : List.of(".", ",")) {
      Object expected = text.contains("1" + separator + "234") ? (Object) 1.234 : (Object) 1234L;
      assertThat(readRows(planCsv(text, Map.of("decimal_separator", separator))).getFirst().get(1))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1,234|0.5|1234", "1.234|1.234,5|1234", "1.234|0.125|1.234"})
  void takesTheSeparatorOfATabSeparatedColumnFromItsOtherValues(
      String first, String second, double expected) {
    TableScan scan = planCsv("a\tb\nx\t%s\nx\t%s\n".formatted(first, second), Map.of());

    assertThat(((Number) readRows(scan).getFirst().get(1)).doubleValue()).isEqualTo(expected);
  }

  @Test
  void readsPossibleListsAsNumbersOnlyInADeclaredColumn() {
    String text = "a\tb\nx\t1,234\nx\t2,5\n";

    assertFailure(() -> planCsv(text, Map.of()), ErrorCode.INVALID_ARGUMENT, "format.b=text");
    assertThat(readRows(planCsv(text, Map.of("format.b", "text"))))
        .containsExactly(createRow("x", "1,234"), createRow("x", "2,5"));
    assertThat(readRows(planCsv(text, Map.of("schema", "a STRING, b DOUBLE"))))
        .containsExactly(createRow("x", 1.234), createRow("x", 2.5));
  }

  @Test
  void failsOnNumberWhoseSeparatorTheSampleDidNotShow() {
    String text = "a;b\n" + "x;980\n".repeat(1000) + "x;%s\n" + "x;980\n".repeat(3000);
    Map<String, String> options = Map.of("schema", "a STRING, b DOUBLE", "sample_bytes", "300");
    TableScan scan = planCsv(text.formatted("1.234"), options);

    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "line 1002", "decimal_separator");
    assertThat(readRows(planCsv(text.formatted("0.125"), options))).contains(createRow("x", 0.125));
  }

  @Test
  void refusesToPreferCommasToAnotherDelimiterThatFitsAsWell() {
    String text = "a;1,5\nb;2,5\n";

    assertFailure(
        () -> planCsv(text, Map.of("schema", "name STRING, price DOUBLE")),
        ErrorCode.CORRUPT_INPUT,
        "option delimiter");
    assertThat(readRows(planCsv(text, Map.of("delimiter", ";", "decimal_separator", ","))))
        .containsExactly(createRow("a", 1.5), createRow("b", 2.5));
  }

  @Test
  void readsNanInTheFirstRowAsData() {
    assertThat(readRows(planCsv("a,NaN\nc,1\n", Map.of("schema", "kind STRING, n DOUBLE"))))
        .containsExactly(createRow("a", Double.NaN), createRow("c", 1.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"kind,b,1\nc,d,1\n", "a,,\nkind,name,n\n"})
  void failsOnFirstRowsThatMayBeData(String text) {
    String schema = "kind STRING, name STRING, n STRING";

    assertFailure(
        () -> planCsv(text, Map.of("schema", schema)), ErrorCode.CORRUPT_INPUT, "header=false");
    assertThat(readRows(planCsv(text, Map.of("schema", schema, "header", "false")))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"id,name|2,b", "2,b|id,name"})
  void failsOnFileOutsideTheSampleThatDiffersInHavingAHeader(String sampledRow, String otherRow) {
    TableScan scan =
        planScan(
            Map.of("schema", "id STRING, name STRING", "sample_files", "1"),
            writeText(directory.resolve("a.csv"), sampledRow + "\n1,a\n"),
            writeText(directory.resolve("b.csv"), otherRow + "\n3,c\n"));

    assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, "b.csv", "header");
  }

  @Test
  void failsOnHeaderWithinConcatenatedFiles() {
    assertFailure(
        () -> planCsv("id,name\n1,a\nid,name\n2,b\n", Map.of("header", "true")),
        ErrorCode.CORRUPT_INPUT,
        "repeats its header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"city,n", "\uFEFF\"city\",\"n\"", "City , N "})
  void failsOnRepeatedHeaderOutsideTheSample(String header) {
    assertRowIsRefused("Oslo,2\n" + header + "\nBern,3\n", "repeats its header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,2", "\"Grand total:\",2\r\n,\r\n\r\n", ",TOTAL\n"})
  void failsOnTotalsRowOutsideTheSample(String row) {
    assertRowIsRefused("Oslo,2\n" + row, "row of totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"city,weight\n,kg\n", "city,weight\n,-\n", "Details,Values\ncity,weight\n"})
  void failsOnSecondLineOfNamesOrUnits(String lines) {
    String text = lines + "Rome,1\nOslo,2\n";

    assertFailure(() -> planCsv(text, Map.of()), ErrorCode.CORRUPT_INPUT, "skip_rows");
    assertFailure(
        () -> planCsv(text, Map.of("header", "true")), ErrorCode.CORRUPT_INPUT, "names or units");
    assertThat(readRows(planCsv(text, Map.of("header", "true", "check_rows", "false")))).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Rome,n/a\nOslo,2\nBern,3\n", "1,x\n2,2\n3,3\n", "a,x\nb,2\nc,y\n"})
  void readsFirstRowWithTextAboveNumbersAsData(String rows) {
    assertThat(readRows(planCsv("key,value\n" + rows, Map.of("header", "true")))).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "city,n\nRome,n/a,\nOslo,2,\nBern,3,\n",
        "city,n\nRome,-\nOslo,2\nBern,3\n",
        "-\t10\t200\n1\t20\t300\n2\t30\t400\n",
        "1,NaN\n2,2\n3,3\n",
        "1,NA\n2,2\n3,3\n"
      })
  void keepsFirstRowWithoutANumberAsData(String text) {
    assertThat(readRows(planCsv(text, Map.of()))).hasSize(3);
  }

  @Test
  void failsOnTotalsRowBeforeMoreThanAWindowOfBlankRows() {
    String rows = "Oslo,2\nTotal,2\n" + ",\n".repeat(400_000);

    assertFailure(
        () -> readRows(planUnsampledFile(rows, Map.of())), ErrorCode.CORRUPT_INPUT, "line 3,");
    assertThat(readRows(planUnsampledFile(rows + "Bern,3\n", Map.of()))).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Oslo,2\nTotal,2\nBern,3\n", "city,2\nOslo,n\ncity,n1\n"})
  void readsDataThatResemblesTotalsOrTheHeaderAtEverySplit(String rows) {
    TableScan scan = planUnsampledFile(rows, Map.of());

    for (int taskCount = 1; taskCount < 50; taskCount++) {
      assertThat(readRows(scan, taskCount, 1)).hasSize(4);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Sales, January\n\na,b,c\n1,x ,2\n",
        "Sales,January\n\na, b, c\n1, \"x \", 2\n",
        "\na, b, c\n1, \"x \", 2\n"
      })
  void detectsSpacesAfterDelimitersInTheHeader(String text) {
    assertThat(readRows(planCsv(text, Map.of()))).containsExactly(createRow(1L, "x ", 2L));
  }

  @Test
  void failsOnUtf16WithoutByteOrderMark() {
    Path file =
        writeBytes(directory.resolve("t.csv"), "a,b\nx,y".getBytes(StandardCharsets.UTF_16BE));

    assertFailure(() -> planScan(file), ErrorCode.CORRUPT_INPUT, "option encoding");
  }

  @Test
  void keepsJsonIntegersThatADoubleWouldChange() {
    String text = "{\"a\":1.5,\"b\":1}\n{\"a\":9007199254740993,\"b\":" + LONG_INTEGER + "}\n";

    assertThat(readRows(planJson(text)))
        .containsExactly(createRow("1.5", "1"), createRow("9007199254740993", LONG_INTEGER));
  }

  @Test
  void failsOnJsonNumberWithLeadingZeros() {
    assertFailure(() -> planJson("{\"zip\":01234}\n"), ErrorCode.CORRUPT_INPUT, "leading zero");
  }

  @Test
  void readsUnpairedJsonSurrogateAsSparkDoes() {
    assertThat(readRows(planJson("{\"s\":\"a\\ud83d\\ud83d\\ude00\"}\n")))
        .containsExactly(createRow("a?😀"));
  }

  /** Expects a failure at the second of {@code rows}, for every split of their file. */
  private void assertRowIsRefused(String rows, String reason) {
    for (Map<String, String> options :
        List.of(Map.<String, String>of(), Map.of("schema", "city STRING, n INT"))) {
      TableScan scan = planUnsampledFile(rows, options);
      IntStream.range(1, 60)
          .forEach(
              taskCount ->
                  assertFailure(
                      () -> readRows(scan, taskCount, 1),
                      ErrorCode.CORRUPT_INPUT,
                      "b.csv, line 3,",
                      reason,
                      "check_rows=false"));
    }
    assertThat(readRows(planUnsampledFile(rows, Map.of("check_rows", "false"))))
        .hasSize(1 + (int) rows.lines().filter(line -> line.length() > 1).count());
  }

  /** Returns a scan of only the STRING column, so that no conversion fails on {@code rows}. */
  private TableScan planUnsampledFile(String rows, Map<String, String> options) {
    Map<String, String> allOptions = new HashMap<>(options);
    allOptions.put("sample_files", "1");
    allOptions.put("skip_empty_rows", "true");
    return selectColumns(
        planScan(
            allOptions,
            writeText(directory.resolve("a.csv"), "city,n\nRome,1\n"),
            writeText(directory.resolve("b.csv"), "city,n\n" + rows)),
        0);
  }

  private TableScan planOutsideSample(String usual, String odd, Map<String, String> options) {
    String rows = ("x," + usual + "\n").repeat(1000);
    Map<String, String> allOptions = new HashMap<>(options);
    allOptions.put("sample_bytes", "300");
    allOptions.put("header", "true");
    return planCsv("a,b\n" + rows + "x," + odd + "\n" + rows.repeat(3), allOptions);
  }

  private TableScan planCsv(String text, Map<String, String> options) {
    return planScan(options, writeText(directory.resolve("t.csv"), text));
  }

  private TableScan planJson(String text) {
    return planScan(writeText(directory.resolve("t.jsonl"), text));
  }
}
