package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.plan.Determinism;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sort spreads its rows over its tasks, however few values its keys have. */
class FrequentSortKeyTest {
  private static final int ROW_COUNT = 400_000;
  private static final int TASK_COUNT = 16;

  @TempDir Path directory;
  private LinealWarehouse warehouse;

  @BeforeEach
  void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  @AfterEach
  void stopEngine() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id % 200 AS k, concat('click-', id) AS c",
        "id % 200 AS k",
        "id % 10 = 0 AS k, concat('click-', id) AS c",
        "if(id % 10 = 0, string(id), NULL) AS k"
      })
  void noTaskGetsMostRows(String columns) {
    String rows = "SELECT %s FROM range(%d)".formatted(columns, ROW_COUNT);

    JobStatus status = runJob("CREATE TABLE t AS " + rows + " ORDER BY k");

    assertThat(getMaxTaskRows(status)).isLessThan(3.0 * ROW_COUNT / TASK_COUNT);
    assertThat(status.stages())
        .extracting(StageStatus::effectiveDeterminism)
        .containsOnly(Determinism.DETERMINISTIC);
    assertThat(warehouse.readRows("TABLE t")).isEqualTo(warehouse.readRows(rows));
  }

  @Test
  void spreadsShuffledRowsOfOneKey() {
    JobStatus status =
        runJob(
            "CREATE TABLE t AS SELECT id %% 2 AS k, string(id) AS c FROM (SELECT id FROM range(%d) DISTRIBUTE BY id) ORDER BY k"
                .formatted(ROW_COUNT));

    assertThat(getMaxTaskRows(status)).isLessThan(3.0 * ROW_COUNT / TASK_COUNT);
    assertThat(status.stages()).allMatch(stage -> stage.determinism() == Determinism.DETERMINISTIC);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "`ORDER BY` follows a shuffle, and most rows are equal in all columns while the others have many values",
      effect =
          "One task sorts most rows, and fails with `DISK_FULL` if they exceed its disk. Select a unique column too")
  @ExpectedToFail(
      value = "A task's equal rows share a hash, so their bucket usually samples another key",
      withExceptions = AssertionError.class)
  void spreadsIdenticalShuffledRows() {
    JobStatus status =
        runJob(
            "CREATE TABLE t AS SELECT if(id %% 10 = 0, string(id), NULL) AS k FROM (SELECT id FROM range(%d) DISTRIBUTE BY id) ORDER BY k"
                .formatted(ROW_COUNT));

    assertThat(getMaxTaskRows(status)).isLessThan(3.0 * ROW_COUNT / TASK_COUNT);
  }

  @Test
  void aFunctionOfTheTaskSeesEachKeyInOneTask() {
    JobStatus status =
        runJob(
            """
            CREATE TABLE t AS SELECT k, spark_partition_id() AS task
            FROM (SELECT id %% 50 AS k, string(id) FROM range(%d) ORDER BY k)"""
                .formatted(ROW_COUNT));

    assertThat(getMaxTaskRows(status)).isLessThan(3.0 * ROW_COUNT / TASK_COUNT);
    assertThat(warehouse.readRows("SELECT count(DISTINCT k, task) FROM t")).containsExactly("50");
  }

  private JobStatus runJob(String sql) {
    String count = Integer.toString(TASK_COUNT);
    Map<String, String> settings = Map.of("shuffle.partitions", count, "scan.tasks", count);
    return warehouse.runJob(
        new JobRequest(sql, Map.of(), warehouse.getUri(), settings, Map.of(), List.of(), null));
  }

  private static double getMaxTaskRows(JobStatus status) {
    return Objects.requireNonNull(status.stages().getLast().taskRows()).max();
  }
}
