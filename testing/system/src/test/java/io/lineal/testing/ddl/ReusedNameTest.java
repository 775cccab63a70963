package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.testsupport.KnownIssue;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A name of a REST catalog passes from one object to another. */
class ReusedNameTest extends RequestCopyFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      TABLE | DROP TABLE t PURGE; ALTER TABLE t_new RENAME TO t | SELECT 1
      TABLE | ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t | DROP TABLE t_old
      TABLE | DROP TABLE t | CREATE TABLE t AS SELECT 2 a
      TABLE | ALTER TABLE t RENAME TO u | DROP TABLE u; CREATE TABLE v AS SELECT 2 a; ALTER TABLE v RENAME TO t
      VIEW | DROP VIEW t | CREATE VIEW t AS SELECT 2 a
      """)
  void copiesOfAnsweredRequestsKeepALaterObject(String kind, String script, String laterScript)
      throws Exception {
    runJob(TABLES.replace("TABLE", kind));
    List<RecordedRequest> requests = recordChanges(script);
    runJob(laterScript);
    List<List<String>> expected = List.of(readRows("SHOW TABLES"), readRows("SHOW VIEWS"));

    for (List<RecordedRequest> copies : List.of(requests, requests.reversed(), requests)) {
      sendCopies(copies);
      assertThat(readRows("TABLE t")).containsExactly("2");
      assertThat(List.of(readRows("SHOW TABLES"), readRows("SHOW VIEWS"))).isEqualTo(expected);
    }

    runJob("DROP %s t".formatted(kind));
    runJob("CREATE %s t AS SELECT 3 a".formatted(kind));
    runJob("DROP NAMESPACE $N CASCADE");
  }

  @Test
  void copyThatPrecedesThePlaceholderIsUndone() {
    runJob(TABLES);
    AtomicBoolean hasRun = new AtomicBoolean();
    List<RecordedRequest> renames = new CopyOnWriteArrayList<>();
    gateway.setInterceptor(
        (header, body, _) -> {
          if (header.contains("/tables/rename")) {
            renames.add(parseRequest(header, body));
          } else if (header.matches("(?s)POST \\S+/properties .*") && !hasRun.getAndSet(true)) {
            otherEngine.runJob(expandScript("ALTER TABLE t_new RENAME TO t"));
            assertThatCode(() -> sendCopies(renames.subList(0, 1))).doesNotThrowAnyException();
          }
          return null;
        });

    runJob("DROP TABLE t");

    assertThat(hasRun).isTrue();
    assertThat(readRows("TABLE t")).containsExactly("2");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A gateway sends second copies of both answered requests that [create a REST table or view](ddl.md#commits), in their order, after a later job has dropped it",
      effect = "The object exists again")
  @ExpectedToFail(
      value = "A creation requires only a free name, and leaves no placeholder",
      withExceptions = AssertionError.class)
  void copiesOfAnAnsweredCreationDoNotRestoreADroppedView() throws Exception {
    List<RecordedRequest> requests = recordChanges("CREATE VIEW v AS SELECT 1 a");
    runJob("DROP VIEW v");

    sendCopies(requests);

    assertThat(readRows("SHOW VIEWS")).isEmpty();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "A gateway sends second copies of the answered requests of a [REST drop or rename](ddl.md#commits) that has no placeholder, as in a catalog without views, and a later table has the name",
      effect = "The later table gets the name `_lineal_JOB_N`, or is dropped")
  @ExpectedToFail(
      value = "The protocol has no conditional drop or rename",
      withExceptions = AssertionError.class)
  void copiesKeepALaterTableWithoutAPlaceholder() throws Exception {
    runJob(TABLES);
    forbidCreations();
    List<RecordedRequest> requests = recordChanges("DROP TABLE t; ALTER TABLE t_new RENAME TO t");
    server.setGate(_ -> 0);

    sendCopies(requests);

    assertThat(readRows("SHOW TABLES")).contains("$N|t|false");
  }

  @Test
  void copyOfAReservationDoesNotReserveAFreeName() throws Exception {
    runJob(TABLES);
    List<RecordedRequest> creations =
        recordChanges("DROP TABLE t; ALTER TABLE t_new RENAME TO t").stream()
            .filter(copy -> new String(copy.body(), StandardCharsets.UTF_8).contains("_reserved_"))
            .toList();
    runJob("DROP TABLE t");

    sendCopies(creations);

    assertThat(tryInsert()).isTrue();
  }

  @Test
  void tokenThatCreatesNothingCanSwapNames() {
    runJob(TABLES);
    forbidCreations();

    runJob("ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t");

    assertThat(readRows("SELECT * FROM t, t_old")).containsExactly("2|1");
  }

  /** Iceberg's JDBC catalog with schema V0 advertises views, and answers 406. */
  @ParameterizedTest
  @CsvSource({
    "\\S+ \\S+/views, 406",
    "\\S+ \\S+/views, 501",
    "POST \\S+/views, 401",
    "POST \\S+/views, 500"
  })
  void tablesNeedNoWorkingViews(String requestPattern, int status) {
    runJob(TABLES);
    gateway.setInterceptor(
        (header, _, _) ->
            header.matches("(?s)" + requestPattern + ".*")
                ? FaultyProxy.createErrorReply(status, CATALOG_ERROR)
                : null);

    runJob("ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t; DROP TABLE t_old");

    assertThat(readRows("TABLE t")).containsExactly("2");
    runJob("DROP NAMESPACE $N CASCADE");
  }

  @Test
  void tokenThatDropsNothingReleasesItsReservation() {
    runJob(TABLES);
    server.setGate(request -> request.method().equals("DELETE") ? 403 : 0);
    runJob("ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t");
    runJob("ALTER TABLE t RENAME TO u");

    runJob("CREATE TABLE t AS SELECT 3 a");

    assertThat(readRows("SELECT * FROM t_old, u, t")).containsExactly("1|2|3");
    assertThat(readRows("SHOW TABLES")).hasSize(3);
  }

  @Test
  void repeatedSwapOfViewsDeletesItsCopy() throws Exception {
    runJob("CREATE VIEW v AS SELECT 1 a; CREATE VIEW w AS SELECT 2 a");
    List<RestCatalogServer.Request> deletions = new CopyOnWriteArrayList<>();
    server.setGate(
        request ->
            request.method().equals("DELETE") && deletions.add(request) && deletions.size() == 1
                ? 503
                : 0);

    runJob("ALTER VIEW v RENAME TO t; ALTER VIEW w RENAME TO v; ALTER VIEW t RENAME TO w");

    assertThat(readRows("SELECT * FROM v, w")).containsExactly("2|1");
    assertThat(server.forwardRequest(deletions.getFirst(), new byte[0])).isEqualTo(404);
  }

  @Test
  void viewWithASimilarNameIsNoPlaceholder() {
    runJob("CREATE VIEW _lineal_audit_2027 AS SELECT 1 a");

    assertThat(readRows("SHOW VIEWS")).containsExactly("$N|_lineal_audit_2027|false");
    assertFailure("DROP NAMESPACE $N", ErrorCode.SQL_INVALID, "is not empty");
  }

  /** The swap's rename to t waits until the INSERT has ended, or has repeated its creation. */
  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE t RENAME TO t_old", "DROP TABLE t"})
  void insertDuringASwapCreatesNoTable(String firstStatement) {
    runJob(TABLES);
    CountDownLatch checks = new CountDownLatch(1);
    CompletableFuture<Boolean> insert = new CompletableFuture<>();
    AtomicInteger probeCount = new AtomicInteger();
    AtomicBoolean hasStarted = new AtomicBoolean();
    server.setGate(
        request -> {
          if (hasStarted.get()
              && request.path().endsWith("/tables/rename")
              && probeCount.incrementAndGet() == 3) {
            checks.countDown();
          }
          return 0;
        });
    gateway.setInterceptor(
        (header, body, _) -> {
          if (header.contains("/tables/rename")
              && new String(body, StandardCharsets.UTF_8).contains("\"t_new\"")
              && !hasStarted.getAndSet(true)) {
            var _ = insert.completeAsync(this::tryInsert).thenRun(checks::countDown);
            assertThatCode(() -> checks.await(25, TimeUnit.SECONDS)).doesNotThrowAnyException();
          }
          return null;
        });

    runJob(firstStatement + "; ALTER TABLE t_new RENAME TO t");

    assertThat(insert).succeedsWithin(Duration.ofMinutes(2));
    assertThat(readRows("SELECT a FROM t ORDER BY a"))
        .isEqualTo(insert.join() ? List.of("2", "3") : List.of("2"));
  }

  @Test
  void failedSwapKeepsItsNameReserved() {
    runJob(TABLES);
    gateway.setInterceptor(
        (header, body, _) ->
            header.contains("/tables/rename")
                    && new String(body, StandardCharsets.UTF_8).contains("\"t_new\"")
                ? FaultyProxy.createErrorReply(403, "")
                : null);
    assertFailure(
        "ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t",
        ErrorCode.ACCESS_DENIED,
        "Already applied");
    gateway.setInterceptor((_, _, _) -> null);

    String message = catchThrowable(() -> runJob("INSERT INTO t SELECT 3 a")).getMessage();

    assertThat(message).contains("another job is renaming a table to that name");
    runJob(message.replaceFirst("(?s).*(DROP TABLE IF EXISTS \\w+).*", "$1"));
    runJob("INSERT INTO t SELECT 3 a");
    assertThat(readRows("TABLE t")).containsExactly("3");
  }

  /** The swap overtakes the job's first request that adds rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO t SELECT 3", "INSERT INTO t SELECT 3; INSERT INTO u SELECT 3"})
  void commitThatASwapOvertakesFailsDefinitely(String script) {
    runJob(TABLES + "; CREATE TABLE u AS SELECT 1 a");
    AtomicBoolean hasSwapped = new AtomicBoolean();
    gateway.setInterceptor(
        (_, body, _) -> {
          if (new String(body, StandardCharsets.UTF_8).contains("added-records")
              && !hasSwapped.getAndSet(true)) {
            renameTable("t", "t_old");
            renameTable("t_new", "t");
          }
          return null;
        });

    assertFailure(script, ErrorCode.COMMIT_CONFLICT, TableCommit.ABORT_NOTICE);

    runJob("INSERT INTO t_old SELECT 4; INSERT INTO u SELECT 4");
    assertThat(readRows("TABLE t")).containsExactly("2");
    assertThat(readRows("TABLE t_old UNION ALL TABLE u"))
        .containsExactlyInAnyOrder("1", "1", "4", "4");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "Another job renames a REST table after a transaction has published one of its tables, and before it has finished",
      effect =
          "`TRANSACTION_BLOCKED`, until the table has its name again or an operator abandons the transaction")
  @ExpectedToFail(
      value = "The renaming job may have copied the table, so the commit must not follow it",
      withExceptions = LinealException.class)
  void transactionThatASwapInterruptsCompletes() {
    runJob(TABLES + "; CREATE TABLE u AS SELECT 1 a");
    AtomicInteger commitCount = new AtomicInteger();
    gateway.setInterceptor(
        (header, body, _) -> {
          if (header.contains("/transactions/commit")) {
            return FaultyProxy.createErrorReply(404, "");
          }
          if (new String(body, StandardCharsets.UTF_8).contains("added-records")
              && commitCount.incrementAndGet() == 2) {
            String name = header.contains("/tables/t ") ? "t" : "u";
            renameTable(name, "old");
            renameTable("t_new", name);
          }
          return null;
        });

    runJob("INSERT INTO t SELECT 3; INSERT INTO u SELECT 3");

    assertThat(readRows("TABLE t UNION ALL TABLE u UNION ALL TABLE old"))
        .containsExactlyInAnyOrder("1", "1", "2", "3", "3");
  }

  private boolean tryInsert() {
    try {
      otherEngine.runJob(expandScript("INSERT INTO t SELECT 3 a"));
      return true;
    } catch (LinealException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
      return false;
    }
  }

  private void forbidCreations() {
    server.setGate(
        request ->
            request.method().equals("POST") && request.path().matches(".*/(tables|views)")
                ? 403
                : 0);
  }
}
