package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.lineal.core.table.Catalog;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs SQLite's {@code select} suites from their Maven artifact. Every query must give the recorded
 * result. Every 10th query runs by default, and all with {@code -Dlineal.query_step=1}.
 */
class SqlLogicTest {
  private static final int HASH_THRESHOLD = 8;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"select1", "select2", "select3", "select4", "select5"})
  void givesTheRecordedResults(String suite) throws IOException, SQLException {
    List<String> records = readRecords(suite);
    try (ReferenceDatabase loader = new ReferenceDatabase()) {
      for (String statement : selectRecords(records, "statement ok")) {
        loader.execute(statement.substring(statement.indexOf('\n')));
      }
      loader.exportTables(directory, 2);
    }
    Catalog catalog = PlanRunner.createCatalog(directory);
    List<String> queries = selectRecords(records, "query ");
    assertThat(queries).hasSizeGreaterThan(700);
    for (int i = 0; i < queries.size(); i += Integer.getInteger("lineal.query_step", 10)) {
      checkQuery(
          queries.get(i),
          catalog,
          i % 20 < 10
              ? Map.of()
              : Map.of(
                  "shuffle.partitions", "3", "scan.tasks", "2", "join.broadcast_threshold", "0"));
    }
  }

  private void checkQuery(String record, Catalog catalog, Map<String, String> settings) {
    String[] parts = record.split("\n----\n?", 2);
    String header = parts[0].lines().findFirst().orElseThrow();
    // The suites divide only integers, for which SQLite's / is Spark's DIV.
    String sql = parts[0].substring(header.length()).replace("/", " DIV ");

    List<List<Object>> rows =
        PlanRunner.runPlan(PlanRunner.planQuery(sql, catalog, settings), directory);

    Stream<List<String>> lines =
        rows.stream()
            .map(row -> row.stream().map(value -> Objects.toString(value, "NULL")).toList());
    if (header.contains("rowsort")) {
      lines = lines.sorted(Comparator.comparing(row -> String.join("\n", row)));
    }
    Stream<String> values = lines.flatMap(List::stream);
    assertThat(formatResult((header.contains("valuesort") ? values.sorted() : values).toList()))
        .as("%s", sql)
        .isEqualTo(parts[1].strip());
  }

  @SuppressWarnings("deprecation") // The suites record MD5 digests.
  private static String formatResult(List<String> values) {
    String text = String.join("\n", values);
    return values.size() <= HASH_THRESHOLD
        ? text
        : values.size()
            + " values hashing to "
            + Hashing.md5().hashString(text + "\n", StandardCharsets.UTF_8);
  }

  private static List<String> readRecords(String suite) throws IOException {
    try (InputStream input = SqlLogicTest.class.getResourceAsStream("/test/" + suite + ".test")) {
      return List.of(
          new String(input.readAllBytes(), StandardCharsets.UTF_8)
              .replace("\r", "")
              .split("\n\n+"));
    }
  }

  private static List<String> selectRecords(List<String> records, String prefix) {
    return records.stream().filter(record -> record.startsWith(prefix)).toList();
  }
}
