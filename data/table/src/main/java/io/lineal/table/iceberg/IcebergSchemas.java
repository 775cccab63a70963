package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Lineal and Iceberg schemas. A field path is {@code a.b} or {@code a.element}.
 */
public final class IcebergSchemas {
  private IcebergSchemas() {}

  public static List<Field> convertSchema(String tableName, Schema schema) {
    return convertFields(tableName, schema.columns());
  }

  /** Returns every field, nested ones included, by path and with parents first. */
  public static Map<String, Types.NestedField> indexFields(Schema schema) {
    Map<String, Types.NestedField> fieldsByPath = new LinkedHashMap<>();
    addFields(schema.columns(), "", fieldsByPath);
    return fieldsByPath;
  }

  public static Map<String, Integer> getFieldIds(Schema schema) {
    Map<String, Integer> fieldIds = new LinkedHashMap<>();
    indexFields(schema).forEach((path, field) -> fieldIds.put(path, field.fieldId()));
    return fieldIds;
  }

  /** Returns the newest schema that has the field, which may have been dropped since. */
  public static @Nullable Schema findLatestSchema(TableMetadata table, int fieldId) {
    return Stream.concat(Stream.of(table.schema()), table.schemas().reversed().stream())
        .filter(schema -> schema.findField(fieldId) != null)
        .findFirst()
        .orElse(null);
  }

  /** Returns the type without the fields of a nested type, which have their own paths. */
  static String describeType(Type type) {
    return type.isNestedType() ? type.typeId().name() : type.toString();
  }

  /** Returns whether a field may keep its id when its type changes, or stays the same. */
  public static boolean canPromote(Type oldType, Type newType) {
    return newType.isPrimitiveType()
        ? TypeUtil.isPromotionAllowed(oldType, newType.asPrimitiveType())
        : oldType.typeId() == newType.typeId();
  }

  /** Creates a schema of optional fields, with the id that {@code assignId} gives each path. */
  public static Schema createSchema(List<Field> fields, ToIntFunction<String> assignId) {
    return new Schema(createFields(fields, "", assignId));
  }

  public static Schema createSchema(TableTarget target) {
    List<Types.NestedField> columns =
        createFields(
            target.schema(), "", path -> Objects.requireNonNull(target.fieldIds().get(path)));
    return new Schema(
        columns.stream()
            .map(
                column ->
                    Types.NestedField.from(column)
                        .withDoc(target.getDeclaration(column.name()).comment())
                        .isOptional(!target.getDeclaration(column.name()).isNotNull())
                        .build())
            .toList());
  }

  private static void addFields(
      List<Types.NestedField> fields, String prefix, Map<String, Types.NestedField> fieldsByPath) {
    for (Types.NestedField field : fields) {
      fieldsByPath.put(prefix + field.name(), field);
      if (field.type().isNestedType()) {
        addFields(field.type().asNestedType().fields(), prefix + field.name() + ".", fieldsByPath);
      }
    }
  }

  public static List<Field> convertFields(String tableName, List<Types.NestedField> fields) {
    return fields.stream()
        .map(field -> new Field(field.name(), convertType(tableName, field)))
        .toList();
  }

  private static DataType convertType(String tableName, Types.NestedField field) {
    if (field.initialDefaultLiteral() != null) {
      throw IcebergErrors.createUnsupportedException(
          tableName,
          "gives column %s a default value, which is not supported".formatted(field.name()));
    }
    return switch (field.type()) {
      case Types.BooleanType _ -> DataType.BOOLEAN;
      case Types.IntegerType _ -> DataType.INT;
      case Types.LongType _ -> DataType.BIGINT;
      case Types.FloatType _ -> DataType.FLOAT;
      case Types.DoubleType _ -> DataType.DOUBLE;
      case Types.DecimalType decimal ->
          DataType.createDecimal(decimal.precision(), decimal.scale());
      case Types.DateType _ -> DataType.DATE;
      case Types.TimestampType timestamp ->
          timestamp.shouldAdjustToUTC() ? DataType.TIMESTAMP : DataType.TIMESTAMP_NTZ;
      case Types.StringType _ -> DataType.STRING;
      case Types.BinaryType _, Types.FixedType _ -> DataType.BINARY;
      case Types.ListType list ->
          DataType.createArray(convertType(tableName, list.fields().getFirst()));
      case Types.MapType map ->
          DataType.createMap(
              convertType(tableName, map.fields().getFirst()),
              convertType(tableName, map.fields().getLast()));
      case Types.StructType struct ->
          DataType.createStruct(convertFields(tableName, struct.fields()));
      default ->
          throw IcebergErrors.createUnsupportedException(
              tableName,
              "has column %s of the unsupported type %s; omit it with the table option exclude_columns"
                  .formatted(field.name(), field.type()));
    };
  }

  private static List<Types.NestedField> createFields(
      List<Field> fields, String prefix, ToIntFunction<String> assignId) {
    // Siblings are numbered before their children, as Iceberg numbers a new table.
    int[] ids =
        fields.stream().mapToInt(field -> assignId.applyAsInt(prefix + field.name())).toArray();
    List<Types.NestedField> created = new ArrayList<>();
    for (int i = 0; i < ids.length; i++) {
      Field field = fields.get(i);
      created.add(
          Types.NestedField.optional(
              ids[i], field.name(), createType(field.type(), prefix + field.name(), assignId)));
    }
    return created;
  }

  private static Type createType(DataType type, String path, ToIntFunction<String> assignId) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case TINYINT, SMALLINT, INT -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withZone();
      case TIMESTAMP_NTZ -> Types.TimestampType.withoutZone();
      case STRING -> Types.StringType.get();
      case BINARY -> Types.BinaryType.get();
      case ARRAY -> {
        Types.NestedField element = createFields(type.children(), path + ".", assignId).getFirst();
        yield Types.ListType.ofOptional(element.fieldId(), element.type());
      }
      case MAP -> {
        List<Types.NestedField> entry =
            createFields(type.getElementType().children(), path + ".", assignId);
        yield Types.MapType.ofOptional(
            entry.get(0).fieldId(),
            entry.get(1).fieldId(),
            entry.get(0).type(),
            entry.get(1).type());
      }
      case STRUCT -> Types.StructType.of(createFields(type.children(), path + ".", assignId));
      case NULL, INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH ->
          throw new LinealException(
              ErrorCode.SQL_INVALID,
              "Column %s has type %s, which a table cannot store; cast it to another type"
                  .formatted(path, type));
    };
  }
}
