package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of several runs, which share no leader, reads the next one's target. */
@Timeout(120)
class StandaloneWriteSkewTest {
  private static final String COPY_TO_A = "INSERT OVERWRITE a TABLE b";
  private static final String COPY_TO_B = "INSERT OVERWRITE b TABLE a";
  private static final String EXPIRE_B =
      "CALL system.expire_snapshots(table => 'b', older_than => TIMESTAMP '2100-01-01 00:00:00')";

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
  void cleanupDeletesTheTemporaryFileOfAnInterruptedArchiving() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, COPY_TO_A);
      Path archivedFile;
      try (Stream<Path> paths = Files.walk(directory)) {
        archivedFile =
            paths
                .filter(path -> path.getParent().endsWith("_lineal-committed/writes"))
                .findFirst()
                .orElseThrow();
      }
      Path temporaryFile =
          Files.copy(archivedFile, archivedFile.resolveSibling(".lineal-0123456789abcdef.tmp"));

      runScript(fixture, COPY_TO_A);

      assertThat(temporaryFile).doesNotExist();
      assertThat(archivedFile).exists();
    }
  }

  @Test
  void oneOfTwoSimultaneousCommitsSucceeds() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      assertThat(runSimultaneously(fixture, COPY_TO_A, COPY_TO_B))
          .containsExactlyInAnyOrder("SUCCEEDED", "COMMIT_CONFLICT");
      assertThat(fixture.readRows()).isIn("a1 a2 b1 b2", "a3 b3");
    }
  }

  @Test
  void twoOfThreeSimultaneousCommitsSucceed() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, "CREATE TABLE c AS SELECT 5L id");

      assertThat(
              runSimultaneously(
                  fixture, COPY_TO_A, "INSERT OVERWRITE b TABLE c", "INSERT OVERWRITE c TABLE a"))
          .containsExactlyInAnyOrder("SUCCEEDED", "SUCCEEDED", "COMMIT_CONFLICT");
    }
  }

  private static List<String> runSimultaneously(TransactionFixture fixture, String... scripts) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      CountDownLatch announcements = new CountDownLatch(scripts.length);
      List<Future<String>> runs = new ArrayList<>();
      for (String sql : scripts) {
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
      return runs.stream().map(Futures::getUnchecked).toList();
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DIRECTORY | INSERT OVERWRITE b TABLE c                                    | INSERT OVERWRITE c TABLE a                                    | COMMIT_CONFLICT
      REST      | INSERT OVERWRITE b TABLE c                                    | INSERT OVERWRITE c TABLE a                                    | COMMIT_CONFLICT
      DIRECTORY | INSERT OVERWRITE b TABLE c                                    | INSERT OVERWRITE c TABLE d                                    | SUCCEEDED
      DIRECTORY | INSERT INTO b SELECT * FROM c WHERE id > 7 UNION ALL SELECT 9 | INSERT OVERWRITE c TABLE a                                    | SUCCEEDED
      DIRECTORY | INSERT OVERWRITE b TABLE c                                    | INSERT INTO c SELECT * FROM a WHERE id > 7 UNION ALL SELECT 9 | SUCCEEDED
      """)
  void lastOfThreeRunsConflictsOnlyIfNoSerialOrderExists(
      CatalogKind kind, String secondSql, String thirdSql, String expected) throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, kind)) {
      runScript(fixture, "CREATE TABLE c AS SELECT 5L id; CREATE TABLE d AS SELECT 6L id");
      Runnable others = () -> runAround(fixture, secondSql, () -> runScript(fixture, thirdSql));

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo(expected);
    }
  }

  /** The second job runs again after the expiry, so its latest scan has missed no snapshot. */
  @ParameterizedTest
  @CsvSource({
    "DIRECTORY, a, COMMIT_CONFLICT",
    "REST, a, COMMIT_CONFLICT",
    "DIRECTORY, d, SUCCEEDED"
  })
  void expiredWriterOfAnUpstreamTableConflictsOnlyInACycle(
      CatalogKind kind, String input, String expected) throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, kind)) {
      runScript(fixture, "CREATE TABLE c AS SELECT 5L id; CREATE TABLE d AS SELECT 6L id");
      String secondSql = "INSERT INTO b TABLE c";
      Runnable others =
          () -> {
            runAround(fixture, secondSql, () -> runScript(fixture, "INSERT INTO c TABLE " + input));
            runScript(fixture, "INSERT INTO c SELECT 9; " + EXPIRE_B.replace("'b'", "'c'"));
            runScript(fixture, secondSql);
          };

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo(expected);
    }
  }

  @Test
  void feedbackThroughSuccessiveRunsConflictsOnlyInACycle() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, "CREATE TABLE c AS SELECT 5L id");
      Runnable others =
          () -> {
            runScript(fixture, "INSERT INTO b TABLE c");
            runScript(fixture, "INSERT INTO c TABLE a");
          };

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo("COMMIT_CONFLICT");

      Runnable upstream = () -> runScript(fixture, "INSERT INTO c TABLE a");
      assertThat(runAround(fixture, COPY_TO_A, upstream)).isEqualTo("SUCCEEDED");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DIRECTORY | DROP TABLE b                                 | SELECT 1
      REST      | DROP TABLE b                                 | SELECT 1
      DIRECTORY | DROP TABLE b                                 | CREATE TABLE b AS SELECT 9L id
      DIRECTORY | CALL system.fast_forward('b', 'main', 'side') | INSERT INTO b SELECT 9
      REST      | CALL system.fast_forward('b', 'main', 'side') | INSERT INTO b SELECT 9
      """)
  void writerWithoutASnapshotIsFound(CatalogKind kind, String changeSql, String laterSql)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, kind)) {
      runScript(fixture, "ALTER TABLE b CREATE BRANCH side; INSERT INTO b.branch_side SELECT 4");
      Runnable others =
          () -> {
            runScript(fixture, "SELECT assert_true(sum(id) = 3) FROM a; " + changeSql);
            runScript(fixture, laterSql);
          };

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo("COMMIT_CONFLICT");

      // The archived announcement precedes the reads of later jobs.
      runScript(fixture, "CREATE TABLE IF NOT EXISTS b AS SELECT 9L id");
      assertThat(runAround(fixture, COPY_TO_A, () -> runScript(fixture, "INSERT INTO b SELECT 8")))
          .isEqualTo("SUCCEEDED");
    }
  }

  /** The other job reads {@code $X}, which is first the job's target, and then another table. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      DIRECTORY | INSERT INTO b TABLE $X | INSERT INTO b SELECT 9; $EXPIRE
      REST      | INSERT INTO b TABLE $X | INSERT INTO b SELECT 9; $EXPIRE
      DIRECTORY | INSERT INTO b TABLE $X | CREATE OR REPLACE TABLE b AS TABLE b
      DIRECTORY | INSERT INTO b TABLE $X | CREATE TABLE d AS TABLE b; DROP TABLE b & CREATE TABLE b AS TABLE d
      REST      | INSERT INTO b TABLE $X | ALTER TABLE b RENAME TO d
      REST      | CREATE TABLE d AS TABLE $X; ALTER TABLE b RENAME TO e; ALTER TABLE d RENAME TO b | SELECT 1
      REST      | CREATE TABLE f AS TABLE $X; ALTER TABLE b RENAME TO d | SELECT 1
      DIRECTORY | CREATE TABLE f AS TABLE $X; ALTER TABLE b RENAME COLUMN id TO key | SELECT 1
      DIRECTORY | INSERT INTO b SELECT count(*) FROM $X.files | SELECT 1
      """)
  void changeOfAnyKindConflictsOnlyInACycle(CatalogKind kind, String changeSql, String laterSql)
      throws Exception {
    for (String input : List.of("a", "c")) {
      try (TransactionFixture fixture =
          new TransactionFixture(Files.createDirectory(directory.resolve(input)), kind)) {
        runScript(fixture, "CREATE TABLE c AS SELECT 5L id");
        Runnable others =
            () -> {
              runScript(fixture, changeSql.replace("$X", input));
              for (String sql : laterSql.replace("$EXPIRE", EXPIRE_B).split("&", -1)) {
                runScript(fixture, sql);
              }
            };

        assertThat(runAround(fixture, COPY_TO_A, others))
            .isEqualTo(input.equals("a") ? "COMMIT_CONFLICT" : "SUCCEEDED");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      files     | INSERT INTO b TABLE a                                        | COMMIT_CONFLICT
      files     | INSERT INTO b.branch_side TABLE a                            | SUCCEEDED
      files     | INSERT INTO b SELECT 9                                       | SUCCEEDED
      snapshots | INSERT INTO b.branch_side TABLE a                            | COMMIT_CONFLICT
      refs      | SELECT assert_true(sum(id) = 3) FROM a; ALTER TABLE b CREATE TAG t | COMMIT_CONFLICT
      """)
  void readOfAMetadataTableConflictsOnlyInACycle(String suffix, String otherSql, String expected)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.REST)) {
      runScript(fixture, "INSERT INTO b TABLE a; ALTER TABLE b CREATE BRANCH side");

      assertThat(
              runAround(
                  fixture,
                  "INSERT INTO a SELECT count(*) FROM b." + suffix,
                  () -> runScript(fixture, otherSql)))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SET spark.wap.branch = audit; INSERT INTO b TABLE a                   | COMMIT_CONFLICT
      SET spark.wap.branch = audit; INSERT INTO b SELECT 9                  | SUCCEEDED
      SET spark.wap.branch = other; INSERT INTO b TABLE a                   | SUCCEEDED
      INSERT INTO b TABLE a                                                 | SUCCEEDED
      """)
  void readOfAMissingAuditBranchConflictsOnlyInACycle(String otherSql, String expected)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      for (String table : List.of("a", "b")) {
        runScript(
            fixture, "ALTER TABLE " + table + " SET TBLPROPERTIES ('write.wap.enabled' = 'true')");
      }

      assertThat(
              runAround(
                  fixture,
                  "SET spark.wap.branch = audit; INSERT INTO a TABLE b",
                  () -> runScript(fixture, otherSql)))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO b TABLE a",
    "INSERT INTO c TABLE a; ALTER TABLE b RENAME TO d; ALTER TABLE c RENAME TO b"
  })
  void writerThatHasPrecededAnExpiredScanIsNoConflict(String earlierSql) throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.REST)) {
      runScript(fixture, "CREATE TABLE c AS SELECT 5L id");
      runScript(fixture, earlierSql);

      assertThat(
              runAround(
                  fixture,
                  COPY_TO_A,
                  () -> runScript(fixture, "INSERT INTO b SELECT 9; " + EXPIRE_B)))
          .isEqualTo("SUCCEEDED");
    }
  }

  @Test
  void swapThatReadsNoTableAddsNoTransaction() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.REST)) {
      List<String> transactionUris = new CopyOnWriteArrayList<>();
      FaultyStore store = fixture.cluster.createStore();
      store.setRequestListener(transactionUris::add);
      String sql =
          "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b";

      assertThat(fixture.runRequest(store, fixture.createRequest(sql, null)))
          .isEqualTo("SUCCEEDED");

      assertThat(transactionUris).isNotEmpty().noneMatch(uri -> uri.endsWith("/record.json"));
    }
  }

  @Test
  void dropOfAnEarlierTableWithTheInputsNameIsNoConflict() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, "SELECT assert_true(sum(id) = 3) FROM a; DROP TABLE b");
      runScript(fixture, "CREATE TABLE b AS SELECT 9L id");

      assertThat(runAround(fixture, COPY_TO_A, () -> runScript(fixture, "DROP TABLE b")))
          .isEqualTo("SUCCEEDED");
    }
  }

  @Test
  void hungInputDoesNotBlockLaterCommitsToTheTarget() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      CountDownLatch hang = new CountDownLatch(1);
      CountDownLatch release = new CountDownLatch(1);
      FaultyStore store = fixture.cluster.createStore();
      store.setRequestListener(
          uri -> {
            if (uri.endsWith("/b/metadata/_lineal-committing")) {
              hang.countDown();
              Uninterruptibles.awaitUninterruptibly(release);
            }
          });
      Coordinator leader = fixture.cluster.startLeader(store);
      fixture.cluster.startWorker(fixture.cluster.createStore(), leader);
      JobService service = leader.getJobService();
      String firstId =
          service.submitJob(fixture.createRequest("INSERT INTO a TABLE b", null)).jobId();
      hang.await();

      try {
        String secondId =
            service.submitJob(fixture.createRequest("INSERT INTO a SELECT 9", null)).jobId();
        assertThat(service.waitForJob(secondId, TestCluster.TIMEOUT).state())
            .isEqualTo(JobState.SUCCEEDED);
      } finally {
        release.countDown();
      }

      assertThat(service.waitForJob(firstId, TestCluster.TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
      assertThat(fixture.readRows()).isEqualTo("a1 a2 a3 a9 b3");
    }
  }

  /** Runs {@code action} between the tasks and the commit of {@code sql}. */
  static String runAround(TransactionFixture fixture, String sql, Runnable action) {
    return runAround(fixture, fixture.cluster.createStore(), sql, action);
  }

  static String runAround(
      TransactionFixture fixture, FaultyStore store, String sql, Runnable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    store.setRequestListener(
        uri -> {
          if (uri.contains("/_lineal-committing/") && !hasRun.getAndSet(true)) {
            action.run();
          }
        });
    return fixture.runRequest(store, fixture.createRequest(sql, null));
  }

  static void runScript(TransactionFixture fixture, String sql) {
    assertThat(fixture.runScript(sql, null)).isEqualTo("SUCCEEDED");
  }
}
