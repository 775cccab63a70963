package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Catalog;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A filter, which prunes files, selects the rows for which the same condition is true as a value.
 * Each column type meets each cast and function, under each of its partition transforms.
 */
class PruningDifferentialTest {
  private static final long SEED = Long.getLong("lineal.first_seed", 0);
  private static final List<String> OPERATORS = List.of("=", "<", "<=", ">", ">=", "<>", "<=>");
  private static final List<String> ZONES = List.of("UTC", "America/St_Johns", "Pacific/Apia");
  private static final List<String> CONVERSIONS =
      Stream.concat(
              Stream.of(
                      "TINYINT",
                      "INT",
                      "BIGINT",
                      "FLOAT",
                      "DOUBLE",
                      "DECIMAL(12,0)",
                      "DECIMAL(20,3)",
                      "STRING",
                      "BOOLEAN",
                      "DATE",
                      "TIMESTAMP",
                      "TIMESTAMP_NTZ")
                  .flatMap(
                      type ->
                          Stream.of("CAST(%s AS " + type + ")", "try_cast(%s AS " + type + ")")),
              Stream.of(
                  "%s",
                  "year(%s)",
                  "month(%s)",
                  "extract(YEAR FROM %s)",
                  "extract(DAY FROM %s)",
                  "to_date(%s)",
                  "date_trunc('hour', %s)",
                  "date_trunc('week', %s)",
                  "trunc(%s, 'MM')",
                  "date_format(%s, 'yyyy-MM-dd')",
                  "unix_seconds(%s)",
                  "substr(%s, 1, 2)",
                  "-%s"))
          .toList();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          timestamp_micros(1798750000000000 + n * 7000500000) | c; hours(c); days(c); months(c); years(c); bucket(7, c)
          timestamp_micros(n * 7000500000)                    | c; days(c)
          CAST(timestamp_micros(1798750000000000 + n * 7000500000) AS TIMESTAMP_NTZ) | c; hours(c); years(c)
          date_add(DATE '2027-01-01', int(n) * 9)             | c; months(c); years(c); bucket(7, c)
          int(n * 11)                                         | c; truncate(10, c); bucket(7, c)
          16777216 + n                                        | c; truncate(4, c)
          CAST(n * 0.35 AS DECIMAL(9,2))                      | c; truncate(50, c); bucket(7, c)
          double(n * 0.35)                                    | c
          float(n * 0.35)                                     | c
          string(n * 11)                                      | c; truncate(1, c); bucket(7, c)
          string(date_add(DATE '2027-01-01', int(n) * 9))     | c; truncate(7, c)
          """)
  void filtersAsTheValueDoes(String value, String transforms) throws IOException {
    Random random = new Random(SEED + value.hashCode());
    int checkedCount = 0;
    try (LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      for (String transform : transforms.split("; ", -1)) {
        warehouse.runJob(
            "CREATE OR REPLACE TABLE t PARTITIONED BY (%s) AS SELECT n, %s c FROM (SELECT nullif(id, 6) n FROM range(-6, 7))"
                .formatted(transform, value));
        Catalog catalog = PlanRunner.createCatalog(directory.resolve("warehouse"));
        for (String conversion : CONVERSIONS) {
          String operand = conversion.formatted("c");
          String outer = CONVERSIONS.get(random.nextInt(CONVERSIONS.size())).formatted(operand);
          for (String expression : List.of(operand, outer)) {
            checkedCount += checkFilter(catalog, expression, transform, random) ? 1 : 0;
          }
        }
      }
    }
    assertThat(checkedCount).isGreaterThan(20);
  }

  /** Returns false if {@code expression} is invalid for the column's type or values. */
  private boolean checkFilter(Catalog catalog, String expression, String transform, Random random) {
    String zone = ZONES.get(random.nextInt(ZONES.size()));
    List<List<Object>> values;
    try {
      values =
          runQuery(catalog, "SELECT string(%1$s), typeof(%1$s) FROM t".formatted(expression), zone);
    } catch (LinealException e) {
      assertThat(e.getCode()).as(expression).isNotEqualTo(ErrorCode.INTERNAL);
      return false;
    }
    List<String> literals =
        values.stream()
            .filter(row -> row.getFirst() != null)
            .map(row -> "CAST('%s' AS %s)".formatted(row.getFirst(), row.getLast()))
            .sorted()
            .toList();
    if (literals.isEmpty()) {
      return false;
    }
    String constants =
        random
            .ints(2, 0, literals.size())
            .mapToObj(literals::get)
            .collect(Collectors.joining(", "));
    for (String condition :
        List.of(
            "%s IN (%s)".formatted(expression, constants),
            "%s %s %s"
                .formatted(
                    expression,
                    OPERATORS.get(random.nextInt(OPERATORS.size())),
                    literals.get(random.nextInt(literals.size()))))) {
      assertThat(runQuery(catalog, "SELECT count(*) FROM t WHERE " + condition, zone))
          .as("%s, partitioned by %s, in %s", condition, transform, zone)
          .isEqualTo(runQuery(catalog, "SELECT count_if(%s) FROM t".formatted(condition), zone));
    }
    return true;
  }

  private List<List<Object>> runQuery(Catalog catalog, String sql, String zone) {
    return PlanRunner.runPlan(
        PlanRunner.planQuery(sql, catalog, Map.of("time_zone", zone)), directory);
  }
}
