package io.lineal.testing.tables;

import static io.lineal.testing.tables.TablePair.checkEqual;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Applies one statement to both tables of a pair, and compares their rows. */
final class TablePairWriter {
  /** The refusals that docs/reference/writes.md and docs/reference/sql.md describe. */
  private static final Pattern DOCUMENTED_REFUSAL =
      Pattern.compile(
          "has files of an earlier partitioning|BY NAME does not match nested fields|matches by name or by position|other names or another order|without a COMMIT between them");

  static final String SET_MODE = "SET spark.sql.sources.partitionOverwriteMode = ";
  static final String MERGE_ON_READ =
      "ALTER TABLE $T SET TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read', 'write.merge.mode' = 'merge-on-read')";

  private final TablePair tables;
  private final LinealWarehouse lineal;
  private final SparkWarehouse spark;
  private final String expectedName;
  private final String actualName;
  private final Random random;
  private final List<String> log;

  TablePairWriter(TablePair tables, Random random, List<String> log) {
    this.tables = tables;
    this.lineal = tables.lineal();
    this.spark = tables.spark();
    this.expectedName = tables.expectedName();
    this.actualName = tables.actualName();
    this.random = random;
    this.log = log;
  }

  void runWrite(String mode, String sql) {
    runWrite(mode, sql, () -> false, () -> {});
  }

  /**
   * If Lineal fails and {@code failsBeforeConcurrentWrite} returns true, the expected table does
   * not receive {@code sql}, and the rows of both tables must still be equal.
   */
  void runWrite(
      String mode,
      String sql,
      BooleanSupplier failsBeforeConcurrentWrite,
      Runnable beforeExpectedWrite) {
    String setting = SET_MODE + mode;
    log.add("Lineal, %s: %s".formatted(mode, sql));
    String error = null;
    try {
      lineal.runJob(setting + ";\n" + sql.replace("$T", actualName));
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.COMMIT_CONFLICT) {
        throw e;
      }
      error = String.valueOf(e.getMessage());
      if (countRefusal(e)) {
        return;
      }
      if (failsBeforeConcurrentWrite.getAsBoolean()) {
        tables.addCount("row changes that fail in both before a concurrent write");
        tables.compareRows("", "");
        return;
      }
    }
    beforeExpectedWrite.run();
    spark.readRows(setting);
    String expectedError = writeExpectedTable(sql);
    if ((error == null) != (expectedError == null)) {
      throw new AssertionError(
          "Spark's error is %s, but Lineal's is %s".formatted(expectedError, error));
    }
    tables.addCount(sql.split(" ", 2)[0] + (error == null ? " by both" : " that fails in both"));
    if (error == null
        && lineal.loadMetadata(expectedName).lastSequenceNumber()
            < lineal.loadMetadata(actualName).lastSequenceNumber()) {
      // Lineal commits a snapshot also for a new empty table and an empty dynamic overwrite.
      spark.readRows("INSERT INTO %1$s SELECT * FROM %1$s WHERE false".formatted(expectedName));
      tables.addCount("empty snapshots that Spark omits");
    }
    tables.compareRows("", "");
    tables.checkPartitionValues();
  }

  void runInSpark(String sql) {
    List<Snapshot> snapshots = lineal.loadMetadata(expectedName).snapshots();
    long sequenceNumber = snapshots.get(random.nextInt(snapshots.size())).sequenceNumber();
    log.add("Spark: " + sql.replace("$S", "#" + sequenceNumber));
    List<SparkWarehouse.Result> results = new ArrayList<>();
    for (String name : List.of(expectedName, actualName)) {
      results.add(
          spark.runStatement(
              sql.replace("$T", name).replace("$S", tables.findSnapshotId(name, sequenceNumber))));
    }
    checkEqual(
        "success " + results,
        results.getFirst().error() == null,
        results.getLast().error() == null);
    tables.addCount(
        results.getFirst().error() != null
            ? "Spark-only statements that fail"
            : sql.startsWith("CALL") ? "rollbacks" : "Spark-only statements");
    tables.compareRows("", "");
  }

  /** Returns Spark's error, or null. */
  @Nullable String writeExpectedTable(String sql) {
    return spark.runStatement(RandomChanges.adaptToSpark(sql).replace("$T", expectedName)).error();
  }

  boolean countRefusal(LinealException error) {
    Matcher refusal = DOCUMENTED_REFUSAL.matcher(String.valueOf(error.getMessage()));
    boolean isDocumented = refusal.find();
    if (isDocumented) {
      tables.addCount("refused by Lineal: " + refusal.group());
    }
    return isDocumented;
  }

  /** Spark fails to write delete files after the source of a former partition field is dropped. */
  void useCopyOnWriteIfNeeded() {
    TableMetadata table = lineal.loadMetadata(expectedName);
    if (!table.properties().containsValue("merge-on-read")) {
      return;
    }
    if (table.specs().stream()
        .flatMap(spec -> spec.fields().stream())
        .anyMatch(field -> table.schema().findField(field.sourceId()) == null)) {
      runInSpark(MERGE_ON_READ.replace("merge-on-read", "copy-on-write"));
    } else {
      tables.addCount("row changes that Spark merges on read");
    }
  }

  /** Lineal refuses a replacement with other types while there is another branch. */
  void dropBranches() {
    lineal
        .loadMetadata(expectedName)
        .refs()
        .forEach(
            (name, ref) -> {
              if (ref.isBranch() && !name.equals("main")) {
                for (String table : List.of(expectedName, actualName)) {
                  spark.readRows("ALTER TABLE %s DROP BRANCH %s".formatted(table, name));
                }
              }
            });
  }

  void expireSnapshots() {
    Integer retainedCount = random.nextBoolean() ? null : random.nextInt(1, 4);
    log.add("Lineal: expire with retainedCount " + retainedCount);
    if (lineal.loadMetadata(expectedName).currentSnapshot() == null) {
      return;
    }
    lineal
        .openMaintenance(actualName)
        .expireSnapshots(Instant.now().plusSeconds(60), retainedCount);
    spark.readRows(
        "CALL system.expire_snapshots(table => '%s', older_than => TIMESTAMP '2200-01-01'%s)"
            .formatted(
                expectedName, retainedCount == null ? "" : ", retain_last => " + retainedCount));
    tables.addCount("expiries");
    // Lineal may retain more: it also counts the newest snapshots that are not ancestors.
    List<Long> expectedNumbers =
        lineal.loadMetadata(expectedName).snapshots().stream()
            .map(Snapshot::sequenceNumber)
            .toList();
    String surplusIds =
        lineal.loadMetadata(actualName).snapshots().stream()
            .filter(snapshot -> !expectedNumbers.contains(snapshot.sequenceNumber()))
            .map(snapshot -> snapshot.snapshotId() + "L")
            .collect(Collectors.joining(", "));
    if (!surplusIds.isEmpty()) {
      tables.addCount("expiries after which Lineal retains more");
      spark.readRows(
          "CALL system.expire_snapshots(table => '%s', snapshot_ids => array(%s))"
              .formatted(actualName, surplusIds));
    }
    tables.compareRows("", "");
  }
}
