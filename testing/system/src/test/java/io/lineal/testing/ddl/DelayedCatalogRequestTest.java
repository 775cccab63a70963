package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway answers a request with 503, and forwards it after later jobs have finished. */
class DelayedCatalogRequestTest extends CatalogFixture {
  private final AtomicReference<RestCatalogServer.Request> delayed = new AtomicReference<>();

  @Override
  boolean isRest() {
    return true;
  }

  @BeforeEach
  void clearDelayedRequest() {
    delayed.set(null);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void creationDoesNotRestoreADroppedView(int delayedIndex) throws Exception {
    delayChange(delayedIndex);
    runJob("CREATE VIEW v AS SELECT 1 a");
    runJob("DROP VIEW v");

    forwardDelayedChange();

    assertThat(readRows("SHOW VIEWS")).isEmpty();
    assertThat(readRows("SHOW TABLES")).isEmpty();
    runJob("DROP NAMESPACE $N");
  }

  /** The reference server refuses a repeated version only while its history of 10 has it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void replacementDoesNotRestoreAnEarlierDefinition(int laterCount) throws Exception {
    runJob("CREATE VIEW v AS SELECT -1 a");
    delayChange(1);
    runJob("CREATE OR REPLACE VIEW v AS SELECT 0 a");
    assertThat(readRows("SHOW TBLPROPERTIES v")).isEmpty();
    for (int i = 1; i <= laterCount; i++) {
      runJob("CREATE OR REPLACE VIEW v AS SELECT %d a".formatted(i));
    }

    forwardDelayedChange();

    assertThat(readRows("TABLE v")).containsExactly(Integer.toString(laterCount));
  }

  /** The job's own view has an unanswered creation, which arrives before the placeholder. */
  @Test
  void creationThatArrivesDuringItsRevocationLeavesNoView() {
    AtomicInteger changeCount = new AtomicInteger();
    server.setGate(
        request -> {
          if (request.method().equals("POST") && changeCount.incrementAndGet() == 1) {
            delayed.set(request);
            return 503;
          }
          if (request.path().endsWith("/tables") && changeCount.get() == 4) {
            assertThatCode(this::forwardDelayedChange).doesNotThrowAnyException();
          }
          return 0;
        });

    runJob("CREATE VIEW v AS SELECT 1 a");

    assertThat(changeCount).hasValue(6);
    assertThat(readRows("SHOW VIEWS")).containsExactly("$N|v|false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeThatHasFailedWithAConflictNeverApplies(boolean replaces) throws Exception {
    if (replaces) {
      runJob("CREATE VIEW v AS SELECT 1 a");
    }
    delayChange(1, () -> runJob("CREATE OR REPLACE VIEW v AS SELECT 3 a"));
    assertFailure(
        "CREATE OR REPLACE VIEW v AS SELECT 2 a", ErrorCode.COMMIT_CONFLICT, "another writer");
    if (!replaces) {
      runJob("DROP VIEW v");
    }

    forwardDelayedChange();

    if (replaces) {
      assertThat(readRows("TABLE v")).containsExactly("3");
    } else {
      assertThat(readRows("SHOW VIEWS")).isEmpty();
    }
  }

  /** Such a request cannot be revoked, so it must be the only one, and its job must not succeed. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE NAMESPACE $N.other",
        "ALTER NAMESPACE $N.sub SET PROPERTIES (k = 1)",
        "DROP NAMESPACE $N.sub"
      })
  void unansweredChangeOfANamespaceHasAnUnknownOutcome(String statement) throws Exception {
    runJob("CREATE NAMESPACE $N.sub");
    List<List<String>> before = describeNamespaces();
    delayChange(1);

    assertFailure(statement, ErrorCode.OUTCOME_UNKNOWN, "may still apply");

    assertThat(describeNamespaces()).isEqualTo(before);
    forwardDelayedChange();
    assertThat(describeNamespaces()).isNotEqualTo(before);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A gateway delays a REST request that [changes a namespace](ddl.md#commits), whose job fails with `OUTCOME_UNKNOWN`",
      effect = "The request can undo a later job's change of that namespace")
  @ExpectedToFail(
      value = "The protocol has no requirement for a change of a namespace",
      withExceptions = AssertionError.class)
  void delayedChangeOfANamespaceDoesNotUndoALaterOne() throws Exception {
    runJob("CREATE NAMESPACE $N.sub");
    delayChange(1);
    var _ = catchThrowable(() -> runJob("ALTER NAMESPACE $N.sub SET PROPERTIES (k = 1)"));
    runJob("ALTER NAMESPACE $N.sub SET PROPERTIES (k = 2)");
    List<List<String>> expected = describeNamespaces();

    forwardDelayedChange();

    assertThat(describeNamespaces()).isEqualTo(expected);
  }

  @Test
  void outageBeforeTheRequestOnlyDelaysAChangeOfANamespace() {
    AtomicInteger remainingCount = new AtomicInteger();
    server.setGate(
        request -> {
          if (request.path().endsWith("/views/rename")) {
            remainingCount.set(8);
          }
          return request.path().endsWith("sub") && remainingCount.getAndDecrement() > 0 ? 503 : 0;
        });
    runJob("CREATE NAMESPACE $N.sub");

    runJob("CREATE VIEW v AS SELECT 1; DROP NAMESPACE $N.sub");

    assertThat(remainingCount).hasNegativeValue();
    assertThat(readRows("SHOW NAMESPACES IN $N")).isEmpty();
  }

  /** A job sends the table to a transit name, and then renames it. */
  @ParameterizedTest
  @CsvSource({".*/tables/_lineal_new_.*, 1", ".*/rename, 2"})
  void creationDoesNotRestoreADroppedTable(String pathPattern, int delayedIndex) throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    server.setGate(
        request -> {
          if (!request.method().equals("POST")
              || !request.path().matches(pathPattern)
              || requestCount.incrementAndGet() != delayedIndex) {
            return 0;
          }
          delayed.set(request);
          return 503;
        });
    runJob("CREATE TABLE t AS SELECT 1 a");
    assertThat(readRows("TABLE t")).containsExactly("1");
    runJob("DROP TABLE t");

    forwardDelayedChange();

    assertThat(readRows("SHOW TABLES")).isEmpty();
    runJob("DROP NAMESPACE $N");
  }

  /** The later request is forwarded first, and would free the name that refuses the earlier one. */
  @ParameterizedTest
  @CsvSource({"DROP TABLE t, 2", "DROP TABLE t, 3", "ALTER TABLE t RENAME TO u, 2"})
  void delayedRequestsDoNotRemoveALaterTable(String statement, int delayedCount) throws Exception {
    runJob("CREATE TABLE t AS SELECT 1 a");
    int firstBodyIndex = server.listRejectedBodies().size();
    List<RestCatalogServer.Request> requests = new CopyOnWriteArrayList<>();
    AtomicInteger changeCount = new AtomicInteger();
    // Delays the first copy of each request.
    server.setGate(
        request ->
            (request.method().equals("DELETE") || request.path().endsWith("/rename"))
                    && changeCount.getAndIncrement() % 2 == 0
                    && requests.size() < delayedCount
                    && requests.add(request)
                ? 503
                : 0);
    runJob(statement);
    server.setGate(_ -> 0);
    runJob("CREATE TABLE t AS SELECT 2 a; DROP TABLE IF EXISTS u");

    for (int index = delayedCount - 1; index >= 0; index--) {
      server.forwardRequest(
          requests.get(index), server.listRejectedBodies().get(firstBodyIndex + index));
    }

    assertThat(readRows("SHOW TABLES")).containsExactly("$N|t|false");
    assertThat(readRows("TABLE t")).containsExactly("2");
  }

  @Test
  void repeatedUpdateDoesNotUndoAJobThatFollowedItsEarlierChange() {
    runJob("CREATE VIEW w AS SELECT 1 a");

    // The first two requests create v.
    delayChange(3, () -> runJob("DROP VIEW v"));
    runJob("CREATE VIEW v AS SELECT 1 a; CREATE OR REPLACE VIEW w AS SELECT 2 a");

    assertThat(readRows("SHOW VIEWS")).containsExactly("$N|w|false");
  }

  @Test
  void swapConflictsWithAConcurrentSwap() {
    runJob("CREATE TABLE a AS SELECT 1 x; CREATE TABLE b AS SELECT 2 x");
    String swap = "ALTER TABLE a RENAME TO t; ALTER TABLE b RENAME TO a; ALTER TABLE t RENAME TO b";

    assertThatThrownBy(() -> runAroundAction(swap, () -> runJob(swap)))
        .hasMessageContaining("dropped or renamed the table");

    assertThat(readRows("SELECT * FROM a, b")).containsExactly("2|1");
  }

  @Test
  void jobThatHasFailedAfterARenameKeepsItsKey() {
    runJob("CREATE TABLE t AS SELECT 1 a; CREATE VIEW w AS SELECT 1 a");
    JobRequest request =
        new JobRequest(
                expandScript("ALTER TABLE t RENAME TO u; CREATE OR REPLACE VIEW w AS SELECT 2 a"),
                Map.of(),
                warehouse.getUri())
            .withSubmissionKey(namespace);
    delayChange(3, () -> runJob("CREATE OR REPLACE VIEW w AS SELECT 3 a"));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> warehouse.runJob(request)).hasMessageContaining("Already applied");
    }
  }

  /** The token may rename only after the creation, which therefore names the table directly. */
  private void createTableAfterAnUnansweredRequest() {
    server.setGate(
        request -> {
          if (request.path().endsWith("/rename")) {
            return 405;
          }
          return request.method().equals("POST")
                  && request.path().endsWith("/tables/t")
                  && delayed.compareAndSet(null, request)
              ? 503
              : 0;
        });
    runJob("CREATE TABLE t AS SELECT 1 a");
    server.setGate(_ -> 0);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A [table's creation](ddl.md#commits) gets no answer from a REST catalog that allows no rename",
      effect =
          "`RENAME TO` and the removal after `DROP TABLE` fail, until an operator deletes `_lineal-unanswered-creation`")
  @ExpectedToFail(
      value = "The request cannot be revoked, and would restore the table",
      withExceptions = AssertionError.class)
  void tableWithAnUnansweredDirectCreationCanBeDropped() {
    createTableAfterAnUnansweredRequest();

    assertThatCode(() -> runJob("DROP TABLE t")).doesNotThrowAnyException();
  }

  @Test
  void directCreationIsRepeatedAndKeepsItsNameOccupied() throws Exception {
    createTableAfterAnUnansweredRequest();
    assertThat(readRows("TABLE t")).containsExactly("1");

    assertFailure("ALTER TABLE t RENAME TO u", ErrorCode.TABLE_UNSUPPORTED, "was not answered");
    Matcher reservation =
        Pattern.compile("delete (\\S+)")
            .matcher(catchThrowable(() -> runJob("DROP TABLE t")).getMessage());
    forwardDelayedChange();
    assertFailure("TABLE t", ErrorCode.TABLE_NOT_FOUND, "t");
    assertFailure("DROP TABLE IF EXISTS t", ErrorCode.TABLE_UNSUPPORTED, "was not answered");

    assertThat(reservation.find()).isTrue();
    Files.delete(Uris.convertToPath(reservation.group(1)));
    runJob("DROP TABLE IF EXISTS t");
    runJob("DROP NAMESPACE $N");
  }

  @Test
  void secondPlanningFindsMissingTheNamespaceThatTheFirstHasCreated() {
    runJob("CREATE TABLE source AS SELECT 1 a");
    AtomicBoolean hasChanged = new AtomicBoolean();
    server.setGate(
        request -> {
          if (request.method().equals("POST")
              && request.path().endsWith("sub/tables")
              && !hasChanged.getAndSet(true)) {
            runJob("INSERT INTO source SELECT 2");
          }
          return 0;
        });

    runJob("CREATE NAMESPACE $N.sub; CREATE TABLE $N.sub.t AS TABLE source");

    assertThat(readRows("SELECT sum(a) FROM $N.sub.t")).containsExactly("3");
  }

  private JobRequest createRequestWithANewNamespace() {
    return new JobRequest(
            expandScript("CREATE NAMESPACE $N.sub; CREATE TABLE $N.sub.t AS SELECT 1 a"),
            Map.of(),
            warehouse.getUri())
        .withSubmissionKey(namespace);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A gateway answers 503 to the [creation of a namespace](ddl.md#commits) at a submit, and drops the request",
      effect = "The submission key gets `OUTCOME_UNKNOWN`, until someone creates the namespace")
  @ExpectedToFail(
      value = "The first request cannot be revoked, and could restore a dropped namespace",
      withExceptions = AssertionError.class)
  void resentSubmitSucceedsAfterTheCreationOfItsNamespaceWasLost() {
    JobRequest request = createRequestWithANewNamespace();
    delayChange(1);
    var _ = catchThrowable(() -> warehouse.runJob(request));

    assertThatCode(() -> warehouse.runJob(request)).doesNotThrowAnyException();
  }

  @Test
  void resentSubmitDoesNotRepeatTheCreationOfItsNamespace() throws Exception {
    JobRequest request = createRequestWithANewNamespace();
    delayChange(1);

    assertThatThrownBy(() -> warehouse.runJob(request)).hasMessageContaining("HTTP 503");
    assertThatThrownBy(() -> warehouse.runJob(request))
        .hasMessageContainingAll(namespace + ".sub", "may still apply", "No job was started");

    assertThat(readRows("SHOW NAMESPACES IN $N")).isEmpty();
    forwardDelayedChange();
    assertThat(readRows("SHOW NAMESPACES IN $N")).hasSize(1);
  }

  private List<List<String>> describeNamespaces() {
    return readRows("SHOW NAMESPACES IN $N").stream()
        .map(name -> readRows("DESCRIBE NAMESPACE EXTENDED " + name))
        .toList();
  }

  private void delayChange(int delayedIndex) {
    delayChange(delayedIndex, () -> {});
  }

  /** {@code delayedIndex} counts the requests other than GET, from 1. */
  private void delayChange(int delayedIndex, Runnable actionBeforeReply) {
    AtomicInteger changeCount = new AtomicInteger();
    server.setGate(
        request -> {
          if (request.method().equals("GET") || changeCount.incrementAndGet() != delayedIndex) {
            return 0;
          }
          delayed.set(request);
          actionBeforeReply.run();
          return 503;
        });
  }

  private void forwardDelayedChange() throws Exception {
    server.forwardRejectedRequest(delayed.get());
  }
}
