package io.lineal.planner.inspection;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.PropertyChange;
import io.lineal.core.table.TableDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.planner.parser.SqlText;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Presents a table or view in the rows that Spark returns with an Iceberg catalog, which clients
 * such as dbt parse. Plain files and temporary views have only columns.
 *
 * @param name the catalog, the levels of the namespace, and the relation's own name
 */
public record RelationFormatter(
    List<String> name,
    List<ColumnDescription> columns,
    @Nullable TableDescription table,
    @Nullable ViewDefinition view) {
  private static final String COMMENT = "comment";
  private static final String OWNER = "owner";

  public ResultRows describeRelation(boolean isExtended) {
    ResultRows result = new ResultRows("col_name", "data_type", COMMENT);
    columns.forEach(column -> addColumn(result, column));
    if (table != null) {
      addPartitioning(result, table.partitionFields());
    }
    if (isExtended && (table != null || view != null)) {
      result
          .addRow("", "", "")
          .addRow("# Detailed %s Information".formatted(view == null ? "Table" : "View"), "", "");
      result.addRow("Name", SqlText.formatName(name), "");
      listDetails().forEach((key, value) -> result.addRow(key, value, ""));
    }
    return result;
  }

  public ResultRows describeColumn(String columnName) {
    ColumnDescription column = getColumn(columnName);
    return new ResultRows("info_name", "info_value")
        .addRow("col_name", column.name())
        .addRow("data_type", SqlText.describeType(column.type()))
        .addRow(COMMENT, Objects.requireNonNullElse(column.comment(), "NULL"));
  }

  public ResultRows showProperties(@Nullable String key) {
    ResultRows result = new ResultRows("key", "value");
    Map<String, String> properties = listPlainProperties();
    if (key != null) {
      return result.addRow(
          key,
          properties.getOrDefault(
              key,
              "%s %s does not have property: %s"
                  .formatted(view == null ? "Table" : "View", SqlText.formatName(name), key)));
    }
    properties.forEach((property, value) -> result.addRow(property, value));
    return result;
  }

  /** Returns the column {@code information} of SHOW TABLE EXTENDED. */
  public String formatInformation() {
    StringBuilder text = new StringBuilder();
    if (name.size() > 1) {
      text.append(
          "Catalog: %s\nNamespace: %s\n"
              .formatted(name.getFirst(), SqlText.formatName(name.subList(1, name.size() - 1))));
    }
    text.append("Table: ").append(name.getLast()).append('\n');
    listDetails().forEach((key, value) -> text.append(key).append(": ").append(value).append('\n'));
    return text.append("Schema: ")
        .append(SchemaTree.formatColumns(columns))
        .append("\n\n")
        .toString();
  }

  /** Returns a statement that creates the relation at its default location. */
  public String formatCreateStatement() {
    if (table == null && view == null) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "SHOW CREATE TABLE needs an Iceberg table or a view of the catalog");
    }
    StringJoiner lines = new StringJoiner("\n", "", "\n");
    lines.add(
        "CREATE %s %s %s"
            .formatted(
                view == null ? "TABLE" : "VIEW",
                SqlText.formatName(name),
                formatList(columns.stream().map(this::formatColumn))));
    if (table != null) {
      lines.add("USING iceberg");
      if (!table.partitionFields().isEmpty()) {
        lines.add(
            table.partitionFields().stream()
                .map(RelationFormatter::formatTransform)
                .collect(Collectors.joining(", ", "PARTITIONED BY (", ")")));
      }
    }
    String comment = getProperties().get(COMMENT);
    if (comment != null) {
      lines.add("COMMENT " + SqlText.quoteString(comment));
    }
    Map<String, String> properties = listPlainProperties();
    if (table != null) {
      properties.keySet().removeAll(TableDescription.DERIVED_PROPERTIES);
    }
    if (!properties.isEmpty()) {
      lines.add(
          "TBLPROPERTIES "
              + formatList(properties.entrySet().stream().map(RelationFormatter::formatProperty)));
    }
    return (view == null ? lines : lines.add("AS").add(view.sql())).toString();
  }

  private Map<String, String> listDetails() {
    Map<String, String> details = new LinkedHashMap<>();
    if (table != null || view != null) {
      details.put("Type", view == null ? "MANAGED" : "VIEW");
    }
    Optional.ofNullable(getProperties().get(COMMENT))
        .ifPresent(comment -> details.put("Comment", comment));
    Stream<Map.Entry<String, String>> properties = listPlainProperties().entrySet().stream();
    if (table != null) {
      details.put("Location", table.location());
      details.put("Provider", "iceberg");
      Optional.ofNullable(getProperties().get(OWNER))
          .ifPresent(owner -> details.put("Owner", owner));
      details.put(
          "Table Properties",
          properties
              .map(entry -> entry.getKey() + "=" + entry.getValue())
              .collect(Collectors.joining(",", "[", "]")));
    } else if (view != null) {
      details.put("View Text", view.sql());
      details.put(
          "View Catalog and Namespace", SqlText.formatName(name.subList(0, name.size() - 1)));
      details.put("View Query Output Columns", view.queryColumnNames().toString());
      details.put(
          "View Properties", properties.map(RelationFormatter::formatProperty).toList().toString());
    }
    return details;
  }

  private void addPartitioning(ResultRows result, List<PartitionField> fields) {
    if (fields.isEmpty()) {
      return;
    }
    if (fields.stream().allMatch(PartitionField::isColumn)) {
      result.addRow("# Partition Information", "", "").addRow("# col_name", "data_type", COMMENT);
      fields.forEach(field -> addColumn(result, getColumn(field.getSourcePath())));
      return;
    }
    result.addRow("", "", "").addRow("# Partitioning", "", "");
    for (int i = 0; i < fields.size(); i++) {
      result.addRow("Part " + i, formatTransform(fields.get(i)), "");
    }
  }

  private static void addColumn(ResultRows result, ColumnDescription column) {
    result.addRow(column.name(), SqlText.describeType(column.type()), column.comment());
  }

  private ColumnDescription getColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name().equalsIgnoreCase(columnName))
        .findFirst()
        .orElseThrow(
            () ->
                new LinealException(
                    ErrorCode.SQL_INVALID,
                    "Column '%s' does not exist in %s".formatted(columnName, name.getLast())));
  }

  private Map<String, String> getProperties() {
    return table != null ? table.properties() : view != null ? view.properties() : Map.of();
  }

  /** Omits the properties that have a row or clause of their own. */
  private Map<String, String> listPlainProperties() {
    return new PropertyChange(Map.of(), List.of(COMMENT, OWNER)).applyTo(getProperties());
  }

  private String formatColumn(ColumnDescription column) {
    return SqlText.quoteName(column.name())
        + (view == null
            ? " " + SqlText.formatType(column.type()) + (column.isNotNull() ? " NOT NULL" : "")
            : "")
        + (column.comment() == null ? "" : " COMMENT " + SqlText.quoteString(column.comment()));
  }

  private static String formatTransform(PartitionField field) {
    return field.formatCall(SqlText::quoteName);
  }

  private static String formatProperty(Map.Entry<String, String> property) {
    return SqlText.quoteString(property.getKey())
        + " = "
        + SqlText.quoteString(property.getValue());
  }

  private static String formatList(Stream<String> items) {
    return items.collect(Collectors.joining(",\n  ", "(\n  ", ")"));
  }
}
