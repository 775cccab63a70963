package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A script and its commit identify a partition by the same, unchanged value. */
class PartitionValueTest {
  private static LinealWarehouse warehouse;

  @BeforeAll
  static void createWarehouse(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  /** Overwrites the partition of each value in turn; the values of a case are all different. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DOUBLE         | 0.0D; -0.0D; double('NaN'); NULL
          FLOAT          | -0.0F; 0.0F; float('NaN'); 0.1F
          STRING         | ''; NULL; 'null'; '\uFFFD'
          BINARY         | X''; X'E9'; X'E8'
          DECIMAL(38, 2) | 0; -0.01; 123456789012345678901234567890123456.78
          TIMESTAMP      | TIMESTAMP '1969-12-31 23:59:59.999999'; TIMESTAMP '1970-01-01 00:00:00'
          """)
  void overwriteReplacesOnlyThePartitionOfItsValue(String type, String valueList) {
    List<String> values = List.of(valueList.split("; "));
    String rows =
        IntStream.range(0, values.size())
            .mapToObj(i -> "SELECT %d AS id, 0 AS version, %s AS p".formatted(i, values.get(i)))
            .collect(Collectors.joining(" UNION ALL "));
    warehouse.runJob(
        "CREATE OR REPLACE TABLE t (id INT, version INT) PARTITIONED BY (p %s); INSERT INTO t %s"
            .formatted(type, rows));
    String query = "SELECT id, version, hex(string(p)) AS p FROM t";
    int version = 0;
    for (int id = 0; id < values.size(); id++) {
      for (String overwrite :
          List.of(
              "SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE t SELECT %1$d, %2$d, %3$s",
              "INSERT OVERWRITE t PARTITION (p = %3$s) SELECT %1$d, %2$d")) {
        warehouse.runJob(
            overwrite.formatted(id, ++version, values.get(id))
                + "; CREATE OR REPLACE TABLE seen AS "
                + query);

        assertThat(warehouse.readRows("SELECT * FROM seen"))
            .hasSameSizeAs(values)
            .containsExactlyInAnyOrderElementsOf(warehouse.readRows(query));
      }
    }
  }

  @Test
  void emptyOverwriteClearsOnlyTheZeroOfItsSign() {
    warehouse.runJob(
        "CREATE TABLE zeros PARTITIONED BY (p) AS SELECT * FROM VALUES (1, 0.0D), (2, -0.0D) v(id, p)");
    warehouse.runJob(
        "INSERT OVERWRITE zeros PARTITION (p = -0.0D) SELECT 3 WHERE false; CREATE TABLE kept AS SELECT id FROM zeros");

    assertThat(warehouse.readRows("SELECT id FROM kept")).containsExactly("1");
    assertThat(warehouse.readRows("SELECT id FROM zeros")).containsExactly("1");
  }

  @Test
  void parquetTableRefusesValuesThatSparksDirectoriesChange() {
    String definition =
        "CREATE OR REPLACE TABLE events (id INT) USING %s PARTITIONED BY (p VARCHAR(30), t TIMESTAMP)";
    // 08:30 and 09:30 in UTC are both 01:30 in Los Angeles.
    String firstRows =
        "; INSERT INTO events VALUES (1, ' ', TIMESTAMP '2024-11-03 08:30:00Z'), (2, NULL, NULL)";
    List<String> statements =
        List.of(
            "INSERT INTO events VALUES (3, '', NULL)",
            "INSERT INTO events PARTITION (p = '__HIVE_DEFAULT_PARTITION__', t) VALUES (4, NULL)",
            "UPDATE events SET t = t + INTERVAL 1 HOUR",
            "MERGE INTO events e USING range(5, 6) r ON e.id = r.id WHEN NOT MATCHED THEN INSERT (id, p) VALUES (r.id, '')");
    runInLosAngeles(definition.formatted("parquet") + firstRows);

    for (String statement : statements) {
      assertThatThrownBy(() -> runInLosAngeles(statement), statement)
          .hasMessageContainingAll("of table 'events'", "USING iceberg");
    }
    assertThatThrownBy(
            () ->
                runInLosAngeles(
                    "CREATE TABLE copied USING parquet PARTITIONED BY (P) AS SELECT trim(p) p, id FROM events"))
        .hasMessageContaining("column 'p' of table 'copied'");
    runInLosAngeles("UPDATE events SET p = '' WHERE id = 9");
    String query = "SELECT count(*), count(p), max(unix_seconds(t)) % 86400 FROM events";
    assertThat(warehouse.readRows(query)).containsExactly("2|1|30600");

    runInLosAngeles(definition.formatted("iceberg") + firstRows);
    statements.forEach(PartitionValueTest::runInLosAngeles);
    assertThat(warehouse.readRows(query)).containsExactly("5|4|34200");
  }

  private static void runInLosAngeles(String script) {
    warehouse.runJob(
        new JobRequest(script, Map.of(), warehouse.getUri())
            .withSettings(Map.of("time_zone", "America/Los_Angeles")));
  }

  @Test
  void refusesStringThatIsNotUtf8() {
    assertThatThrownBy(
            () ->
                warehouse.runJob(
                    "CREATE TABLE names PARTITIONED BY (p) AS SELECT 1 AS id, string(X'61E9') AS p"))
        .hasMessageContainingAll("Partition column p", "X'61E9'", "make_valid_utf8");
  }
}
