package io.lineal.format.parquet.read;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import java.util.Map;

/** The schema that Spark stores in a footer, which alone shows intervals and collations. */
record SparkSchema(JsonNode root) {
  private static final String PROPERTY = "org.apache.spark.sql.parquet.row.metadata";
  private static final String COLLATIONS_KEY = "__COLLATIONS";

  /** Reads the footer's key-value metadata. */
  static SparkSchema parse(Map<String, String> properties) throws JsonProcessingException {
    String json = properties.getOrDefault(PROPERTY, "");
    // Every batch opens its files, and few schemas have either feature.
    return new SparkSchema(
        json.contains("\"interval ") || json.contains(COLLATIONS_KEY)
            ? new ObjectMapper().readTree(json)
            : MissingNode.getInstance());
  }

  /** Returns whether a top-level column has a string that does not compare by its bytes. */
  boolean hasCollation(String columnName) {
    return findField(root, columnName).findValue(COLLATIONS_KEY) != null;
  }

  /** Gives a top-level column the interval types that Spark has stored as plain integers. */
  Field restoreIntervals(Field column) {
    return restoreField(root, column);
  }

  private static Field restoreField(JsonNode struct, Field field) {
    return new Field(
        field.name(), restoreType(findField(struct, field.name()).path("type"), field.type()));
  }

  private static DataType restoreType(JsonNode type, DataType stored) {
    return switch (stored.kind()) {
      case INT, BIGINT -> {
        if (!type.asText().startsWith("interval ")) {
          yield stored;
        }
        yield stored.kind() == TypeKind.INT
            ? DataType.INTERVAL_YEAR_MONTH
            : DataType.INTERVAL_DAY_TIME;
      }
      case STRUCT ->
          DataType.createStruct(
              stored.children().stream().map(field -> restoreField(type, field)).toList());
      case ARRAY ->
          DataType.createArray(restoreType(type.path("elementType"), stored.getElementType()));
      case MAP ->
          DataType.createMap(
              restoreType(type.path("keyType"), stored.getElementType().children().get(0).type()),
              restoreType(
                  type.path("valueType"), stored.getElementType().children().get(1).type()));
      default -> stored;
    };
  }

  private static JsonNode findField(JsonNode struct, String name) {
    return struct
        .path("fields")
        .valueStream()
        .filter(field -> field.path("name").asText().equals(name))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }
}
