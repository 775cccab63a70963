package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partitioned or sorted write of a scan or lookup moves only the rows that it has to. */
class RoutedWriteTest {
  private static final int ROW_COUNT = 24_000;
  private static final int TASK_COUNT = 8;
  private static final String SMALL_FILES =
      "TBLPROPERTIES ('write.target-file-size-bytes' = '2000000')";

  /** Each has the columns id, day, late_day, mixed, and url. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM events",
          "SELECT id, day, late_day, mixed, lower(url) url FROM events WHERE id % 11 > 0",
          "SELECT * FROM events WHERE id % 2 = 0 UNION ALL SELECT * FROM events WHERE id % 3 = 0",
          "SELECT DISTINCT * FROM events",
          "SELECT * FROM events QUALIFY row_number() OVER (PARTITION BY id ORDER BY day) = 1",
          "SELECT e.* FROM events e LEFT JOIN (SELECT id * 2 k FROM range(9)) d ON k = mixed AND k < e.id",
          "SELECT id, day, late_day, int(n % 9) mixed, url FROM (SELECT *, count(*) OVER (PARTITION BY id % 777) n FROM events)",
          "SELECT id, day, late_day, coalesce(n, 0) mixed, url FROM (SELECT DISTINCT * FROM events)"
              + " LEFT JOIN (SELECT /*+ MERGE */ id * 7 id, int(id % 9) n FROM range(500)) USING (id)");

  @TempDir static Path directory;
  private static LinealWarehouse warehouse;

  /** The rows follow {@code day}. In {@code late_day}, 1% are from any earlier day, or NULL. */
  @BeforeAll
  static void createInput() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        """
        CREATE TABLE events TBLPROPERTIES ('write.parquet.row-group-size-bytes' = '20000') AS
        SELECT id, day, IF(id %% 100 = 0, nullif(pmod(hash(id), day + 1), 3), day) late_day,
          pmod(hash(id), 12) mixed, repeat(md5(string(id)), 6) url
        FROM (SELECT id - IF(id %% 50 = 1, 1, 0) id, int(id DIV 2000) day FROM range(0, %d, 1, 1))"""
            .formatted(ROW_COUNT));
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  @Test
  void lateRowsMoveAndAddNoFile() {
    writeTable("day", "TABLE events", Map.of());
    int fileCount = warehouse.listFiles("t").size();
    JobStatus job = writeTable("late_day", "TABLE events", Map.of());
    assertThat(countMovedRows(job)).isBetween(100L, ROW_COUNT / 5L);
    // Each day is in at most two tasks, and NULL is a further partition.
    assertThat(fileCount).isLessThan(12 + TASK_COUNT);
    assertThat(warehouse.listFiles("t")).hasSizeLessThanOrEqualTo(12 + TASK_COUNT);
  }

  @Test
  void inputInAnotherOrderMovesOnceAndGivesOneFilePerPartition() {
    assertThat(countMovedRows(writeTable("mixed", "TABLE events", Map.of()))).isEqualTo(ROW_COUNT);
    assertThat(warehouse.listFiles("t")).hasSize(12);
  }

  @ParameterizedTest
  @CsvSource({
    "late_day, always, true",
    "mixed, always, false",
    "'bucket(64, day)', always, true",
    "'bucket(64, id)', never, false"
  })
  void rowsAreCountedOnlyIfTheyMayFollowThePartitions(
      String partitioning, String pilot, boolean isRouted) {
    for (String query : List.of("TABLE events", QUERIES.getLast())) {
      JobStatus job =
          writeTable(
              partitioning,
              query.replace("coalesce(n, 0) mixed", "mixed, n"),
              Map.of("plan.pilot", pilot, "scan.late_materialization", "exceptions"));
      assertThat(job.stages().stream().anyMatch(stage -> stage.description().contains("route")))
          .as(query)
          .isEqualTo(isRouted);
    }
  }

  @Test
  void exportIsRouted() {
    String path = directory.resolve("export").toString();
    JobStatus job =
        runJob(
            "INSERT OVERWRITE DIRECTORY '%s' USING parquet PARTITIONED BY (late_day) SELECT * FROM events CROSS JOIN (SELECT /*+ BROADCAST */ id copy FROM range(10))"
                .formatted(path),
            Map.of());
    assertThat(countMovedRows(job)).isBetween(1000L, ROW_COUNT * 5L);
    assertThat(warehouse.readRows("SELECT count(*), sum(late_day) FROM e", Map.of("e", path)))
        .isEqualTo(warehouse.readRows("SELECT count(*) * 10, sum(late_day) * 10 FROM events"));
  }

  @Test
  void mergeRoutesItsNewRows() {
    writeTable("late_day", "SELECT * FROM events WHERE id % 3 > 0", Map.of());
    JobStatus job =
        runJob(
            "MERGE INTO t USING (SELECT DISTINCT * FROM events) s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *",
            Map.of("scan.late_materialization", "always", "shuffle.partitions", "8"));
    assertThat(countMovedRows(job)).isLessThan(ROW_COUNT / 6);
    assertThat(warehouse.readRows("SELECT count(*), sum(id), sum(late_day) FROM t"))
        .isEqualTo(
            warehouse.readRows(
                "SELECT count(*), sum(id), sum(late_day) FROM (SELECT DISTINCT * FROM events WHERE id % 3 = 0)"));
  }

  @Test
  void volatileCallIsEvaluatedInOneStage() {
    JobStatus job = writeTable("late_day", "SELECT *, rand() draw FROM events", Map.of());
    assertThat(job.stages()).filteredOn(stage -> !stage.origins().isEmpty()).hasSize(1);
  }

  /** Row 200 moves, and row 202 stays. */
  @ParameterizedTest
  @ValueSource(ints = {20_200, 20_202})
  void errorOfAnyRowFailsTheJob(int id) {
    assertThatThrownBy(
            () ->
                writeTable(
                    "late_day", "SELECT *, 1 / (id - %d) q FROM events".formatted(id), Map.of()))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIVIDE_BY_ZERO));
  }

  @Test
  void refutedSpeculationKeepsAllRows() {
    warehouse.runJob(
        "CREATE OR REPLACE TABLE unequal AS SELECT id, day, late_day, concat(url, uuid()) url FROM events");
    writeTable(
        "late_day",
        "SELECT DISTINCT * FROM unequal",
        Map.of("scan.late_materialization", "exceptions", "distinct.speculation", "always"));
    assertThat(warehouse.readRows("SELECT count(*) FROM t")).containsExactly("" + ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void writesTheRowsOfTheQueryInTheirPartitions(int seed) {
    Random random = new Random(seed);
    List<String> fields = List.of("day", "late_day", "mixed", "late_day, mixed");
    String summary = "SELECT count(*), sum(bigint(hash(id, day, late_day, mixed, url))) FROM (%s)";
    for (String query : QUERIES) {
      String partitioning = fields.get(random.nextInt(fields.size()));
      String order = random.nextInt(3) == 0 ? " ORDER BY mixed, id" : "";
      writeTable(
          partitioning,
          "SELECT * FROM (%s)%s".formatted(query, order),
          Map.of(
              "scan.tasks",
              Integer.toString(2 + random.nextInt(20)),
              "scan.late_materialization",
              List.of("auto", "output", "exceptions").get(random.nextInt(3)),
              "shuffle.partitions",
              "5"));
      // An identity partition column is read from the manifests.
      assertThat(warehouse.readRows(summary.formatted("TABLE t")))
          .as("%s by %s%s", query, partitioning, order)
          .isEqualTo(warehouse.readRows(summary.formatted(query)));
    }
  }

  private static JobStatus writeTable(
      String partitioning, String query, Map<String, String> settings) {
    warehouse.runJob("DROP TABLE IF EXISTS t");
    return runJob(
        "CREATE TABLE t PARTITIONED BY (%s) %s AS %s".formatted(partitioning, SMALL_FILES, query),
        settings);
  }

  private static JobStatus runJob(String sql, Map<String, String> settings) {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.putIfAbsent("scan.tasks", Integer.toString(TASK_COUNT));
    return warehouse.runJob(
        new JobRequest(sql, Map.of(), warehouse.getUri()).withSettings(allSettings));
  }

  private static long countMovedRows(JobStatus job) {
    return job.stages().stream()
        .filter(stage -> stage.description().endsWith("move rows to their partitions"))
        .findFirst()
        .orElseThrow()
        .rowCount();
  }
}
