package io.lineal.format.parquet.write;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.format.parquet.read.SchemaConverter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** The Parquet schema for a list of fields, with the physical types that Iceberg prescribes. */
public final class FileSchema {
  private static final int MAX_INT32_DECIMAL_PRECISION = 9;

  private final List<Field> fields;
  private final Map<String, Integer> fieldIds;
  private final List<SchemaElement> elements = new ArrayList<>();
  private final List<LeafColumn> leaves = new ArrayList<>();
  private final List<Integer> firstLeaves = new ArrayList<>();

  /** Creates the schema; {@code fieldIds} has the ids, if any, by dotted column path. */
  public FileSchema(List<Field> fields, Map<String, Integer> fieldIds) {
    this.fields = fields;
    this.fieldIds = fieldIds;
    elements.add(new SchemaElement("table").setNum_children(fields.size()));
    for (Field field : fields) {
      firstLeaves.add(leaves.size());
      addField(field, field.name(), List.of(), 1, 0);
    }
    firstLeaves.add(leaves.size());
  }

  List<Field> getFields() {
    return fields;
  }

  List<SchemaElement> getElements() {
    return elements;
  }

  List<LeafColumn> getLeaves() {
    return leaves;
  }

  /** Returns the part of {@code valuesByLeaf} that belongs to a top-level column. */
  <T> List<T> selectLeaves(List<T> valuesByLeaf, int column) {
    return valuesByLeaf.subList(firstLeaves.get(column), firstLeaves.get(column + 1));
  }

  private void addField(
      Field field, String idPath, List<String> parentPath, int level, int repetitionLevel) {
    DataType type = field.type();
    if (level > SchemaConverter.MAX_DEPTH) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Column '%s' nests more than %d levels in Parquet, so it could not be read back; flatten it"
              .formatted(parentPath.getFirst(), SchemaConverter.MAX_DEPTH));
    }
    List<String> path = appendName(parentPath, field.name());
    SchemaElement element =
        new SchemaElement(field.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
    Optional.ofNullable(fieldIds.get(idPath)).ifPresent(element::setField_id);
    elements.add(element);
    switch (type.kind()) {
      case ARRAY -> {
        annotateElement(
            element.setNum_children(1), ConvertedType.LIST, LogicalType.LIST(new ListType()));
        elements.add(
            new SchemaElement("list")
                .setRepetition_type(FieldRepetitionType.REPEATED)
                .setNum_children(1));
        addField(
            new Field("element", type.getElementType()),
            idPath + ".element",
            appendName(path, "list"),
            level + 2,
            repetitionLevel + 1);
      }
      case MAP -> {
        annotateElement(
            element.setNum_children(1), ConvertedType.MAP, LogicalType.MAP(new MapType()));
        elements.add(
            new SchemaElement("key_value")
                .setRepetition_type(FieldRepetitionType.REPEATED)
                .setNum_children(2));
        List<String> entryPath = appendName(path, "key_value");
        int keyIndex = elements.size();
        addField(
            new Field("key", type.getKeyType()),
            idPath + ".key",
            entryPath,
            level + 1,
            repetitionLevel + 1);
        elements.get(keyIndex).setRepetition_type(FieldRepetitionType.REQUIRED);
        addField(
            new Field("value", type.getValueType()),
            idPath + ".value",
            entryPath,
            level + 2,
            repetitionLevel + 1);
      }
      case STRUCT -> {
        if (type.children().isEmpty()) {
          throw new LinealException(
              ErrorCode.SQL_UNSUPPORTED,
              "Column '" + idPath + "' is a STRUCT without fields, which Parquet cannot store");
        }
        element.setNum_children(type.children().size());
        type.children()
            .forEach(
                child ->
                    addField(child, idPath + "." + child.name(), path, level + 1, repetitionLevel));
      }
      default ->
          leaves.add(
              new LeafColumn(path, type, setPrimitiveType(element, type), level, repetitionLevel));
    }
  }

  private static SchemaElement setPrimitiveType(SchemaElement element, DataType type) {
    return switch (type.kind()) {
      case NULL -> element.setType(Type.INT32).setLogicalType(LogicalType.UNKNOWN(new NullType()));
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case TINYINT ->
          annotateElement(
              element.setType(Type.INT32),
              ConvertedType.INT_8,
              LogicalType.INTEGER(new IntType((byte) 8, true)));
      case SMALLINT ->
          annotateElement(
              element.setType(Type.INT32),
              ConvertedType.INT_16,
              LogicalType.INTEGER(new IntType((byte) 16, true)));
      case INT, INTERVAL_YEAR_MONTH -> element.setType(Type.INT32);
      case BIGINT, INTERVAL_DAY_TIME -> element.setType(Type.INT64);
      case FLOAT -> element.setType(Type.FLOAT);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case DECIMAL -> setDecimalType(element, type);
      case DATE ->
          annotateElement(
              element.setType(Type.INT32), ConvertedType.DATE, LogicalType.DATE(new DateType()));
      case TIMESTAMP, TIMESTAMP_NTZ ->
          annotateElement(
              element.setType(Type.INT64),
              ConvertedType.TIMESTAMP_MICROS,
              LogicalType.TIMESTAMP(
                  new TimestampType(
                      type.kind() == TypeKind.TIMESTAMP, TimeUnit.MICROS(new MicroSeconds()))));
      case STRING ->
          annotateElement(
              element.setType(Type.BYTE_ARRAY),
              ConvertedType.UTF8,
              LogicalType.STRING(new StringType()));
      case BINARY -> element.setType(Type.BYTE_ARRAY);
      case ARRAY, STRUCT, MAP ->
          throw new IllegalArgumentException("Type " + type + " is not primitive");
    };
  }

  private static SchemaElement setDecimalType(SchemaElement element, DataType type) {
    if (type.getLayout() == Layout.INT128) {
      int byteCount = BigInteger.TEN.pow(type.precision()).bitLength() / 8 + 1;
      element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(byteCount);
    } else {
      element.setType(type.precision() <= MAX_INT32_DECIMAL_PRECISION ? Type.INT32 : Type.INT64);
    }
    element.setPrecision(type.precision()).setScale(type.scale());
    return annotateElement(
        element,
        ConvertedType.DECIMAL,
        LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
  }

  private static SchemaElement annotateElement(
      SchemaElement element, ConvertedType legacyType, LogicalType logicalType) {
    return element.setConverted_type(legacyType).setLogicalType(logicalType);
  }

  private static List<String> appendName(List<String> path, String name) {
    return Stream.concat(path.stream(), Stream.of(name)).toList();
  }
}
