package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Generated scripts of DELETE, UPDATE and MERGE give the rows and errors of the plan that defers no
 * column and broadcasts its removed rows.
 */
class RowChangePlanTest {
  private static final List<String> SOURCES =
      List.of(
          "s",
          "(SELECT DISTINCT * FROM s)",
          "(SELECT * FROM s QUALIFY row_number() OVER (PARTITION BY id ORDER BY n) = 1)",
          "(SELECT id, n, upper(url) url FROM (SELECT DISTINCT * FROM s) WHERE rand(3) < 0.8)",
          "(SELECT DISTINCT id, n, url FROM s LEFT SEMI JOIN range(2600) USING (id))");

  private static final List<String> MATCHED_CLAUSES =
      List.of(
          "",
          "WHEN MATCHED THEN UPDATE SET *",
          "WHEN MATCHED THEN DELETE",
          "WHEN MATCHED THEN UPDATE SET n = s.n + t.n",
          "WHEN MATCHED AND s.n > t.n THEN UPDATE SET *",
          "WHEN MATCHED AND s.n = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET url = s.url, n = 12 DIV s.n",
          "WHEN MATCHED AND t.id > 2000 THEN UPDATE SET n = 12 DIV s.n");

  private static final List<String> OTHER_CLAUSES =
      List.of(
          "WHEN NOT MATCHED THEN INSERT *",
          "WHEN NOT MATCHED AND n > 2 THEN INSERT (id, url) VALUES (id, url)",
          "WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE AND n = 1 THEN DELETE",
          "WHEN NOT MATCHED BY SOURCE THEN UPDATE SET n = -1");

  private static final List<String> OTHER_STATEMENTS =
      List.of(
          "SELECT 1",
          "DELETE FROM TARGET t WHERE id % 7 = 0",
          "DELETE FROM TARGET t WHERE id < 1200",
          "UPDATE TARGET t SET n = n + 1 WHERE id % 5 = 0",
          "UPDATE TARGET t SET url = left(url, 9) WHERE id IN (SELECT id FROM s WHERE n = 3)");

  private static final String SUMMARY = "SELECT count(*), sum(bigint(hash(*))) FROM TARGET";

  @TempDir static Path directory;
  private static LinealWarehouse warehouse;

  /** Some ids of each table are repeated. Each file of the target has several row groups. */
  @BeforeAll
  static void createTables() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        """
        CREATE TABLE s AS SELECT id, int(id % 6) n, repeat(md5(string(-id)), 5) url
        FROM (SELECT * FROM range(1500, 3500) UNION ALL SELECT * FROM range(2900, 3100));
        CREATE TABLE t PARTITIONED BY (truncate(1000, id))
        TBLPROPERTIES ('write.parquet.row-group-size-bytes' = '4000') AS
        SELECT id, int(id % 4) n, repeat(md5(string(id)), 5) url
        FROM (SELECT * FROM range(3000) UNION ALL SELECT * FROM range(1400, 1600))""");
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void plansAgree(int seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 6; round++) {
      List<String> statements = new ArrayList<>();
      statements.add(
          "MERGE INTO TARGET t USING %s s ON t.id = s.id %s %s"
              .formatted(
                  selectItem(SOURCES, random),
                  selectItem(MATCHED_CLAUSES, random),
                  selectItem(OTHER_CLAUSES, random)));
      statements.add(random.nextInt(2), selectItem(OTHER_STATEMENTS, random));
      statements.remove("SELECT 1");
      String script = String.join("; ", statements);
      Map<String, String> settings =
          Map.of(
              "join.broadcast_threshold",
              selectItem(List.of("0", "0", "10000000"), random),
              "scan.tasks",
              Integer.toString(1 + random.nextInt(17)),
              "shuffle.partitions",
              Integer.toString(1 + random.nextInt(17)),
              "scan.late_materialization",
              selectItem(List.of("never", "output", "always", "exceptions"), random));
      assertThat(runScript(script, settings))
          .as("%s with %s", script, settings)
          .isEqualTo(runScript(script, Map.of("scan.late_materialization", "never")));
    }
  }

  @Test
  void largeBitmapGoesToTheTasksOfItsFiles() {
    warehouse.runJob("ALTER TABLE t CREATE OR REPLACE BRANCH x");
    JobStatus job =
        runJob(
            "DELETE FROM t.branch_x WHERE id % 2 = 1",
            Map.of("join.broadcast_threshold", "0", "shuffle.partitions", "9"));
    assertThat(job.stages())
        .anyMatch(
            stage ->
                stage.description().equals("list the files of each task") && stage.rowCount() >= 9);
    // No stage before the writer emits the URLs, which have 256,000 bytes.
    assertThat(job.stages().subList(0, job.stages().size() - 1))
        .allMatch(stage -> stage.outputBytes() < 20_000);
    assertThat(warehouse.readRows("SELECT count(*), max(id % 2) FROM t.branch_x"))
        .containsExactly("1600|0");
  }

  /** Returns the error code, or else the summary within the script and after its commit. */
  private static List<String> runScript(String script, Map<String, String> settings) {
    warehouse.runJob("ALTER TABLE t CREATE OR REPLACE BRANCH x; DROP TABLE IF EXISTS summary");
    try {
      runJob(
          "%s; CREATE TABLE summary AS SELECT * FROM (%s) r(a, b)"
              .formatted(script, SUMMARY)
              .replace("TARGET", "t.branch_x"),
          settings);
    } catch (LinealException e) {
      assertThat(e.getCode())
          .as(e.getMessage())
          .isIn(ErrorCode.MERGE_CARDINALITY_VIOLATION, ErrorCode.DIVIDE_BY_ZERO);
      // A script can have both errors.
      return List.of(script.contains(" DIV ") ? "error" : e.getCode().name());
    }
    List<String> summary = warehouse.readRows(SUMMARY.replace("TARGET", "t.branch_x"));
    assertThat(warehouse.readRows("TABLE summary")).as(script).isEqualTo(summary);
    return summary;
  }

  private static JobStatus runJob(String sql, Map<String, String> settings) {
    return warehouse.runJob(
        new JobRequest(sql, Map.of(), warehouse.getUri()).withSettings(settings));
  }

  private static <T> T selectItem(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
