package io.lineal.testing.tables;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.RestCatalogServer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Applies one random sequence to two tables. Spark alone writes the expected table. On the actual
 * one Lineal runs what it supports, and Spark the rest. Snapshots correspond by sequence number.
 */
final class StatementSequence implements Sequence {
  /** The refusals that docs/tables.md and docs/sql.md describe. */
  private static final Pattern DOCUMENTED_REFUSAL =
      Pattern.compile(
          "has files of an earlier partitioning|BY NAME does not match nested fields|matches by name or by position|other names or another order|without a COMMIT between them");

  private static final String SET_MODE = "SET spark.sql.sources.partitionOverwriteMode = ";
  static final String MERGE_ON_READ =
      "ALTER TABLE $T SET TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read', 'write.merge.mode' = 'merge-on-read')";
  private static final String QUERY = "SELECT CAST(struct(*) AS STRING) FROM %s %s";

  private final LinealWarehouse lineal;
  private final SparkWarehouse spark;
  private final @Nullable RestCatalogServer catalog;
  private final Map<String, Integer> counts;
  private final Random random;
  private final RandomStatements statements;
  private final String expectedName;
  private final String actualName;
  private final List<String> log = new ArrayList<>();

  StatementSequence(
      LinealWarehouse lineal,
      SparkWarehouse spark,
      @Nullable RestCatalogServer catalog,
      long seed,
      Map<String, Integer> counts) {
    this.lineal = lineal;
    this.spark = spark;
    this.catalog = catalog;
    this.counts = counts;
    // The first values of Random are similar for consecutive seeds.
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.statements = new RandomStatements(random);
    this.expectedName = "expected.t" + seed;
    this.actualName = "actual.t" + seed;
  }

  @Override
  public List<String> getLog() {
    return log;
  }

  @Override
  public void runSteps(int stepCount) {
    runWrite("static", statements.createDefinition(null));
    for (int i = 0; i < stepCount; i++) {
      compareMetadata(true);
      if (random.nextBoolean()) {
        runRowChange();
      }
      TableMetadata table = lineal.loadMetadata(expectedName);
      String mode = random.nextBoolean() ? "static" : "dynamic";
      switch (random.nextInt(17)) {
        case 0 -> runWrite(mode, statements.createDefinition(table));
        case 1 -> {
          // Spark's expiry reads the metadata file, which the REST server keeps in memory.
          if (catalog == null) {
            expireSnapshots();
          }
        }
        case 2, 3, 4 -> runWrite(mode, "INSERT INTO $T " + statements.createInsertSource(table));
        case 5, 6, 7, 8 ->
            runWrite(mode, "INSERT OVERWRITE $T " + statements.createInsertSource(table));
        case 9, 10, 11 -> {
          runInSpark(MERGE_ON_READ);
          runInSpark(statements.createSparkRowChange(table));
        }
        default -> runInSpark(statements.createSparkStatement(table));
      }
    }
    for (int i = 0; catalog != null && i < stepCount / 2; i++) {
      runConcurrentWrites(catalog);
    }
    compareMetadata(true);
    // Unlike Spark, Lineal keeps the ancestry in this case, so it must be the last step.
    runWrite("static", statements.createSameDefinition(lineal.loadMetadata(expectedName)));
    compareMetadata(false);
    compareOldRows();
    replaceTypes();
    runScript();
    compareNarrowTypes();
  }

  /** Lineal's write must either follow the statement that Spark commits meanwhile, or conflict. */
  private void runConcurrentWrites(RestCatalogServer server) {
    useCopyOnWriteIfNeeded();
    TableMetadata table = lineal.loadMetadata(expectedName);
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
    // The task runs at most once, so Spark's own request passes the gate.
    FutureTask<Boolean> sparkCommit = new FutureTask<>(() -> runInSpark(sparkSql), true);
    server.setGate(
        request -> {
          if (request.method().equals("POST")
              && request.path().endsWith(actualName.replace(".", "/tables/"))) {
            sparkCommit.run();
          }
          return 0;
        });
    try {
      runWrite(random.nextBoolean() ? "static" : "dynamic", sql);
      addCount(
          sparkCommit.isDone()
              ? "concurrent writes that commit"
              : "concurrent writes without a commit");
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.COMMIT_CONFLICT
          || !sparkCommit.isDone()
          || !explainsConflict(table, lineal.loadMetadata(expectedName), writeKind == 0)) {
        throw e;
      }
      addCount("concurrent writes that conflict");
      compareRows("", "");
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

  /**
   * Iceberg has no narrow types, so Lineal must fail exactly if Spark stores a value beyond them.
   */
  private void compareNarrowTypes() {
    dropBranches();
    runWrite(
        "static", "CREATE OR REPLACE TABLE $T (t TINYINT, s SMALLINT, v VARCHAR(5)) USING iceberg");
    for (int i = 0; i < 4; i++) {
      String sql =
          "INSERT OVERWRITE $T " + statements.createInsertSource(lineal.loadMetadata(expectedName));
      if (writeExpectedTable(sql) != null
          || spark
              .readRows(
                  "SELECT 1 FROM %s WHERE t NOT BETWEEN -128 AND 127 OR s NOT BETWEEN -32768 AND 32767 OR length(rtrim(v)) > 5"
                      .formatted(expectedName))
              .isEmpty()) {
        runWrite("static", sql);
      } else {
        log.add("Lineal: " + sql);
        try {
          lineal.runJob(sql.replace("$T", actualName));
          throw new AssertionError("Lineal stores a value beyond its declared type");
        } catch (LinealException e) {
          checkEqual(
              e.toString(), true, String.valueOf(e.getMessage()).contains("Cannot store a value"));
        }
        addCount("values beyond a declared type");
        runWrite("static", "INSERT OVERWRITE $T VALUES (-128, 32767, 'abcde')");
      }
    }
  }

  /**
   * Lineal gives a column of an incompatible type a new id, so only rows are compared from now on.
   */
  private void replaceTypes() {
    TableMetadata table = lineal.loadMetadata(expectedName);
    dropBranches();
    runWrite("static", statements.createRetypedDefinition(table));
    runWrite(
        "static",
        "INSERT INTO $T " + statements.createInsertSource(lineal.loadMetadata(expectedName)));
  }

  /** Lineal refuses a replacement with other types while there is another branch. */
  private void dropBranches() {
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

  private void runRowChange() {
    useCopyOnWriteIfNeeded();
    Snapshot snapshot = lineal.loadMetadata(actualName).currentSnapshot();
    if (snapshot != null
        && !snapshot.summary().getOrDefault("total-delete-files", "0").equals("0")) {
      addCount("row changes of a table with delete files");
    }
    runWrite(
        "static", new RandomChanges(random, lineal.loadMetadata(expectedName)).createStatement());
    compareMetadata(true);
  }

  /** Spark fails to write delete files after the source of a former partition field is dropped. */
  private void useCopyOnWriteIfNeeded() {
    TableMetadata table = lineal.loadMetadata(expectedName);
    if (!table.properties().containsValue("merge-on-read")) {
      return;
    }
    if (table.specs().stream()
        .flatMap(spec -> spec.fields().stream())
        .anyMatch(field -> table.schema().findField(field.sourceId()) == null)) {
      runInSpark(MERGE_ON_READ.replace("merge-on-read", "copy-on-write"));
    } else {
      addCount("row changes that Spark merges on read");
    }
  }

  /** Lineal merges the writes of a script into one snapshot, so only the rows are compared. */
  private void runScript() {
    TableMetadata table = lineal.loadMetadata(expectedName);
    List<String> script = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      script.add(SET_MODE + (random.nextBoolean() ? "static" : "dynamic"));
      script.add(
          (random.nextInt(4) == 0 ? "INSERT INTO $T " : "INSERT OVERWRITE $T ")
              + statements.createInsertSource(table));
    }
    if (random.nextBoolean()) {
      useCopyOnWriteIfNeeded();
      script.replaceAll(statement -> statement.replace("INSERT OVERWRITE", "INSERT INTO"));
      for (int i = 0; i < 3; i++) {
        script.add(
            random.nextInt(script.size() + 1), new RandomChanges(random, table).createStatement());
      }
    }
    String sql = String.join(";\n", script);
    log.add("Lineal: " + sql);
    for (String statement : script) {
      if (writeExpectedTable(statement) != null) {
        addCount("scripts that fail in Spark");
        return;
      }
    }
    try {
      checkEqual(
          "the script's result",
          spark.readRows(QUERY.formatted(expectedName, "")),
          lineal.readRows(sql.replace("$T", actualName) + ";" + QUERY.formatted(actualName, "")));
    } catch (LinealException e) {
      if (countRefusal(e)) {
        return;
      }
      throw e;
    }
    addCount("scripts by both");
    compareRows("", "");
  }

  /** Returns Spark's error, or null. */
  private @Nullable String writeExpectedTable(String sql) {
    return spark.runStatement(RandomChanges.adaptToSpark(sql).replace("$T", expectedName)).error();
  }

  private boolean countRefusal(LinealException error) {
    Matcher refusal = DOCUMENTED_REFUSAL.matcher(String.valueOf(error.getMessage()));
    boolean isDocumented = refusal.find();
    if (isDocumented) {
      addCount("refused by Lineal: " + refusal.group());
    }
    return isDocumented;
  }

  private void runWrite(String mode, String sql) {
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
    }
    spark.readRows(setting);
    String expectedError = writeExpectedTable(sql);
    if ((error == null) != (expectedError == null)) {
      throw new AssertionError(
          "Spark's error is %s, but Lineal's is %s".formatted(expectedError, error));
    }
    addCount(sql.split(" ", 2)[0] + (error == null ? " by both" : " that fails in both"));
    if (error == null
        && lineal.loadMetadata(expectedName).lastSequenceNumber()
            < lineal.loadMetadata(actualName).lastSequenceNumber()) {
      // Lineal commits a snapshot also for a new empty table and an empty dynamic overwrite.
      spark.readRows("INSERT INTO %1$s SELECT * FROM %1$s WHERE false".formatted(expectedName));
      addCount("empty snapshots that Spark omits");
    }
    compareRows("", "");
    checkPartitionValues();
  }

  /** Spark prunes by a file's partition, which must therefore be its own transform of each row. */
  private void checkPartitionValues() {
    TableMetadata table = lineal.loadMetadata(actualName);
    for (PartitionField field : table.spec().fields()) {
      String query =
          "SELECT count(*) FROM $T WHERE _spec_id = %d AND NOT _partition.%s <=> system.%s"
              .formatted(
                  table.defaultSpecId(), field.name(), RandomStatements.formatField(table, field));
      if (!field.transform().isIdentity()
          && spark.runStatement(query.replace("$T", expectedName)).error() == null) {
        checkEqual(query, List.of("0"), spark.readRows(query.replace("$T", actualName)));
        addCount("partition transforms checked by Spark");
      }
    }
  }

  private void runInSpark(String sql) {
    List<Snapshot> snapshots = lineal.loadMetadata(expectedName).snapshots();
    long sequenceNumber = snapshots.get(random.nextInt(snapshots.size())).sequenceNumber();
    log.add("Spark: " + sql.replace("$S", "#" + sequenceNumber));
    List<SparkWarehouse.Result> results = new ArrayList<>();
    for (String name : List.of(expectedName, actualName)) {
      results.add(
          spark.runStatement(
              sql.replace("$T", name).replace("$S", findSnapshotId(name, sequenceNumber))));
    }
    checkEqual(
        "success " + results,
        results.getFirst().error() == null,
        results.getLast().error() == null);
    addCount(
        results.getFirst().error() != null
            ? "Spark-only statements that fail"
            : sql.startsWith("CALL") ? "rollbacks" : "Spark-only statements");
    compareRows("", "");
  }

  private void expireSnapshots() {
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
    addCount("expiries");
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
      addCount("expiries after which Lineal retains more");
      spark.readRows(
          "CALL system.expire_snapshots(table => '%s', snapshot_ids => array(%s))"
              .formatted(actualName, surplusIds));
    }
    compareRows("", "");
  }

  private void compareMetadata(boolean includesAncestry) {
    Map<String, Object> actual =
        describeMetadata(lineal.loadMetadata(actualName), includesAncestry, false);
    describeMetadata(lineal.loadMetadata(expectedName), includesAncestry, true)
        .forEach((part, expected) -> checkEqual(part, expected, actual.get(part)));
  }

  private static Map<String, Object> describeMetadata(
      TableMetadata table, boolean includesAncestry, boolean isCreatedBySpark) {
    Map<String, String> properties = new TreeMap<>(table.properties());
    // Spark sets the owner in each CREATE and REPLACE.
    properties.remove("owner");
    properties.keySet().removeIf(key -> key.startsWith("lineal.transaction."));
    // The reference REST server sets this only for a staged creation, whose metadata Lineal
    // discards.
    if (isCreatedBySpark) {
      properties.remove("created-at");
    }
    Map<String, String> refs = new TreeMap<>();
    table
        .refs()
        .forEach(
            (name, ref) ->
                refs.put(
                    name,
                    ref.isBranch() + " " + table.snapshot(ref.snapshotId()).sequenceNumber()));
    Map<Long, String> snapshots = new TreeMap<>();
    for (Snapshot snapshot : table.snapshots()) {
      Snapshot parent =
          includesAncestry && snapshot.parentId() != null
              ? table.snapshot(snapshot.parentId())
              : null;
      snapshots.put(
          snapshot.sequenceNumber(),
          "parent %s, %s"
              .formatted(
                  parent == null ? null : parent.sequenceNumber(),
                  Objects.requireNonNull(table.schemasById().get(snapshot.schemaId())).asStruct()));
    }
    return Map.of(
        "schema", table.schema().asStruct().toString(),
        "last column id", table.lastColumnId(),
        "partitioning", table.spec().fields(),
        "sort order", table.sortOrder().fields(),
        "properties", properties,
        "refs", refs,
        "snapshots", snapshots);
  }

  private void compareOldRows() {
    TableMetadata table = lineal.loadMetadata(expectedName);
    for (Snapshot snapshot : table.snapshots()) {
      compareRows(
          "VERSION AS OF " + snapshot.snapshotId(),
          "VERSION AS OF " + findSnapshotId(actualName, snapshot.sequenceNumber()));
      addCount("snapshots read");
    }
    for (String ref : table.refs().keySet()) {
      String version = "VERSION AS OF '" + ref + "'";
      compareRows(version, version);
      addCount("branches and tags read");
    }
  }

  private void compareRows(String expectedVersion, String actualVersion) {
    SparkWarehouse.Result expected =
        spark.runStatement(QUERY.formatted(expectedName, expectedVersion));
    String actualQuery = QUERY.formatted(actualName, actualVersion);
    if (expected.error() != null) {
      addCount(
          "reads that Spark fails on its own table: " + expected.error().replaceAll("\\d+", "N"));
      if (expected.error().contains("Missing required field")) {
        checkReadFails(actualQuery);
      }
      return;
    }
    checkEqual("Spark's " + actualQuery, expected.rows(), spark.readRows(actualQuery));
    checkEqual("Lineal's " + actualQuery, expected.rows(), lineal.readRows(actualQuery));
  }

  private void checkReadFails(String query) {
    try {
      throw new AssertionError("Spark fails, but Lineal reads " + lineal.readRows(query));
    } catch (LinealException e) {
      checkEqual("the error of " + query, ErrorCode.CORRUPT_INPUT, e.getCode());
    }
  }

  private String findSnapshotId(String name, long sequenceNumber) {
    return lineal.loadMetadata(name).snapshots().stream()
        .filter(snapshot -> snapshot.sequenceNumber() == sequenceNumber)
        .map(snapshot -> Long.toString(snapshot.snapshotId()))
        .findFirst()
        .orElseThrow();
  }

  static void checkEqual(String subject, Object expected, @Nullable Object actual) {
    if (!Objects.equals(expected, actual)) {
      throw new AssertionError(
          "%s:%n  expected %s%n  actual   %s".formatted(subject, expected, actual));
    }
  }

  private void addCount(String event) {
    counts.merge(event, 1, Integer::sum);
  }
}
