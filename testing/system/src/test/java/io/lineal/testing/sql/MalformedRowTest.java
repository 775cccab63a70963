package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobStatus;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected rows are those of Spark 4.1 for a query that reads every column. */
class MalformedRowTest {
  private static final String JSON_SCHEMA =
      "schema=n INT, s STRUCT<x: INT, y: INT>, a ARRAY<INT>, _corrupt_record STRING";
  private static final String CSV_SCHEMA =
      "header=true&schema=n INT, s STRING, d DATE, _corrupt_record STRING";

  private static LinealWarehouse warehouse;

  @TempDir Path tableDirectory;

  @BeforeAll
  static void openWarehouse(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      {"n":2,"s":{"x":1;                  null|null|null|null
      {;                                  null|null|null|null
      17;                                 null|null|null|null
      {"n":2,"other":tru};                null|null|null|null
      {"n":"two","a":[1]};                null|null|null|[1]
      {"n":3000000000,"s":{"x":1}};       null|1|null|null
      {"s":{"x":"?","y":5},"n":2};        2|null|5|null
      {"n":2,"a":[1,"?"]};                2|null|null|null
      """)
  void malformedJsonLineKeepsTheValuesThatFit(String line, String values) throws IOException {
    writeFile("a.json", line + "\r\n\n{\"n\":1,\"a\":[7]}\n" + line);
    String query = "SELECT n, s.x, s.y, string(a), _corrupt_record FROM t";

    assertThat(readRows(query, "mode=PERMISSIVE&" + JSON_SCHEMA))
        .containsExactlyInAnyOrder(
            values + "|" + line, "1|null|null|[7]|null", values + "|" + line);
    assertThat(readRows(query, "mode=dropMalformed&" + JSON_SCHEMA))
        .containsExactly("1|null|null|[7]|null");
    assertThat(readRows("SELECT count(*) FROM t", "mode=DROPMALFORMED&" + JSON_SCHEMA))
        .containsExactly("1");
    assertThatThrownBy(() -> readRows(query, JSON_SCHEMA)).hasMessageContaining("Malformed input");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      2,b;                   2|b|null
      2;                     2|null|null
      2,b,2026-01-02,extra;  2|b|2026-01-02
      two,b,2026-01-02;      null|b|2026-01-02
      2,b,2026-0;            2|b|null
      2,"b,2026-01-02;       2|b,2026-01-02|null
      """)
  void malformedCsvLineKeepsTheValuesThatFit(String line, String values) throws IOException {
    writeFile("a.csv", "n,s,d\n" + line + "\r\n\n1,\"a,a\",2026-01-01\n" + line);
    String query = "SELECT n, s, string(d), _corrupt_record FROM t";

    assertThat(readRows(query, "mode=PERMISSIVE&" + CSV_SCHEMA))
        .containsExactlyInAnyOrder(
            values + "|" + line, "1|a,a|2026-01-01|null", values + "|" + line);
    assertThat(readRows("SELECT s FROM t", "mode=DROPMALFORMED&" + CSV_SCHEMA))
        .containsExactly("a,a");
    assertThatThrownBy(() -> readRows(query, "mode=FAILFAST&" + CSV_SCHEMA))
        .hasMessageContaining("Malformed input");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      csv;  header=false&schema=s STRING; %s;         a\uFFFDb
      json; schema=s STRING;              {"s":"%s"}; null
      text; schema=s STRING;              %s;         a\uFFFDb
      """)
  void invalidUtf8IsMalformed(String format, String options, String template, String value)
      throws IOException {
    String text = template.formatted("a\u00E9b") + "\n" + template.formatted("ok") + "\n";
    Files.writeString(tableDirectory.resolve("a.log"), text, StandardCharsets.ISO_8859_1);
    String definition = "format=" + format + "&" + options;

    assertThat(readRows("TABLE t", definition + "&mode=PERMISSIVE"))
        .containsExactlyInAnyOrder(value, "ok");
    assertThat(readRows("TABLE t", definition + "&mode=DROPMALFORMED")).containsExactly("ok");
    assertThatThrownBy(() -> readRows("TABLE t", definition))
        .hasMessageContaining("not valid UTF-8");
  }

  @Test
  void bareDelimitersAreNullsUnlessTheyAreTooFew() throws IOException {
    writeFile("a.csv", "n,s,d\n,,\n,\n");

    assertThat(readRows("SELECT n, _corrupt_record FROM t", "mode=PERMISSIVE&" + CSV_SCHEMA))
        .containsExactlyInAnyOrder("null|null", "null|,");
  }

  @Test
  void allRowsOfAMalformedLineAreMalformed() throws IOException {
    writeFile("a.json", "[{\"n\":1},{\"n\":true}]\n[{\"n\":2},{\"n\":3}]\n");

    assertThat(readRows("SELECT n FROM t", "mode=DROPMALFORMED&" + JSON_SCHEMA))
        .containsExactly("2", "3");
  }

  @Test
  void inferredSchemaIgnoresMalformedLinesButHidesNoTypeMismatch() throws IOException {
    writeFile("a.json", "{\"n\":\"cut\n{\"n\":1}\n");
    assertThat(readRows("SELECT *, typeof(n) FROM t", "mode=PERMISSIVE"))
        .containsExactlyInAnyOrder("{\"n\":\"cut|null|bigint", "null|1|bigint");

    writeFile("b.json", "{\"n\":1}\n".repeat(1000) + "{\"n\":1.5}\n");
    assertThatThrownBy(() -> readRows("TABLE t", "mode=DROPMALFORMED&sample_bytes=100&split=false"))
        .hasMessageContainingAll("1.5", "line 1001");
  }

  @Test
  void csvLayoutIsDetectedDespiteMalformedLines() throws IOException {
    writeFile("a.csv", "n;d\n1;2026-01-01\n2\n3;\"2026\n4;2026-01-04;x\n5;2026-01-05\n");

    assertThat(readRows("SELECT sum(n), typeof(max(d)) FROM t", "mode=DROPMALFORMED"))
        .containsExactly("6|date");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      SELECT count(*) FROM t;                                                        7
      SELECT n FROM t WHERE day = 2;                                                 2
      SELECT * FROM t a JOIN t b ON a.n = b.n + 1;                                   7
      SELECT n FROM t WHERE day = 1 UNION ALL SELECT n + 1 FROM t WHERE day = 4;     5
      SELECT n FROM t WHERE day < 4 UNION ALL SELECT max(n) FROM t WHERE day > 1;    7
      SELECT n FROM t ORDER BY n;                                                    7
      """)
  void eachMalformedRowCountsOnce(String query, long rowCount) throws IOException {
    for (int day : List.of(1, 2, 4)) {
      writeFile("day=" + day + "/a.json", "{\"n\":1}\n" + "{\"n\":\n".repeat(day));
    }
    String options = "mode=PERMISSIVE&schema=n INT&max_malformed_rows=";

    assertThat(runJob(query, options + rowCount).malformedRowCounts())
        .isEqualTo(Map.of("t", rowCount));
    assertThatThrownBy(() -> runJob(query, options + (rowCount - 1)))
        .hasMessageContaining("max_malformed_rows=" + (rowCount - 1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      schema=n TINYINT;        -١٢;                    -12
      schema=n BIGINT;         1２;                    12
      schema=n DECIMAL(10,2);  ١.٥;                    1.50
      schema=n INT;            ١.٥;
      schema=n INT;            𝟏;
      schema=n DOUBLE;         １２;
      infer_types=spark;       ١٢٣;                    123
      infer_types=spark;       ١١١١١١١١١١١١١١١١١١١١١١; 1111111111111111111111
      """)
  void integersAndDecimalsHaveDigitsOfAnyScript(String option, String text, String expected)
      throws IOException {
    writeFile("a.csv", text + "\n");

    assertThat(readRows("TABLE t", "conventions=spark&header=false&mode=DROPMALFORMED&" + option))
        .isEqualTo(expected == null ? List.of() : List.of(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "YWJj\\nZGVm, abcdef",
    "' YWJj\\r\\nZGVm\\r\\n', abcdef",
    "YQ==\\nYWI=YQ==, aaba",
    "YW\\nJj,",
    "YWJjZ,",
    "-_-_,"
  })
  void base64HasWhiteSpaceBetweenItsGroups(String text, String expected) throws IOException {
    writeFile("a.json", "{\"b\":\"" + text + "\"}");

    assertThat(readRows("SELECT string(b) FROM t", "mode=DROPMALFORMED&schema=b BINARY"))
        .isEqualTo(expected == null ? List.of() : List.of(expected));
  }

  @Test
  void exceededMaximumCommitsNothing() throws IOException {
    writeFile("a.json", "{\"n\":1}\n{\n");

    assertThatThrownBy(
            () ->
                runJob(
                    "CREATE TABLE rejected AS TABLE t", "mode=DROPMALFORMED&max_malformed_rows=0"))
        .hasMessageContaining("at least 1 malformed");
    assertThatThrownBy(() -> warehouse.readRows("TABLE rejected"))
        .hasMessageContaining("not exist");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      mode=lenient;                                       Invalid value 'lenient'
      max_malformed_rows=5;                               needs mode
      mode=PERMISSIVE&max_malformed_rows=-1;              Invalid value '-1'
      mode=PERMISSIVE&schema=n INT, _corrupt_record INT;  must be a STRING
      """)
  void invalidOptionIsRefused(String options, String message) throws IOException {
    writeFile("a.json", "{\"n\":1}");

    assertThatThrownBy(() -> runJob("TABLE t", options)).hasMessageContaining(message);
  }

  private JobStatus runJob(String script, String options) {
    return warehouse.runJob(script, Map.of("t", tableDirectory + "?" + options));
  }

  private List<String> readRows(String query, String options) {
    return warehouse.readRows(query, Map.of("t", tableDirectory + "?" + options));
  }

  private void writeFile(String relativePath, String text) throws IOException {
    Path path = tableDirectory.resolve(relativePath);
    Files.createDirectories(path.getParent());
    Files.writeString(path, text);
  }
}
