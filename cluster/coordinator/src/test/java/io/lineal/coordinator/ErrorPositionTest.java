package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ErrorPosition;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ErrorPositionTest {
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static JobService client;

  @BeforeAll
  static void startCluster() throws InterruptedException {
    cluster = new TestCluster(directory);
    Coordinator leader = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader);
    client = cluster.createClient(leader);
    String setUp =
        "CREATE TABLE small (n INT); INSERT INTO small VALUES (1); CREATE VIEW stored AS SELECT 1 / id AS x FROM range(3)";
    assertThat(TestCluster.runJob(client, setUp).errorMessage()).isNull();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Each script has the expected span between guillemets. */
  static Stream<Arguments> listScripts() {
    return Stream.of(
        Arguments.of(
            ErrorCode.DIVIDE_BY_ZERO,
            2,
            "INSERT INTO small VALUES (2);\nSELECT id + 1,\n  «id / (id - id)» FROM range(9)"),
        Arguments.of(
            ErrorCode.INVALID_CAST, 1, "SELECT 1 + «CAST(concat('x', id) AS INT)» FROM range(3)"),
        Arguments.of(
            ErrorCode.INVALID_CAST,
            1,
            "SELECT * FROM (SELECT concat('x', id) AS country FROM range(3)) WHERE «country = 5»"),
        Arguments.of(
            ErrorCode.ARITHMETIC_OVERFLOW,
            1,
            "SELECT abs(«id * 9223372036854775807») FROM range(3)"),
        Arguments.of(
            ErrorCode.ARITHMETIC_OVERFLOW,
            1,
            "SELECT count(*), «sum(id + 9223372036854775000)» FROM range(9)"),
        Arguments.of(
            ErrorCode.INVALID_FUNCTION_ARGUMENT,
            1,
            "SELECT «to_date(concat('x', id), 'yyyy-MM-dd')» FROM range(3)"),
        Arguments.of(
            ErrorCode.INVALID_FUNCTION_ARGUMENT,
            1,
            "SELECT «element_at(array(1), CAST(id AS INT) + 5)» FROM range(3)"),
        Arguments.of(
            ErrorCode.DIVIDE_BY_ZERO, 1, "SELECT transform(array(id), x -> «1 / x») FROM range(3)"),
        Arguments.of(ErrorCode.DIVIDE_BY_ZERO, 1, "SELECT «1 / 0»"),
        Arguments.of(
            ErrorCode.DIVIDE_BY_ZERO,
            1,
            "SELECT * FROM range(9) a JOIN range(9) b ON a.id = b.id AND «(a.id + 1) / (b.id - 3)» > 0"),
        Arguments.of(
            ErrorCode.DIVIDE_BY_ZERO,
            1,
            "SELECT «10 % id», count(*) FROM range(9) GROUP BY 1 ORDER BY 2"),
        Arguments.of(
            ErrorCode.DIVIDE_BY_ZERO,
            2,
            "SET spark.sql.shuffle.partitions = 3;\r\n;/* ; */ CREATE TEMPORARY VIEW v AS SELECT ';', «1 / id» AS x FROM range(3); SELECT max(x) FROM v"),
        Arguments.of(
            ErrorCode.ARITHMETIC_OVERFLOW,
            1,
            "INSERT INTO «small» SELECT id + 3000000000 FROM range(3); SELECT 1"),
        Arguments.of(
            ErrorCode.SUBQUERY_MULTIPLE_ROWS,
            2,
            "INSERT INTO small VALUES (2); «CREATE» TABLE other AS SELECT (SELECT id FROM range(3)) AS x; SELECT 1"),
        Arguments.of(
            ErrorCode.MERGE_CARDINALITY_VIOLATION,
            1,
            "«MERGE» INTO small USING (SELECT 1 AS n FROM range(2)) s ON small.n = s.n WHEN MATCHED THEN UPDATE SET n = 2; SELECT 1"),
        Arguments.of(
            ErrorCode.DIVIDE_BY_ZERO, 2, "INSERT INTO small VALUES (2);\n«SELECT» * FROM stored"));
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void errorNamesItsStatementLineAndColumn(ErrorCode code, int statement, String script) {
    JobStatus status = TestCluster.runJob(client, script.replaceAll("[«»]", ""));

    String prefix = script.substring(0, script.indexOf('«'));
    int line = 1 + (int) prefix.chars().filter(character -> character == '\n').count();
    int column = prefix.length() - prefix.lastIndexOf('\n');
    int endColumn = column + script.indexOf('»') - prefix.length() - 2;
    assertThat(status.errorCode()).as(status.errorMessage()).isEqualTo(code);
    assertThat(status.errorMessage())
        .startsWith("statement %d, line %d, column %d".formatted(statement, line, column));
    assertThat(status.errorPosition())
        .isEqualTo(
            new ErrorPosition(
                statement, line, column, line, endColumn, status.timeline().getLast().stageId()));
    assertThat(status.errorPosition().stageId()).isPositive();
  }

  @Test
  void messageQuotesTheExpressionOfAnImplicitCast() {
    assertThat(
            TestCluster.runJob(client, "SELECT concat('x', id) = 5 FROM range(1)").errorMessage())
        .startsWith(
            "statement 1, line 1, column 8, in \"concat('x', id) = 5\": CAST('x0' AS BIGINT) failed");
  }

  @Test
  void equalExpressionsAtTwoPositionsAreStillOne() {
    String sql =
        "SELECT id % 3, sum(id + 1), sum(id + 1) FROM range(9) GROUP BY id % 3 ORDER BY id % 3";
    assertThat(client.getAnalyzedPlan(TestCluster.runJob(client, sql).jobId()))
        .contains("Project (($0 % 3), ($0 + 1))", "PARTIAL by ($0) (sum($1))");
  }
}
