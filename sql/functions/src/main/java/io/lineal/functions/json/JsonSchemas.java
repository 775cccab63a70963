package io.lineal.functions.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Implements {@code schema_of_json}. */
final class JsonSchemas {
  private static final String UNQUOTED_NAMES = "allowUnquotedFieldNames";
  private static final ObjectReader READER =
      new ObjectMapper()
          .reader()
          .with(JsonReadFeature.ALLOW_SINGLE_QUOTES)
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  private JsonSchemas() {}

  static String describeDocument(Arguments row) {
    boolean permitsUnquotedNames =
        Boolean.parseBoolean(FormatOptions.readOptions(row, 1, UNQUOTED_NAMES).get(UNQUOTED_NAMES));
    try {
      ObjectReader reader =
          permitsUnquotedNames ? READER.with(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES) : READER;
      return FormatOptions.formatType(inferType(reader.readTree(row.getString(0))));
    } catch (JsonProcessingException e) {
      throw RowErrors.createInvalidArgument(e.getOriginalMessage());
    }
  }

  private static DataType inferType(JsonNode node) {
    if (node.isObject()) {
      return mergeFields(
          node.properties().stream()
              .map(entry -> new Field(entry.getKey(), inferType(entry.getValue()))));
    }
    if (node.isArray()) {
      return DataType.createArray(
          node.valueStream()
              .map(JsonSchemas::inferType)
              .reduce(DataType.NULL, JsonSchemas::mergeTypes));
    }
    if (node.isBigInteger() && node.decimalValue().precision() <= DataType.MAX_DECIMAL_PRECISION) {
      return DataType.createDecimal(node.decimalValue().precision(), 0);
    }
    if (node.isNumber()) {
      return node.isInt() || node.isLong() ? DataType.BIGINT : DataType.DOUBLE;
    }
    return node.isBoolean()
        ? DataType.BOOLEAN
        : node.asText("").isEmpty() ? DataType.NULL : DataType.STRING;
  }

  private static DataType mergeFields(Stream<Field> fields) {
    return DataType.createStruct(
        fields
            .collect(
                Collectors.toMap(Field::name, Field::type, JsonSchemas::mergeTypes, TreeMap::new))
            .entrySet()
            .stream()
            .map(entry -> new Field(entry.getKey(), entry.getValue()))
            .toList());
  }

  private static DataType mergeTypes(DataType left, DataType right) {
    if (left.equals(right) || right.equals(DataType.NULL)) {
      return left;
    }
    if (left.equals(DataType.NULL)) {
      return right;
    }
    if (left.isNumeric() && right.isNumeric()) {
      return left.isFloatingPoint() || right.isFloatingPoint()
          ? DataType.DOUBLE
          : DataType.createDecimal(Math.max(20, Math.max(left.precision(), right.precision())), 0);
    }
    if (left.kind() != right.kind()) {
      return DataType.STRING;
    }
    return left.kind() == TypeKind.ARRAY
        ? DataType.createArray(mergeTypes(left.getElementType(), right.getElementType()))
        : mergeFields(Stream.concat(left.children().stream(), right.children().stream()));
  }
}
