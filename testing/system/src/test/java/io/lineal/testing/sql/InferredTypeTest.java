package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An inferred column has Spark's type, or the expressions that depend on its order are refused. The
 * expected types are those of Spark 4.3. In the arguments, {@code |} separates a column's values.
 */
class InferredTypeTest {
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
          9.5|10.25; double|10.25
          9|10.25|__HIVE_DEFAULT_PARTITION__; double|10.25
          1.0E-4|2.5; double|2.5
          NaN|1.5|Infinity; double|NaN
          007|10; int|10
          3000000000|5; bigint|3000000000
          9999999999999999999|5; decimal(19,0)|9999999999999999999
          9999999999999999999|3000000000; decimal(20,0)|9999999999999999999
          1.0E10|2.0E10; decimal(11,0)|20000000000
          1e5|7; decimal(10,0)|100000
          2026-11-01 23%3A00%3A00|2026-11-02; timestamp|2026-11-02 00:00:00
          2026-11-01 00%3A00%3A00.5|2026-11-01 00%3A00%3A00; timestamp|2026-11-01 00:00:00.5
          2026-11-01T00%3A00%3A00Z; string|2026-11-01T00:00:00Z
          2026-11|2026-12; string|2026-12
          true|false; string|true
          DE|FR|7; string|FR
          """)
  void partitionColumnHasSparksType(String values, String expected) throws IOException {
    writePartitions(values);

    assertThat(readValues("typeof(max(v)), string(max(v))", "")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"n\":1}", "{\"hour\":\"stored text\"}"})
  void timestampPartitionsCompareWithIsoText(String row) throws IOException {
    for (int hour = 0; hour < 24; hour++) {
      writeFile("hour=2026-11-01 %02d%%3A00%%3A00/a.json".formatted(hour), row);
    }
    String query =
        "SELECT count(*) n FROM t WHERE hour >= '2026-11-01T%s' AND hour < '2026-11-02T00:00:00+00:00'";

    assertThat(readRows(query.formatted("00:00:00+00:00"), "")).containsExactly("24");
    assertThat(readRows(query.formatted("05:00:00+02:00"), "")).containsExactly("21");
  }

  @ParameterizedTest
  @CsvSource({
    "1.5|3000000000, 3000000000",
    "9|10|NULL, NULL",
    "7d|30d, 30d",
    "2026-11-01|2026-11-02|unknown, unknown",
    "2026-11-01|2026-9-5, 2026-9-5",
    "2026-11-01 00%3A00%3A00|2026-11-01 00%3A00%3A01.123, 2026-11-01 00:00:01.123"
  })
  void orderOfMixedPartitionsNeedsAnOption(String values, String value) throws IOException {
    writePartitions(values);

    assertRefused("SELECT max(v) FROM t", "", "'" + value + "'", "partitions=string");
    assertThat(readValues("typeof(max(v))", "?partitions=string")).isEqualTo("string");
    assertThat(readValues("typeof(max(v))", "?schema=n INT, v STRING")).isEqualTo("string");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          9.5|120.25|30|null; DOUBLE; max(v), min(v), count(v); 120.25|9.5|3
          1|2|9|10|11; BIGINT; max(v), count(v); 11|5
          99999999999999999999|5; DECIMAL(20,0); min(v), count(v); 5|2
          true|false; BOOLEAN; count_if(v), count(v); 1|2
          [1,2]|[3]; ARRAY<INT>; sum(v[0]), count(v); 4|2
          {"s":"mail"}|{}|{"s":"ads"}; STRUCT<s: STRING>; min(v.s), count(v.s), count(v); ads|2|3
          {"a":9}|{"a":""}|{"a":10}; MAP<STRING, INT>; max(v['a']), count(v['a']), count(v); 10|2|3
          [{"a":9}]|[{"a":""}]|[{"a":10}]; ARRAY<STRUCT<a: INT>>; max(v[0].a), count(v[0].a); 10|2
          9007199254740993|1.5; DOUBLE; count(v); 2
          """)
  void emptyJsonStringIsNull(String values, String type, String selection, String expected)
      throws IOException {
    writeJson("a.json", values);
    writeJson("b.json", "\"\"");

    for (String options : List.of("", "?sample_files=1", "?schema=v " + type)) {
      assertThat(readValues(selection, options)).as(options).isEqualTo(expected);
    }
  }

  @Test
  void emptyJsonStringStaysInAColumnOfStrings() throws IOException {
    writeJson("a.json", "\"\"|\"2026-11-01\"");

    assertThat(readValues("count(v), max(v)", "")).isEqualTo("2|2026-11-01");
    assertThat(readValues("count(v), max(v)", "?schema=v DATE")).isEqualTo("1|2026-11-01");
  }

  @Test
  void numberOutsideASampleOfEmptyStringsIsAnError() throws IOException {
    writeJson("a.json", "\"\"");
    writeJson("b.json", "7|412");

    assertRefused("SELECT max(v) FROM t", "?sample_files=1", "b.json", "option schema");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          08|9|10; 08
          95|9007199254740993|1.5; 9007199254740993
          1234.50|19.99|−7.25; −7.25
          1234.50|19.99|(7.25); (7.25)
          1234.50|19.99|7.25-; 7.25-
          $1,234.50|$19.99; $1,234.50
          9.5|１２.5; １２.5
          1.234,5|19,9|n/a|-; n/a
          9|10|unknown|unknown|unknown; unknown
          31/01/2024|1/2/2024|tbd; tbd
          2024-01-31|2024-02-01|3 Feb 2024; 3 Feb 2024
          2024-01-31 10:00:00|never; never
          """)
  void orderOfMixedCsvValuesNeedsAnOption(String values, String value) throws IOException {
    writeCsv("a.csv", values);

    assertRefused("SELECT max(v) FROM t", "", "value '" + value + "'", "format.v=text");
    assertThat(readValues("typeof(max(v))", "?format.v=text")).isEqualTo("string");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t WHERE v > '5'",
        "SELECT id FROM t WHERE v NOT BETWEEN '1' AND '5'",
        "SELECT 1 FROM t a JOIN t b ON a.v <= b.v",
        "SELECT 1 FROM t WHERE (id, v) < (1, '5')",
        "SELECT 1 FROM t a WHERE EXISTS (SELECT 1 FROM range(3) WHERE string(id) < a.v)",
        "SELECT min(nullif(trim(v), 'n/a')) FROM t",
        "SELECT max_by(id, v) FROM t",
        "SELECT greatest(v, '5') FROM t",
        "SELECT id FROM t ORDER BY v LIMIT 1",
        "SELECT id FROM t SORT BY v",
        "SELECT v FROM t GROUP BY ROLLUP (v) ORDER BY 1",
        "SELECT row_number() OVER (ORDER BY v) FROM t",
        "SELECT max(v) OVER (PARTITION BY id) FROM t",
        "SELECT lag(v) OVER (ORDER BY id) > '5' FROM t",
        "SELECT sort_array(collect_list(v)) FROM t",
        "SELECT array_sort(collect_list(struct(v, id))) FROM t",
        "SELECT array_max(transform(array(v), x -> upper(x))) FROM t",
        "SELECT filter(array(v), x -> x > '5') FROM t",
        "SELECT max(map('k', v)['k']) FROM t",
        "SELECT max(value) FROM (SELECT explode(map(id, v)) FROM t)",
        "SELECT listagg(string(id)) WITHIN GROUP (ORDER BY v) FROM t",
        "SELECT max(v), max(input_file_name()) FROM t",
        "SELECT (SELECT first(v) FROM t) > '5'",
        "SELECT max(w) FROM (SELECT '1' w UNION SELECT v FROM t)",
        "SELECT max(v) FROM t FULL JOIN (SELECT '1' v) USING (v)",
        "WITH c(w) AS (SELECT v FROM t) SELECT max(a.w) FROM c a, c b",
        "CREATE TEMP VIEW w AS SELECT struct(id, v AS x) s FROM t; SELECT max(s.x) FROM w",
        "CREATE TABLE refused_copy AS SELECT v FROM t; SELECT max(v) FROM refused_copy"
      })
  void expressionThatDependsOnTheOrderIsRefused(String script) throws IOException {
    writeCsv("a.csv", "9|10|n/a");

    assertRefused(script, "", "Column 'v' of table 't'", "'n/a'", "null_value");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          max(try_cast(v AS INT)); 10
          count(DISTINCT v), count_if(v = 'n/a'), count_if(v IN ('9', '10')); 3|1|2
          max_by(v, length(v)); n/a
          max(struct(v, string(id) AS s).s); 1
          min(lpad(v, 3, '0')); 009
          array_sort(collect_list(v), (a, b) -> length(a) - length(b)); [9, 10, n/a]
          max((SELECT v FROM t WHERE v = '9') = v); true
          """)
  void expressionThatIgnoresTheOrderIsAccepted(String selection, String expected)
      throws IOException {
    writeCsv("a.csv", "9|10|n/a");

    assertThat(readValues(selection, "")).isEqualTo(expected);
    assertThat(readValues("max(v)", "?null_value=n/a")).isEqualTo("10");
  }

  @ParameterizedTest
  @CsvSource({
    "Rome|Oslo|7, Rome",
    "10.0.0.1|192.168.100.200, 192.168.100.200",
    "1.2.3|1.10.0, 1.2.3",
    "2026-09|2026-10, 2026-10"
  })
  void textColumnHasTextOrder(String values, String expected) throws IOException {
    writeCsv("a.csv", values);

    assertThat(readValues("max(greatest(v, ''))", "")).isEqualTo(expected);
  }

  @Test
  void codesOfOneWidthAreOrderedIfAllAreSampled() throws IOException {
    writeCsv("a.csv", "01234|90210");
    writeCsv("b.csv", "10001");

    assertThat(readValues("min(v), count_if(v < '20000')", "")).isEqualTo("01234|2");
    assertRefused("SELECT v < '5000' FROM t", "", "'01234'");
    assertRefused("SELECT max(coalesce(v, '999')) FROM t", "", "'01234'");
    assertRefused("SELECT v FROM t UNION SELECT '999' ORDER BY 1", "", "'01234'");
    assertRefused("SELECT min(v) FROM t", "?sample_files=1", "'01234'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"n/a\"", "\"11\"", "false", "9007199254740993"})
  void orderOfAMixedJsonFieldNeedsAnOption(String value) throws IOException {
    writeJson("a.json", "[{\"a\":9.5,\"s\":\"x\"}]|[{\"a\":10}]|[{\"a\":%s}]".formatted(value));

    for (String query :
        List.of(
            "SELECT max(v[0].a) FROM t",
            "SELECT array_max(v.a) FROM t",
            "SELECT v FROM t ORDER BY v",
            "SELECT exists(v, e -> e.a > '5') FROM t",
            "SELECT max(a) FROM (SELECT inline(v) FROM t)")) {
      assertRefused(query, "", "'" + value.replace("\"", "") + "'", "format.v.element.a=text");
    }
    assertThat(readValues("max(v[0].s), max(array_max(transform(v, e -> e.s)))", ""))
        .isEqualTo("x|x");
    assertThat(readValues("min(v[0].a)", "?format.v.element.a=text")).isEqualTo("10");
  }

  @Test
  void declaredSpellingSelectsAmongJsonKeysThatDifferInCase() throws IOException {
    writeJson("a.json", "{\"id\":1,\"Id\":8}|{\"Id\":8,\"id\":2}|{\"ID\":4}|{}");

    assertThat(readValues("sum(v.id), count(*)", "?schema=v STRUCT<id: INT>")).isEqualTo("7|4");
    assertRefused("SELECT v.id FROM t", "", "twice", "option schema");
    assertRefused("SELECT v.id FROM t", "?schema=v STRUCT<iD: INT>", "twice");
  }

  @ParameterizedTest
  @CsvSource({"a.snappy.orc, ORCx, ORC", "000000_0, ORCx, ORC"})
  void unsupportedFormatIsNamed(String fileName, String content, String format) throws IOException {
    writeFile(fileName, content);

    assertRefused("TABLE t", "", "unsupported format " + format);
  }

  private void assertRefused(String script, String options, String... messageParts) {
    assertThatThrownBy(
            () -> warehouse.runJob(script, Map.of("t", tableDirectory + options)), script)
        .hasMessageContainingAll(messageParts);
  }

  private String readValues(String selection, String options) {
    return readRows("SELECT %s FROM t".formatted(selection), options).getFirst();
  }

  private List<String> readRows(String query, String options) {
    return warehouse.readRows(query, Map.of("t", tableDirectory + options));
  }

  private void writePartitions(String values) throws IOException {
    for (String value : values.split("\\|", -1)) {
      writeFile("v=" + value + "/a.json", "{\"n\":1}");
    }
  }

  private void writeJson(String fileName, String values) throws IOException {
    writeFile(fileName, formatLines("{\"v\":%s}\n", values));
  }

  private void writeCsv(String fileName, String values) throws IOException {
    writeFile(fileName, "id,v\n" + formatLines("1,\"%s\"\n", values));
  }

  private static String formatLines(String template, String values) {
    return Stream.of(values.split("\\|", -1))
        .map(template::formatted)
        .collect(Collectors.joining());
  }

  private void writeFile(String relativePath, String text) throws IOException {
    Path path = tableDirectory.resolve(relativePath);
    Files.createDirectories(path.getParent());
    Files.writeString(path, text);
  }
}
