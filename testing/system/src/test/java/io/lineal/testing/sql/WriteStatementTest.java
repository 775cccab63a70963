package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.cli.launch.Engine;
import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.launch.StandaloneEngine;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs INSERT and CREATE TABLE statements through the coordinator, a worker and Iceberg commits.
 */
class WriteStatementTest {
  @TempDir static Path directory;
  private static Engine engine;
  private static String warehouse;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = Uris.convertToUri(directory.resolve("warehouse"));
    engine = StandaloneEngine.startInProcess(warehouse, ScratchDirectory.create(directory), 2);
  }

  @AfterAll
  static void stopEngine() throws IOException {
    engine.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"static", "dynamic"})
  void overwritesHundredsOfPartitionsInOneScript(String mode) {
    runJob("CREATE OR REPLACE TABLE daily_overwrites (v INT, d INT) PARTITIONED BY (d)");
    runJob(
        "SET spark.sql.sources.partitionOverwriteMode = %s;".formatted(mode)
            + IntStream.rangeClosed(0, 365)
                .mapToObj(
                    i ->
                        "INSERT OVERWRITE daily_overwrites PARTITION (d = %d) SELECT %d;"
                            .formatted(i % 365, i))
                .collect(Collectors.joining()));

    assertThat(readRows("SELECT v FROM daily_overwrites"))
        .hasSize(365)
        .noneMatch(row -> row.matches("\\D*0\\D*"));
  }

  @Test
  void overwritesHundredsOfComputedPartitionsInOneScript() {
    runJob("CREATE TABLE computed_overwrites (d INT, v INT) PARTITIONED BY (d)");
    runJob(
        "SET spark.sql.sources.partitionOverwriteMode = dynamic;"
            + IntStream.range(0, 365)
                .mapToObj("INSERT OVERWRITE computed_overwrites SELECT %d, 1;"::formatted)
                .collect(Collectors.joining()));

    assertThat(readRows("SELECT d FROM computed_overwrites")).hasSize(365);
  }

  @Test
  void theLastOfManyOverwritesOfAPartitionWins() {
    runJob("CREATE TABLE repeated_overwrites (d INT, v INT) PARTITIONED BY (d)");
    runJob(
        "SET spark.sql.sources.partitionOverwriteMode = dynamic;"
            + IntStream.range(0, 60)
                .mapToObj(
                    i -> "INSERT OVERWRITE repeated_overwrites SELECT %d, %d;".formatted(i % 23, i))
                .collect(Collectors.joining()));

    assertThat(readRows("SELECT v FROM repeated_overwrites"))
        .containsExactlyInAnyOrderElementsOf(readRows("SELECT int(id) FROM range(37, 60)"));
  }

  private static JobStatus runJob(String sql) {
    JobService service = engine.getJobService();
    JobStatus status =
        service.followJob(
            service.submitJob(new JobRequest(sql, Map.of(), warehouse)).jobId(),
            Duration.ofSeconds(1),
            _ -> {});
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    return status;
  }

  private static List<String> readRows(String sql) {
    List<List<Object>> rows = new ArrayList<>();
    engine.getJobService().readResult(runJob(sql).jobId(), 0, rows::add);
    return ReferenceDatabase.formatRows(rows).stream().sorted().toList();
  }

  @Test
  void insertsAQueryThatStartsWithAParenthesis() {
    runJob(
        """
        CREATE TABLE numbers (n INT);
        INSERT OVERWRITE TABLE numbers (SELECT 1);
        INSERT INTO numbers (SELECT 2) UNION ALL (SELECT 3);
        INSERT INTO numbers (WITH w AS (SELECT 4) TABLE w);
        INSERT INTO numbers ((VALUES (5)));
        INSERT INTO numbers (VALUES (6));
        INSERT INTO numbers (n) (SELECT 7)""");

    assertThat(readRows("TABLE numbers")).containsExactly("1", "2", "3", "4", "5", "6", "7");
  }

  @Test
  void castsTheTextOfAPartitionConstant() {
    runJob("CREATE TABLE years (id INT) PARTITIONED BY (ts TIMESTAMP)");
    runJob("INSERT INTO years PARTITION (ts = '2024') VALUES (1)");
    runJob("INSERT OVERWRITE years PARTITION (ts = 2024) VALUES (2)");

    assertThat(readRows("SELECT id, year(ts) FROM years")).containsExactly("2|2024");
  }

  @Test
  void refusesReorderedFieldsAfterAColumnList() {
    runJob("CREATE TABLE carts (items ARRAY<STRUCT<price: INT, quantity: INT>>)");
    runJob("INSERT INTO carts (items) SELECT array(struct(100, 2))");

    assertThatThrownBy(
            () ->
                runJob(
                    "INSERT INTO carts (items) SELECT array(struct(2 AS quantity, 100 AS price))"))
        .hasMessageContaining("list the fields in the table's order");
    assertThat(readRows("SELECT items[0].price FROM carts")).containsExactly("100");
  }

  @Test
  void appendsByPositionByListAndByName() {
    runJob("CREATE TABLE people AS SELECT 1L AS id, 'a' AS name");
    runJob("INSERT INTO people VALUES (2, 'b')");
    runJob("INSERT INTO TABLE people (name) SELECT 'c'");
    runJob(
        "WITH added AS (SELECT 'd' AS NAME, 4 AS id) INSERT INTO people BY NAME SELECT * FROM added");

    assertThat(readRows("TABLE people")).containsExactly("1|a", "2|b", "4|d", "null|c");
  }

  @Test
  void refusesNestedFieldsInAnotherOrderByName() {
    runJob("CREATE TABLE paths (points ARRAY<STRUCT<x: INT, y: INT>>)");
    runJob("INSERT INTO paths BY NAME SELECT array(struct(1 AS X, 2L AS y)) AS points");

    assertThatThrownBy(
            () ->
                runJob("INSERT INTO paths BY NAME SELECT array(struct(4 AS y, 3 AS x)) AS points"))
        .hasMessageContaining("BY NAME does not match nested fields");
    assertThat(readRows("SELECT points[0].x FROM paths")).containsExactly("1");
  }

  @Test
  void keepsTheTypeOfAColumnThatAnOverwriteOmits() {
    runJob("CREATE TABLE omitted (x INT, y INT)");
    runJob("INSERT OVERWRITE omitted (y) SELECT 1");

    assertThat(readRows("SELECT typeof(x), y FROM omitted")).containsExactly("int|1");
  }

  @Test
  void refusesATrailingPartitionColumnThatTheTableHasEarlier() {
    runJob("CREATE TABLE hourly (hour INT, total INT) PARTITIONED BY (hour)");
    String insert =
        "SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE hourly PARTITION (hour) %s SELECT 500 AS total, 7 AS hour";

    assertThatThrownBy(() -> runJob(insert.formatted("")))
        .hasMessageContaining("'hour' would be stored in 'total'");
    runJob(insert.formatted("BY NAME"));
    assertThat(readRows("TABLE hourly")).containsExactly("7|500");
  }

  @Test
  void keepsReadingATableThatALaterViewShadows() {
    runJob("CREATE TABLE shadowed AS SELECT 1 AS x");

    assertThat(
            readRows(
                """
                CREATE TEMP VIEW earlier AS SELECT * FROM shadowed;
                INSERT INTO shadowed VALUES (2);
                CREATE TEMP VIEW shadowed AS SELECT x * 10 AS x FROM shadowed;
                TABLE earlier UNION ALL TABLE shadowed"""))
        .containsExactly("1", "10", "2", "20");
  }

  @Test
  void refusesAViewWhoseColumnNoLongerExists() {
    runJob("CREATE TABLE renamed AS SELECT 1 AS x");

    assertThatThrownBy(
            () ->
                runJob(
                    "CREATE TEMP VIEW v AS TABLE renamed; CREATE OR REPLACE TABLE renamed AS SELECT 2 AS y; TABLE v"))
        .hasMessageContaining("columns [x], but its query now has [y]");
  }

  @Test
  void createsATableOnlyOnce() {
    runJob("CREATE TABLE single USING iceberg AS SELECT 1 AS x");

    assertThatThrownBy(() -> runJob("CREATE TABLE single AS SELECT 2 AS x"))
        .hasMessageContaining("exists");
    runJob("CREATE TABLE IF NOT EXISTS single AS SELECT 3 AS x");
    assertThat(readRows("TABLE single")).containsExactly("1");
    runJob("CREATE OR REPLACE TABLE single AS SELECT 'new' AS y");
    assertThat(readRows("SELECT y FROM single")).containsExactly("new");
  }

  @Test
  void refusesToDropOrCacheAMissingTable() {
    for (String statement : List.of("DROP", "CACHE", "CACHE LAZY", "UNCACHE")) {
      assertThatThrownBy(
              () -> runJob(statement + " TABLE absent; CREATE TABLE absent AS SELECT 1 AS x"))
          .hasMessageContaining("Table 'absent' does not exist");
    }
    runJob("UNCACHE TABLE IF EXISTS absent; CREATE TABLE absent AS SELECT 1 AS x");
    runJob("DROP TABLE absent; CREATE TABLE absent AS SELECT 2 AS x");

    assertThat(readRows("CACHE TABLE absent; TABLE absent; UNCACHE TABLE absent"))
        .containsExactly("2");
  }

  @Test
  void storesTheNarrowIntegersOfAQueryAsInt() {
    runJob("CREATE TABLE widened AS SELECT 1Y AS a, 1S AS b, array(1Y) AS c");
    runJob("INSERT OVERWRITE widened SELECT 300, 70000, array(300)");

    assertThat(readRows("SELECT typeof(a), a, b, c[0] FROM widened"))
        .containsExactly("int|300|70000|300");
  }

  @Test
  void dropsAndRecreatesATableOfMaps() {
    String script = "DROP TABLE IF EXISTS maps; CREATE TABLE maps AS SELECT map('k', %s) AS m";
    runJob(script.formatted("1"));
    runJob(script.formatted("array('a')"));
    runJob("INSERT INTO maps VALUES (map()), (NULL)");

    assertThat(readRows("SELECT size(m), m['k'] FROM maps"))
        .containsExactly("0|null", "1|[a]", "null|null");
  }

  @Test
  void overwritesOnlyTheWrittenPartitions() {
    runJob(
        "CREATE TABLE daily PARTITIONED BY (day) AS SELECT DATE '2026-01-01' + int(id) AS day, id FROM range(6)");
    runJob("INSERT OVERWRITE daily PARTITION (day = '2026-01-02') SELECT 10");
    runJob(
        "SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE TABLE daily PARTITION (day) SELECT day, id * 10 FROM daily WHERE id BETWEEN 2 AND 4");

    assertThat(readRows("SELECT day(day), id FROM daily"))
        .containsExactly("1|0", "2|10", "3|20", "4|30", "5|40", "6|5");
  }

  @Test
  void refusesAWrongPartitionClauseAfterAnEarlierWriteOfTheTable() {
    runJob("CREATE TABLE unpartitioned AS SELECT 1 AS id, 'a' AS day");
    String script =
        """
    INSERT INTO unpartitioned SELECT 2, 'a';
    COMMIT;
    INSERT OVERWRITE unpartitioned PARTITION (day = 'b') SELECT 3
    """;

    assertThatThrownBy(() -> runJob(script))
        .hasMessageContaining("partitioned by [], not by [day]");
    assertThat(readRows("TABLE unpartitioned")).containsExactly("1|a");
  }

  @Test
  void rerunsANightlyScriptThatDeclaresItsTable() {
    String script =
        """
        CREATE TABLE IF NOT EXISTS nightly (id BIGINT COMMENT 'key', tags ARRAY<STRING>) USING parquet PARTITIONED BY (day STRING);
        INSERT OVERWRITE nightly PARTITION (day = '%s') SELECT id, array('x') FROM range(%d);
        SELECT day, count(*) FROM nightly GROUP BY day""";

    assertThat(readRows(script.formatted("monday", 2))).containsExactly("monday|2");
    assertThat(readRows(script.formatted("tuesday", 3))).containsExactly("monday|2", "tuesday|3");
    assertThat(readRows(script.formatted("monday", 0))).containsExactly("tuesday|3");
    assertThat(readRows("SELECT count(*) FROM nightly")).containsExactly("3");
  }

  @Test
  void readsAnEarlierSnapshot() {
    long snapshotId =
        runJob("INSERT OVERWRITE versions SELECT 'old' AS x").outputs().getFirst().snapshotId();
    runJob("INSERT OVERWRITE versions SELECT 'new' AS x");

    assertThat(
            readRows(
                "SELECT v.x, versions.x FROM versions VERSION AS OF "
                    + snapshotId
                    + " v, versions"))
        .containsExactly("old|new");
  }

  @Test
  void seesTheWritesOfEarlierStatements() {
    runJob("CREATE TABLE events PARTITIONED BY (part) AS SELECT id, id % 2 AS part FROM range(4)");

    List<String> rows =
        readRows(
            """
            CREATE TEMPORARY VIEW total AS SELECT sum(id) AS total FROM events;
            INSERT OVERWRITE totals TABLE total;
            INSERT INTO events VALUES (10, 0);
            INSERT INTO totals TABLE total;
            COMMIT;
            INSERT OVERWRITE events PARTITION (part = 1) VALUES (100);
            INSERT INTO totals TABLE total;
            TABLE totals""");

    assertThat(rows).containsExactly("112", "16", "6");
    assertThat(readRows("TABLE totals")).isEqualTo(rows);
    assertThat(readRows("SELECT id FROM events")).containsExactly("0", "10", "100", "2");
  }

  @Test
  void writesTheSameRandomRowsToTwoTables() {
    runJob(
        "INSERT OVERWRITE draws SELECT id, rand() AS r FROM range(1000); INSERT OVERWRITE copies SELECT * FROM draws");

    assertThat(readRows("SELECT count(*) FROM draws JOIN copies USING (id, r)"))
        .containsExactly("1000");
  }

  @Test
  void marksOnlyRealReadsOfTheTargetAsConflicts() {
    runJob("CREATE TABLE counters AS SELECT 1 AS x");

    assertThat(planTarget("INSERT INTO counters VALUES (2)").readByJob()).isFalse();
    assertThat(planTarget("INSERT INTO counters SELECT x + 1 FROM Counters").readByJob()).isTrue();
    assertThat(planTarget("INSERT OVERWRITE counters SELECT x + 1 AS x FROM counters").readByJob())
        .isTrue();
  }

  private static TableTarget planTarget(String sql) {
    JobPlan plan =
        PlanRunner.planQuery(
            sql, PlanRunner.createCatalog(directory.resolve("warehouse")), Map.of());
    return ((StageOutput.TableWrite) plan.stages().getLast().output()).target();
  }
}
