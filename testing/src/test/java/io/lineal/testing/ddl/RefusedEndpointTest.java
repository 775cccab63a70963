package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.LinealException;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.testsupport.KnownIssue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway or a token refuses an endpoint that only placeholders and reservations need. */
class RefusedEndpointTest extends GatewayFixture {
  private static final int MAX_REFUSAL_COUNT = 8;

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A gateway always answers a REST catalog's advertised view endpoints with a plain 404 or 405, or the listing or creation of tables with 401",
      effect = "[Drops or swaps](ddl.md#commits) of tables fail, which release 0.4.0 ran")
  @ExpectedToFail(
      value = "A reply without the catalog's error body counts as a transient fault",
      withExceptions = {AssertionError.class, LinealException.class})
  void swapNeedsNoViewEndpoints() {
    assertSwapSucceeds("\\S+ \\S+/views.*", 404);
  }

  @Test
  @KnownIssue.SameAs("swapNeedsNoViewEndpoints")
  @ExpectedToFail(
      value = "The search for reservations lists the tables",
      withExceptions = {AssertionError.class, LinealException.class})
  void swapNeedsNoTableListing() {
    assertSwapSucceeds("GET \\S+/tables[ ?].*", 401);
  }

  @Test
  @KnownIssue.SameAs("swapNeedsNoViewEndpoints")
  @ExpectedToFail(
      value = "Only a 403 or the catalog's own refusal omits the reservation",
      withExceptions = {AssertionError.class, LinealException.class})
  void swapNeedsNoTableCreation() {
    assertSwapSucceeds("POST \\S+/tables[ ?].*", 401);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A token that may create views but not drop them [drops a REST table](ddl.md#commits), and then its namespace",
      effect = "`DROP NAMESPACE` fails, until another token drops the placeholder `_lineal_JOB_N`")
  @ExpectedToFail(
      value = "The placeholder of a dropped table is a view",
      withExceptions = LinealException.class)
  void tokenThatDropsNoViewsDropsAnEmptiedNamespace() {
    runJob("CREATE TABLE t AS SELECT 1 a");
    server.setGate(
        request ->
            request.method().equals("DELETE") && request.path().contains("/views/") ? 403 : 0);
    runJob("DROP TABLE t");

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
