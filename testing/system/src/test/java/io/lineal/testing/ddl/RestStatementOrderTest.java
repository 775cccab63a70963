package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.TableCommit;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.rest.RestClient;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Adds the renames, which only a REST catalog has. */
class RestStatementOrderTest extends StatementOrderTest {
  @Override
  boolean isRest() {
    return true;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
        "CREATE TABLE u AS TABLE t; COMMIT; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t RENAME TO old; CREATE TABLE u AS TABLE old; ALTER TABLE u RENAME TO t; COMMIT"
      })
  void renameValidatesTheReadsOfItsTable(String script) {
    assertConflict(script, "INSERT INTO t VALUES (9, 1)");

    runJob("DROP TABLE IF EXISTS u");
    runJob(script);
    assertThat(readRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "2", "3", "4", "9");
  }

  @Test
  void renameConflictsWithAnAppendAfterTheCommit() throws IOException {
    AtomicBoolean isAppended = new AtomicBoolean();
    try (LinealWarehouse other = new LinealWarehouse(directory, warehouse.getUri())) {
      server.setGate(
          request -> {
            // The creation of u also uses a rename.
            if (request.path().endsWith("/tables/rename")
                && loadMetadata("u") != null
                && isAppended.compareAndSet(false, true)) {
              other.runJob(expandScript("INSERT INTO t VALUES (9, 1)"));
            }
            return 0;
          });

      assertFailure(
          "CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
          ErrorCode.COMMIT_CONFLICT,
          "changed what the job read");
    }
    assertThat(readRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "2", "3", "4", "9");
  }

  @Test
  void renameConflictsWithTheRecreationOfItsTable() {
    assertConflict(
        "ALTER TABLE t RENAME TO u", "DROP TABLE t; CREATE TABLE t AS SELECT 'new' name");

    assertThat(readRows("TABLE t")).containsExactly("new");
  }

  @Test
  void renameOfAnUnreadTableKeepsAConcurrentAppend() {
    runAroundAction(
        "INSERT INTO t VALUES (5, 1); ALTER TABLE t RENAME TO u",
        () -> runJob("INSERT INTO t VALUES (9, 1)"));

    assertThat(readRows("SELECT count(*) FROM u")).containsExactly("6");
  }

  @Test
  void formerNameHasNoBranch() {
    assertFailure(
        "ALTER TABLE t RENAME TO u; TABLE $N.t.branch_b",
        ErrorCode.TABLE_NOT_FOUND,
        "does not exist");
  }

  @Test
  void nameDenotesTheTableThatHasItLast() {
    runJob("CREATE TABLE u AS SELECT 7 id");
    runJob(
        "ALTER TABLE t RENAME TO live; DROP TABLE live; ALTER TABLE u RENAME TO live; INSERT INTO live VALUES (8)");
    runJob("CREATE TABLE x AS SELECT 1 a; ALTER TABLE x RENAME TO y; DROP TABLE y");

    assertThat(readRows("SHOW TABLES")).containsExactly("$N|live|false");
    assertThat(readRows("TABLE live")).containsExactlyInAnyOrder("7", "8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME TO x; ALTER TABLE x RENAME TO y; CREATE TABLE x AS SELECT 1 a",
        "ALTER TABLE t RENAME TO x; INSERT INTO u SELECT 1 a; COMMIT; INSERT INTO u SELECT 2"
      })
  void renameThatCannotTakeEffectAtItsPositionIsRefused(String script) {
    assertFailure(script, ErrorCode.SQL_UNSUPPORTED, "RENAME TO");

    assertThat(readRows("SHOW TABLES")).containsExactly("$N|t|false");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.PROTOCOL_LIMIT,
      spark = "Both succeed too, because a request cannot require that no reference is new",
      trigger =
          "Another engine creates a branch in a REST catalog during the request of a `CREATE OR REPLACE` that changes a column's type",
      effect =
          "Both succeed. Lineal refuses to read the branch, but other engines read the column as NULL. Read its snapshot with `VERSION AS OF`")
  @ExpectedToFail(
      value = "No requirement of the REST protocol excludes a new branch",
      withExceptions = AssertionError.class)
  void retypingConflictsWithABranchThatPrecedesItsRequest() {
    runJob("CREATE TABLE u AS SELECT 'paid' status");
    String update =
        """
        {"action": "set-snapshot-ref", "ref-name": "b", "type": "branch", "snapshot-id": %d}"""
            .formatted(loadMetadata("u").currentSnapshot().snapshotId());
    updateBeforeCommitRequest(update);

    assertFailure(
        "CREATE OR REPLACE TABLE u AS SELECT 200 status", ErrorCode.COMMIT_CONFLICT, "branch");
  }

  /** Spark's REPLACE TABLE leaves an empty table without a snapshot, so no reference changes. */
  @Test
  void writeConflictsWithAReplacementThatPrecedesItsRequest() {
    runJob("CREATE TABLE u (a INT)");
    removeMainBranch();
    updateBeforeCommitRequest(
        formatSchemaUpdate("{\"id\": 2, \"name\": \"b\", \"type\": \"int\", \"required\": false}"));

    var failure = catchThrowable(() -> runJob("INSERT INTO u SELECT 1"));

    assertThat(readRows("TABLE u")).isEmpty();
    assertThat(failure).hasFieldOrPropertyWithValue("code", ErrorCode.COMMIT_CONFLICT);
  }

  @Test
  void writeConflictsWithAPartitioningThatPrecedesItsRequest() {
    runJob("CREATE TABLE u AS SELECT 1 a");
    updateBeforeCommitRequest(
        """
        {"action": "add-spec", "spec": {"spec-id": 1, "fields":
          [{"name": "a", "transform": "identity", "source-id": 1, "field-id": 1000}]}},
        {"action": "set-default-spec", "spec-id": -1}""");

    assertFailure("INSERT INTO u SELECT 2", ErrorCode.COMMIT_CONFLICT, "partition");
  }

  @Test
  void writeFollowsACommentThatPrecedesItsRequest() {
    runJob("CREATE TABLE u AS SELECT 1 a");
    updateBeforeCommitRequest(
        formatSchemaUpdate(
            "{\"id\": 1, \"name\": \"a\", \"type\": \"int\", \"required\": false, \"doc\": \"new\"}"));

    runJob("INSERT INTO u SELECT 2");

    assertThat(readRows("TABLE u")).containsExactlyInAnyOrder("1", "2");
    assertThat(loadMetadata("u").schema().findField("a").doc()).isEqualTo("new");
  }

  /** The drop of a later table with that name has committed, and its job may not want a purge. */
  @Test
  void lateRemovalDoesNotPurgeALaterTable() {
    runJob("CREATE TABLE u AS SELECT 1 a");
    TableCommit drop = new TableCommit("u", 0, 0, "", false, loadMetadata("u").uuid(), 2, false);
    runJob("DROP TABLE u PURGE");
    runJob("CREATE TABLE u AS SELECT 2 a");
    commitDrop("u");
    CatalogTable catalog = warehouse.openCatalog(namespace + ".u");

    applyChange(new CatalogChange.RemoveTable("u", catalog.getAddress(), true), List.of(drop));

    assertThat(catalog.loadMetadata()).isNotNull();
  }

  private static String formatSchemaUpdate(String field) {
    return """
    {"action": "add-schema", "schema": {"type": "struct", "schema-id": 1, "fields": [%s]}},
    {"action": "set-current-schema", "schema-id": -1}"""
        .formatted(field);
  }

  private void removeMainBranch() {
    sendUpdates("{\"action\": \"remove-snapshot-ref\", \"ref-name\": \"main\"}");
  }

  /** Another engine changes table u after the next job's checks, and before its request. */
  private void updateBeforeCommitRequest(String updates) {
    Store store = new FileStore(new StoreMetrics());
    String location = Uris.normalizeUri(loadMetadata("u").location());
    LongSupplier manifestListCount =
        () ->
            store.listObjects(location).stream()
                .filter(object -> object.uri().contains("/snap-"))
                .count();
    long earlierCount = manifestListCount.getAsLong();
    AtomicBoolean isSent = new AtomicBoolean();
    server.setGate(
        request -> {
          if (request.method().equals("POST")
              && request.path().endsWith("/tables/u")
              && manifestListCount.getAsLong() > earlierCount
              && isSent.compareAndSet(false, true)) {
            sendUpdates(updates);
          }
          return 0;
        });
  }

  /** Unlike Lineal's own requests, this one takes no sequence number. */
  private void sendUpdates(String updates) {
    String body = "{\"requirements\": [], \"updates\": [%s]}".formatted(updates);
    var _ =
        RestClient.postRequest(
                warehouse.openCatalog(namespace + ".u").getAddress(),
                body.getBytes(StandardCharsets.UTF_8))
            .getSuccessBody();
  }
}
