package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each of two runs, which share no leader, reads the other's target. */
@Timeout(120)
class StandaloneWriteSkewTest {
  private static final String COPY_TO_A = "INSERT OVERWRITE a TABLE b";
  private static final String COPY_TO_B = "INSERT OVERWRITE b TABLE a";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      REST      | INSERT OVERWRITE b TABLE a                                       | COMMIT_CONFLICT
      DIRECTORY | CREATE TABLE c AS TABLE a; INSERT INTO b TABLE a                 | COMMIT_CONFLICT
      DIRECTORY | SELECT assert_true(sum(id) = 3) FROM a; CALL system.fast_forward('b', 'main', 'side') | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO b SELECT 9                                           | SUCCEEDED
      DIRECTORY | INSERT INTO b.branch_side TABLE a                                | SUCCEEDED
      DIRECTORY | INSERT INTO b SELECT * FROM a WHERE id > 7 UNION ALL SELECT 9    | SUCCEEDED
      """)
  void secondCommitConflictsOnlyIfNoSerialOrderExists(
      CatalogKind kind, String otherSql, String expected) throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, kind)) {
      runScript(fixture, "ALTER TABLE b CREATE BRANCH side; INSERT INTO b.branch_side SELECT 4");

      assertThat(runAround(fixture, COPY_TO_A, () -> runScript(fixture, otherSql)))
          .isEqualTo(expected);
    }
  }

  @Test
  void laterCommitDoesNotHideTheWriter() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      Runnable others =
          () -> {
            runScript(fixture, COPY_TO_B);
            runScript(fixture, "INSERT INTO b SELECT 9");
          };

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo("COMMIT_CONFLICT");

      runScript(fixture, COPY_TO_A);
      assertThat(fixture.cluster.listFiles("warehouse"))
          .noneMatch(uri -> uri.contains("_lineal-committing"));
    }
  }

  @Test
  void oneOfTwoSimultaneousCommitsSucceeds() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      CountDownLatch announcements = new CountDownLatch(2);
      List<Future<String>> runs = new ArrayList<>();
      for (String sql : List.of(COPY_TO_A, COPY_TO_B)) {
        FaultyStore store = fixture.cluster.createStore();
        store.setRequestListener(
            uri -> {
              // Each run lists the announcements of its input after it has written its own.
              if (uri.endsWith("/_lineal-committing")) {
                announcements.countDown();
                Uninterruptibles.awaitUninterruptibly(announcements);
              }
            });
        runs.add(
            executor.submit(() -> fixture.runRequest(store, fixture.createRequest(sql, null))));
      }

      assertThat(List.of(runs.getFirst().get(), runs.getLast().get()))
          .containsExactlyInAnyOrder("SUCCEEDED", "COMMIT_CONFLICT");
      assertThat(fixture.readRows()).isIn("a1 a2 b1 b2", "a3 b3");
    }
  }

  @Test
  void announcementOfAKilledRunDoesNotBlockTheOtherJob() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      fixture.killRun(COPY_TO_A, null, "/_lineal-committing/");

      runScript(fixture, COPY_TO_B);

      assertThat(fixture.readRows()).isEqualTo("a1 a2 b1 b2");
    }
  }

  @Test
  void runPublishesTheDecidedWriteOfAKilledRunAndConflicts() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      fixture.killRun(COPY_TO_A, null, "/decision.json");

      assertThat(fixture.runScript(COPY_TO_B, null)).isEqualTo("COMMIT_CONFLICT");

      assertThat(fixture.readRows()).isEqualTo("a3 b3");
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "Overlapping jobs of different leaders each read the next one's target, and they are three or more, or the first to commit has only dropped its table, or run a procedure that another commit has followed",
      effect = "All commit, with a result that no serial order gives")
  @ExpectedToFail(
      value = "Only the direct writers of an input are compared, while the table names them",
      withExceptions = AssertionError.class)
  void lastRunOfACycleOfThreeConflicts() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, "CREATE TABLE c AS SELECT 5L id");
      Runnable others =
          () ->
              runAround(
                  fixture,
                  "INSERT OVERWRITE b TABLE c",
                  () -> runScript(fixture, "INSERT OVERWRITE c TABLE a"));

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo("COMMIT_CONFLICT");
    }
  }

  /** Runs {@code action} between the planning and the commit of {@code sql}. */
  private static String runAround(TransactionFixture fixture, String sql, Runnable action) {
    FaultyStore store = fixture.cluster.createStore();
    AtomicBoolean hasRun = new AtomicBoolean();
    store.setRequestListener(
        uri -> {
          if (uri.endsWith("/record.json") && !hasRun.getAndSet(true)) {
            action.run();
          }
        });
    return fixture.runRequest(store, fixture.createRequest(sql, null));
  }

  private static void runScript(TransactionFixture fixture, String sql) {
    assertThat(fixture.runScript(sql, null)).isEqualTo("SUCCEEDED");
  }
}
