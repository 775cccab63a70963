package io.lineal.execution.arrow;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.IntervalUnit;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Converts between SQL types and the Arrow types that Spark uses for them. */
public final class ArrowTypes {
  private ArrowTypes() {}

  static Schema createSchema(List<Field> fields, String timeZone) {
    return new Schema(
        fields.stream()
            .map(field -> createField(field.name(), field.type(), true, timeZone))
            .toList());
  }

  public static List<Field> convertFields(List<org.apache.arrow.vector.types.pojo.Field> fields) {
    return fields.stream().map(field -> new Field(field.getName(), convertType(field))).toList();
  }

  private static DataType convertType(org.apache.arrow.vector.types.pojo.Field field) {
    List<Field> children = convertFields(field.getChildren());
    DataType type =
        switch (field.getType()) {
          case ArrowType.Null _ -> DataType.NULL;
          case ArrowType.Bool _ -> DataType.BOOLEAN;
          case ArrowType.Int integer when integer.getIsSigned() ->
              switch (integer.getBitWidth()) {
                case 8 -> DataType.TINYINT;
                case 16 -> DataType.SMALLINT;
                case 32 -> DataType.INT;
                default -> DataType.BIGINT;
              };
          case ArrowType.FloatingPoint number ->
              switch (number.getPrecision()) {
                case SINGLE -> DataType.FLOAT;
                case DOUBLE -> DataType.DOUBLE;
                case HALF -> null;
              };
          case ArrowType.Decimal decimal ->
              DataType.createDecimal(decimal.getPrecision(), decimal.getScale());
          case ArrowType.Date date when date.getUnit() == DateUnit.DAY -> DataType.DATE;
          case ArrowType.Timestamp time when time.getUnit() == TimeUnit.MICROSECOND ->
              time.getTimezone() == null ? DataType.TIMESTAMP_NTZ : DataType.TIMESTAMP;
          case ArrowType.Duration duration when duration.getUnit() == TimeUnit.MICROSECOND ->
              DataType.INTERVAL_DAY_TIME;
          case ArrowType.Interval interval when interval.getUnit() == IntervalUnit.YEAR_MONTH ->
              DataType.INTERVAL_YEAR_MONTH;
          case ArrowType.Utf8 _, ArrowType.LargeUtf8 _ -> DataType.STRING;
          case ArrowType.Binary _, ArrowType.LargeBinary _ -> DataType.BINARY;
          case ArrowType.List _ -> DataType.createArray(children.getFirst().type());
          case ArrowType.Struct _ -> DataType.createStruct(children);
          case ArrowType.Map _ -> {
            List<Field> entry = children.getFirst().type().children();
            yield DataType.createMap(entry.getFirst().type(), entry.getLast().type());
          }
          default -> null;
        };
    if (type == null || field.getDictionary() != null) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The Arrow field '%s' has an unsupported type".formatted(field));
    }
    return type;
  }

  private static org.apache.arrow.vector.types.pojo.Field createField(
      String name, DataType type, boolean isNullable, String timeZone) {
    ArrowType arrowType =
        switch (type.kind()) {
          case NULL -> ArrowType.Null.INSTANCE;
          case BOOLEAN -> ArrowType.Bool.INSTANCE;
          case TINYINT -> new ArrowType.Int(8, true);
          case SMALLINT -> new ArrowType.Int(16, true);
          case INT -> new ArrowType.Int(32, true);
          case BIGINT -> new ArrowType.Int(64, true);
          case FLOAT -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
          case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
          case DECIMAL -> new ArrowType.Decimal(type.precision(), type.scale(), 128);
          case DATE -> new ArrowType.Date(DateUnit.DAY);
          case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, timeZone);
          case TIMESTAMP_NTZ -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
          case INTERVAL_DAY_TIME -> new ArrowType.Duration(TimeUnit.MICROSECOND);
          case INTERVAL_YEAR_MONTH -> new ArrowType.Interval(IntervalUnit.YEAR_MONTH);
          case STRING -> ArrowType.Utf8.INSTANCE;
          case BINARY -> ArrowType.Binary.INSTANCE;
          case ARRAY -> ArrowType.List.INSTANCE;
          case STRUCT -> ArrowType.Struct.INSTANCE;
          case MAP -> new ArrowType.Map(false);
        };
    return new org.apache.arrow.vector.types.pojo.Field(
        name,
        new FieldType(isNullable, arrowType, null),
        switch (type.kind()) {
          case MAP ->
              List.of(
                  new org.apache.arrow.vector.types.pojo.Field(
                      "entries",
                      FieldType.notNullable(ArrowType.Struct.INSTANCE),
                      List.of(
                          createField("key", type.getKeyType(), false, timeZone),
                          createField("value", type.getValueType(), true, timeZone))));
          default -> createSchema(numberRepeatedNames(type.children()), timeZone).getFields();
        });
  }

  /** The clients find the two fields {@code a} of a struct as {@code a_0} and {@code a_1}. */
  private static List<Field> numberRepeatedNames(List<Field> fields) {
    Map<String, Long> totalCounts =
        fields.stream().collect(Collectors.groupingBy(Field::name, Collectors.counting()));
    Map<String, Integer> counts = new HashMap<>();
    List<Field> result = new ArrayList<>();
    for (Field field : fields) {
      int index = counts.merge(field.name(), 1, Integer::sum) - 1;
      result.add(
          totalCounts.getOrDefault(field.name(), 0L) > 1
              ? new Field(field.name() + "_" + index, field.type())
              : field);
    }
    return result;
  }
}
