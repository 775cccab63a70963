package io.lineal.format.avro;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** The SQL types that Spark gives to Avro schemas. */
final class AvroTypes {
  private static final int MAX_DEPTH = 100;

  private AvroTypes() {}

  static DataType convertSchema(Schema schema, String uri) {
    return convertSchema(schema, uri, 0);
  }

  private static DataType convertSchema(Schema schema, String uri, int depth) {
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
      case INT -> getLogicalName(schema).equals("date") ? DataType.DATE : DataType.INT;
      case LONG ->
          switch (getLogicalName(schema)) {
            case "timestamp-millis", "timestamp-micros" -> DataType.TIMESTAMP;
            case "local-timestamp-millis", "local-timestamp-micros" -> DataType.TIMESTAMP_NTZ;
            default -> DataType.BIGINT;
          };
      case FLOAT -> DataType.FLOAT;
      case DOUBLE -> DataType.DOUBLE;
      case STRING, ENUM -> DataType.STRING;
      case BYTES, FIXED -> DataType.BINARY;
      case ARRAY -> DataType.createArray(convertSchema(schema.getElementType(), uri, depth + 1));
      case MAP ->
          DataType.createMap(DataType.STRING, convertSchema(schema.getValueType(), uri, depth + 1));
      case RECORD ->
          DataType.createStruct(
              schema.getFields().stream()
                  .map(
                      field ->
                          new Field(field.name(), convertSchema(field.schema(), uri, depth + 1)))
                  .toList());
      case UNION -> convertUnion(schema, uri, depth);
    };
  }

  private static DataType convertUnion(Schema union, String uri, int depth) {
    List<DataType> types =
        listMembers(union).stream().map(member -> convertSchema(member, uri, depth + 1)).toList();
    if (isStruct(union)) {
      return DataType.createStruct(
          IntStream.range(0, types.size())
              .mapToObj(i -> new Field("member" + i, types.get(i)))
              .toList());
    }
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

  static String getLogicalName(Schema schema) {
    LogicalType logicalType = schema.getLogicalType();
    return logicalType == null ? "" : logicalType.getName();
  }
}
