package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.plan.JobPlan;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which comparisons with the result of a cast are refused at a clock change. */
class ClockChangeTest {
  private static final String CAST_QUERY =
      "SELECT id, CAST(TIMESTAMP_NTZ '2026-04-23 22:30:00' + id * INTERVAL 1 HOUR AS TIMESTAMP) ts FROM range(4)";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE events AS %s; SELECT id FROM events WHERE ts >= '2026-04-24'",
        "CREATE TABLE events AS %s; SELECT id FROM events WHERE ts BETWEEN '2026-04-24' AND '2026-04-25'",
        "CREATE TABLE events AS %s; SELECT IF(ts >= '2026-04-24', id, NULL) FROM events",
        "CREATE TABLE events AS %1$s; INSERT INTO events %1$s; SELECT id FROM events WHERE ts >= '2026-04-24'",
        "CREATE TABLE events AS %s; DELETE FROM events WHERE ts < '2026-04-24'"
      })
  void columnOfWrittenTableIsNoCast(String script) {
    assertThat(planScript(script).stages()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM (%s) WHERE ts >= '2026-04-24'",
        "SELECT ts >= '2026-04-24' FROM (%s)",
        "SELECT id FROM (%1$s UNION ALL %1$s) WHERE ts >= '2026-04-24'",
        "SELECT id FROM (SELECT *, TIMESTAMP '2026-04-24' bound FROM (%s)) WHERE ts >= bound",
        "WITH events AS (%s) SELECT id FROM events WHERE ts BETWEEN '2026-04-24' AND '2026-04-25'",
        "CREATE TEMPORARY VIEW events AS %s; CREATE TABLE daily AS SELECT id FROM events WHERE ts >= '2026-04-24'"
      })
  void castInViewOrSubqueryIsRefused(String script) {
    assertThatThrownBy(() -> planScript(script)).hasMessageContaining("changes its clocks");
  }

  private JobPlan planScript(String script) {
    return PlanRunner.planQuery(
        script.formatted(CAST_QUERY),
        PlanRunner.createCatalog(directory),
        Map.of("time_zone", "Africa/Cairo"));
  }
}
