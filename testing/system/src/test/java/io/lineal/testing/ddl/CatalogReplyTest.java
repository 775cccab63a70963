package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.storage.Stores;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.catalog.rest.RestClient;
import io.lineal.table.iceberg.StoreFileIO;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the replies of a REST catalog and of its gateway prove. */
class CatalogReplyTest extends GatewayFixture {
  private static final String EXPIRY = "CALL system.expire_snapshots('t', TIMESTAMP '2100-01-01')";

  /** The gateway replaces the reply to one of the rename's two requests, and may forward it. */
  @ParameterizedTest
  @CsvSource({"1, 400, true", "2, 400, true", "1, 404, false", "2, 401, false", "2, 200, false"})
  void replyOfAGatewayDoesNotDecideARename(int requestIndex, int status, boolean isForwarded) {
    runJob("CREATE TABLE t AS SELECT 1 a");
    AtomicInteger requestCount = new AtomicInteger();
    gateway.setInterceptor(
        (header, _, forwarder) -> {
          if (!header.contains("/tables/rename")
              || requestCount.incrementAndGet() != requestIndex) {
            return null;
          }
          if (isForwarded) {
            forwardRequest(forwarder);
          }
          return FaultyProxy.createErrorReply(status, "<html>Gateway</html>");
        });

    runJob("ALTER TABLE t RENAME TO u");

    assertThat(requestCount).hasValueGreaterThanOrEqualTo(2);
    assertThat(readRows("SHOW TABLES")).containsExactly("$N|u|false");
  }

  /** The gateway answers one load of the table, in turn at each position of the planning. */
  @ParameterizedTest
  @CsvSource({
    "400, CREATE OR REPLACE VIEW v AS SELECT 1 a, v",
    "421, CREATE TABLE IF NOT EXISTS v (a INT), v",
    "404, DROP TABLE IF EXISTS t, t"
  })
  void replyOfAGatewayDoesNotShowWhetherATableExists(int status, String sql, String name) {
    for (int position = 1; position <= 3; position++) {
      createNamespace();
      runJob("CREATE TABLE t AS SELECT 1 a");
      AtomicInteger remainingCount = new AtomicInteger(position);
      server.setGate(
          request ->
              request.path().endsWith("/tables/" + name) && remainingCount.decrementAndGet() == 0
                  ? status
                  : 0);

      Throwable failure = catchThrowable(() -> runJob(sql));

      server.setGate(_ -> 0);
      if (failure == null) {
        assertThat(readRows("SHOW TABLE EXTENDED LIKE '%s'".formatted(name)))
            .hasSize(sql.startsWith("DROP") ? 0 : 1);
      } else {
        assertThat(failure).hasMessageContaining("HTTP " + status);
      }
    }
  }

  @Test
  void notFoundOfAGatewayIsNoMissingView() {
    runJob("CREATE VIEW v AS SELECT 1 a; CREATE VIEW a AS SELECT 1 a");
    AtomicInteger remainingCount = new AtomicInteger();
    server.setGate(
        request -> {
          if (request.method().equals("DELETE") && remainingCount.get() == 0) {
            remainingCount.set(3);
          }
          return request.path().endsWith("/views/v")
                  && remainingCount.get() > 1
                  && remainingCount.getAndDecrement() > 1
              ? 404
              : 0;
        });

    runJob("DROP VIEW a; DROP VIEW v");

    assertThat(remainingCount).hasValue(1);
    assertThat(readRows("SHOW VIEWS")).isEmpty();
  }

  @Test
  void errorWithoutATypeIsNoMissingTable() {
    runJob("CREATE TABLE t AS SELECT 1 a");
    gateway.setInterceptor(
        (header, _, _) ->
            header.contains("/tables/t ")
                ? FaultyProxy.createErrorReply(404, "{\"error\": {\"message\": \"no route\"}}")
                : null);

    assertFailure("DROP TABLE IF EXISTS t", ErrorCode.TABLE_NOT_FOUND, "no route");
  }

  @Test
  void missingMetadataFileIsNoMissingTable() {
    runJob("CREATE TABLE t AS SELECT 1 a");
    gateway.setInterceptor(
        (header, _, _) ->
            header.contains("/tables/t ")
                ? FaultyProxy.createErrorReply(
                    404, "{\"error\": {\"message\": \"no file\", \"type\": \"NotFoundException\"}}")
                : null);

    assertFailure("DROP TABLE IF EXISTS t", ErrorCode.TABLE_NOT_FOUND, "no file");
  }

  @Test
  void endpointThatIsNotAdvertisedGetsNoRequest() {
    String config =
        """
        {"defaults": {}, "overrides": {}, "endpoints": ["GET /v1/{prefix}/namespaces", "GET /v1/{prefix}/namespaces/{namespace}/tables"]}""";
    gateway.setInterceptor(
        (header, _, _) ->
            header.contains("/v1/config")
                ? FaultyProxy.createErrorReply(200, config)
                : header.contains("/views") ? FaultyProxy.createErrorReply(403, "") : null);

    assertFailure("TABLE missing", ErrorCode.TABLE_NOT_FOUND, "missing");
  }

  /** The reference server advertises a separator of its own. */
  @Test
  void transactionInANestedNamespaceIsOneRequest() {
    runJob("CREATE NAMESPACE $N.sub");
    runJob("CREATE TABLE $N.sub.a AS SELECT 1 x; CREATE TABLE $N.sub.b AS SELECT 1 x");
    List<String> replies = new CopyOnWriteArrayList<>();
    gateway.setInterceptor(
        (header, _, forwarder) -> {
          if (!header.contains("/transactions/commit")) {
            return null;
          }
          byte[] reply = forwardRequest(forwarder);
          replies.add(new String(reply, StandardCharsets.UTF_8));
          return reply;
        });

    runJob("INSERT INTO $N.sub.a VALUES (2); INSERT INTO $N.sub.b VALUES (2)");

    assertThat(replies).isNotEmpty().allMatch(reply -> reply.startsWith("HTTP/1.1 20"));
  }

  @Test
  void firstStagedOverwriteIsPublished() {
    // A table that Lineal creates already has a snapshot.
    postRequest(
        "tables",
        """
        {"name": "t", "properties": {"write.wap.enabled": "true"},
         "schema": {"type": "struct", "fields": [{"id": 1, "name": "a", "type": "int", "required": false}, {"id": 2, "name": "p", "type": "int", "required": false}]},
         "partition-spec": {"spec-id": 0, "fields": [{"source-id": 2, "field-id": 1000, "name": "p", "transform": "identity"}]}}""");
    runJob(
        "SET spark.wap.id = x; SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE t VALUES (1, 1)");

    assertThat(loadMetadata("t").snapshots().getFirst().parentId()).isNull();
    runJob("CALL system.publish_changes('t', 'x')");
    assertThat(readRows("TABLE t")).containsExactly("1|1");
  }

  @Test
  void expiryKeepsATagThatPrecedesItsRequest() {
    runJob("CREATE TABLE t AS SELECT 1 a; COMMIT; INSERT OVERWRITE t VALUES (2)");
    String tagging = bindSnapshotIds("ALTER TABLE t CREATE TAG audit AS OF VERSION @0");
    runBeforeRequest(
        (_, body) -> body.contains("remove-snapshots"),
        () -> otherEngine.runJob(expandScript(tagging)));

    warehouse.openMaintenance(namespace + ".t").expireSnapshots(Instant.now().plusSeconds(60), 1);

    assertThat(readRows("TABLE t.tag_audit")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiryRestoresTheReferencesOfAnotherEngine(boolean isJob) {
    runJob("CREATE TABLE t AS SELECT 1 a; COMMIT; INSERT OVERWRITE t VALUES (2)");
    runJob("INSERT OVERWRITE t VALUES (3); COMMIT; INSERT OVERWRITE t VALUES (4)");
    List<Long> ids = listSnapshotIds();
    runBeforeRequest(
        (_, body) -> body.contains("remove-snapshots"),
        () -> {
          addReference("audit", "tag", ids.get(0));
          addReference("repair", "branch", ids.get(1));
        });

    if (isJob) {
      runJob(EXPIRY);
    } else {
      assertThat(
              warehouse
                  .openMaintenance(namespace + ".t")
                  .expireSnapshots(Instant.now().plusSeconds(60), 1)
                  .snapshotIds())
          .containsExactly(ids.get(2));
    }

    runJob("INSERT INTO t.branch_repair VALUES (5)");
    assertThat(readRows("SELECT * FROM t.tag_audit, t.branch_repair, t"))
        .containsExactlyInAnyOrder("1|2|4", "1|5|4");
    assertThat(warehouse.openMaintenance(namespace + ".t").verifySnapshot(ids.get(0)).problems())
        .isEmpty();
    // The first intent remains, and must not restore a tag that is dropped later.
    runJob("ALTER TABLE t DROP TAG audit; " + EXPIRY);
    runJob(EXPIRY);
    assertThat(loadMetadata("t").refs()).containsOnlyKeys("main", "repair");
  }

  @Test
  void droppedTagIsNotRestoredForAnExpiryThatWasNeverSent() {
    runJob("CREATE TABLE t AS SELECT 1 a; COMMIT; INSERT OVERWRITE t VALUES (2)");
    TableMetadata base = loadMetadata("t");
    ExpiryIntents.writeIntent(Stores.create(), base, base.snapshots().subList(0, 1));
    addReference("audit", "tag", listSnapshotIds().getFirst());

    runJob("ALTER TABLE t DROP TAG audit; " + EXPIRY);

    assertThat(loadMetadata("t").refs()).containsOnlyKeys("main");
    assertThat(listSnapshotIds()).hasSize(1);
  }

  @Test
  void publicationFailsIfAnExpiryPrecedesItsRequest() {
    runJob("CREATE TABLE t TBLPROPERTIES ('write.wap.enabled' = 'true') AS SELECT 1 a");
    runJob("SET spark.wap.id = x; INSERT INTO t VALUES (2)");
    runJob("INSERT INTO t VALUES (3)");
    runBeforeRequest(
        (_, body) -> body.contains("published-wap-id"),
        () ->
            otherEngine
                .openMaintenance(namespace + ".t")
                .expireSnapshots(Instant.now().plusSeconds(60), 1));

    assertFailure("CALL system.publish_changes('t', 'x')", ErrorCode.COMMIT_CONFLICT, "WAP id");

    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder("1", "3");
  }

  /**
   * The job that the expiry would block has read the first snapshot, which is no longer current.
   */
  @Test
  void expiryWaitsForAPreparedTransaction() throws Exception {
    runJob("CREATE TABLE a (p INT); CREATE TABLE t PARTITIONED BY (p) AS SELECT 1 p");
    AtomicBoolean hasAppended = new AtomicBoolean();
    CountDownLatch loads = new CountDownLatch(3);
    FutureTask<TableMaintenance.Expiry> expiry =
        new FutureTask<>(
            () ->
                warehouse
                    .openMaintenance(namespace + ".t")
                    .expireSnapshots(Instant.now().plusSeconds(60), 1));
    Thread expiryThread = Thread.ofPlatform().unstarted(expiry);
    gateway.setInterceptor(
        (header, body, _) -> {
          String text = new String(body, StandardCharsets.UTF_8);
          if (header.contains("/transactions/commit")) {
            return FaultyProxy.createErrorReply(404, "");
          }
          if (text.contains("PREPARED") && !hasAppended.getAndSet(true)) {
            otherEngine.runJob(expandScript("INSERT INTO t VALUES (2)"));
          } else if (text.contains("PUBLISHED") && expiryThread.getState() == Thread.State.NEW) {
            expiryThread.start();
            // The expiry either polls the table, or has committed and loads it again.
            Uninterruptibles.awaitUninterruptibly(loads);
          } else if (expiryThread.isAlive() && header.matches("(?s)GET \\S+/tables/t .*")) {
            loads.countDown();
          }
          return null;
        });

    runJob("INSERT INTO a SELECT * FROM t WHERE p = 1; DELETE FROM t WHERE p = 1");

    assertThat(expiry.get().snapshotIds()).hasSize(2);
    assertThat(readRows("SELECT * FROM a, t")).containsExactly("1|2");
  }

  /** The other writer is a job, or an engine that adds a version without a claim. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacementKeepsAViewThatChangesBeforeItsRequest(boolean isJob) {
    runJob("CREATE VIEW v AS SELECT 1 a");
    runBeforeRequest(
        (header, _) -> header.matches("(?s)POST \\S+/views/v .*"),
        () -> {
          if (isJob) {
            otherEngine.runJob(
                expandScript("CREATE OR REPLACE VIEW v TBLPROPERTIES (k = 1) AS SELECT 2 a"));
          } else {
            addVersion("v", "spark");
          }
        });

    assertFailure("CREATE OR REPLACE VIEW v AS SELECT 3 a", ErrorCode.COMMIT_CONFLICT, "changed");

    assertThat(readRows("TABLE v")).containsExactly("2");
    assertThat(readRows("SHOW TBLPROPERTIES v")).hasSize(isJob ? 1 : 0);
    assertThat(readRows("CREATE OR REPLACE VIEW v AS SELECT 4 a; TABLE v")).containsExactly("4");
  }

  @Test
  void replacementThatLosesToAnotherEngineRevertsItsProperties() {
    runJob("CREATE VIEW v TBLPROPERTIES (changed = 1, removed = 1) AS SELECT 1 a");
    runBeforeRequest(
        (header, _) -> header.matches("(?s)POST \\S+/views/v .*"), () -> addVersion("v", "spark"));

    assertFailure(
        "CREATE OR REPLACE VIEW v TBLPROPERTIES (changed = 3, added = 3) AS SELECT 3 a",
        ErrorCode.COMMIT_CONFLICT,
        "changed");

    assertThat(readRows("SHOW TBLPROPERTIES v"))
        .containsExactlyInAnyOrder("changed|1", "removed|1");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.PROTOCOL_LIMIT,
      spark = "The same, because a request can require only the view's UUID",
      trigger =
          "Another engine changes a property of a REST view just before the request of a job that replaces the view and has that property too",
      effect = "The other engine's value is lost, even if the job fails with `COMMIT_CONFLICT`")
  @ExpectedToFail(
      value = "A view has no requirement on its properties, and no history of them",
      withExceptions = AssertionError.class)
  void failedReplacementKeepsThePropertyOfAnotherEngine() {
    runJob("CREATE VIEW v TBLPROPERTIES (k = 1) AS SELECT 1 a");
    runBeforeRequest(
        (header, _) -> header.matches("(?s)POST \\S+/views/v .*"),
        () -> {
          addVersion("v", "spark");
          postRequest(
              "views/v",
              """
              {"updates": [{"action": "set-properties", "updates": {"k": "2"}}]}""");
        });

    assertFailure(
        "CREATE OR REPLACE VIEW v TBLPROPERTIES (k = 3) AS SELECT 3 a",
        ErrorCode.COMMIT_CONFLICT,
        "changed");

    assertThat(readRows("SHOW TBLPROPERTIES v")).containsExactly("k|2");
  }

  @Test
  void otherDialectsOutlastARenameAndAnAlteration() {
    runJob("CREATE VIEW v AS SELECT 1 a");
    addVersion("v", "spark", "trino");

    runJob("ALTER VIEW v RENAME TO w");
    runJob("ALTER VIEW w SET TBLPROPERTIES (k = 1)");

    assertFailure("CREATE OR REPLACE VIEW w AS SELECT 3 a", ErrorCode.TABLE_UNSUPPORTED, "[trino]");
  }

  @Test
  void viewOfAnotherDialectCanBeDropped() {
    runJob("CREATE VIEW v TBLPROPERTIES ('replace.drop-dialect.allowed' = 'true') AS SELECT 1 a");
    addVersion("v", "trino");

    runJob("DROP VIEW v");

    assertThat(readRows("SHOW VIEWS")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "; ALTER TABLE t RENAME TO v",
        "; ALTER VIEW u RENAME TO v",
        "; CREATE VIEW v AS SELECT 3 a",
        "; ALTER VIEW u RENAME TO v; CREATE VIEW u AS SELECT 4 a"
      })
  void renamedViewStaysIfItsCreationIsRefused(String laterStatement) {
    runJob("CREATE VIEW v AS SELECT 1 a; CREATE TABLE t AS SELECT 2 a");
    runJob("CREATE VIEW u AS SELECT 3 a");
    server.setGate(
        request -> request.method().equals("POST") && request.path().endsWith("/views") ? 403 : 0);

    assertFailure("ALTER VIEW v RENAME TO w" + laterStatement, ErrorCode.ACCESS_DENIED, "403");

    assertThat(readRows("SELECT * FROM v, u")).containsExactly("1|3");
  }

  @Test
  void refusedSwapKeepsBothViews() {
    runJob("CREATE VIEW v AS SELECT 1 a; CREATE VIEW w AS SELECT 2 a");
    server.setGate(
        request ->
            request.method().equals("POST") && request.path().endsWith("/views/w") ? 403 : 0);

    assertFailure(
        "ALTER VIEW v RENAME TO u; ALTER VIEW w RENAME TO v; ALTER VIEW u RENAME TO w",
        ErrorCode.ACCESS_DENIED,
        "403");

    assertThat(readRows("SELECT * FROM v_before_swap, v, w")).containsExactly("1|2|2");
  }

  @Test
  void rotationOfViewsLeavesNoBackupAndKeepsAnEarlierOne() {
    runJob(
        "CREATE VIEW u AS SELECT 0 a; CREATE VIEW v AS SELECT 1 a; CREATE VIEW w AS SELECT 2 a; CREATE VIEW u_before_swap AS SELECT 3 a");

    runJob(
        "ALTER VIEW u RENAME TO x; ALTER VIEW v RENAME TO u; ALTER VIEW w RENAME TO v; ALTER VIEW x RENAME TO w");

    assertThat(readRows("SELECT * FROM u, v, w, u_before_swap")).containsExactly("1|2|0|3");
    assertThat(readRows("SHOW VIEWS")).hasSize(4);
  }

  @Test
  void viewTakesTheNameOfADroppedTableAndLeavesItsOwnToAnother() {
    runJob("CREATE VIEW v AS SELECT 1 a; CREATE TABLE t (a INT); CREATE TABLE u AS SELECT 2 a");

    runJob("DROP TABLE t; ALTER VIEW v RENAME TO t; ALTER TABLE u RENAME TO v");

    assertThat(readRows("SELECT * FROM t, v")).containsExactly("1|2");
  }

  /** Unlike a job, another engine takes no sequence number for a reference. */
  private void addReference(String name, String type, long snapshotId) {
    writeMetadataFile();
    postRequest(
        "tables/t",
        """
        {"requirements": [], "updates": [{"action": "set-snapshot-ref", "ref-name": "%s", "type": "%s", "snapshot-id": %d}]}"""
            .formatted(name, type, snapshotId));
    writeMetadataFile();
  }

  /** The reference server keeps these files in memory, but other catalogs write them. */
  private void writeMetadataFile() {
    TableMetadata table = otherEngine.openCatalog(namespace + ".t").loadMetadata();
    TableMetadataParser.overwrite(
        table, new StoreFileIO(Stores.create()).newOutputFile(table.metadataFileLocation()));
  }

  /** Gives a view of one INT column the query {@code SELECT 2 a}, as another engine would. */
  private void addVersion(String viewName, String... dialects) {
    String texts =
        Stream.of(dialects)
            .map("{\"type\": \"sql\", \"sql\": \"SELECT 2 a\", \"dialect\": \"%s\"}"::formatted)
            .collect(Collectors.joining(","));
    String request =
        """
        {"updates": [
          {"action": "add-view-version", "view-version": {"version-id": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {}, "default-namespace": [], "representations": [%s]}},
          {"action": "set-current-view-version", "view-version-id": -1}]}"""
            .formatted(texts);
    postRequest("views/" + viewName, request);
  }

  /** Sends a request of another engine for {@code path} in the current namespace. */
  private void postRequest(String path, String request) {
    var _ =
        RestClient.postRequest(
                "%sv1/namespaces/%s/%s".formatted(server.getUrl(), namespace, path),
                request.getBytes(StandardCharsets.UTF_8))
            .getSuccessBody();
  }

  /** {@code filter} gets the header and the body, and selects the first request that it accepts. */
  private void runBeforeRequest(BiPredicate<String, String> filter, Runnable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    gateway.setInterceptor(
        (header, body, _) -> {
          if (filter.test(header, new String(body, StandardCharsets.UTF_8))
              && !hasRun.getAndSet(true)) {
            action.run();
          }
          return null;
        });
  }

  private static byte[] forwardRequest(FaultyProxy.Forwarder forwarder) {
    try {
      return forwarder.forwardRequest();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
