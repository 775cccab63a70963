package io.lineal.testing.tables;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.table.catalog.rest.RestClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.TableMetadata;

/** Lets Spark commit during a commit of Lineal. */
record ConcurrentWrites(
    TablePair tables,
    TablePairWriter writer,
    RandomStatements statements,
    Random random,
    List<String> log) {
  /** Lineal's write must either follow the statement that Spark commits meanwhile, or conflict. */
  void runConcurrentWrites(RestCatalogServer server) {
    writer.useCopyOnWriteIfNeeded();
    TableMetadata table = tables.lineal().loadMetadata(tables.expectedName());
    int writeKind = random.nextInt(4);
    String sql =
        switch (writeKind) {
          case 0 -> new RandomChanges(random, table).createStatement();
          case 1 -> "INSERT OVERWRITE $T " + statements.createInsertSource(table);
          default -> "INSERT INTO $T " + statements.createInsertSource(table);
        };
    String sparkSql =
        random.nextBoolean()
            ? statements.createSparkRowChange(table)
            : statements.createSparkStatement(table);
    // The first POST is Lineal's permission check at submit, which follows its choice of a
    // snapshot, and the second its commit. A row change can therefore fail on a row that sparkSql
    // deletes or updates.
    int racedPostNumber = 1 + Math.floorMod(sql.hashCode(), 2);
    AtomicInteger postCount = new AtomicInteger();
    boolean hasCopy = writeKind == 0 && tryCopyExpectedTable();
    // The task runs at most once, so Spark's own request passes the gate.
    FutureTask<Boolean> sparkCommit = new FutureTask<>(() -> writer.runInSpark(sparkSql), true);
    server.setGate(
        request -> {
          if (request.method().equals("POST")
              && request.path().endsWith(tables.actualName().replace(".", "/tables/"))
              && postCount.incrementAndGet() == racedPostNumber) {
            sparkCommit.run();
          }
          return 0;
        });
    try {
      writer.runWrite(
          random.nextBoolean() ? "static" : "dynamic",
          sql,
          () -> hasCopy && sparkCommit.isDone() && failsOnCopy(sql),
          this::skipFencedNumber);
      tables.addCount(
          sparkCommit.isDone()
              ? "concurrent writes that commit"
              : "concurrent writes without a commit");
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.COMMIT_CONFLICT
          || !sparkCommit.isDone()
          || !explainsConflict(
              table, tables.lineal().loadMetadata(tables.expectedName()), writeKind == 0)) {
        throw e;
      }
      skipFencedNumber();
      tables.addCount("concurrent writes that conflict");
      tables.compareRows("", "");
    } finally {
      server.setGate(_ -> 0);
      if (sparkCommit.state() == Future.State.FAILED) {
        log.add("During Lineal's commit: " + sparkCommit.exceptionNow());
      }
    }
    if (sparkCommit.state() == Future.State.FAILED) {
      throw new AssertionError(sparkCommit.exceptionNow());
    }
  }

  /**
   * Lineal revokes a refused request by taking its sequence number without a snapshot. The expected
   * table then skips that number too, so that the numbers still identify the snapshots of both.
   */
  private void skipFencedNumber() {
    TableMetadata expected = tables.lineal().loadMetadata(tables.expectedName());
    TableMetadata actual = tables.lineal().loadMetadata(tables.actualName());
    long number = expected.nextSequenceNumber();
    if (actual.lastSequenceNumber() < number
        || actual.snapshots().stream().anyMatch(snapshot -> snapshot.sequenceNumber() == number)) {
      return;
    }
    String request =
        """
        {"requirements": [], "updates": [
          {"action": "add-snapshot", "snapshot": {"snapshot-id": 1, "sequence-number": %d,
            "timestamp-ms": %d, "manifest-list": "none", "summary": {"operation": "append"}}},
          {"action": "remove-snapshots", "snapshot-ids": [1]}]}"""
            .formatted(number, System.currentTimeMillis());
    var _ =
        RestClient.postRequest(
                tables.lineal().openCatalog(tables.expectedName()).getAddress(),
                request.getBytes(StandardCharsets.UTF_8))
            .getSuccessBody();
    tables.addCount("requests that Lineal has revoked");
  }

  /** Returns false if Spark cannot read the expected table. */
  private boolean tryCopyExpectedTable() {
    tables.spark().readRows("DROP TABLE IF EXISTS " + getCopyName());
    String sql =
        "CREATE TABLE %s USING iceberg AS SELECT * FROM %s"
            .formatted(getCopyName(), tables.expectedName());
    return tables.spark().runStatement(sql).error() == null;
  }

  private boolean failsOnCopy(String sql) {
    String copySql = RandomChanges.adaptToSpark(sql).replace("$T", getCopyName());
    String error = tables.spark().runStatement(copySql).error();
    log.add("Spark's error on the rows before its concurrent write: " + error);
    return error != null;
  }

  private String getCopyName() {
    return tables.expectedName() + "_before";
  }

  /**
   * A row change conflicts with a new snapshot or schema. Any write conflicts with other columns or
   * partitioning, but not with another comment, property, sort order, branch or tag.
   */
  private static boolean explainsConflict(
      TableMetadata before, TableMetadata after, boolean readsTable) {
    return !before.spec().fields().equals(after.spec().fields())
        || !describeColumns(after).equals(describeColumns(before))
        || (readsTable
            && (before.currentSchemaId() != after.currentSchemaId()
                || !Objects.equals(before.ref("main"), after.ref("main"))));
  }

  private static List<String> describeColumns(TableMetadata table) {
    return table.schema().columns().stream()
        .map(
            column ->
                "%d %s %s %b"
                    .formatted(column.fieldId(), column.name(), column.type(), column.isOptional()))
        .toList();
  }
}
