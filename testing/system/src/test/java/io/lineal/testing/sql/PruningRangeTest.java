package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.Settings;
import io.lineal.table.planning.WarehouseCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A filter on a function of a timestamp reads the files that have a matching row. */
class PruningRangeTest {
  @TempDir static Path directory;

  /** St. John's set its clocks back from 00:01 to 23:01 on 2006-10-29, so that a date recurs. */
  @BeforeAll
  static void writeOneFilePerHalfHour() throws IOException {
    for (String start : List.of("2006-10-27T00:00:00Z", "2006-12-29T00:00:00Z")) {
      for (int index = 0; index < 240; index++) {
        Instant time = Instant.parse(start).plusSeconds(1800L * index);
        Path partition = Files.createDirectories(directory.resolve("t/ts=" + time));
        Files.writeString(partition.resolve("a.jsonl"), "{\"id\": " + time.getEpochSecond() + "}");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "to_date(ts) = '2006-12-31'",
        "CAST(ts AS DATE) > DATE '2006-12-31'",
        "DATE '2006-12-31' > date(ts)",
        "to_date(ts) IN ('2006-12-30', '2007-01-01')",
        "to_date(ts) BETWEEN '2006-12-30' AND '2006-12-31'",
        "year(ts) = 2007",
        "extract(YEAR FROM ts) < 2007",
        "year(ts) >= 2007 OR to_date(ts) = '2006-12-30'",
        "date_trunc('DAY', ts) = '2006-12-31'",
        "date_trunc('hour', ts) > '2006-12-31 05:10:00'",
        "date_trunc('week', ts) <= '2006-12-31'",
        "date_trunc('quarter', ts) = '2007-01-01'",
        "trunc(ts, 'MM') = '2006-12-01'",
        "date_format(ts, 'yyyy-MM-dd') = '2006-12-31'",
        "CAST(ts AS TIMESTAMP_NTZ) < TIMESTAMP_NTZ '2006-12-31 05:00:00'"
      })
  void prunesExactly(String condition) {
    for (String zone : List.of("UTC", "America/St_Johns", "Asia/Kathmandu")) {
      JobPlan plan = planQuery("SELECT id FROM t WHERE " + condition, zone);

      assertThat(PlanScans.listScans(plan).getFirst().splits().fileCount())
          .isEqualTo(checkRows(condition, zone))
          .isBetween(1, 479);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "to_date(ts) = '2006-10-28'",
        "to_date(ts) >= '2006-10-29'",
        "date_trunc('hour', ts) = '2006-10-28 23:00:00'",
        "date_trunc('hour', ts) > '2006-10-28 23:00:00'",
        "date_trunc('day', ts) < '2006-10-29'",
        "NOT to_date(ts) = '2006-10-29'",
        "to_date(ts) NOT IN ('2006-10-29', '2006-10-30')",
        "year(ts) < 2000000000",
        "date_format(ts, 'yyyy-MM-dd') = 'today'"
      })
  void keepsAllMatchingRows(String condition) {
    checkRows(condition, "America/St_Johns");
  }

  /** Compares the filter with the same condition as a value, and returns the row count. */
  private static int checkRows(String condition, String zone) {
    List<List<Object>> expected =
        PlanRunner.runPlan(planQuery("SELECT id, " + condition + " FROM t", zone), directory)
            .stream()
            .filter(row -> row.getLast().equals(true))
            .toList();
    assertThat(
            PlanRunner.runPlan(
                planQuery("SELECT id, true FROM t WHERE " + condition, zone), directory))
        .containsExactlyInAnyOrderElementsOf(expected);
    return expected.size();
  }

  private static JobPlan planQuery(String sql, String zone) {
    Map<String, String> tables = Map.of("t", directory + "/t?schema=id BIGINT, ts TIMESTAMP");
    return PlanRunner.planQuery(
        sql,
        new WarehouseCatalog(PlanRunner.STORE, tables, null, Settings.DEFAULT),
        Map.of("time_zone", zone));
  }
}
