package io.lineal.testing.tables;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Generates statements for a table's current metadata, with {@code $T} for its name. */
final class RandomStatements {
  private static final List<String> PARTITION_TYPES = List.of("INT", "STRING", "DATE", "TIMESTAMP");
  private static final List<String> TYPES =
      List.of(
          "INT",
          "BIGINT",
          "FLOAT",
          "DOUBLE",
          "DECIMAL(9, 2)",
          "STRING",
          "BOOLEAN",
          "DATE",
          "TIMESTAMP",
          "TIMESTAMP_NTZ",
          "ARRAY<INT>",
          "MAP<STRING, DECIMAL(5, 1)>",
          "STRUCT<x: INT, y: INT>");
  private static final List<String> PROPERTIES =
      List.of(
          "'team' = 'ads'",
          "'history.expire.min-snapshots-to-keep' = '4'",
          "'commit.manifest.min-count-to-merge' = '2'",
          "'write.parquet.compression-level' = '3'",
          "'write.metadata.metrics.default' = 'none'",
          "'write.metadata.metrics.default' = 'truncate(1)'",
          "'write.distribution-mode' = 'none'");
  private static final Map<String, String> PROMOTIONS =
      Map.of("INT", "BIGINT", "FLOAT", "DOUBLE", "DECIMAL(9, 2)", "DECIMAL(20, 2)");

  private final Random random;
  private final RandomValues values;
  private int nameCount;

  RandomStatements(Random random) {
    this.random = random;
    this.values = new RandomValues(random);
  }

  /** Returns CREATE TABLE, or CREATE OR REPLACE TABLE with a new column if {@code table} exists. */
  String createDefinition(@Nullable TableMetadata table) {
    Map<String, String> types = new TreeMap<>();
    if (table != null) {
      for (NestedField column : table.schema().columns()) {
        String type = formatType(column.type());
        if (random.nextInt(4) > 0) {
          types.put(
              column.name(), random.nextBoolean() ? type : PROMOTIONS.getOrDefault(type, type));
        }
      }
    }
    for (int i = random.nextInt(table == null ? 4 : 1); i >= 0; i--) {
      types.put(createName("c"), values.choose(TYPES));
    }
    for (int i = random.nextInt(table == null ? 4 : 2); i > 0; i--) {
      types.put(createName("p"), values.choose(PARTITION_TYPES));
    }
    List<String> names = shuffle(types.keySet());
    String head = table == null ? "CREATE TABLE $T" : "CREATE OR REPLACE TABLE $T";
    String clauses =
        " USING iceberg"
            + formatPartitioning(
                shuffle(names).stream()
                    .filter(name -> name.startsWith("p"))
                    .limit(2)
                    .map(name -> createTransform(name, Objects.requireNonNull(types.get(name))))
                    .toList())
            + (random.nextInt(3) == 0
                ? " COMMENT 'daily' TBLPROPERTIES (" + values.choose(PROPERTIES) + ")"
                : "");
    if (random.nextBoolean()) {
      return names.stream()
          .map(
              name ->
                  "CAST(NULL AS %s) %s"
                      .formatted(narrowIntegers(Objects.requireNonNull(types.get(name))), name))
          .collect(Collectors.joining(", ", head + clauses + " AS SELECT ", ""));
    }
    return names.stream()
        .map(name -> name + " " + types.get(name) + (random.nextBoolean() ? " COMMENT 'old'" : ""))
        .collect(Collectors.joining(", ", head + " (", ")" + clauses));
  }

  private String createTransform(String name, String type) {
    List<String> forms =
        switch (type) {
          case "DATE" -> List.of("years(%s)", "months(%s)", "days(%s)", "bucket(2, %s)");
          case "TIMESTAMP" ->
              List.of("year(%s)", "month(%s)", "day(%s)", "hours(%s)", "bucket(3, %s)");
          default ->
              List.of("bucket(2, %s)", "bucket(16, %s)", "truncate(1, %s)", "truncate(%s, 4)");
        };
    return random.nextBoolean() ? name : values.choose(forms).formatted(name);
  }

  private static String formatPartitioning(List<String> fields) {
    return fields.isEmpty() ? "" : " PARTITIONED BY (" + String.join(", ", fields) + ")";
  }

  /**
   * Returns the field as in PARTITIONED BY, with the name of Spark's function for its transform.
   */
  static String formatField(TableMetadata table, PartitionField field) {
    String source = table.schema().findColumnName(field.sourceId());
    String transform = field.transform().toString();
    if (field.transform().isIdentity()) {
      return source;
    }
    return (transform.endsWith("]")
            ? transform.replace('[', '(').replace("]", ", ")
            : transform + "s(")
        + source
        + ")";
  }

  /** Both engines store a query's TINYINT and SMALLINT as INT, which then takes larger values. */
  private String narrowIntegers(String type) {
    return type.replaceAll("\\bINT\\b", values.choose(List.of("INT", "SMALLINT", "TINYINT")));
  }

  /** Returns the CREATE OR REPLACE TABLE that keeps the columns and the partitioning. */
  String createSameDefinition(TableMetadata table) {
    return "CREATE OR REPLACE TABLE $T USING iceberg"
        + formatPartitioning(
            table.spec().fields().stream().map(field -> formatField(table, field)).toList())
        + table.schema().columns().stream()
            .map(
                column -> "CAST(NULL AS %s) %s".formatted(formatType(column.type()), column.name()))
            .collect(Collectors.joining(", ", " AS SELECT ", ""));
  }

  /** Returns a CREATE OR REPLACE TABLE that keeps the names, but draws all types again. */
  String createRetypedDefinition(TableMetadata table) {
    List<String> partitionNames = getPartitionNames(table);
    return table.schema().columns().stream()
            .map(column -> column.name() + " " + chooseNewType(table, column))
            .collect(Collectors.joining(", ", "CREATE OR REPLACE TABLE $T (", ") USING iceberg"))
        + formatPartitioning(partitionNames);
  }

  /** Spark keeps the field id, so its table is unreadable if an old transform misfits the type. */
  private String chooseNewType(TableMetadata table, NestedField column) {
    boolean isTransformed =
        table.specs().stream()
            .flatMap(spec -> spec.getFieldsBySourceId(column.fieldId()).stream())
            .anyMatch(field -> !field.transform().isIdentity());
    return isTransformed
        ? formatType(column.type())
        : values.choose(column.name().startsWith("p") ? PARTITION_TYPES : TYPES);
  }

  /** Returns what follows the table's name in an INSERT. */
  String createInsertSource(TableMetadata table) {
    List<String> partitionNames = getPartitionNames(table);
    List<NestedField> columns = new ArrayList<>(table.schema().columns());
    StringBuilder sql = new StringBuilder();
    if (!partitionNames.isEmpty() && random.nextInt(3) > 0) {
      List<String> entries = new ArrayList<>();
      for (String name : shuffle(partitionNames)) {
        NestedField column = table.schema().findField(name);
        boolean isConstant = columns.size() > 1 && random.nextBoolean() && columns.remove(column);
        entries.add(isConstant ? name + " = " + createPartitionConstant(column.type()) : name);
      }
      sql.append("PARTITION (").append(String.join(", ", entries)).append(") ");
    }
    int form = random.nextInt(5);
    boolean hasColumnList = form == 0;
    boolean isByName = form == 1;
    if (hasColumnList || isByName) {
      columns =
          shuffle(columns).subList(columns.size() > 1 ? random.nextInt(2) : 0, columns.size());
      sql.append(
          isByName
              ? "BY NAME "
              : columns.stream()
                  .map(NestedField::name)
                  .collect(Collectors.joining(", ", "(", ") ")));
    }
    return sql + createQuery(columns, partitionNames, isByName || random.nextBoolean());
  }

  private String createPartitionConstant(Type type) {
    String value = values.createPartitionValue(type);
    return random.nextBoolean() ? value : value.replace("DATE ", "").replaceAll("^\\d$", "'$0'");
  }

  /** The rows differ only in their partitions, so that no UNION has to find a common type. */
  private String createQuery(
      List<NestedField> columns, List<String> partitionNames, boolean hasAliases) {
    boolean isEmpty = random.nextInt(6) == 0;
    List<String> items = new ArrayList<>();
    for (NestedField column : columns) {
      String value =
          column.name().startsWith("p") || partitionNames.contains(column.name())
              ? "if(id = 0, %s, %s)"
                  .formatted(
                      values.createPartitionValue(column.type()),
                      values.createPartitionValue(column.type()))
              : values.createValue(column.type());
      // Spark converts a constant, and can fail on it, even if there is no row.
      value = isEmpty ? "array(%s)[int(id)]".formatted(value) : value;
      items.add(hasAliases ? value + " AS " + column.name() : value);
    }
    return "SELECT %s FROM range(%d)".formatted(String.join(", ", items), isEmpty ? 0 : 3);
  }

  /** Returns a statement that only Spark supports; {@code $S} is an arbitrary snapshot. */
  String createSparkStatement(TableMetadata table) {
    NestedField column = values.choose(table.schema().columns());
    String name = column.name();
    String type = formatType(column.type());
    List<String> branches =
        table.refs().keySet().stream().filter(ref -> !ref.startsWith("tag")).sorted().toList();
    return switch (random.nextInt(17)) {
      case 0, 1 -> "ALTER TABLE $T CREATE BRANCH " + createName("b");
      case 2 -> "ALTER TABLE $T CREATE TAG " + createName("tag") + " AS OF VERSION $S";
      case 3 ->
          "ALTER TABLE $T ADD COLUMN %s %s %s"
              .formatted(
                  createName("c"), values.choose(TYPES), values.choose(List.of("", "FIRST")));
      case 4 ->
          "ALTER TABLE $T RENAME COLUMN %s TO %s".formatted(name, createName(name.substring(0, 1)));
      case 5 ->
          "ALTER TABLE $T ALTER COLUMN %s TYPE %s"
              .formatted(name, PROMOTIONS.getOrDefault(type, type));
      case 6 -> "ALTER TABLE $T ALTER COLUMN %s COMMENT 'new'".formatted(name);
      case 7 -> "ALTER TABLE $T WRITE ORDERED BY %s DESC".formatted(name);
      case 8 -> "ALTER TABLE $T SET TBLPROPERTIES (%s)".formatted(values.choose(PROPERTIES));
      case 9 -> "CALL system.rollback_to_snapshot('$T', $S)";
      case 10 -> "CALL system.set_current_snapshot('$T', $S)";
      case 11 ->
          name.startsWith("p")
              ? createPartitionChange(table, column)
              : "ALTER TABLE $T DROP COLUMN "
                  + (table.schema().columns().size() > 1 ? name : "missing");
      case 12 ->
          "REPLACE TABLE $T (%s INT NOT NULL, %s STRING) USING iceberg"
              .formatted(createName("c"), createName("p"));
      case 13, 14 ->
          "INSERT INTO $T.branch_%s %s"
              .formatted(
                  branches.isEmpty() ? "main" : values.choose(branches), createInsertSource(table));
      default -> "INSERT INTO $T " + createInsertSource(table);
    };
  }

  private String createPartitionChange(TableMetadata table, NestedField column) {
    List<PartitionField> fields = table.spec().getFieldsBySourceId(column.fieldId());
    return fields.isEmpty()
        ? "ALTER TABLE $T ADD PARTITION FIELD "
            + createTransform(column.name(), formatType(column.type()))
        : "ALTER TABLE $T DROP PARTITION FIELD " + formatField(table, fields.getFirst());
  }

  /** Returns DDL that both engines support, although it may be invalid for {@code table}. */
  String createAlteration(TableMetadata table) {
    NestedField column = values.choose(table.schema().columns());
    String name = column.name();
    String other = values.choose(table.schema().columns()).name();
    String path =
        column.type().isStructType() ? name + "." + values.choose(List.of("x", "y")) : name;
    String position = values.choose(List.of("FIRST", "AFTER " + other));
    String transform =
        values
            .choose(List.of("%s", "bucket(3, %s)", "truncate(2, %s)", "months(%s)"))
            .formatted(name.startsWith("p") ? name : other.startsWith("p") ? other : "missing");
    String fieldName =
        table.spec().isUnpartitioned() ? name : values.choose(table.spec().fields()).name();
    String clause =
        switch (random.nextInt(16)) {
          case 0, 1 ->
              "ADD COLUMNS (%s %s COMMENT 'added' %s, %s %s)"
                  .formatted(
                      createName("c"),
                      values.choose(TYPES),
                      position,
                      createName("p"),
                      values.choose(PARTITION_TYPES));
          case 2 ->
              "DROP COLUMN " + (table.schema().columns().size() > 1 ? name : "IF EXISTS missing");
          case 3 -> "RENAME COLUMN %s TO %s".formatted(name, createName(name.substring(0, 1)));
          case 4 ->
              "ALTER COLUMN %s TYPE %s"
                  .formatted(name, PROMOTIONS.getOrDefault(formatType(column.type()), "STRING"));
          case 5 -> "ALTER COLUMN %s COMMENT 'new'".formatted(path);
          case 6 -> "ALTER COLUMN %s %s".formatted(name, position);
          case 7 ->
              "ALTER COLUMN %s %s NOT NULL".formatted(path, values.choose(List.of("SET", "DROP")));
          case 8, 9, 10 ->
              "ADD PARTITION FIELD "
                  + transform
                  + (random.nextBoolean() ? "" : " AS " + createName("f"));
          case 11 -> "DROP PARTITION FIELD " + (random.nextBoolean() ? transform : fieldName);
          case 12 -> "REPLACE PARTITION FIELD %s WITH %s".formatted(fieldName, transform);
          case 13 ->
              "WRITE %s ORDERED BY %s DESC, %s NULLS LAST"
                  .formatted(
                      values.choose(List.of("", "LOCALLY", "DISTRIBUTED BY PARTITION")),
                      transform,
                      other);
          case 14 -> "WRITE " + values.choose(List.of("UNORDERED", "DISTRIBUTED BY PARTITION"));
          default ->
              values.choose(
                  List.of(
                      "SET TBLPROPERTIES (team = 'ads', 'write.metadata.metrics.column.%s' = 'none')"
                          .formatted(name),
                      "UNSET TBLPROPERTIES (team)"));
        };
    return "ALTER TABLE $T " + clause;
  }

  /** Returns a query with a column for each of the table's. */
  String createRows(TableMetadata table) {
    return createQuery(table.schema().columns(), List.of(), true);
  }

  /** Returns a DELETE, UPDATE or MERGE of about half of the distinct rows. */
  String createSparkRowChange(TableMetadata table) {
    String name = values.choose(table.schema().columns()).name();
    String condition =
        table.schema().columns().stream()
            .map(NestedField::name)
            .collect(
                Collectors.joining(
                    ", ",
                    "pmod(hash(%d, CAST(struct(".formatted(random.nextInt()),
                    ") AS STRING)), 2) = 0"));
    return switch (random.nextInt(3)) {
      case 0 -> "DELETE FROM $T WHERE " + condition;
      case 1 -> "UPDATE $T SET %s = NULL WHERE %s".formatted(name, condition);
      default ->
          "MERGE INTO $T USING range(1) ON %s WHEN MATCHED THEN UPDATE SET %s = NULL"
              .formatted(condition, name);
    };
  }

  private static List<String> getPartitionNames(TableMetadata table) {
    return table.spec().fields().stream()
        .filter(field -> field.transform().isIdentity())
        .map(field -> table.schema().findColumnName(field.sourceId()))
        .toList();
  }

  private static String formatType(Type type) {
    return switch (type.toString()) {
      case "long" -> "BIGINT";
      case "timestamptz" -> "TIMESTAMP";
      case "timestamp" -> "TIMESTAMP_NTZ";
      case String _ when type.isStructType() -> "STRUCT<x: INT, y: INT>";
      case String text -> text.replace("list", "array").toUpperCase(Locale.ROOT);
    };
  }

  private String createName(String prefix) {
    return prefix + nameCount++;
  }

  private <T> List<T> shuffle(Collection<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
