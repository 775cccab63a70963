package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.plan.JobPlan;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DISTINCT gives the exact rows, whether or not the wide column tells some of them apart. */
class DistinctSpeculationTest {
  private static final String URL = "repeat(md5(string(id)), 3)";
  private static final String ROWS =
      "SELECT id, id * 7 AS ts, id % 10 AS k, " + URL + " AS url FROM range(20000)";
  private static final String QUERY =
      "SELECT id, ts, k, url, n FROM (SELECT DISTINCT * FROM clicks) u LEFT JOIN (SELECT 3 k, 1 n) USING (k)";

  @TempDir Path directory;
  private LinealWarehouse warehouse;

  @BeforeEach
  void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob("CREATE TABLE clicks AS " + ROWS);
  }

  @AfterEach
  void stopEngine() throws IOException {
    warehouse.close();
  }

  /** The last case swaps the values of two rows, whose hashes must not cancel. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0 | id % 5 = 0   | url
      1 | id = 13      | concat(url, 'x')
      1 | id = 14      | string(NULL)
      2 | id IN (1, 2) | repeat(md5(string(3 - id)), 3)
      """)
  void restartsOnlyIfAnOmittedValueDiffers(int newRowCount, String condition, String url) {
    addCopies(condition, url);

    JobStatus status = writeResult(QUERY);

    assertThat(isRefuted(status)).isEqualTo(newRowCount > 0);
    assertThat(status.rollbackCount()).isZero();
    assertThat(warehouse.readRows("TABLE t"))
        .hasSize(20_000 + newRowCount)
        .isEqualTo(
            warehouse.readRows(
                "SELECT id, ts, k, url, if(k = 3, 1, NULL) FROM clicks GROUP BY ALL HAVING count(*) > 0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      true  | SELECT DISTINCT * FROM clicks
      true  | SELECT DISTINCT * FROM clicks ORDER BY ts
      false | SELECT DISTINCT * FROM clicks LIMIT 5
      false | SELECT DISTINCT k, url FROM clicks
      false | SELECT DISTINCT * FROM clicks WHERE url LIKE 'a%'
      false | SELECT DISTINCT *, length(url) FROM clicks
      """)
  void omitsOnlyAnUnreadColumnBesideAnIdentifier(boolean speculates, String sql) {
    JobPlan plan =
        PlanRunner.planQuery(
            sql,
            PlanRunner.createCatalog(directory.resolve("warehouse")),
            Map.of("scan.late_materialization", "exceptions"));

    assertThat(plan.stages().stream().anyMatch(stage -> stage.root().containsSpeculation()))
        .isEqualTo(speculates);
  }

  @Test
  void laterWriteToTheTableDoesNotSpeculateAgain() {
    addCopies("id = 13", "'other'");
    assertThat(isRefuted(writeResult(QUERY))).isTrue();

    assertThat(isRefuted(writeResult(QUERY))).isFalse();

    assertThat(warehouse.readRows("SELECT count(*) FROM t")).containsExactly("20001");
    warehouse.runJob("ALTER TABLE t UNSET TBLPROPERTIES ('lineal.speculation-refuted-ms')");
    assertThat(isRefuted(writeResult(QUERY))).isTrue();
  }

  private void addCopies(String condition, String url) {
    warehouse.runJob(
        "INSERT INTO clicks SELECT id, ts, k, %s FROM clicks, range(2) r(copy) WHERE %s"
            .formatted(url, condition));
  }

  private JobStatus writeResult(String query) {
    return warehouse.runJob(
        new JobRequest("INSERT OVERWRITE t " + query, Map.of(), warehouse.getUri())
            .withSettings(
                Map.of(
                    "scan.late_materialization",
                    "exceptions",
                    "scan.tasks",
                    "5",
                    "rollback.limit",
                    "0")));
  }

  private static boolean isRefuted(JobStatus status) {
    return status.timeline().stream().anyMatch(event -> event.kind().equals("SPECULATION_REFUTED"));
  }
}
