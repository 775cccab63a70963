package io.lineal.planner.inspection;

import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.planner.parser.SqlText;
import java.util.List;
import java.util.Locale;

/** Formats columns like Spark's {@code printSchema}. */
public final class SchemaTree {
  private static final String INDENT = "    |";

  private final StringBuilder text = new StringBuilder("root\n");

  private SchemaTree() {}

  public static String formatColumns(List<ColumnDescription> columns) {
    SchemaTree tree = new SchemaTree();
    columns.forEach(
        column ->
            tree.addField(
                " |", column.name(), column.type(), " (nullable = " + !column.isNotNull() + ")"));
    return tree.text.toString();
  }

  private void addField(String prefix, String name, DataType type, String nullability) {
    text.append("%s-- %s: %s%s\n".formatted(prefix, name, formatTypeName(type), nullability));
    switch (type.kind()) {
      case ARRAY ->
          addField(prefix + INDENT, "element", type.getElementType(), " (containsNull = true)");
      case MAP -> {
        addField(prefix + INDENT, "key", type.getKeyType(), "");
        addField(prefix + INDENT, "value", type.getValueType(), " (valueContainsNull = true)");
      }
      default ->
          type.children()
              .forEach(
                  field ->
                      addField(prefix + INDENT, field.name(), field.type(), " (nullable = true)"));
    }
  }

  private static String formatTypeName(DataType type) {
    return switch (type.kind()) {
      case TINYINT -> "byte";
      case SMALLINT -> "short";
      case INT -> "integer";
      case BIGINT -> "long";
      case ARRAY, MAP, STRUCT -> type.kind().name().toLowerCase(Locale.ROOT);
      default -> SqlText.describeType(type);
    };
  }
}
