package io.lineal.core.table;

import io.lineal.core.file.ExportFormat;
import io.lineal.core.file.FileOptions;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a table, as far as a write depends on it.
 *
 * @param fieldIds Iceberg field ids by dotted column path
 * @param declarations by column name; a column without an entry has none
 * @param requiredPaths the dotted paths of the NOT NULL fields, nested ones included
 * @param newProperties the table properties that CREATE or REPLACE sets
 * @param ignoredProperties as KEY=VALUE, the table's write properties that the write cannot apply
 * @param specJson the table's Iceberg partition spec; null if the write defines it
 */
public record TableLayout(
    List<Field> schema,
    Map<String, Integer> fieldIds,
    Map<String, ColumnDeclaration> declarations,
    List<String> requiredPaths,
    List<PartitionField> partitionFields,
    WriteOrder order,
    FileOptions fileOptions,
    Map<String, String> newProperties,
    List<String> ignoredProperties,
    @Nullable String specJson) {

  /** Describes a table without constraints, a sort order or properties. */
  public TableLayout(
      List<Field> schema, Map<String, Integer> fieldIds, List<PartitionField> partitionFields) {
    this(
        schema,
        fieldIds,
        Map.of(),
        List.of(),
        partitionFields,
        WriteOrder.DEFAULT,
        FileOptions.DEFAULT,
        Map.of(),
        List.of(),
        null);
  }

  public TableLayout withOrder(WriteOrder newOrder) {
    return copyLayout(newOrder, newProperties);
  }

  private TableLayout copyLayout(WriteOrder newOrder, Map<String, String> properties) {
    return new TableLayout(
        schema,
        fieldIds,
        declarations,
        requiredPaths,
        partitionFields,
        newOrder,
        fileOptions,
        properties,
        ignoredProperties,
        specJson);
  }

  /** See {@link ExportFormat#removeCsvOptions}. {@code keepsHeader} is for an empty export. */
  public TableLayout removeExportOptions(boolean keepsHeader) {
    ExportFormat format = ExportFormat.findFormat(newProperties);
    if (format == null || format.csv() == null) {
      return this;
    }
    List<String> headerNames =
        keepsHeader && partitionFields.isEmpty()
            ? schema.stream().map(Field::name).toList()
            : List.of();
    Map<String, String> properties = new TreeMap<>(newProperties);
    properties.putAll(format.removeCsvOptions(headerNames).createProperties());
    return copyLayout(order, properties);
  }

  /** Returns the columns that a data file has. An export's partition values are only in paths. */
  public List<Field> listFileColumns() {
    ExportFormat format = ExportFormat.findFormat(newProperties);
    return format == null ? schema : schema.subList(0, schema.size() - partitionFields.size());
  }

  public DataType getValueType(PartitionField field) {
    return switch (field.transform().kind()) {
      case YEAR, MONTH, HOUR, BUCKET, VOID -> DataType.INT;
      case DAY -> DataType.DATE;
      case IDENTITY, TRUNCATE -> {
        DataType type = DataType.createStruct(schema);
        for (int index : findSourceIndexes(field)) {
          type = type.children().get(index).type();
        }
        yield type;
      }
    };
  }

  /** Returns the index of the source's column, followed by those of its nested struct fields. */
  public List<Integer> findSourceIndexes(PartitionField field) {
    List<Integer> indexes = new ArrayList<>();
    List<Field> fields = schema;
    for (String name : field.source()) {
      indexes.add(fields.stream().map(Field::name).toList().indexOf(name));
      fields = fields.get(indexes.getLast()).type().children();
    }
    return indexes;
  }
}
