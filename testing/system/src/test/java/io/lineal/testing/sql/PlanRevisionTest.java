package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A join input whose measured size is far from its estimate changes the rest of the plan. */
class PlanRevisionTest {
  /** Keeps every row, and is estimated to keep a two-hundredth. */
  private static final String UNDERESTIMATED =
      "(SELECT * FROM clicks WHERE url LIKE '%x%' AND url LIKE '%y%' AND url LIKE '%z%')";

  private static final String JOIN =
      "SELECT a.id, b.url FROM clicks a JOIN " + UNDERESTIMATED + " b ON a.id = b.id + 1";

  @TempDir Path directory;
  private LinealWarehouse warehouse;

  @BeforeEach
  void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        "CREATE TABLE clicks AS SELECT id, concat('xyz', id) AS url FROM range(100000)");
  }

  @AfterEach
  void stopEngine() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        JOIN,
        "SELECT a.id, b.url FROM clicks a LEFT JOIN " + UNDERESTIMATED + " b ON a.id = b.id + 9",
        "SELECT id FROM range(20000) WHERE id NOT IN (SELECT id + 9 FROM " + UNDERESTIMATED + ")",
        "SELECT id, n FROM clicks JOIN (SELECT explode(sequence(1, 200000)) AS n) ON id = n",
        """
        SELECT id FROM range(20000) JOIN (SELECT 200 * a.id + b.id AS n FROM range(500) a JOIN range(200) b
          ON least(a.id, 0) = least(b.id, 0)) ON id = n"""
      })
  void shufflesAnOversizedBroadcast(String query) {
    JobStatus status = runJob("CREATE TABLE t AS " + query);

    assertThat(countRevisions(status)).isOne();
    assertThat(status.rollbackCount()).isZero();
    assertThat(listBroadcasts(status)).allMatch(stage -> stage.rowCount() <= 500);
    assertThat(warehouse.readRows("TABLE t")).isNotEmpty().isEqualTo(warehouse.readRows(query));
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "A join has no equality, and its larger input is estimated to be the smaller one",
      effect =
          "That input is broadcast. If it exceeds memory, every task reads and spills all of it. Give the smaller input a `BROADCAST` hint")
  @ExpectedToFail(
      value = "Only the broadcasts of equi-joins are checked",
      withExceptions = AssertionError.class)
  void aRangeJoinBroadcastsItsSmallerInput() {
    JobStatus status =
        runJob(
            "CREATE TABLE t AS SELECT a.id, b.url FROM range(5000) a JOIN %s b ON b.id BETWEEN a.id AND a.id + 1"
                .formatted(UNDERESTIMATED));

    assertThat(listBroadcasts(status)).allMatch(stage -> stage.rowCount() <= 5000);
  }

  @Test
  void keepsTheBroadcastOfASelectiveFilter() {
    JobStatus status = runJob(JOIN.replace("%z%", "%z9999%"));

    assertThat(countRevisions(status)).isZero();
    assertThat(listBroadcasts(status)).singleElement().matches(stage -> stage.rowCount() == 11);
  }

  @Test
  void keepsAFinishedStageThatTheNewPlanHasToo() {
    JobStatus status =
        runJob(
            "CREATE TABLE t AS SELECT a.id, b.url FROM clicks a JOIN (SELECT id, max(url) AS url FROM %s GROUP BY id) b ON a.id = b.id + 1"
                .formatted(UNDERESTIMATED));

    assertThat(countRevisions(status)).isOne();
    assertThat(status.stages().getFirst())
        .returns(1, StageStatus::id)
        .returns(1, StageStatus::attemptCount);
    assertThat(warehouse.readRows("SELECT count(*) FROM t")).containsExactly("99999");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM clicks WHERE length(url) % 100 BETWEEN 4 AND 5",
        "SELECT id, max(url) AS url FROM clicks GROUP BY id HAVING length(max(url)) % 100 BETWEEN 4 AND 5"
      })
  void broadcastsAShuffledInputThatIsSmall(String smallInput) {
    String query =
        """
        SELECT count(*) a, count(b.url) b FROM (SELECT id %% 100000 AS key FROM range(12000000)) a
        LEFT JOIN (%s) b ON a.key = b.id"""
            .formatted(smallInput);
    JobStatus status = runJob("CREATE TABLE t AS " + query);

    assertThat(countRevisions(status)).isOne();
    assertThat(status.timeline())
        .anyMatch(event -> event.message().startsWith("The output of stage"));
    assertThat(warehouse.readRows("TABLE t")).containsExactly("12000000|12000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING (%s) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET url = s.url WHEN NOT MATCHED THEN INSERT *",
        "DELETE FROM t WHERE id IN (SELECT id + 7 FROM (%s))",
        "INSERT INTO t.branch_audit %s; COMMIT; INSERT INTO t TABLE t.branch_audit; INSERT OVERWRITE other %1$s",
        "INSERT INTO t SELECT id, string(rand(7)) FROM (%s)",
        "CREATE OR REPLACE TABLE t PARTITIONED BY (bucket(4, id)) AS %s"
      })
  void writesTheSameRowsAsWithoutRevisions(String statement) {
    List<List<String>> results = new ArrayList<>();
    for (String mode : List.of("never", "always")) {
      warehouse.runJob("DROP TABLE IF EXISTS t");
      warehouse.runJob("CREATE TABLE t AS SELECT 3 * id AS id, 'old' AS url FROM range(50000)");
      warehouse.runJob("ALTER TABLE t CREATE BRANCH audit");
      JobStatus status = runJob(statement.formatted(JOIN), mode);
      assertThat(countRevisions(status) > 0).isEqualTo(mode.equals("always"));
      results.add(warehouse.readRows("TABLE t"));
    }

    assertThat(results.getLast()).isNotEmpty().isEqualTo(results.getFirst());
  }

  @Test
  void keepsTheCommitsOfEarlierGroups() {
    JobStatus status =
        runJob("INSERT INTO earlier SELECT rand() AS draw; COMMIT; INSERT INTO t " + JOIN);

    assertThat(countRevisions(status)).isOne();
    assertThat(status.outputs()).hasSize(2);
    assertThat(warehouse.readRows("TABLE earlier")).hasSize(1);
    assertThat(warehouse.readRows("SELECT count(*) FROM t")).containsExactly("99999");
  }

  /** The stages of the first group cannot run again, so the second broadcasts by no estimate. */
  @Test
  void groupsThatShareARandomStageHaveOneDraw() {
    JobStatus status =
        runJob(
            """
            CREATE TEMPORARY VIEW drawn AS SELECT id, rand() AS draw FROM (%s);
            INSERT INTO earlier SELECT * FROM drawn;
            COMMIT;
            INSERT INTO t SELECT d.* FROM drawn d JOIN %s b ON d.id = b.id"""
                .formatted(JOIN, UNDERESTIMATED));

    assertThat(countRevisions(status)).isOne();
    assertThat(listBroadcasts(status)).isEmpty();
    assertThat(warehouse.readRows("TABLE t"))
        .hasSize(99_999)
        .isEqualTo(warehouse.readRows("TABLE earlier"));
  }

  @Test
  void shufflesAtOnceAfterTheCommitOfASharedStage() {
    JobStatus status =
        runJob(
            """
            CREATE TEMPORARY VIEW drawn AS SELECT id, rand() AS draw FROM clicks;
            INSERT INTO earlier SELECT * FROM drawn;
            COMMIT;
            INSERT INTO t SELECT d.* FROM drawn d JOIN %s b ON d.id = b.id"""
                .formatted(UNDERESTIMATED));

    assertThat(countRevisions(status)).isZero();
    assertThat(listBroadcasts(status)).isEmpty();
    assertThat(warehouse.readRows("TABLE t")).isEqualTo(warehouse.readRows("TABLE earlier"));
  }

  private JobStatus runJob(String sql) {
    return runJob(sql, "auto");
  }

  private JobStatus runJob(String sql, String revisionMode) {
    Map<String, String> settings =
        Map.of(
            "join.broadcast_threshold", "32k", "scan.tasks", "4", "plan.revisions", revisionMode);
    return warehouse.runJob(
        new JobRequest(sql, Map.of(), warehouse.getUri()).withSettings(settings));
  }

  private static long countRevisions(JobStatus status) {
    return status.timeline().stream().filter(event -> event.kind().equals("PLAN_REVISED")).count();
  }

  private static List<StageStatus> listBroadcasts(JobStatus status) {
    return status.stages().stream()
        .filter(stage -> stage.description().endsWith("broadcast"))
        .toList();
  }
}
