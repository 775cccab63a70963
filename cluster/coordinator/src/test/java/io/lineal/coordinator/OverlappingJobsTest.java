package io.lineal.coordinator;

import static io.lineal.coordinator.StandaloneWriteSkewTest.runAround;
import static io.lineal.coordinator.StandaloneWriteSkewTest.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.TransactionFixture.CatalogKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither clocks nor the overlap of jobs decide whether a cycle is found. */
@Timeout(120)
class OverlappingJobsTest {
  private static final String COPY_TO_A = "INSERT OVERWRITE a TABLE b";
  private static final String PROMOTE_B =
      "INSERT INTO b.branch_side TABLE a; CALL system.fast_forward('b', 'main', 'side')";
  private static final Duration CLOCK_LEAD = Duration.ofHours(1);

  @TempDir private Path directory;
  private TransactionFixture fixture;

  @BeforeEach
  void createTables() throws Exception {
    fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY);
    runScript(fixture, "CREATE TABLE c AS SELECT 5L id; ALTER TABLE b CREATE BRANCH side");
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      INSERT INTO b.branch_side TABLE a; CALL system.fast_forward('b', 'main', 'side') | COMMIT_CONFLICT
      INSERT INTO b.branch_side TABLE c; CALL system.fast_forward('b', 'main', 'side') | SUCCEEDED
      SELECT assert_true(sum(id) = 3) FROM a; DROP TABLE b                             | COMMIT_CONFLICT
      """)
  void leaderWithAFastClockConflictsOnlyInACycle(String otherSql, String expected) {
    assertThat(runWithFastClock(COPY_TO_A, () -> runScript(fixture, otherSql))).isEqualTo(expected);
  }

  @Test
  void cycleThroughAnotherLeaderWithAFastClockConflicts() {
    Runnable third = () -> runWithFastClock("INSERT OVERWRITE c TABLE a", () -> {});
    Runnable others =
        () ->
            assertThat(runWithFastClock("INSERT OVERWRITE b TABLE c", third))
                .isEqualTo("SUCCEEDED");

    assertThat(runWithFastClock(COPY_TO_A, others)).isEqualTo("COMMIT_CONFLICT");
  }

  @Test
  void leaderWithAFastClockIgnoresAnEarlierDrop() {
    runScript(fixture, "SELECT assert_true(sum(id) = 3) FROM a; DROP TABLE b");
    runScript(fixture, "CREATE TABLE b AS SELECT 9L id");
    backdateTransactions();

    assertThat(runWithFastClock(COPY_TO_A, () -> runScript(fixture, "DROP TABLE b")))
        .isEqualTo("SUCCEEDED");
  }

  /** The job's id is later than the other job's end, and its leader's clock shows no lead. */
  @Test
  void jobOfAFormerLeaderWithAFastClockConflicts() {
    Runnable other =
        () -> {
          runScript(fixture, PROMOTE_B);
          backdateTransactions();
        };

    assertThat(runAround(fixture, COPY_TO_A, other)).isEqualTo("COMMIT_CONFLICT");
  }

  /** Each job adds 7 unless the next table has it, so every serial order leaves at most two. */
  @Test
  void cycleThroughSuccessiveJobsConflicts() {
    String sql = "INSERT INTO %s SELECT 7 WHERE NOT EXISTS (SELECT 1 FROM %s WHERE id %% 10 = 7)";
    Runnable others =
        () -> {
          runScript(fixture, sql.formatted("b", "c"));
          backdateTransactions();
          runScript(fixture, sql.formatted("c", "a"));
        };

    assertThat(runAround(fixture, sql.formatted("a", "b"), others)).isEqualTo("COMMIT_CONFLICT");
  }

  private String runWithFastClock(String sql, Runnable action) {
    FaultyStore store = fixture.cluster.createStore();
    store.setClockLagMillis(CLOCK_LEAD.toMillis());
    return runAround(fixture, store, sql, action);
  }

  /** Moves the ends of all transactions so far into the past. */
  private void backdateTransactions() {
    try (Stream<Path> paths = Files.walk(directory.resolve("warehouse"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (path.endsWith("outcome.json") || path.toString().contains("/_lineal-committed/")) {
          Files.setLastModifiedTime(path, FileTime.from(Instant.now().minus(CLOCK_LEAD)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
