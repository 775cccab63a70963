package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader repeats a catalog update from its start, as a leader does after an outage. */
class CatalogUpdateFaultTest extends CatalogFixture {
  @Override
  boolean isRest() {
    return true;
  }

  static IntStream listFailingChanges() {
    return IntStream.rangeClosed(1, 35);
  }

  /** The last change drops the namespace; see {@link DelayedCatalogRequestTest} for its failure. */
  @ParameterizedTest
  @MethodSource("listFailingChanges")
  void updateThatIsRepeatedAfterAnyChangeAppliesOnce(int failingChange) {
    runJob(
        "CREATE TABLE a AS SELECT 1 x; CREATE TABLE b AS SELECT 2 x; CREATE TABLE c AS SELECT 3 x; CREATE VIEW old AS SELECT 1; CREATE NAMESPACE $N.sub");
    // The creation of d precedes the update with two probes and a rename.
    AtomicInteger changeCount = new AtomicInteger(-3);
    server.setGate(
        request -> {
          boolean isChange =
              request.method().equals("DELETE")
                  || (request.method().equals("POST")
                      && request.path().matches(".*/(rename|views|properties)"))
                  // A placeholder or a reservation.
                  || (request.method().equals("POST")
                      && request.path().endsWith("/tables")
                      && changeCount.get() >= 0);
          return isChange && changeCount.incrementAndGet() == failingChange ? 503 : 0;
        });

    runJob(
        """
        ALTER TABLE a RENAME TO tmp; ALTER TABLE b RENAME TO a; ALTER TABLE tmp RENAME TO b;
        CREATE TABLE d AS SELECT 4 x; DROP TABLE c; ALTER TABLE d RENAME TO c;
        DROP VIEW old; CREATE VIEW v AS SELECT a.x a, b.x b, c.x c FROM a, b, c; DROP NAMESPACE $N.sub""");

    // The update has 36 requests. A repetition may send a reservation or a property again,
    // and a table whose move from its own name was not answered passes a second transit name.
    int expectedCount =
        switch (failingChange) {
          case 18, 29 -> 41;
          case 5, 11, 15, 24 -> 40;
          case 10, 14, 22, 33 -> 39;
          case 6, 7, 9, 12, 13, 17, 21, 25, 26, 28, 32, 34 -> 38;
          default -> 37;
        };
    assertThat(changeCount).hasValue(expectedCount);
    assertThat(readRows("TABLE v")).containsExactly("2|1|4");
    assertThat(readRows("SHOW TABLES")).containsExactly("$N|a|false", "$N|b|false", "$N|c|false");
  }

  /** Each statement sends two requests. The gateway forwards one of them after the later script. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE TABLE t AS SELECT 1 a | DROP TABLE t PURGE | CREATE TABLE t AS SELECT 2 a
      CREATE TABLE t AS SELECT 1 a | ALTER TABLE t RENAME TO u | DROP TABLE u; CREATE TABLE v AS SELECT 2 a; ALTER TABLE v RENAME TO t
      CREATE VIEW t AS SELECT 1 a | DROP VIEW t | CREATE VIEW t AS SELECT 2 a
      """)
  void delayedRequestKeepsALaterObject(String creation, String removal, String laterScript)
      throws Exception {
    for (int delayedIndex : new int[] {1, 2}) {
      createNamespace();
      runJob(creation);
      AtomicInteger changeCount = new AtomicInteger();
      AtomicReference<RestCatalogServer.Request> delayed = new AtomicReference<>();
      server.setGate(
          request -> {
            boolean isChange =
                request.method().equals("DELETE") || request.path().endsWith("/rename");
            if (isChange && changeCount.incrementAndGet() == delayedIndex) {
              delayed.set(request);
              return 503;
            }
            return 0;
          });
      runJob(removal);
      runJob(laterScript);

      assertThat(server.forwardRejectedRequest(delayed.get()))
          .isEqualTo(delayedIndex == 1 ? 409 : 404);
      assertThat(readRows("TABLE t")).containsExactly("2");
      runJob("DROP NAMESPACE $N CASCADE");
    }
  }

  @Test
  void refusedChangeFailsTheJobAndNamesTheAppliedOnes() {
    runJob("CREATE VIEW old AS SELECT 1");
    server.setGate(
        request -> request.method().equals("POST") && request.path().endsWith("/views") ? 403 : 0);

    assertFailure(
        "DROP VIEW old; CREATE VIEW v AS SELECT 1",
        ErrorCode.ACCESS_DENIED,
        "Already applied: DROP VIEW");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunWithoutTheLogSucceedsOnlyIfTheUpdateWasApplied(
      boolean isApplied, @TempDir Path otherDirectory) throws IOException {
    JobRequest request =
        new JobRequest(
                expandScript("INSERT INTO t SELECT 1 a; CREATE VIEW v AS TABLE t"),
                Map.of(),
                warehouse.getUri())
            .withSubmissionKey(UUID.randomUUID().toString());
    server.setGate(
        call ->
            !isApplied && call.method().equals("POST") && call.path().endsWith("/views") ? 403 : 0);
    assertThat(catchThrowable(() -> warehouse.runJob(request)) == null).isEqualTo(isApplied);
    server.setGate(_ -> 0);

    try (LinealWarehouse otherEngine = new LinealWarehouse(otherDirectory)) {
      if (isApplied) {
        otherEngine.runJob(request);
      } else {
        assertThatThrownBy(() -> otherEngine.runJob(request))
            .hasMessageContaining("before it had finished CREATE VIEW");
      }
    }
    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void outageUntilTheTimeoutLeavesTheOutcomeUnknown() {
    server.setGate(request -> request.method().equals("POST") ? 503 : 0);
    JobRequest request =
        new JobRequest(expandScript("CREATE VIEW v AS SELECT 1"), Map.of(), warehouse.getUri())
            .withSettings(Map.of("progress.timeout_seconds", "1"));

    assertThatThrownBy(() -> warehouse.runJob(request))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }
}
