package io.lineal.testing.tables;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.TableMetadata;

/**
 * Lets Spark change one table with partition transforms and merge-on-read statements, and compares
 * what both engines read: filtered rows, versions and metadata tables.
 */
final class ReadSequence implements Sequence {
  private record Column(String name, String type, List<String> transforms, List<String> values) {}

  private static final List<String> TIMES =
      List.of(
          "'1969-12-31 23:59:59.999999'",
          "'1970-01-01 00:00:00'",
          "'1968-03-01 00:00:00'",
          "'2026-12-31 23:59:59.999999'",
          "'2027-01-01 00:00:00'",
          "'2027-01-01 01:00:00'",
          "'2027-02-28 12:30:00'");
  private static final List<String> TIME_TRANSFORMS =
      List.of("years(%s)", "months(%s)", "days(%s)", "hours(%s)", "bucket(3, %s)");
  private static final List<String> HASH_TRANSFORMS =
      List.of("%s", "bucket(4, %s)", "truncate(2, %s)", "truncate(10, %s)");
  private static final List<Column> COLUMNS =
      List.of(
          new Column(
              "i",
              "INT",
              HASH_TRANSFORMS,
              List.of("-2147483647", "-11", "-10", "0", "9", "10", "2147483647")),
          new Column(
              "l",
              "BIGINT",
              HASH_TRANSFORMS,
              List.of("-9223372036854775807", "-1", "0", "19", "20", "5000000000")),
          new Column(
              "m",
              "DECIMAL(4, 2)",
              HASH_TRANSFORMS,
              List.of("-99.00", "-0.01", "0.09", "0.10", "99.99")),
          new Column(
              "s",
              "STRING",
              HASH_TRANSFORMS,
              List.of("''", "'a'", "'ab'", "'abz'", "'ac'", "'a😀b'", "'aＡb'")),
          new Column(
              "b",
              "BINARY",
              HASH_TRANSFORMS.subList(1, 3),
              List.of("X''", "X'01'", "X'01FF'", "X'01FF01'", "X'FFFF02'")),
          new Column(
              "d", "DATE", List.of("years(%s)", "months(%s)", "days(%s)", "bucket(3, %s)"), TIMES),
          new Column("ts", "TIMESTAMP", TIME_TRANSFORMS, TIMES),
          new Column("ntz", "TIMESTAMP_NTZ", TIME_TRANSFORMS, TIMES));
  private static final int INSERTED_ROW_COUNT = 40;
  private static final int PREDICATE_COUNT = 4;

  private final LinealWarehouse lineal;
  private final SparkWarehouse spark;
  private final Map<String, Integer> counts;
  private final Random random;
  private final RandomValues values;
  private final String name;
  private final List<String> log = new ArrayList<>();

  ReadSequence(
      LinealWarehouse lineal, SparkWarehouse spark, long seed, Map<String, Integer> counts) {
    this.lineal = lineal;
    this.spark = spark;
    this.counts = counts;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.values = new RandomValues(random);
    this.name = "read.t" + seed;
  }

  @Override
  public List<String> getLog() {
    return log;
  }

  @Override
  public void runSteps(int stepCount) {
    runInSpark(
        "CREATE TABLE $T (id BIGINT, %s) USING iceberg PARTITIONED BY (%s) TBLPROPERTIES ('format-version' = '%d', 'write.metadata.metrics.default' = '%s', 'write.delete.granularity' = '%s')"
            .formatted(
                COLUMNS.stream()
                    .map(column -> column.name() + " " + column.type())
                    .collect(Collectors.joining(", ")),
                createTransform(),
                random.nextInt(2, 4),
                values.choose(List.of("none", "none", "full")),
                values.choose(List.of("file", "partition"))));
    runInSpark(TablePairWriter.MERGE_ON_READ);
    runInSpark("INSERT INTO $T BY NAME " + createRows(0));
    for (int step = 1; step <= stepCount; step++) {
      runInSpark(createStatement(step));
      compareQuery("SELECT CAST(struct(*) AS STRING) FROM $T", "tables read");
      compareQuery("SELECT count(*) FROM $T", "tables counted");
      comparePredicates();
    }
    compareVersions();
    for (String table :
        List.of(
            "snapshots",
            "history",
            "refs",
            "files",
            "data_files",
            "delete_files",
            "position_deletes")) {
      compareQuery("SELECT to_json(struct(*)) FROM $T." + table, "metadata tables read");
    }
  }

  private String createStatement(int step) {
    String condition = "id %% %d = %d".formatted(random.nextInt(3, 9), random.nextInt(3));
    TableMetadata table = lineal.loadMetadata(name);
    return switch (random.nextInt(14)) {
      case 0, 1 -> "INSERT INTO $T BY NAME " + createRows(step);
      case 2, 3 -> "DELETE FROM $T WHERE " + condition;
      case 4 -> "UPDATE $T SET id = id + 1, s = 'ab' WHERE " + condition;
      case 5 ->
          "MERGE INTO $T USING range(0, 2000, 7) r(k) ON id = k WHEN MATCHED AND %s THEN DELETE WHEN MATCHED THEN UPDATE SET i = 9"
              .formatted(condition);
      case 6, 7 -> "ALTER TABLE $T ADD PARTITION FIELD " + createTransform();
      case 8 ->
          "ALTER TABLE $T DROP PARTITION FIELD "
              + (table.spec().fields().isEmpty()
                  ? "missing"
                  : table.spec().fields().getFirst().name());
      case 9 ->
          "ALTER TABLE $T CREATE %s r%d".formatted(values.choose(List.of("TAG", "BRANCH")), step);
      case 10 -> "ALTER TABLE $T ADD COLUMN c%d INT".formatted(step);
      case 11 ->
          "CALL system.set_current_snapshot('$T', %dL)"
              .formatted(values.choose(table.snapshots()).snapshotId());
      case 12 -> "ALTER TABLE $T SET TBLPROPERTIES ('format-version' = '3')";
      default ->
          "DELETE FROM $T.branch_%s WHERE %s"
              .formatted(
                  values.choose(table.refs().keySet().stream().sorted().toList()), condition);
    };
  }

  private String createTransform() {
    Column column = values.choose(COLUMNS);
    return values.choose(column.transforms()).formatted(column.name());
  }

  private String createRows(int step) {
    return COLUMNS.stream()
        .map(
            column ->
                "CAST(array(NULL, %s)[pmod(hash(id, %d), %d)] AS %s) %s"
                    .formatted(
                        String.join(", ", column.values()),
                        random.nextInt(),
                        column.values().size() + 1,
                        column.type(),
                        column.name()))
        .collect(
            Collectors.joining(
                ", ",
                "SELECT id + %d id, ".formatted(step * INSERTED_ROW_COUNT),
                " FROM range(%d)".formatted(INSERTED_ROW_COUNT)));
  }

  /** Spark evaluates the predicate outside WHERE, so that its own pruning is not the reference. */
  private void comparePredicates() {
    TableMetadata table = lineal.loadMetadata(name);
    List<String> sources =
        table.specs().stream()
            .flatMap(spec -> spec.fields().stream())
            .map(field -> table.schema().findColumnName(field.sourceId()))
            .toList();
    List<Column> columns =
        COLUMNS.stream().filter(column -> sources.contains(column.name())).toList();
    List<String> predicates =
        IntStream.range(0, PREDICATE_COUNT).mapToObj(_ -> createPredicate(columns)).toList();
    String sum = "sum(if(%s, hash(id), 0))";
    compareQueries(
        predicates.stream()
            .map(sum::formatted)
            .collect(Collectors.joining(", ", "SELECT ", " FROM $T")),
        predicates.stream()
            .map("(SELECT coalesce(sum(hash(id)), 0) FROM $T WHERE %s)"::formatted)
            .collect(Collectors.joining(", ", "SELECT ", "")),
        "sets of predicates");
  }

  private String createPredicate(List<Column> columns) {
    Column column = values.choose(columns);
    String operator = values.choose(List.of("=", "=", "<>", "<", "<=", ">", ">="));
    return switch (random.nextInt(9)) {
      case 0 -> "NOT (%s)".formatted(createPredicate(columns));
      case 1 -> "(%s OR %s)".formatted(createPredicate(columns), createPredicate(columns));
      case 2 -> "(%s AND %s)".formatted(createPredicate(columns), createPredicate(columns));
      case 3 -> column.name() + " IS NULL";
      case 4 -> "%s IN (%s, %s)".formatted(column.name(), createValue(column), createValue(column));
      default -> "%s %s %s".formatted(column.name(), operator, createValue(column));
    };
  }

  private String createValue(Column column) {
    String type = column.type().equals("INT") && random.nextBoolean() ? "BIGINT" : column.type();
    return "CAST(%s AS %s)".formatted(values.choose(column.values()), type);
  }

  private void compareVersions() {
    TableMetadata table = lineal.loadMetadata(name);
    List<String> relations = new ArrayList<>();
    table
        .refs()
        .forEach(
            (ref, value) -> {
              relations.add("$T VERSION AS OF '%s'".formatted(ref));
              relations.add("$T.%s_%s".formatted(value.isBranch() ? "branch" : "tag", ref));
            });
    for (HistoryEntry entry : table.snapshotLog()) {
      Instant time = Instant.ofEpochMilli(entry.timestampMillis());
      relations.add("$T TIMESTAMP AS OF '%s'".formatted(time));
      relations.add(
          values.choose(
              List.of(
                  "$T FOR SYSTEM_TIME AS OF TIMESTAMP '%s' + INTERVAL 1 MILLISECOND"
                      .formatted(time),
                  "$T FOR SYSTEM_VERSION AS OF '%d'".formatted(entry.snapshotId()),
                  "$T.snapshot_id_" + entry.snapshotId(),
                  "$T.at_timestamp_" + entry.timestampMillis())));
    }
    relations.add("$T TIMESTAMP AS OF current_timestamp()");
    relations.forEach(
        relation ->
            compareQuery("SELECT CAST(struct(*) AS STRING) FROM " + relation, "versions read"));
  }

  private void compareQuery(String query, String event) {
    compareQueries(query, query, event);
  }

  private void compareQueries(String sparkQuery, String linealQuery, String event) {
    SparkWarehouse.Result expected = spark.runStatement(sparkQuery.replace("$T", name));
    if (expected.error() != null) {
      counts.merge(
          "reads that Spark fails: " + expected.error().replaceAll("\\d+", "N"), 1, Integer::sum);
      return;
    }
    log.add("Lineal: " + linealQuery);
    List<String> actual = lineal.readRows(linealQuery.replace("$T", name));
    if (!expected.rows().equals(actual)) {
      throw new AssertionError("%n  expected %s%n  actual   %s".formatted(expected.rows(), actual));
    }
    log.removeLast();
    counts.merge(event, 1, Integer::sum);
  }

  private void runInSpark(String sql) {
    String error = spark.runStatement(sql.replace("$T", name)).error();
    log.add("Spark: " + sql + (error == null ? "" : " -- " + error));
    counts.merge(
        error == null ? "changes before reads" : "changes before reads that fail", 1, Integer::sum);
  }
}
