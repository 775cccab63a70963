package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A selection keeps the documented rows under the real scheduler, and beside other features. */
class SourceSelectionTest {
  private static final String LATEST =
      "(SELECT * FROM clicks QUALIFY row_number() OVER (PARTITION BY id ORDER BY ts DESC) = 1)";
  private static final String ENRICHED =
      "SELECT * FROM " + LATEST + " LEFT JOIN (SELECT 3 k, 1 n) USING (k)";
  private static final String DEFERRED = "exceptions";

  @TempDir Path directory;
  private LinealWarehouse warehouse;

  @BeforeEach
  void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        "CREATE TABLE clicks AS SELECT id, id * 7 ts, id % 10 k, '1' amount, repeat(md5(string(id)), 3) url FROM range(20000)");
  }

  @AfterEach
  void stopEngine() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      false | id, ts, k, amount, url
      false | id, ts - 1, k, amount, 'an older row'
      false | id, ts + 1, k, amount, 'a newer row'
      true  | id, ts, k, amount, '!wins the tie'
      true  | id, ts, k, amount, 'z loses the tie'
      true  | id, ts, k, amount, NULL
      true  | id, ts, k - 1, amount, url
      """)
  void restartsOnlyIfTiedRowsDiffer(boolean isRefuted, String copy) {
    warehouse.runJob("INSERT INTO clicks SELECT %s FROM clicks WHERE id = 13".formatted(copy));

    JobStatus status = runScript("INSERT OVERWRITE t " + ENRICHED, DEFERRED);

    assertThat(isRefuted(status)).isEqualTo(isRefuted);
    assertThat(status.rollbackCount()).isZero();
    assertThat(status.stages())
        .anyMatch(stage -> stage.description().contains("select 1 per key"))
        .allMatch(stage -> stage.effectiveDeterminism() == Determinism.DETERMINISTIC);
    assertEagerPlanGivesTable(ENRICHED);
  }

  @Test
  void manyUnequalTiesRefuteBeforeTheLaterStagesStart() {
    warehouse.runJob(
        "INSERT OVERWRITE clicks SELECT id DIV 2, 0, id % 10, '1', md5(string(id)) FROM range(20000)");

    JobStatus status = runScript("INSERT OVERWRITE t " + ENRICHED, DEFERRED);

    assertThat(isRefuted(status)).isTrue();
    assertThat(status.stages().getLast().attemptCount()).isOne();
    assertEagerPlanGivesTable(ENRICHED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rank", "dense_rank"})
  void rankKeepsAllTiedRows(String function) {
    warehouse.runJob(
        "INSERT INTO clicks SELECT nullif(id, id - id % 2), ts - id % 3, k, amount, 'other' FROM clicks");
    String query = ENRICHED.replace("row_number", function);

    JobStatus status = runScript("INSERT OVERWRITE t " + query, DEFERRED);

    assertThat(status.stages()).anyMatch(stage -> stage.description().contains("select 1 per key"));
    assertEagerPlanGivesTable(query);
  }

  @Test
  void seededDrawsDoNotDependOnThePlan() {
    warehouse.runJob("INSERT INTO clicks SELECT * FROM clicks WHERE id % 3 = 0");
    String query = "SELECT *, if(n = 1, rand(7), 0) AS draw FROM (%s)".formatted(ENRICHED);

    JobStatus status = runScript("INSERT OVERWRITE t " + query, DEFERRED);

    assertThat(status.stages()).anyMatch(stage -> stage.description().contains("select 1 per key"));
    assertEagerPlanGivesTable(query);
  }

  /** The older copy of click 13 has a bad amount, and the selection drops it. */
  @ParameterizedTest
  @ValueSource(strings = {"", "LIMIT 1"})
  void castFailsOnlyIfItPrecedesTheSelection(String limit) {
    warehouse.runJob("INSERT INTO clicks SELECT id, 0, k, 'bad', url FROM clicks WHERE id = 13");
    String cast = "(SELECT id, ts, k, int(amount) AS amount, url FROM %s)";

    runScript(
        "INSERT OVERWRITE t %s %s"
            .formatted(ENRICHED.replace(LATEST, cast.formatted(LATEST)), limit),
        DEFERRED);
    assertThatThrownBy(
            () ->
                runScript(
                    "INSERT OVERWRITE u %s %s"
                        .formatted(ENRICHED.replace("clicks", cast.formatted("clicks")), limit),
                    DEFERRED))
        .hasMessageContaining("'bad'");
  }

  /** The first statement has verified the speculation, and its output must not be written again. */
  @Test
  void errorAfterACommitDoesNotRestartTheSelection() {
    String script =
        """
        CREATE TEMPORARY VIEW enriched AS %s;
        INSERT INTO t TABLE enriched;
        COMMIT;
        INSERT INTO u SELECT *, 1 DIV (id - 13) AS share FROM enriched"""
            .formatted(ENRICHED);

    assertThatThrownBy(() -> runScript(script, DEFERRED))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIVIDE_BY_ZERO));
    assertThat(warehouse.readRows("SELECT count(*) FROM t")).containsExactly("20000");
  }

  @Test
  void frequentKeyIsSpreadOverTheTasks() {
    warehouse.runJob("INSERT INTO clicks SELECT NULL, ts % 50, k, amount, url FROM clicks");
    JobPlan plan =
        PlanRunner.planQuery(
            ENRICHED,
            PlanRunner.createCatalog(directory.resolve("warehouse")),
            Map.of(
                "scan.late_materialization",
                DEFERRED,
                "shuffle.partitions",
                "10",
                "scan.tasks",
                "1"));
    StagePlan ranking =
        plan.stages().stream()
            .filter(stage -> stage.description().contains("select 1 per key"))
            .collect(MoreCollectors.onlyElement());

    long[][] rowCounts =
        PlanRunner.countShuffledRows(plan, ranking.inputs().getFirst().stageId(), directory);
    runScript("INSERT OVERWRITE t " + ENRICHED, DEFERRED);

    assertThat(Arrays.stream(rowCounts[0]).boxed()).hasSize(10).allMatch(count -> count < 5000);
    assertEagerPlanGivesTable(ENRICHED);
  }

  private void assertEagerPlanGivesTable(String query) {
    runScript("INSERT OVERWRITE expected " + query, "never");
    assertThat(warehouse.readRows("TABLE t"))
        .isNotEmpty()
        .isEqualTo(warehouse.readRows("TABLE expected"));
  }

  private JobStatus runScript(String sql, String mode) {
    return warehouse.runJob(
        new JobRequest(sql, Map.of(), warehouse.getUri())
            .withSettings(
                Map.of(
                    "scan.late_materialization", mode,
                    "scan.tasks", "5",
                    "shuffle.partitions", "7",
                    "rollback.limit", "0")));
  }

  private static boolean isRefuted(JobStatus status) {
    return status.timeline().stream().anyMatch(event -> event.kind().equals("SPECULATION_REFUTED"));
  }
}
