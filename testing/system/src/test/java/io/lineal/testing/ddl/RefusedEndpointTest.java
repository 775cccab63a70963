package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.fixtures.FaultyProxy;
import io.lineal.testsupport.KnownIssue;
import io.lineal.transaction.CommitBlockedException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway or a token refuses an endpoint that only placeholders and reservations need. */
class RefusedEndpointTest extends GatewayFixture {
  private static final int MAX_REFUSAL_COUNT = 8;

  @Test
  void swapNeedsNoViewEndpoints() {
    assertSwapSucceeds("\\S+ \\S+/views.*", 404);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A gateway answers the view endpoints that its REST catalog advertises with its own 404",
      effect =
          "`SHOW VIEWS`, `SHOW TABLE EXTENDED` and `DROP VIEW IF EXISTS` fail, where release 0.4.0 assumed no views. Forward those endpoints")
  @ExpectedToFail(
      value = "A missing route cannot be distinguished from an outage that hides existing views",
      withExceptions = CommitBlockedException.class)
  void namespaceWithoutViewsNeedsNoViewEndpoints() {
    runJob("CREATE TABLE t AS SELECT 1 a");
    gateway.setInterceptor(
        (header, _, _) ->
            header.matches("(?s)\\S+ \\S+/views.*") ? FaultyProxy.createErrorReply(404, "") : null);

    assertThat(readRows("SHOW TABLE EXTENDED LIKE '*'")).hasSize(1);
    assertThat(readRows("SHOW VIEWS")).isEmpty();
    runJob("DROP VIEW IF EXISTS v");
  }

  @Test
  void swapNeedsNoTableListing() {
    assertSwapSucceeds("GET \\S+/tables[ ?].*", 401);
  }

  @Test
  void swapNeedsNoTableCreation() {
    assertSwapSucceeds("POST \\S+/tables[ ?].*", 401);
  }

  @ParameterizedTest
  @CsvSource({"\\S+ \\S+/views.*, 405", "POST \\S+/properties .*, 401"})
  void namesAreReusedAndDroppedWithoutTheEndpoint(String requestPattern, int status) {
    runJob("CREATE TABLE t AS SELECT 1 a");
    gateway.setInterceptor(
        (header, _, _) ->
            header.matches("(?s)" + requestPattern)
                ? FaultyProxy.createErrorReply(status, "")
                : null);

    runJob("ALTER TABLE t RENAME TO u");
    runJob("CREATE TABLE t AS SELECT 2 a");

    assertThat(readRows("SELECT * FROM u, t")).containsExactly("1|2");
    runJob("DROP NAMESPACE $N CASCADE");
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE, views, false",
    "TABLE, views, true",
    "VIEW, tables, false",
    "VIEW, tables, true"
  })
  void tokenThatDropsOneKindDropsAnEmptiedNamespace(
      String kind, String forbiddenKind, boolean reusesName) {
    String creation = "CREATE %s t AS SELECT 1 a".formatted(kind);
    String drop = "DROP %s t".formatted(kind);
    runJob(creation);
    server.setGate(
        request ->
            request.method().equals("DELETE") && request.path().contains("/" + forbiddenKind + "/")
                ? 403
                : 0);
    runJob(drop);
    if (reusesName) {
      runJob(creation);
      runJob(drop);
    }

    runJob("DROP NAMESPACE $N");

    assertThat(warehouse.readRows("SHOW NAMESPACES")).doesNotContain(namespace);
  }

  /**
   * The gateway admits a request after {@link #MAX_REFUSAL_COUNT} refusals, so that a job that
   * depends on it ends before its timeout.
   */
  private void assertSwapSucceeds(String requestPattern, int status) {
    runJob("CREATE TABLE t AS SELECT 1 a; CREATE TABLE t_new AS SELECT 2 a");
    Map<String, Integer> countsByRequest = new ConcurrentHashMap<>();
    gateway.setInterceptor(
        (header, _, _) -> {
          String request = header.lines().findFirst().orElseThrow();
          return request.matches(requestPattern)
                  && countsByRequest.merge(request, 1, Integer::sum) <= MAX_REFUSAL_COUNT
              ? FaultyProxy.createErrorReply(status, "")
              : null;
        });

    runJob("DROP TABLE t; ALTER TABLE t_new RENAME TO t");

    assertThat(countsByRequest.values())
        .as("Request counts: %s", countsByRequest)
        .allMatch(count -> count <= MAX_REFUSAL_COUNT);
    assertThat(readRows("TABLE t")).containsExactly("2");
  }
}
