package io.lineal.testing.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.KnownIssue;
import io.lineal.testsupport.Slow;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The programs in {@code resources/connect} have the assertions. */
@Slow
class DataFrameTest {
  private static final Path PROGRAMS =
      LinealCommand.HOME.resolve("testing/system/src/test/resources/connect");

  @TempDir Path directory;

  @Test
  void runsTheAttributionJobAndSamples() {
    runProgram("test_dataframes.py", "AttributionTest", "DrawTest");
  }

  @Test
  void resolvesColumnsReadsAndWrites() {
    runProgram("test_dataframes.py", "ColumnTest", "ReaderTest", "WriterTest");
  }

  @Test
  void keepsTheOrderOfASort() {
    runProgram("test_order.py", "OrderTest");
  }

  @Test
  void keepsOneStateAndOutcomeForEachAction() {
    runProgram("test_identity.py", "ActionTest");
  }

  @Test
  void keepsTheMeaningOfDataFrames() {
    runProgram(
        "test_identity.py", "ListingTest", "ViewTest", "RandomTest", "PartitionTest", "NameTest");
  }

  @Test
  void refreshOfAViewKeepsTheFilesOfAnotherReader() {
    try (ProcessCluster cluster = startCluster()) {
      assertThat(
              new SparkClients(cluster, directory)
                  .runPython(PROGRAMS.resolve("refresh_of_another_reader.py")))
          .isEqualTo("1\n");
    }
  }

  @Test
  void keepsCachedRows() {
    runProgram("test_cache.py", "CacheTest");
  }

  @Test
  void drawsRepeatAfterASampleWithTheirSeedIsCached() {
    assertThat(runProgram("draws_across_cache.py")).isEqualTo("0\n");
  }

  @Test
  void drawsRepeatAboveAMapWhoseFirstColumnIsRandom() {
    assertThat(runProgram("draws_above_random_column.py")).isEqualTo("300\n");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A Python function returns other values in each run, and its table changes between two actions that [draw above it](dataframes.md#draws-above-python-functions), even in a partition that it does not read",
      effect =
          "The function runs again, so two filters on one seeded draw lose and repeat rows. Use `randomSplit` or a cache")
  @ExpectedToFail(
      value = "The stored rows are keyed by the table's version, not by the scanned files",
      withExceptions = AssertionError.class)
  void drawsRepeatAcrossAnAppendToAnotherPartition() {
    assertThat(runProgram("draws_across_an_append.py")).isEqualTo("200\n");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "PySpark's `toArrow()` reads a result in which [redaction](security.md#redaction) renames a column",
      effect = "The client raises `ValueError`. Give the column an alias, or use `toPandas()`")
  @ExpectedToFail(
      value = "The client casts the result to the analyzed schema, which has the original names",
      withExceptions = AssertionError.class)
  void toArrowReadsAColumnThatRedactionRenames() {
    assertThat(runProgram("redacted_arrow.py")).isEqualTo("[12345]\n");
  }

  @Test
  void storesTheRowsBelowADraw() {
    runProgram("test_draw_inputs.py", "DrawInputTest");
  }

  /** {@code bin/pyspark-differential sessions} records the digests. */
  @Test
  void keepsRowsBetweenActionsAsSparkDoes() {
    runProgram("sessions.py", "--digests=" + PROGRAMS.resolve("session-digests.txt"));
  }

  @Test
  void keepsCachedRowsThroughKills() {
    runWithStandbys("test_cache.py", "FaultTest");
  }

  @Test
  void keepsTheRowsBelowADrawThroughKills() {
    runWithStandbys("test_draw_inputs.py", "DrawInputFaultTest");
  }

  private void runWithStandbys(String name, String testClass) {
    try (ProcessCluster cluster =
        new ProcessCluster(
            createPythonCommand(),
            directory,
            "--coordinators=2",
            "--workers=2",
            "--worker-cores=1",
            "--worker-memory=512m",
            "--restart-delay=100ms")) {
      new SparkClients(cluster, directory).runPython(PROGRAMS.resolve(name), testClass);
    }
  }

  /** {@code bin/pyspark-differential} runs all doctests, and records the digests. */
  @Test
  void hasTheResultsOfSpark() {
    try (ProcessCluster cluster = startCluster()) {
      SparkClients clients = new SparkClients(cluster, directory);
      clients.runPython(
          PROGRAMS.resolve("programs.py"), "--digests=" + PROGRAMS.resolve("program-digests.txt"));
      clients.runPython(
          PROGRAMS.resolve("programs.py"),
          "--self-joins",
          "--digests=" + PROGRAMS.resolve("self-join-digests.txt"));
      clients.runPython(
          PROGRAMS.resolve("doctests.py"),
          "--require-all",
          "--match=DataFrame\\.(show|transpose|unpivot|tail|crosstab|lateralJoin|to|unionByName|colRegex|approxQuantile)$");
    }
  }

  /** {@code bin/pyspark-differential files} records the digests. */
  @Test
  void readsAndWritesFilesAsSparkDoes() {
    runProgram("files.py", "--digests=" + PROGRAMS.resolve("file-digests.txt"));
  }

  private String runProgram(String name, String... arguments) {
    try (ProcessCluster cluster = startCluster()) {
      return new SparkClients(cluster, directory).runPython(PROGRAMS.resolve(name), arguments);
    }
  }

  private static LinealCommand createPythonCommand() {
    return new LinealCommand(Map.of("PYSPARK_PYTHON", SparkClients.installPython()));
  }

  private ProcessCluster startCluster() {
    return new ProcessCluster(
        createPythonCommand(),
        directory,
        "--workers=1",
        "--worker-cores=2",
        "--worker-memory=512m");
  }
}
