package io.lineal.coordinator;

import static io.lineal.coordinator.StandaloneWriteSkewTest.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Standalone runs, which share no leader, read and replace each other's views. */
@Timeout(120)
class ViewWriteSkewTest {
  private static final String READER_SQL = "INSERT INTO a TABLE v";
  private static final String WRITER_SQL =
      "CREATE OR REPLACE VIEW v AS SELECT 8L id; SELECT assert_true(sum(id) > 0) FROM a";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      DIRECTORY | INSERT OVERWRITE a TABLE v | CREATE TABLE d AS TABLE a; CREATE OR REPLACE VIEW v AS TABLE d | COMMIT_CONFLICT
      REST      | INSERT OVERWRITE a TABLE v | CREATE TABLE d AS TABLE a; CREATE OR REPLACE VIEW v AS TABLE d | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO a TABLE constant | SELECT assert_true(sum(id) = 3) FROM a; DROP VIEW constant | COMMIT_CONFLICT
      REST      | INSERT INTO a TABLE constant | SELECT assert_true(sum(id) = 3) FROM a; DROP VIEW constant | COMMIT_CONFLICT
      DIRECTORY | SELECT assert_true(id = 3) FROM v; DROP VIEW constant | SELECT assert_true(id = 7) FROM constant; DROP VIEW v | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO a TABLE v | CREATE TABLE d AS TABLE b; CREATE OR REPLACE VIEW v AS TABLE d | SUCCEEDED
      DIRECTORY | INSERT INTO a TABLE v | CREATE TABLE d AS TABLE a; ALTER VIEW v SET TBLPROPERTIES (k = 'v') | SUCCEEDED
      REST      | INSERT INTO a TABLE v | CREATE TABLE d AS TABLE a; CREATE OR REPLACE VIEW constant AS TABLE d | SUCCEEDED
      DIRECTORY | INSERT INTO a TABLE v | CREATE TABLE d AS SELECT * FROM a WHERE id > 5; CREATE OR REPLACE VIEW v AS TABLE d | SUCCEEDED
      """)
  void secondRunConflictsOnlyInACycle(
      CatalogKind kind, String sql, String otherSql, String expected) throws Exception {
    for (boolean isReversed : List.of(false, true)) {
      try (TransactionFixture fixture = createFixture(kind, "reversed-" + isReversed)) {
        Runnable other = () -> runScript(fixture, isReversed ? sql : otherSql);

        assertThat(runAround(fixture, isReversed ? otherSql : sql, other)).isEqualTo(expected);

        if (isReversed && !expected.equals("SUCCEEDED")) {
          assertThat(fixture.runScript("TABLE d", null)).isEqualTo("TABLE_NOT_FOUND");
          assertThat(fixture.cluster.listFiles("warehouse"))
              .filteredOn(uri -> uri.contains("/_lineal-views/"))
              .hasSize(sql.contains("VIEW") ? 4 : 0);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, a, COMMIT_CONFLICT",
    "1, a, COMMIT_CONFLICT",
    "2, a, COMMIT_CONFLICT",
    "0, b, SUCCEEDED"
  })
  void lastOfThreeRunsConflictsOnlyInACycle(int firstIndex, String input, String expected)
      throws Exception {
    try (TransactionFixture fixture = createFixture(CatalogKind.DIRECTORY, "cycle")) {
      runScript(fixture, "CREATE TABLE c AS SELECT 5L id");
      List<String> scripts =
          List.of(
              READER_SQL, WRITER_SQL.replace("FROM a", "FROM c"), "INSERT INTO c TABLE " + input);
      Runnable others =
          () ->
              assertThat(
                      runAround(
                          fixture,
                          scripts.get((firstIndex + 1) % 3),
                          () -> runScript(fixture, scripts.get((firstIndex + 2) % 3))))
                  .isEqualTo("SUCCEEDED");

      assertThat(runAround(fixture, scripts.get(firstIndex), others)).isEqualTo(expected);
    }
  }

  @Test
  void successiveRunsDoNotConflict() throws Exception {
    try (TransactionFixture fixture = createFixture(CatalogKind.DIRECTORY, "successive")) {
      for (String sql : List.of(WRITER_SQL, READER_SQL, WRITER_SQL.replace('8', '9'), READER_SQL)) {
        runScript(fixture, sql);
      }

      assertThat(fixture.readRows()).isEqualTo("a1 a2 a8 a9 b3");
    }
  }

  /** The reader commits after the writer's last commit, and before the writer's announcement. */
  @Test
  void replacementIsCheckedAfterTheJobsLastCommit() throws Exception {
    try (TransactionFixture fixture = createFixture(CatalogKind.DIRECTORY, "late")) {
      String sql = "CREATE TABLE d AS TABLE a; CREATE OR REPLACE VIEW v AS TABLE d";

      assertThat(runAround(fixture, sql, "/transactions/", () -> runScript(fixture, READER_SQL)))
          .isEqualTo("COMMIT_CONFLICT");

      assertThat(fixture.readRows(fixture.cluster.createStore(), "v")).isEqualTo("v3");
    }
  }

  @Test
  void oneOfTwoSimultaneousRunsSucceeds() throws Exception {
    try (TransactionFixture fixture = createFixture(CatalogKind.DIRECTORY, "simultaneous");
        ExecutorService executor = Executors.newCachedThreadPool()) {
      CountDownLatch announcements = new CountDownLatch(2);
      // Each run lists the announcements of its input after it has written its own.
      Consumer<String> listener =
          uri -> {
            if (uri.matches(".*/(a/metadata/_lineal-committing|_lineal-views/[^/]+)")) {
              announcements.countDown();
              Uninterruptibles.awaitUninterruptibly(announcements);
            }
          };
      List<Future<String>> runs =
          List.of(READER_SQL, WRITER_SQL).stream()
              .map(sql -> executor.submit(() -> runWithListener(fixture, sql, listener)))
              .toList();

      assertThat(runs.stream().map(Futures::getUnchecked))
          .containsExactlyInAnyOrder("SUCCEEDED", "COMMIT_CONFLICT");
    }
  }

  /** A run that has decided may have replaced the view, so one reader must yield to it. */
  @ParameterizedTest
  @CsvSource({"/record.json, SUCCEEDED", "/1-, SUCCEEDED", "/decision.json, COMMIT_CONFLICT"})
  void killedWriterDoesNotBlockTheReader(String uriPart, String expected) throws Exception {
    try (TransactionFixture fixture = createFixture(CatalogKind.DIRECTORY, "killed")) {
      fixture.killRun(WRITER_SQL, null, uriPart);

      assertThat(fixture.runScript(READER_SQL, null)).isEqualTo(expected);

      runScript(fixture, READER_SQL);
    }
  }

  @Test
  void inaccessibleLocationOfAViewFailsNoJob() throws Exception {
    try (TransactionFixture fixture = createFixture(CatalogKind.REST, "denied")) {
      Consumer<String> listener = ViewWriteSkewTest::denyAnnouncements;

      assertThat(runWithListener(fixture, WRITER_SQL, listener)).isEqualTo("SUCCEEDED");
      assertThat(runWithListener(fixture, READER_SQL, listener)).isEqualTo("SUCCEEDED");

      assertThat(fixture.readRows()).isEqualTo("a1 a2 a8 b3");
    }
  }

  @Test
  void writerOfAViewWithAnInaccessibleLocationIsFound() throws Exception {
    try (TransactionFixture fixture = createFixture(CatalogKind.REST, "denied")) {
      Runnable writer =
          () -> runWithListener(fixture, WRITER_SQL, ViewWriteSkewTest::denyAnnouncements);

      assertThat(runAround(fixture, READER_SQL, writer)).isEqualTo("COMMIT_CONFLICT");
    }
  }

  private static void denyAnnouncements(String uri) {
    if (uri.contains("/_lineal-views/")) {
      throw new LinealException(ErrorCode.ACCESS_DENIED, "Cannot access " + uri);
    }
  }

  private TransactionFixture createFixture(CatalogKind kind, String name) throws Exception {
    TransactionFixture fixture =
        new TransactionFixture(Files.createDirectory(directory.resolve(name)), kind);
    runScript(fixture, "CREATE VIEW v AS TABLE b; CREATE VIEW constant AS SELECT 7L id");
    return fixture;
  }

  /** Runs {@code action} between the tasks and the first transaction of {@code sql}. */
  private static String runAround(TransactionFixture fixture, String sql, Runnable action) {
    return runAround(fixture, sql, "/record.json", action);
  }

  private static String runAround(
      TransactionFixture fixture, String sql, String uriPart, Runnable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    String result =
        runWithListener(
            fixture,
            sql,
            uri -> {
              if (uri.contains(uriPart) && !hasRun.getAndSet(true)) {
                action.run();
              }
            });
    assertThat(hasRun).isTrue();
    return result;
  }

  private static String runWithListener(
      TransactionFixture fixture, String sql, Consumer<String> listener) {
    FaultyStore store = fixture.cluster.createStore();
    store.setRequestListener(listener);
    return fixture.runRequest(store, fixture.createRequest(sql, null));
  }
}
