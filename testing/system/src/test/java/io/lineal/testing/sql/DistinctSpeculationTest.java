package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DISTINCT gives the exact rows, whether or not the wide column tells some of them apart. */
class DistinctSpeculationTest {
  private static final String URL = "repeat(md5(string(id)), 3)";
  private static final String ROWS =
      "SELECT id, id * 7 AS ts, id % 10 AS k, " + URL + " AS url FROM range(20000)";
  private static final String QUERY =
      "SELECT id, ts, k, url, n FROM (SELECT DISTINCT * FROM clicks) u LEFT JOIN (SELECT 3 k, 1 n) USING (k)";
  private static final String DIVIDING_QUERY =
      """
      WITH u AS (SELECT DISTINCT * FROM clicks),
      shares AS (SELECT id, 6 DIV (count(*) - 1) AS share FROM u JOIN range(13, 14) USING (id) GROUP BY id)
      SELECT * FROM u LEFT JOIN shares USING (id)""";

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

  @Test
  void unequalRowsInOneTaskEndItsBatch() {
    warehouse.runJob(
        "INSERT INTO clicks SELECT -1, 0, 0, repeat(md5(string(id)), 3) FROM range(0, 2, 1, 1)");

    JobStatus status = writeResult(QUERY, 1);

    assertThat(status.timeline())
        .anyMatch(event -> event.toString().contains(ErrorCode.UNEQUAL_DUPLICATES.name()));
    assertThat(warehouse.readRows("SELECT count(*) FROM t")).containsExactly("20002");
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
      true  | SELECT DISTINCT *, length(url) FROM clicks
      true  | SELECT DISTINCT id, ts, lower(url) FROM clicks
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

  /**
   * The plan's digest is cut to one bit, and only unshuffled narrow columns tell the rows apart.
   */
  @ParameterizedTest
  @ValueSource(strings = {"id, ts", "id + ts AS total"})
  void collisionOfTheShortDigestOnlyRefutesTheSpeculation(String columns) throws IOException {
    warehouse.runJob(
        "INSERT OVERWRITE clicks SELECT id, ts, k, repeat('x', 99) FROM clicks, range(2) r(copy)");
    JobPlan plan =
        PlanRunner.planQuery(
            "SELECT * FROM (SELECT DISTINCT %s, k, url FROM clicks) u LEFT JOIN (SELECT 3 k, 1 n) USING (k)"
                .formatted(columns),
            PlanRunner.createCatalog(directory.resolve("warehouse")),
            Map.of("scan.late_materialization", "exceptions", "distinct.speculation", "always"));
    JsonNode tree = Serialization.JSON.valueToTree(plan);
    assertThat(shortenDigests(tree)).isOne();

    List<List<Object>> rows =
        PlanRunner.runPlan(Serialization.JSON.treeToValue(tree, JobPlan.class), directory);

    assertThat(rows).hasSize(20_000);
    assertThat(Set.copyOf(rows)).hasSize(20_000);
  }

  private static int shortenDigests(JsonNode node) {
    if (node.path("function").asText().equals("shiftrightunsigned")) {
      ((ObjectNode) node.get("arguments").get(1)).put("value", "63");
      return 1;
    }
    return node.valueStream().mapToInt(DistinctSpeculationTest::shortenDigests).sum();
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

  /** Without the URLs, click 13 is one row instead of two, and the divisor is 0. */
  @Test
  void dataErrorOfARefutedAttemptDoesNotFailTheJob() {
    addCopies("id = 13", "'other'");

    JobStatus status = writeResult(DIVIDING_QUERY);

    assertThat(isRefuted(status)).isTrue();
    assertThat(warehouse.readRows("SELECT count(*), sum(share) FROM t"))
        .containsExactly("20001|12");
  }

  @Test
  void dataErrorThatRecursWithAllColumnsFailsTheJob() {
    assertThatThrownBy(() -> writeResult(DIVIDING_QUERY))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIVIDE_BY_ZERO));
  }

  /** The table's first file has the ids from 0 in order, and the second has two copies of 13. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      false | 1  | SELECT 'other' AS url
      true  | 1  | SELECT repeat(md5('12'), 3) AS url
      false | 1  | SELECT repeat(md5('13'), 3) AS url
      true  | 13 | SELECT '$FILE' AS file_path, range AS pos FROM range(13)
      false | 14 | SELECT '$FILE' AS file_path, range AS pos FROM range(14)
      """)
  void deletedRowsNeitherSurviveNorRefute(boolean isRefuted, int deleteCount, String deletedRows)
      throws SQLException {
    String firstFile =
        warehouse.readRows("SELECT input_file_name() FROM clicks WHERE id = 0").getFirst();
    addCopies("id = 13", "'other'");
    commitDeleteFile(deletedRows.replace("$FILE", firstFile), deleteCount);

    JobStatus status = writeResult(QUERY);

    assertThat(isRefuted(status)).isEqualTo(isRefuted);
    assertThat(warehouse.readRows("SELECT id, url FROM t"))
        .hasSize(20_001 - deleteCount)
        .isEqualTo(
            warehouse.readRows("SELECT id, url FROM clicks GROUP BY ALL HAVING count(*) > 0"));
  }

  /** The exceptions of a shared view stay in their tasks, and their ids pass the last join. */
  @ParameterizedTest
  @CsvSource({"13, true", "14, false"})
  void deletedRowsStayOutOfAJoinBack(int deleteCount, boolean isRefuted) throws SQLException {
    String firstFile =
        warehouse.readRows("SELECT input_file_name() FROM clicks WHERE id = 0").getFirst();
    addCopies("id % 5 = 0 OR id = 13", "if(id = 13, 'other', url)");
    commitDeleteFile(
        "SELECT '%s' AS file_path, range AS pos FROM range(%d)".formatted(firstFile, deleteCount),
        deleteCount);
    String query =
        """
        WITH u AS (SELECT DISTINCT * FROM clicks),
        counts AS (SELECT id, count(*) AS n FROM u JOIN range(100) USING (id) GROUP BY id)
        SELECT * FROM u LEFT JOIN counts USING (id)""";

    JobStatus status = writeResult(query, 3);

    assertThat(isRefuted(status)).isEqualTo(isRefuted);
    assertThat(status.stages().getLast().inputStageIds()).hasSize(1);
    assertThat(warehouse.readRows("TABLE t"))
        .isEqualTo(
            warehouse.readRows(
                query.replace(
                    "DISTINCT * FROM clicks", "* FROM clicks GROUP BY ALL HAVING count(*) > 0")));
  }

  @Test
  void fileNamesTellDuplicatesApart() {
    addCopies("id = 13", "url");

    writeResult("SELECT DISTINCT *, input_file_name() AS file FROM clicks");

    assertThat(warehouse.readRows("SELECT count(*), count(DISTINCT file) FROM t WHERE id = 13"))
        .containsExactly("2|2");
  }

  /** Commits equality deletes if {@code query} selects {@code url}, and else position deletes. */
  private void commitDeleteFile(String query, int deleteCount) throws SQLException {
    ForeignDeletes deletes =
        new ForeignDeletes(warehouse, "clicks", directory.resolve("deletes.parquet"));
    if (query.endsWith("url")) {
      deletes.deleteValues(query, "url", deleteCount);
    } else {
      deletes.deletePositions(query, deleteCount);
    }
  }

  private void addCopies(String condition, String url) {
    warehouse.runJob(
        "INSERT INTO clicks SELECT id, ts, k, %s FROM clicks, range(2) r(copy) WHERE %s"
            .formatted(url, condition));
  }

  private JobStatus writeResult(String query) {
    return writeResult(query, 5);
  }

  private JobStatus writeResult(String query, int taskCount) {
    return warehouse.runJob(
        new JobRequest("INSERT OVERWRITE t " + query, Map.of(), warehouse.getUri())
            .withSettings(
                Map.of(
                    "scan.late_materialization",
                    "exceptions",
                    "scan.tasks",
                    String.valueOf(taskCount),
                    "rollback.limit",
                    "0")));
  }

  private static boolean isRefuted(JobStatus status) {
    return status.timeline().stream().anyMatch(event -> event.kind().equals("SPECULATION_REFUTED"));
  }
}
