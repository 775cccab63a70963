package io.lineal.testing.tables;

import static io.lineal.testing.tables.TablePair.checkEqual;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;

/**
 * Applies random branch writes, tags and procedures to two tables. Spark runs the statements one at
 * a time on the expected table, and Lineal runs several as one script on the actual one. Both
 * engines then read each branch and tag of the actual table, and at the end its metadata tables.
 */
final class SnapshotSequence implements Sequence {
  private static final List<String> BRANCHES = List.of("main", "b1", "b2");
  private static final List<String> TAGS = List.of("t1", "t2");
  private static final List<String> METADATA_QUERIES =
      List.of(
          "partition, spec_id, record_count, file_count, last_updated_snapshot_id FROM $T.partitions",
          "path, added_snapshot_id, existing_data_files_count, partition_summaries FROM $T.manifests",
          "path, reference_snapshot_id, deleted_data_files_count FROM $T.all_manifests",
          "status, snapshot_id, sequence_number, data_file.file_path, readable_metrics.id FROM $T.entries",
          "status, file_sequence_number, data_file.partition FROM $T.all_entries",
          "file_path, record_count FROM $T.all_files",
          "file_path, partition FROM $T.all_data_files",
          "file_path FROM $T.all_delete_files",
          "timestamp, substring_index(file, '/', -1), latest_snapshot_id, latest_sequence_number FROM $T.metadata_log_entries");

  private final LinealWarehouse lineal;
  private final SparkWarehouse spark;
  private final Map<String, Integer> counts;
  private final Random random;
  private final String expectedName;
  private final String actualName;
  private final List<String> log = new ArrayList<>();

  /** What Spark has run, and Lineal has yet to. */
  private final List<String> script = new ArrayList<>();

  private int lastId;

  SnapshotSequence(
      LinealWarehouse lineal, SparkWarehouse spark, long seed, Map<String, Integer> counts) {
    this.lineal = lineal;
    this.spark = spark;
    this.counts = counts;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.expectedName = "expected.t" + seed;
    this.actualName = "actual.t" + seed;
  }

  @Override
  public List<String> getLog() {
    return log;
  }

  @Override
  public void runSteps(int stepCount) {
    addStatement(
        "CREATE TABLE $T USING iceberg PARTITIONED BY (%s) TBLPROPERTIES ('write.wap.enabled' = 'true', 'write.delete.mode' = 'merge-on-read') AS %s"
            .formatted(choose(List.of("p", "bucket(2, id)", "p, truncate(8, id)")), createRows()));
    for (int i = 0; i < stepCount; i++) {
      runStep();
      if (random.nextInt(4) == 0) {
        runScript();
        compareRefs();
      }
    }
    addStatement(
        "CALL system.expire_snapshots(table => '$T', older_than => TIMESTAMP '2100-01-01', retain_last => %d)"
            .formatted(1 + random.nextInt(3)));
    runScript();
    compareRefs();
    // Spark needs the metadata file for some, which the REST server keeps in its memory.
    for (String query :
        lineal.getUri().startsWith("http:") ? List.<String>of() : METADATA_QUERIES) {
      String sql =
          "SELECT CAST(struct(*) AS STRING) FROM (SELECT %s)"
              .formatted(query.replace("$T", actualName));
      checkEqual(sql, spark.readRows(sql), lineal.readRows(sql));
    }
    checkEqual(
        "verify", List.of(), lineal.openMaintenance(actualName).verifySnapshot(null).problems());
  }

  private void runStep() {
    String branch = choose(BRANCHES);
    String ref = choose(random.nextBoolean() ? BRANCHES : TAGS);
    String creation =
        choose(
            List.of(
                "CREATE %s",
                "CREATE %s IF NOT EXISTS",
                "CREATE OR REPLACE %s",
                "CREATE OR REPLACE %s",
                "REPLACE %s"));
    String retention = choose(List.of("", "", " RETAIN 3 DAYS", " RETAIN 90 MINUTES"));
    switch (random.nextInt(20)) {
      case 0, 1, 2 ->
          addStatement(
              "ALTER TABLE $T %s %s%s%s"
                  .formatted(
                      creation.formatted("BRANCH"),
                      choose(BRANCHES.subList(1, 3)),
                      retention,
                      choose(
                          List.of(
                              "",
                              "",
                              " WITH SNAPSHOT RETENTION 2 SNAPSHOTS",
                              " WITH SNAPSHOT RETENTION 1 SNAPSHOTS 6 HOURS",
                              " WITH SNAPSHOT RETENTION 2 DAYS"))));
      case 3 ->
          addStatement(
              "ALTER TABLE $T %s %s%s"
                  .formatted(creation.formatted("TAG"), choose(TAGS), retention));
      case 4 ->
          addStatement(
              "ALTER TABLE $T DROP %s %s %s"
                  .formatted(
                      choose(List.of("BRANCH", "TAG")), choose(List.of("", "IF EXISTS")), ref));
      case 5, 6, 7 ->
          addStatement(createWrite(branch.equals("main") ? "$T" : "$T.branch_" + branch));
      case 8 ->
          addStatement(
              "SET spark.wap.branch = %s; %s; RESET spark.wap.branch"
                  .formatted(choose(BRANCHES.subList(1, 3)), createWrite("$T")));
      case 9 ->
          addStatement(
              "SET spark.wap.id = w%d; INSERT INTO $T %s; RESET spark.wap.id"
                  .formatted(random.nextInt(2), createRows()));
      case 10 ->
          addStatement("CALL system.publish_changes('$T', 'w%d')".formatted(random.nextInt(2)));
      case 11, 12 ->
          addStatement("CALL system.fast_forward('$T', '%s', '%s')".formatted(branch, ref));
      case 13 ->
          addStatement(
              "CALL system.set_current_snapshot(table => '$T', ref => '%s')".formatted(ref));
      case 14 -> rollBack(ref);
      case 15, 16 -> deleteWithSpark();
      default -> {
        // The engines have different files, so the write makes both of them add a snapshot.
        addStatement(
            choose(
                List.of(
                    "CALL system.rewrite_manifests('$T')",
                    "CALL system.rewrite_data_files(table => '$T', where => 'p < 2', options => map('min-input-files', '2'))",
                    "CALL system.rewrite_data_files('$T', 'sort', 'id DESC', map('rewrite-all', 'true'))")));
        addStatement("INSERT INTO $T " + createRows());
      }
    }
  }

  /** Each write has a row, because only Lineal adds a snapshot for every empty one. */
  private String createWrite(String target) {
    return switch (random.nextInt(4)) {
      case 0 ->
          "INSERT OVERWRITE %s SELECT id, p FROM %1$s WHERE id %% 3 > 0 UNION ALL %s"
              .formatted(target, createRows());
      case 1 ->
          "MERGE INTO %s t USING (%s UNION ALL SELECT %d, 0) s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *"
              .formatted(target, createRows(), random.nextInt(Math.max(1, lastId - 3)));
      default -> "INSERT INTO %s %s".formatted(target, createRows());
    };
  }

  private String createRows() {
    lastId += 3;
    return "SELECT id, id %% %d p FROM range(%d, %d)"
        .formatted(1 + random.nextInt(3), lastId - 3, lastId);
  }

  /** Gives both tables position deletes, which compaction must apply. */
  private void deleteWithSpark() {
    runScript();
    String sql = "DELETE FROM $T WHERE id %% 4 = %d".formatted(random.nextInt(4));
    log.add("Spark: " + sql);
    List.of(expectedName, actualName).forEach(table -> spark.readRows(sql.replace("$T", table)));
    addStatement("INSERT INTO $T " + createRows());
  }

  /** A snapshot has another id in each table, so the reference selects it. */
  private void rollBack(String refName) {
    runScript();
    if (lineal.loadMetadata(expectedName).ref(refName) != null) {
      UnaryOperator<String> format =
          table ->
              "CALL system.rollback_to_snapshot('%s', %s)"
                  .formatted(table, lineal.loadMetadata(table).ref(refName).snapshotId());
      addStatement(format.apply(expectedName), format.apply(actualName));
    }
  }

  private void addStatement(String sql) {
    addStatement(sql.replace("$T", expectedName), sql.replace("$T", actualName));
  }

  /** A statement that Spark refuses must fail in Lineal too. */
  private void addStatement(String expectedSql, String actualSql) {
    List<String> errors =
        Stream.of(expectedSql.split("; ", -1))
            .flatMap(sql -> Stream.ofNullable(spark.runStatement(sql).error()))
            .toList();
    counts.merge(
        actualSql.replaceAll("(?s)^(CALL [\\w.]+|SET \\S+|\\w+).*", "$1")
            + (errors.isEmpty() ? " by both" : " that fails in both"),
        1,
        Integer::sum);
    if (errors.isEmpty()) {
      script.add(actualSql);
      return;
    }
    runScript();
    log.add("Refused: " + actualSql);
    try {
      lineal.runJob(actualSql);
    } catch (LinealException e) {
      checkEqual(e + " is internal", false, e.getCode() == ErrorCode.INTERNAL);
      return;
    }
    throw new AssertionError("Lineal succeeds, but Spark's error is " + errors);
  }

  /** Tries one transaction, then one job, and then one job for each statement. */
  private void runScript() {
    if (!script.isEmpty()
        && !tryRunJob(String.join(";\n    ", script), "scripts in one transaction")
        && !tryRunJob(String.join("; COMMIT;\n    ", script), "scripts with COMMIT")) {
      for (String sql : script) {
        checkEqual(sql + " is supported", true, tryRunJob(sql, "statements in their own job"));
      }
    }
    script.clear();
  }

  private boolean tryRunJob(String sql, String kind) {
    log.add("Script: " + sql);
    try {
      lineal.runJob(sql);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.SQL_UNSUPPORTED) {
        throw e;
      }
      log.removeLast();
      return false;
    }
    counts.merge(kind, 1, Integer::sum);
    return true;
  }

  private void compareRefs() {
    checkEqual("the references", describeRefs(expectedName), describeRefs(actualName));
    compareResults(
        lineal.loadMetadata(expectedName).refs().keySet().stream()
            .map(name -> "SELECT '%1$s', * FROM $T VERSION AS OF '%1$s'".formatted(name))
            .collect(Collectors.joining(" UNION ALL ")));
  }

  /** Omits the snapshot ids. */
  private Map<String, SnapshotRef> describeRefs(String table) {
    return lineal.loadMetadata(table).refs().entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, ref -> SnapshotRef.builderFrom(ref.getValue(), 0).build()));
  }

  private void compareResults(String sql) {
    List<?> expected = spark.readRows(sql.replace("$T", expectedName));
    checkEqual("Spark's " + sql, expected, spark.readRows(sql.replace("$T", actualName)));
    checkEqual("Lineal's " + sql, expected, lineal.readRows(sql.replace("$T", actualName)));
  }

  private String choose(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
