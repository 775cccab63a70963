package io.lineal.connect.execution;

import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.Field;
import io.lineal.core.type.IntervalField;
import java.util.List;
import org.apache.spark.connect.proto.DataType;

/** Converts SQL types to those of the protocol. */
final class ProtoTypes {
  private ProtoTypes() {}

  static DataType convertFields(List<Field> fields) {
    return convertColumns(describeFields(fields));
  }

  static List<ColumnDescription> describeFields(List<Field> fields) {
    return fields.stream()
        .map(field -> new ColumnDescription(field.name(), field.type(), false, null))
        .toList();
  }

  static DataType convertColumns(List<ColumnDescription> columns) {
    DataType.Struct.Builder struct = DataType.Struct.newBuilder();
    for (ColumnDescription column : columns) {
      struct.addFields(
          DataType.StructField.newBuilder()
              .setName(column.name())
              .setDataType(convertType(column.type()))
              .setNullable(!column.isNotNull()));
    }
    return DataType.newBuilder().setStruct(struct).build();
  }

  static DataType convertType(io.lineal.core.type.DataType type) {
    DataType.Builder result = DataType.newBuilder();
    return (switch (type.kind()) {
          case NULL -> result.setNull(DataType.NULL.getDefaultInstance());
          case BOOLEAN -> result.setBoolean(DataType.Boolean.getDefaultInstance());
          case TINYINT -> result.setByte(DataType.Byte.getDefaultInstance());
          case SMALLINT -> result.setShort(DataType.Short.getDefaultInstance());
          case INT -> result.setInteger(DataType.Integer.getDefaultInstance());
          case BIGINT -> result.setLong(DataType.Long.getDefaultInstance());
          case FLOAT -> result.setFloat(DataType.Float.getDefaultInstance());
          case DOUBLE -> result.setDouble(DataType.Double.getDefaultInstance());
          case DECIMAL ->
              result.setDecimal(
                  DataType.Decimal.newBuilder()
                      .setPrecision(type.precision())
                      .setScale(type.scale()));
          case DATE -> result.setDate(DataType.Date.getDefaultInstance());
          case TIMESTAMP -> result.setTimestamp(DataType.Timestamp.getDefaultInstance());
          case TIMESTAMP_NTZ -> result.setTimestampNtz(DataType.TimestampNTZ.getDefaultInstance());
          case INTERVAL_DAY_TIME -> {
            List<IntervalField> range = IntervalField.listFields(type);
            yield result.setDayTimeInterval(
                DataType.DayTimeInterval.newBuilder()
                    .setStartField(range.getFirst().ordinal() - IntervalField.DAY.ordinal())
                    .setEndField(range.getLast().ordinal() - IntervalField.DAY.ordinal()));
          }
          case INTERVAL_YEAR_MONTH -> {
            List<IntervalField> range = IntervalField.listFields(type);
            yield result.setYearMonthInterval(
                DataType.YearMonthInterval.newBuilder()
                    .setStartField(range.getFirst().ordinal())
                    .setEndField(range.getLast().ordinal()));
          }
          case STRING -> result.setString(DataType.String.newBuilder().setCollation("UTF8_BINARY"));
          case BINARY -> result.setBinary(DataType.Binary.getDefaultInstance());
          case ARRAY ->
              result.setArray(
                  DataType.Array.newBuilder()
                      .setElementType(convertType(type.getElementType()))
                      .setContainsNull(true));
          case STRUCT -> convertFields(type.children()).toBuilder();
          case MAP ->
              result.setMap(
                  DataType.Map.newBuilder()
                      .setKeyType(convertType(type.getKeyType()))
                      .setValueType(convertType(type.getValueType()))
                      .setValueContainsNull(true));
        })
        .build();
  }
}
