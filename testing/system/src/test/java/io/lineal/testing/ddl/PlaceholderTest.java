package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.testsupport.KnownIssue;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A REST namespace has a placeholder only while a later object needs it. */
class PlaceholderTest extends RequestCopyFixture {
  @ParameterizedTest
  @CsvSource({"views, 500", "views, 404", "properties, 500", "properties, 401"})
  void singleFailureDoesNotOmitThePlaceholder(String endpoint, int status) throws Exception {
    runJob(TABLES);
    AtomicBoolean hasFailed = new AtomicBoolean();
    List<RecordedRequest> requests =
        recordChanges(
            "DROP TABLE t; ALTER TABLE t_new RENAME TO t",
            header ->
                header.matches("(?s)POST \\S+/" + endpoint + " .*") && !hasFailed.getAndSet(true)
                    ? FaultyProxy.createErrorReply(status, status == 500 ? CATALOG_ERROR : "")
                    : null);

    sendCopies(
        requests.stream().filter(copy -> !copy.request().path().endsWith("/views")).toList());

    assertThat(hasFailed).isTrue();
    assertThat(readRows("TABLE t")).containsExactly("2");
  }

  @Test
  void namespaceWithoutPropertiesGetsThePlaceholderAtOnce() throws Exception {
    runJob(TABLES);
    server.setGate(request -> request.path().endsWith("/properties") ? 403 : 0);
    List<RecordedRequest> requests = recordChanges("DROP TABLE t");
    runJob("CREATE TABLE t AS SELECT 3 a");

    sendCopies(requests);

    assertThat(readRows("TABLE t")).containsExactly("3");
  }

  /** The first job empties the namespace, and another process reuses the name. */
  @ParameterizedTest
  @ValueSource(strings = {"TABLE", "VIEW"})
  void deletedPlaceholderReturnsWithTheNextObject(String kind) throws Exception {
    String creation = "CREATE %s t AS SELECT 1 a".formatted(kind);
    runJob(creation);
    List<RecordedRequest> requests = recordChanges("DROP %s t".formatted(kind));
    runJob(creation);
    runJob("DROP %s t".formatted(kind));
    otherEngine.runJob(expandScript(creation));

    sendCopies(requests);

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  /** The creation has found no record, and the drop has found no later table. */
  @Test
  void creationThatOverlapsTheDropGetsThePlaceholder() throws Exception {
    runJob(TABLES);
    List<RecordedRequest> requests = recordChanges("DROP TABLE t");
    RecordedRequest record = requests.getLast();
    String key = readBody(record).replaceFirst(".*(lineal\\.freed\\.\\w+).*", "$1");
    sendBody(record, "{\"removals\": [\"%s\"]}".formatted(key));

    recordChanges(
        "CREATE TABLE t AS SELECT 3 a",
        header -> {
          if (header.matches("(?s)POST \\S+/tables/_lineal_new_.*")) {
            assertThatCode(() -> sendCopies(List.of(record))).doesNotThrowAnyException();
          }
          return null;
        });
    sendCopies(requests);

    assertThat(readRows("TABLE t")).containsExactly("3");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "A gateway sends second copies of the answered requests of a [REST drop or rename](ddl.md#commits), after the job has ended and another engine has given that name to a table",
      effect = "That table gets the name `_lineal_JOB_N`, or is dropped")
  @ExpectedToFail(
      value = "A placeholder for a free name would keep other engines from dropping the namespace",
      withExceptions = AssertionError.class)
  void copiesKeepALaterTableOfAnotherEngine() throws Exception {
    runJob(TABLES);
    List<RecordedRequest> requests = recordChanges("DROP TABLE t");
    renameTable("t_new", "t");

    sendCopies(requests);

    assertThat(readRows("SHOW TABLES")).contains("$N|t|false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "ALTER TABLE t RENAME TO u; DROP TABLE u"})
  void anotherEngineDropsAnEmptiedNamespace(String script) throws Exception {
    runJob(TABLES);
    runJob(script);

    assertThat(deleteEmptiedNamespace()).isEqualTo(204);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "Lineal [reuses a REST name](ddl.md#commits) within 10 minutes of its drop or rename, as in a swap, and another engine then drops the last table and the namespace",
      effect =
          "The catalog refuses while the placeholder `_lineal_JOB_N` exists. The leader deletes it after those 10 minutes; after a standalone run, drop it or use Lineal's `DROP NAMESPACE`")
  @ExpectedToFail(
      value = "Only an object that outlasts the job can make the catalog refuse a later copy",
      withExceptions = AssertionError.class)
  void anotherEngineDropsANamespaceAfterASwap() throws Exception {
    runJob(TABLES);
    runJob("DROP TABLE t_new; ALTER TABLE t RENAME TO t_new");

    assertThat(deleteEmptiedNamespace()).isEqualTo(204);
  }

  @Test
  void lastDropDeletesThePlaceholdersOfItsNamespace() throws Exception {
    runJob(TABLES + "; CREATE VIEW v AS SELECT 1 a");
    runJob("DROP VIEW v; DROP TABLE t; ALTER TABLE t_new RENAME TO t");
    runJob("CREATE VIEW v AS SELECT 2 a");

    runJob("DROP VIEW v; DROP TABLE t");

    assertThat(readRows("DESCRIBE NAMESPACE EXTENDED $N").toString()).doesNotContain("lineal.");
    assertThat(deleteEmptiedNamespace()).isEqualTo(204);
  }

  @Test
  void repeatedCreationOfTheOnlyViewRestoresFewPlaceholders() throws Exception {
    runJob("CREATE VIEW t AS SELECT 1 a");
    List<RecordedRequest> firstDrop = recordChanges("DROP VIEW t");
    for (int round = 0; round < 9; round++) {
      runJob("CREATE VIEW t AS SELECT 1 a");
      runJob("DROP VIEW t");
    }

    List<RecordedRequest> creation = recordChanges("CREATE VIEW t AS SELECT 2 a");
    sendCopies(firstDrop);

    assertThat(creation).filteredOn(sent -> sent.request().path().endsWith("/tables")).hasSize(1);
    assertThat(readRows("TABLE t")).containsExactly("2");
  }

  @Test
  void laterChangeDeletesOnlyExpiredPlaceholders() throws Exception {
    runJob(TABLES + "; CREATE TABLE u AS SELECT 3 a");
    for (RecordedRequest request : recordChanges("DROP TABLE t; ALTER TABLE t_new RENAME TO t")) {
      if (request.request().path().matches(".*/(views|properties)")) {
        sendBody(
            request,
            readBody(request)
                .replaceFirst("_lineal_\\w+", "_lineal_1_0")
                .replaceFirst("\"\\d{13}", "\"1"));
      }
    }

    List<RecordedRequest> requests = recordChanges("DROP TABLE u");

    assertThat(requests)
        .map(RecordedRequest::request)
        .filteredOn(request -> request.method().equals("DELETE"))
        .map(RestCatalogServer.Request::path)
        .filteredOn(path -> path.contains("/views/"))
        .singleElement()
        .asString()
        .endsWith("/_lineal_1_0");
    assertThat(requests)
        .map(PlaceholderTest::readBody)
        .anyMatch(body -> body.contains("\"removals\":[\"lineal.freed._lineal_1_0\"]"));
  }

  /** Drops t_new and then the namespace, as another engine would. Returns the last status. */
  private int deleteEmptiedNamespace() throws Exception {
    String path = "/v1/namespaces/" + namespace;
    sendCopies(List.of(parseRequest("DELETE " + path + "/tables/t_new ", new byte[0])));
    return server.forwardRequest(new RestCatalogServer.Request("DELETE", path, ""), new byte[0]);
  }
}
