package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.write.StagingOperations;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETE, UPDATE and MERGE. {@code bin/table-differential} compares them with Spark. */
class RowChangeTest {
  @TempDir static Path directory;
  private static LinealWarehouse warehouse;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        "CREATE TABLE s AS SELECT * FROM VALUES (2, 'x', 2), (3, 'y', 9), (5, 'z', 1) s(id, v, p)");
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  /** Each of the three partitions has one file. */
  @BeforeEach
  void createTable() {
    warehouse.runJob(
        "CREATE OR REPLACE TABLE t PARTITIONED BY (p) AS SELECT * FROM VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 2), (NULL, 'd', 3) t(id, v, p)");
  }

  @Test
  void subqueryReadsTheTargetAfterAWriteOfAnotherTable() {
    warehouse.runJob(
        "CREATE OR REPLACE TABLE backup AS TABLE t; DELETE FROM t WHERE id = (SELECT max(id) FROM t)");

    assertThat(readTable()).isEqualTo("1a1 2b1 d3");
  }

  private static String readTable() {
    return String.join(" ", warehouse.readRows("SELECT concat_ws('', id, v, p) FROM t"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM t WHERE id = 2                                   | 1 | 1a1 3c2 d3
          DELETE FROM t WHERE id <> 1                                  | 2 | 1a1 d3
          DELETE FROM t WHERE id % 7 = 6                               | 0 | 1a1 2b1 3c2 d3
          DELETE FROM t WHERE false                                    | 0 | 1a1 2b1 3c2 d3
          DELETE FROM t                                                | 3 | ""
          DELETE FROM t AS x WHERE x.id NOT IN (SELECT id FROM s)      | 1 | 2b1 3c2 d3
          WITH k(n) AS (SELECT 3) DELETE FROM t WHERE id IN (TABLE k)  | 1 | 1a1 2b1 d3
          DELETE FROM t WHERE id = (SELECT max(id) FROM t)             | 1 | 1a1 2b1 d3
          UPDATE t SET id = p, t.p = id WHERE v = 'b'                  | 1 | 1a1 1b2 3c2 d3
          UPDATE t x SET v = (SELECT v FROM s WHERE s.id = x.id)       | 3 | 11 2x1 3 3y2
          UPDATE t SET id = 6 / (id - 1) WHERE id > 1                  | 2 | 1a1 3c2 6b1 d3
          MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT * | 2 | 1a1 2x2 3y9 5z1 d3
          MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED BY TARGET THEN INSERT (p, id) VALUES (id, p) | 0 | 15 1a1 2b1 3c2 d3
          MERGE INTO t USING s ON t.id = s.id AND t.p = 2 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT * | 1 | 1a1 2b1 2x2 5z1 d3
          MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND s.v = 'y' THEN UPDATE SET v = concat(t.v, s.v) | 1 | 1a1 2b1 3cy2 d3
          MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED BY SOURCE AND id > 0 THEN UPDATE SET v = 'n' WHEN NOT MATCHED BY SOURCE THEN DELETE | 2 | 1n1 2b1 3c2
          MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND s.p = 9 THEN DELETE WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED AND p = 0 THEN INSERT * WHEN NOT MATCHED BY SOURCE AND p = 3 THEN DELETE | 3 | 1a1 2x1
          MERGE INTO t USING s ON t.id < s.id WHEN MATCHED THEN DELETE | 2 | d3
          MERGE INTO t USING (SELECT 1 id WHERE false) s ON t.id = s.id WHEN MATCHED THEN DELETE | 0 | 1a1 2b1 3c2 d3
          DELETE FROM t WHERE p = 1; INSERT INTO t VALUES (7, 'n', 1)  | 1 | 3c2 7n1 d3
          INSERT INTO t SELECT * FROM s; DELETE FROM t WHERE id = 3    | 1 | 1a1 2b1 2x2 5z1 d3
          UPDATE t SET id = id + 1 WHERE p = 1; DELETE FROM t WHERE id = 3; UPDATE t SET v = 'u' WHERE id = 2 | 2 | 2u1 d3
          DELETE FROM t WHERE id = 1; INSERT OVERWRITE t TABLE s; DELETE FROM t WHERE id = 2 | 3 | 3y9 5z1
          """)
  void changesRowsAndRemovesOnlyTheirFiles(String sql, int removedFileCount, String expected) {
    assertThat(warehouse.readRows(sql + "; SELECT concat_ws('', id, v, p) FROM t"))
        .isEqualTo(expected.isEmpty() ? List.of() : List.of(expected.split(" ", -1)));

    assertThat(readTable()).isEqualTo(expected);
    assertThat(
            warehouse
                .loadMetadata("t")
                .currentSnapshot()
                .summary()
                .getOrDefault("deleted-data-files", "0"))
        .isEqualTo(Integer.toString(removedFileCount));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          MERGE INTO t USING s ON t.id < s.id WHEN MATCHED THEN UPDATE SET * | MERGE_CARDINALITY_VIOLATION | several rows
          MERGE INTO t USING s ON t.id < s.id WHEN MATCHED AND false THEN DELETE | MERGE_CARDINALITY_VIOLATION | several rows
          MERGE INTO t USING s ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DELETE | SQL_SYNTAX | only the last clause
          MERGE INTO t USING s ON true WHEN NOT MATCHED THEN INSERT * WHEN MATCHED THEN DELETE | SQL_SYNTAX | order of the clauses
          MERGE INTO t USING s ON true WHEN NOT MATCHED THEN DELETE    | SQL_SYNTAX | DELETE
          MERGE INTO t USING s ON true WHEN MATCHED THEN INSERT *      | SQL_SYNTAX | INSERT
          MERGE INTO t USING s ON true WHEN NOT MATCHED BY SOURCE THEN UPDATE SET * | SQL_SYNTAX | '*'
          MERGE INTO t USING s ON true WHEN NOT MATCHED THEN INSERT (id) VALUES (1, 2) | SQL_SYNTAX | 1 columns but 2 values
          MERGE INTO t USING s ON true WHEN NOT MATCHED THEN INSERT (id) VALUES (t.id) | SQL_INVALID | does not exist
          MERGE INTO t USING range(1) ON true WHEN NOT MATCHED THEN INSERT * | SQL_INVALID | need column 'v'
          MERGE WITH SCHEMA EVOLUTION INTO t USING s ON true WHEN MATCHED THEN DELETE | SQL_UNSUPPORTED | SCHEMA EVOLUTION
          UPDATE t SET id = 1, ID = 2                                  | SQL_INVALID | assigned twice
          UPDATE t SET missing = 1                                     | SQL_INVALID | no column or struct field 'missing'
          UPDATE t SET id.x = 1                                        | SQL_INVALID | no column or struct field 'id.x'
          UPDATE t SET id = '1'                                        | SQL_INVALID | cannot store STRING
          UPDATE t SET id = max(id)                                    | SQL_INVALID | not allowed in an assignment
          UPDATE t SET id = 3000000000                                 | ARITHMETIC_OVERFLOW | column 'id'
          DELETE FROM missing                                          | TABLE_NOT_FOUND | missing
          CREATE TEMP VIEW w AS TABLE t; DELETE FROM w                 | SQL_INVALID | is a view
          WITH t AS (SELECT 1) DELETE FROM t                           | SQL_INVALID | is a CTE
          DELETE FROM t; COMMIT; INSERT INTO t TABLE s; DELETE FROM t  | SQL_UNSUPPORTED | earlier COMMIT
          INSERT OVERWRITE t PARTITION (p = 1) SELECT 1, ''; DELETE FROM t | SQL_UNSUPPORTED | partition overwrite
          DELETE FROM t; INSERT OVERWRITE t PARTITION (p = 1) SELECT 1, '' | SQL_UNSUPPORTED | partition overwrite
          """)
  void failsWithoutChange(String sql, ErrorCode code, String messagePart) {
    long snapshotId = warehouse.loadMetadata("t").currentSnapshot().snapshotId();

    assertThatThrownBy(() -> warehouse.runJob(sql))
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            LinealException.class, error -> assertThat(error.getCode()).isEqualTo(code));
    assertThat(warehouse.loadMetadata("t").currentSnapshot().snapshotId()).isEqualTo(snapshotId);
  }

  @Test
  void refusesTargetsWhoseRowsItCannotRewrite() throws IOException {
    Path file = Files.writeString(directory.resolve("plain.csv"), "id\n1\n");

    assertThatThrownBy(
            () -> warehouse.runJob("DELETE FROM f", Map.of("f", file.toUri().toString())))
        .hasMessageContaining("plain files");
    assertThatThrownBy(
            () ->
                warehouse.runJob(
                    "DELETE FROM f", Map.of("f", warehouse.getUri() + "/t?exclude_columns=v")))
        .hasMessageContaining("exclude_columns");
  }

  @Test
  void changesATableThatInsertCreates() {
    warehouse.runJob("INSERT INTO created TABLE s; DELETE FROM created WHERE id < 5");

    assertThat(warehouse.readRows("TABLE created")).containsExactly("5|z|1");
  }

  /** The condition excludes the file's later row groups and tasks, whose rows must be kept too. */
  @Test
  void keepsAllOtherRowsOfALargeFile() {
    warehouse.runJob("CREATE TABLE large AS SELECT id FROM range(0, 3000000, 1, 1)");
    warehouse.runJob(
        new JobRequest("DELETE FROM large WHERE id IN (5, 70000)", Map.of(), warehouse.getUri())
            .withSettings(Map.of("scan.tasks", "7")));

    assertThat(warehouse.readRows("SELECT count(*), sum(id) FROM large"))
        .containsExactly("2999998|" + (3000000L * 2999999 / 2 - 70005));
  }

  @Test
  void assignsStructFields() {
    warehouse.runJob(
        "CREATE TABLE nested AS SELECT * FROM VALUES (1, named_struct('x', 1, 'y', 2)), (2, NULL) t(id, n)");
    warehouse.runJob("UPDATE nested SET n.y = 7.9");

    assertThat(warehouse.readRows("SELECT id, n.x, n.y FROM nested"))
        .containsExactly("1|1|7", "2|null|7");
    assertThatThrownBy(() -> warehouse.runJob("UPDATE nested SET n = named_struct('y', 1, 'x', 2)"))
        .hasMessageContaining("other names or another order");
  }

  /** A second evaluation of a draw would lose or repeat rows. Tasks split the files. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "64m"})
  void evaluatesRandomValuesOnce(String broadcastThreshold) {
    warehouse.runJob(
        "CREATE OR REPLACE TABLE r PARTITIONED BY (p) AS SELECT id, id div 10000 p, 0 n FROM range(60000)");
    for (String sql :
        List.of(
            "UPDATE r SET n = n + 1 WHERE rand() < 0.0001",
            "MERGE INTO r USING (SELECT id, id div 10000 p, 1 n FROM range(60000) WHERE rand() < 0.3) s ON r.id = s.id WHEN MATCHED AND rand() < 0.5 THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
            "CREATE TEMP VIEW d AS SELECT id, id div 10000 p, 1 n FROM range(60000) WHERE rand() < 0.2; DELETE FROM r WHERE id IN (SELECT id FROM d); INSERT INTO r TABLE d")) {
      warehouse.runJob(
          new JobRequest(sql, Map.of(), warehouse.getUri())
              .withSettings(
                  Map.of("scan.tasks", "17", "join.broadcast_threshold", broadcastThreshold)));

      assertThat(
              warehouse.readRows(
                  "SELECT count(*), count(DISTINCT id), count_if(p <> id div 10000) FROM r"))
          .containsExactly("60000|60000|0");
    }
    // The expected count is 60000 * (1 - 0.85 * 0.8) = 19200, with a deviation of 115.
    assertThat(warehouse.readRows("SELECT sum(n) BETWEEN 18000 AND 20400 FROM r"))
        .containsExactly("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM twice WHERE p = 1",
        "MERGE INTO twice t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = 0"
      })
  void refusesAFileThatTwoManifestEntriesList(String sql) {
    warehouse.runJob("CREATE OR REPLACE TABLE twice PARTITIONED BY (p) AS SELECT 2 id, 1 p");
    CatalogTable catalog = warehouse.openCatalog("twice");
    TableMetadata base = catalog.loadMetadata();
    Table table =
        StagingOperations.createTable(
            PlanRunner.STORE, base, base.location() + "/metadata", base.lastSequenceNumber());
    DataFile file = table.newScan().planFiles().iterator().next().file();
    DataFile duplicate =
        DataFiles.builder(base.spec())
            .withPath(file.location())
            .withFileSizeInBytes(file.fileSizeInBytes())
            .withRecordCount(1)
            .withPartitionPath("p=2")
            .build();
    Snapshot snapshot = table.newAppend().appendFile(duplicate).apply();
    catalog.tryCommit(
        base, TableMetadata.buildFrom(base).setBranchSnapshot(snapshot, "main").build());

    assertThatThrownBy(() -> warehouse.runJob(sql)).hasMessageContaining("more than once");
    warehouse.runJob("INSERT OVERWRITE twice SELECT * FROM twice");
    assertThat(warehouse.readRows("SELECT id FROM twice")).containsExactly("2", "2");
    warehouse.runJob(sql);
  }
}
