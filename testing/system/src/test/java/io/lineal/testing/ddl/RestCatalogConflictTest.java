package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestCatalogConflictTest extends CatalogConflictTest {
  private static final String PROMOTION = "DROP TABLE t PURGE; ALTER TABLE staging RENAME TO t";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Override
  boolean isRest() {
    return true;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PROMOTION,
        "ALTER TABLE t RENAME TO old; ALTER TABLE staging RENAME TO t",
      })
  void promotionOfATableThatIsGoneKeepsTheLiveOne(String script) {
    runJob("CREATE TABLE staging AS SELECT 2 id");

    assertConflict(script, "DROP TABLE staging", "CREATE TABLE staging AS SELECT 3 id");
    assertConflict(script, "ALTER TABLE staging RENAME TO other");

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void renameToATakenNameKeepsTheDroppedTable() {
    runJob("CREATE TABLE staging AS SELECT 2 id");

    assertConflict(
        "DROP TABLE t; ALTER TABLE staging RENAME TO u", "CREATE TABLE u AS SELECT 3 id");

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void promotionConflictsWithRowsThatItsAuditHasMissed() {
    runJob("CREATE TABLE staging AS SELECT 2 id");

    assertConflict(
        PROMOTION + "; SELECT assert_true(min(id) > 0) FROM t",
        "INSERT OVERWRITE staging VALUES (-1)");

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void renameConflictsWithRowsThatItsExportLacks() {
    assertConflict(
        "INSERT OVERWRITE DIRECTORY '%s/$N' USING csv TABLE t; ALTER TABLE t RENAME TO sent"
            .formatted(directory),
        "INSERT INTO t VALUES (2)");

    assertThat(readRows("SELECT count(*) FROM t")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE OR REPLACE VIEW v AS SELECT 1 x, CREATE OR REPLACE VIEW v AS SELECT 2 x, /views/v",
    "ALTER TABLE u RENAME TO a, ALTER TABLE w RENAME TO a, /tables/a"
  })
  void jobDoesNotCommitBetweenTheCommitAndTheChangeOfAnother(
      String firstChange, String secondChange, String path) {
    assertSecondJobChangesNothing(warehouse, firstChange, secondChange, path);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A job writes a table and [changes a view or renames a table](ddl.md#commits), and another leader, a standalone run or a job without writes changes that name during its commit",
      effect = "`COMMIT_CONFLICT` after its writes and drops are published. The error lists them")
  @ExpectedToFail(
      value = "A catalog has no request that changes a table and a view atomically",
      withExceptions = AssertionError.class)
  void jobDoesNotCommitBeforeTheChangeOfAnotherLeader() throws Exception {
    try (LinealWarehouse other = startOtherEngine()) {
      String prefix = "CREATE OR REPLACE VIEW v AS SELECT ";
      assertSecondJobChangesNothing(other, prefix + "1 x", prefix + "2 x", "/views/v");
    }
  }

  /**
   * The first job commits, and its change waits until the second job repeats its check of {@code
   * path}, or has committed and starts its own change.
   */
  private void assertSecondJobChangesNothing(
      LinealWarehouse firstEngine, String firstChange, String secondChange, String path) {
    runJob("CREATE TABLE u (x INT); CREATE TABLE w (x INT); CREATE VIEW v AS SELECT 0 x");
    FutureTask<?> firstJob =
        new FutureTask<>(
            () -> firstEngine.runJob(expandScript(firstChange + "; INSERT INTO t VALUES (2)")));
    CompletableFuture<Boolean> firstRequest = new CompletableFuture<>();
    CompletableFuture<Boolean> secondRequest = new CompletableFuture<>();
    AtomicInteger loadCount = new AtomicInteger();
    server.setGate(
        request -> {
          boolean isChange =
              request.method().equals("POST") && request.path().matches(".*/(views/v|rename)");
          if (isChange && firstRequest.complete(true)) {
            assertThat(secondRequest).succeedsWithin(TIMEOUT);
          } else if (firstRequest.isDone()
              && (isChange || (request.path().endsWith(path) && loadCount.incrementAndGet() == 2))
              && secondRequest.complete(true)) {
            assertThat(firstJob).succeedsWithin(TIMEOUT);
          }
          return 0;
        });

    assertThatThrownBy(
            () ->
                runAroundAction(
                    secondChange + "; INSERT INTO t VALUES (3)",
                    () -> {
                      Thread.startVirtualThread(firstJob);
                      assertThat(firstRequest).succeedsWithin(TIMEOUT);
                    }))
        .hasMessageContaining("another writer has");

    assertThat(readRows("SELECT * FROM t ORDER BY id")).containsExactly("1", "2");
  }

  private LinealWarehouse startOtherEngine() throws IOException {
    return new LinealWarehouse(Files.createTempDirectory(directory, namespace), warehouse.getUri());
  }

  /** With {@code returnsToBlue}, the view has its first definition again before its second load. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryReadsAViewAndItsTableAtOneInstant(boolean returnsToBlue) throws Exception {
    // The cleanup of this job loads the table too, so its engine must end before the query.
    try (LinealWarehouse other = startOtherEngine()) {
      other.runJob(
          expandScript("CREATE TABLE blue AS SELECT 2 id; CREATE VIEW live AS TABLE blue"));
    }
    AtomicBoolean isDelayed = new AtomicBoolean();
    AtomicBoolean isReturnDue = new AtomicBoolean();
    server.setGate(
        request -> {
          if (request.path().endsWith("/tables/blue") && !isDelayed.getAndSet(true)) {
            runJobs("CREATE OR REPLACE VIEW live AS TABLE t", "INSERT OVERWRITE blue VALUES (3)");
            isReturnDue.set(returnsToBlue);
          } else if (request.path().endsWith("/views/live") && isReturnDue.getAndSet(false)) {
            runJobs(
                "INSERT OVERWRITE blue VALUES (4)", "CREATE OR REPLACE VIEW live AS TABLE blue");
          }
          return 0;
        });

    assertThat(readRows("TABLE live")).containsExactly(returnsToBlue ? "4" : "1");
    assertThat(isDelayed).isTrue();
  }

  private void runJobs(String... scripts) {
    assertThat(
            CompletableFuture.runAsync(
                () -> List.of(scripts).forEach(this::runJob), Thread::startVirtualThread))
        .succeedsWithin(TIMEOUT);
  }
}
