package io.lineal.format.avro;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** The SQL types that Spark gives to Avro schemas. */
final class AvroTypes {
  static final String MEMBER_PREFIX = "member";
  private static final int MAX_DEPTH = 100;

  private final String uri;
  private final UnionMembers unions;

  AvroTypes(String uri, UnionMembers unions) {
    this.uri = uri;
    this.unions = unions;
  }

  /** {@code path} names the column or nested field; it is empty for a file's record. */
  DataType convertSchema(Schema schema, String path) {
    return convertSchema(schema, path, 0);
  }

  private DataType convertSchema(Schema schema, String path, int depth) {
    if (depth > MAX_DEPTH) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The Avro schema of %s is recursive or nested more than %d levels deep. Declare the other columns with the option schema"
              .formatted(uri, MAX_DEPTH));
    }
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      if (decimal.getPrecision() > DataType.MAX_DECIMAL_PRECISION) {
        throw new LinealException(
            ErrorCode.TABLE_UNSUPPORTED,
            "%s has a decimal of %d digits; the limit is 38"
                .formatted(uri, decimal.getPrecision()));
      }
      return DataType.createDecimal(decimal.getPrecision(), decimal.getScale());
    }
    return switch (schema.getType()) {
      case NULL -> DataType.NULL;
      case BOOLEAN -> DataType.BOOLEAN;
      case INT ->
          getLogicalName(schema).equals("date")
              ? DataType.DATE
              : isInterval(schema) ? DataType.INTERVAL_YEAR_MONTH : DataType.INT;
      case LONG ->
          switch (getLogicalName(schema)) {
            case "timestamp-millis", "timestamp-micros" -> DataType.TIMESTAMP;
            case "local-timestamp-millis", "local-timestamp-micros" -> DataType.TIMESTAMP_NTZ;
            default -> isInterval(schema) ? DataType.INTERVAL_DAY_TIME : DataType.BIGINT;
          };
      case FLOAT -> DataType.FLOAT;
      case DOUBLE -> DataType.DOUBLE;
      case STRING, ENUM -> DataType.STRING;
      case BYTES, FIXED -> DataType.BINARY;
      case ARRAY ->
          DataType.createArray(
              convertSchema(schema.getElementType(), path + ".element", depth + 1));
      case MAP ->
          DataType.createMap(
              DataType.STRING, convertSchema(schema.getValueType(), path + ".value", depth + 1));
      case RECORD ->
          DataType.createStruct(
              schema.getFields().stream()
                  .map(
                      field ->
                          new Field(
                              field.name(),
                              convertSchema(
                                  field.schema(),
                                  (path.isEmpty() ? "" : path + ".") + field.name(),
                                  depth + 1)))
                  .toList());
      case UNION -> convertUnion(schema, path, depth);
    };
  }

  private DataType convertUnion(Schema union, String path, int depth) {
    if (isStruct(union)) {
      Map<Integer, Field> fields = new TreeMap<>();
      for (Schema member : listMembers(union)) {
        int index = unions.assignIndex(path, union, member);
        String name = MEMBER_PREFIX + index;
        fields.put(index, new Field(name, convertSchema(member, path + "." + name, depth + 1)));
      }
      return DataType.createStruct(List.copyOf(fields.values()));
    }
    List<DataType> types =
        listMembers(union).stream().map(member -> convertSchema(member, path, depth + 1)).toList();
    return switch (types.size()) {
      case 0 -> DataType.NULL;
      case 1 -> types.getFirst();
      default -> types.contains(DataType.DOUBLE) ? DataType.DOUBLE : DataType.BIGINT;
    };
  }

  /** Returns whether a union has a field for each member, instead of a type that holds them all. */
  static boolean isStruct(Schema union) {
    List<Schema.Type> types = listMembers(union).stream().map(Schema::getType).toList();
    return types.size() > 1
        && !List.of(Schema.Type.INT, Schema.Type.LONG).containsAll(types)
        && !List.of(Schema.Type.FLOAT, Schema.Type.DOUBLE).containsAll(types);
  }

  static List<Schema> listMembers(Schema union) {
    return union.getTypes().stream()
        .filter(member -> member.getType() != Schema.Type.NULL)
        .toList();
  }

  /** Spark stores months as an int, and microseconds as a long. */
  static boolean isInterval(Schema schema) {
    String type = schema.getProp("spark.sql.catalyst.type");
    return type != null && type.startsWith("interval ");
  }

  static String getLogicalName(Schema schema) {
    LogicalType logicalType = schema.getLogicalType();
    return logicalType == null ? "" : logicalType.getName();
  }
}
