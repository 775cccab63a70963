package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.scan.TableResolver;
import io.lineal.testing.faults.commit.ForeignMaintenance;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.RowDelta;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each query handles more than the heap in long values. Exhausting the heap ends the process. */
class SmallHeapTest {
  private static final LinealCommand COMMAND =
      new LinealCommand(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx256m"));
  private static final String LONG_ROWS =
      "WITH t AS (SELECT id, repeat(CAST(id AS STRING), 250000) AS s FROM range(1000, 1300)) ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM t WHERE length(s) = 1000000                                            | 300
          SELECT count(DISTINCT s) FROM t                                                             | 300
          SELECT sum(length(s)) FROM (SELECT /*+ REPARTITION(2, s) */ s FROM t)                       | 300000000
          SELECT sum(length(v)) FROM (SELECT max(s) OVER (ORDER BY id) AS v FROM t)                   | 300000000
          SELECT count(DISTINCT concat(s, e)) FROM t LATERAL VIEW explode(sequence(1, 300)) x AS e WHERE id = 1000 | 300
          SELECT count(*) FROM range(0, 66000, 22) WHERE array_contains((SELECT collect_list(id) FROM range(44000)), id) | 2000
          """)
  void processesLongValues(String query, String expected) {
    assertThat(runQuery(LONG_ROWS + query).getCheckedOutput().lines()).last().isEqualTo(expected);
  }

  @Test
  @Slow
  void runsTheAttributionJobAsTasksOfTwiceTheHeap(@TempDir Path directory) {
    AttributionData data =
        AttributionData.generateRealisticData(directory.resolve("input"), 2_000_000, 77);
    Path warehouse = directory.resolve("warehouse");

    new LinealCommand(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx96m"))
        .runCommand(
            data.createArguments(
                "run",
                "--warehouse=" + warehouse,
                "--worker-cores=1",
                "--set=scan.tasks=1",
                "--set=shuffle.partitions=1"))
        .getCheckedOutput();

    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
  }

  /** The reader has room for the cursors of a third of the runs. */
  @ParameterizedTest
  @ValueSource(ints = {3, 1000})
  @Slow
  void shufflesManyRunsOfManyColumns(int partitionCount) {
    int rowCount = 400_000;
    List<String> values =
        IntStream.range(0, 200)
            .mapToObj("concat('v', (id + %1$d) %% 7) AS c%1$d"::formatted)
            .toList();
    List<String> names = IntStream.range(0, values.size()).mapToObj(index -> "c" + index).toList();
    String query =
        """
        SELECT sum(previous + octet_length(concat(%s))) FROM (
          SELECT *, lag(1, 1, 0) OVER (PARTITION BY id DIV 2 ORDER BY id) AS previous
          FROM (SELECT id, %s FROM range(%d)))"""
            .formatted(String.join(", ", names), String.join(", ", values), rowCount);

    LinealCommand.Result result =
        new LinealCommand(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx128m"))
            .runCommand(
                "query",
                query,
                "--worker-cores=1",
                "--format=csv",
                "--set=shuffle.partitions=" + partitionCount);

    assertThat(result.getCheckedOutput().lines())
        .last()
        .isEqualTo(Long.toString(rowCount / 2 + 2L * values.size() * rowCount));
  }

  /** The dependence on {@code id} keeps the planner from evaluating the call. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "format_string(repeat('%1$s', 1000), repeat(CAST(id AS STRING), 1000000))",
        "format_string(concat('%s%s', repeat('%<s', 1000)), '', repeat(CAST(id AS STRING), 1000000))",
        "sentences(repeat('A! ', 3000000 + CAST(id AS INT)))",
        "format_string(repeat('%%', 5000000 + CAST(id AS INT)))",
        "'a' RLIKE repeat('[ab]', 3000000 + CAST(id AS INT))",
        "date_format(TIMESTAMP '2024-01-01 00:00:00', repeat('d-', 5000000 + CAST(id AS INT)))",
        "sentences(repeat('a ', 5000000 + CAST(id AS INT)))"
      })
  void refusesACallThatExpandsBeyondTheHeap(String call) {
    assertThat(runQuery("SELECT hash(%s) FROM range(1)".formatted(call)).errorOutput())
        .contains("OUT_OF_MEMORY")
        .doesNotContain("OutOfMemoryError");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          length(format_string(concat('%1$s', repeat('%2$s', 30)), repeat('x', 1000000 + id), 'y')) | 1000030
          size(sentences(repeat('Ordinary sentences contain longer words. ', 70000 + id)))          | 70000
          """)
  void evaluatesALongCallThatFitsInTheHeap(String call, String expected) {
    String query = "SELECT %s FROM (SELECT CAST(id AS INT) AS id FROM range(1))".formatted(call);
    assertThat(runQuery(query).getCheckedOutput().lines()).last().isEqualTo(expected);
  }

  @Test
  void releasesCompiledPatternsThatTogetherExceedTheHeap() {
    String query =
        "SELECT count_if('a' RLIKE concat(repeat('[ab]', 5000), '|', id)) FROM range(250)";
    assertThat(runQuery(query).getCheckedOutput().lines()).last().isEqualTo("0");
  }

  @Test
  void namesAGroupThatExceedsTheHeap() {
    LinealCommand.Result result = runQuery(LONG_ROWS + "SELECT size(collect_list(s)) FROM t");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("OUT_OF_MEMORY", "COLLECT_LIST");
  }

  /** The sizes differ in which of the writer's arrays is the first to find no room. */
  @ParameterizedTest
  @ValueSource(ints = {2_400_000, 3_300_000})
  void survivesTheWriteOfAnArrayThatNearlyFillsTheHeap(int length, @TempDir Path directory)
      throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("job.sql"),
            "CREATE TABLE t AS SELECT sequence(1L, id) AS a FROM range(%d, %d)"
                .formatted(length, length + 1));

    LinealCommand.Result result =
        COMMAND.runCommand(
            "run", script.toString(), "--warehouse=" + directory, "--worker-cores=1");

    assertThat(result.exitCode()).as(result.errorOutput()).isIn(0, 1);
    assertThat(result.errorOutput().contains("OUT_OF_MEMORY")).isEqualTo(result.exitCode() == 1);
  }

  @Test
  void refusesAValueThatExceedsTheHeap() {
    LinealCommand.Result result =
        runQuery("SELECT md5(lpad('', CAST(id AS INT), 'x')) FROM range(260000000, 260000001)");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("OUT_OF_MEMORY");
  }

  /** The keys are longer than the estimate by which a partition's deletes are admitted. */
  @Test
  void namesEqualityDeletesThatExceedTheHeap(@TempDir Path directory) throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("job.sql"),
            "CREATE TABLE t AS SELECT lpad(CAST(id AS STRING), 700, 'x') AS s FROM range(400000)");
    String warehouseOption = "--warehouse=" + directory;
    assertThat(
            COMMAND
                .runCommand("run", script.toString(), warehouseOption, "--worker-cores=1")
                .exitCode())
        .isZero();
    FileStore store = new FileStore(new StoreMetrics());
    String uri = Uris.convertToUri(directory);
    new ForeignMaintenance(store, new TableResolver(store, Map.of(), uri).getCatalog("t"), "t", uri)
        .commitSnapshot(
            table -> {
              RowDelta delta = table.newRowDelta();
              for (FileScanTask task : table.newScan().planFiles()) {
                delta.addDeletes(
                    FileMetadata.deleteFileBuilder(table.spec())
                        .ofEqualityDeletes(1)
                        .withPath(task.file().location())
                        .withFileSizeInBytes(task.length())
                        .withRecordCount(task.file().recordCount())
                        .build());
              }
              return delta.apply();
            });

    LinealCommand.Result result =
        COMMAND.runCommand("query", "SELECT count(*) FROM t", warehouseOption, "--worker-cores=1");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("OUT_OF_MEMORY", "equality deletes of table t");
  }

  private static LinealCommand.Result runQuery(String query) {
    return COMMAND.runCommand("query", query, "--worker-cores=1", "--format=csv");
  }
}
