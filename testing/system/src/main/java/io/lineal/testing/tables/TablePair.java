package io.lineal.testing.tables;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.iceberg.MarkerProperties;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A table that Spark alone writes, and one that must equal it. Snapshots correspond by sequence
 * number.
 */
record TablePair(
    LinealWarehouse lineal,
    SparkWarehouse spark,
    String expectedName,
    String actualName,
    Map<String, Integer> counts) {
  static final String QUERY = "SELECT CAST(struct(*) AS STRING) FROM %s %s";

  void compareMetadata(boolean includesAncestry) {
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
    properties.keySet().removeIf(MarkerProperties::isTransactionProperty);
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

  void compareOldRows() {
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

  void compareRows(String expectedVersion, String actualVersion) {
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

  /** Spark prunes by a file's partition, which must therefore be its own transform of each row. */
  void checkPartitionValues() {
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

  String findSnapshotId(String name, long sequenceNumber) {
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

  void addCount(String event) {
    counts.merge(event, 1, Integer::sum);
  }
}
