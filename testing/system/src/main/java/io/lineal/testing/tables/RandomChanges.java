package io.lineal.testing.tables;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Generates DELETE, UPDATE and MERGE for a table's current metadata, with {@code $T} for its name.
 */
final class RandomChanges {
  private final Random random;
  private final RandomValues values;
  private final List<NestedField> columns;

  RandomChanges(Random random, TableMetadata table) {
    this.random = random;
    this.values = new RandomValues(random);
    this.columns = table.schema().columns();
  }

  String createStatement() {
    return switch (random.nextInt(4)) {
      case 0 -> "DELETE FROM $T t" + createWhere();
      case 1 -> "UPDATE $T t SET " + createAssignments(List.of("t")) + createWhere();
      default -> createMerge();
    };
  }

  private String createWhere() {
    return switch (random.nextInt(8)) {
      case 0 -> "";
      case 1, 2 ->
          " WHERE %s (SELECT 1 FROM (%s) s WHERE %s)"
              .formatted(
                  values.choose(List.of("EXISTS", "NOT EXISTS")), createSource(3), createMatch());
      case 3 -> " WHERE %s OR %s".formatted(createCondition("t"), createCondition("t"));
      default -> " WHERE " + createCondition("t");
    };
  }

  private String createMerge() {
    int kinds = random.nextInt(1, 8);
    // With NOT MATCHED BY SOURCE but no MATCHED clause, Spark repeats a row for each of its
    // matches.
    String source = createSource((kinds & 5) == 4 ? 1 : 3);
    StringBuilder sql =
        new StringBuilder("MERGE INTO $T t USING (%s) s ON %s".formatted(source, createMatch()));
    if (random.nextInt(4) == 0) {
      sql.append(" AND ").append(createCondition(values.choose(List.of("s", "t"))));
    }
    if ((kinds & 1) != 0) {
      appendClauses(sql, "MATCHED", List.of("s", "t"));
    }
    if ((kinds & 2) != 0) {
      appendClauses(sql, "NOT MATCHED", List.of("s"));
    }
    if ((kinds & 4) != 0) {
      appendClauses(sql, "NOT MATCHED BY SOURCE", List.of("t"));
    }
    return sql.toString();
  }

  private void appendClauses(StringBuilder sql, String kind, List<String> aliases) {
    for (int remaining = random.nextInt(2); remaining >= 0; remaining--) {
      sql.append(" WHEN ").append(kind);
      if (remaining > 0 || random.nextInt(3) == 0) {
        sql.append(" AND ").append(createCondition(values.choose(aliases)));
      }
      sql.append(" THEN ").append(createAction(aliases));
    }
  }

  private String createAction(List<String> aliases) {
    boolean usesStar = aliases.contains("s") && random.nextBoolean();
    if (aliases.contains("t")) {
      return random.nextInt(3) == 0
          ? "DELETE"
          : "UPDATE SET " + (usesStar ? "*" : createAssignments(aliases));
    }
    List<NestedField> listed = chooseColumns();
    return usesStar
        ? "INSERT *"
        : "INSERT (%s) VALUES (%s)"
            .formatted(
                listed.stream().map(NestedField::name).collect(Collectors.joining(", ")),
                listed.stream()
                    .map(column -> createValue(column.name(), column.type(), aliases))
                    .collect(Collectors.joining(", ")));
  }

  private String createAssignments(List<String> aliases) {
    List<String> assignments = new ArrayList<>();
    for (NestedField column : chooseColumns()) {
      String path = column.name();
      Type type = column.type();
      if (type.isStructType() && random.nextBoolean()) {
        NestedField field = values.choose(type.asStructType().fields());
        path += "." + field.name();
        type = field.type();
      }
      assignments.add(
          values.choose(List.of("", "t.")) + path + " = " + createValue(path, type, aliases));
    }
    return String.join(", ", assignments);
  }

  /** A constant depends on the row, because Spark would convert it even if no row matched. */
  private String createValue(String path, Type type, List<String> aliases) {
    String alias = values.choose(aliases);
    return random.nextInt(3) == 0
        ? alias + "." + path
        : "array(%s)[int(xxhash64(CAST(%s.%s AS STRING)) = 0)]"
            .formatted(createConstant(path, type), alias, path);
  }

  private String createConstant(String path, Type type) {
    return isKey(path) ? values.createPartitionValue(type) : values.createValue(type);
  }

  /** The source has the table's column names, and its last two of three rows are equal. */
  private String createSource(int maxRowCount) {
    List<String> items = new ArrayList<>();
    for (NestedField column : columns) {
      String first = createConstant(column.name(), column.type());
      String second = isKey(column.name()) ? createConstant(column.name(), column.type()) : first;
      // The index keeps Spark from converting a constant.
      items.add("array(%s, %s, %s)[int(id)] AS %s".formatted(first, second, second, column.name()));
    }
    return "SELECT %s FROM range(%d)"
        .formatted(
            String.join(", ", items),
            Math.min(maxRowCount, values.choose(List.of(0, 1, 1, 2, 2, 3))));
  }

  private String createMatch() {
    List<NestedField> keys = columns.stream().filter(column -> isKey(column.name())).toList();
    return keys.isEmpty() || random.nextInt(6) == 0
        ? "(t.%1$s IS NULL) = (s.%1$s IS NULL)".formatted(values.choose(columns).name())
        : "t.%1$s %2$s s.%1$s"
            .formatted(values.choose(keys).name(), values.choose(List.of("=", "=", "<=>", "<")));
  }

  private String createCondition(String alias) {
    NestedField column = values.choose(columns);
    String name = alias + "." + column.name();
    return isKey(column.name()) && random.nextInt(4) > 0
        ? createComparison(name, column.type())
        : name + values.choose(List.of(" IS NULL", " IS NOT NULL"));
  }

  /** Spark's DELETE with {@code <>} also removes a NULL partition, unless a test excludes it. */
  private String createComparison(String name, Type type) {
    String operator = values.choose(List.of("=", "<>", "<=>", ">="));
    return "(%s %s %s%s)"
        .formatted(
            name,
            operator,
            values.createPartitionValue(type),
            operator.equals("<>") ? " /* in Spark: AND " + name + " IS NOT NULL */" : "");
  }

  /** Enables the parts of a statement that are comments for Lineal. */
  static String adaptToSpark(String statement) {
    return statement.replaceAll("/\\* in Spark: (.*?) \\*/", "$1");
  }

  private List<NestedField> chooseColumns() {
    List<NestedField> shuffled = new ArrayList<>(columns);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, 1 + random.nextInt(Math.min(3, shuffled.size())));
  }

  /** The columns that can partition a table have few values, and so can match. */
  private static boolean isKey(String path) {
    return path.startsWith("p");
  }
}
