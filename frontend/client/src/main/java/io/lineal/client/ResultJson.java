package io.lineal.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lossless JSON form of result values. Rows and structs are arrays, dates and timestamps are
 * ISO 8601 strings, binary values are Base64, and NaN and the infinities are strings.
 */
public final class ResultJson {
  private ResultJson() {}

  /** Returns a parser without Jackson's limit on string length, which a SQL value can exceed. */
  static JsonParser createParser(InputStream input) throws IOException {
    return JsonFactory.builder()
        .streamReadConstraints(
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
        .build()
        .createParser(input);
  }

  public static void writeValue(JsonGenerator generator, @Nullable Object value)
      throws IOException {
    switch (value) {
      case null -> generator.writeNull();
      case Boolean flag -> generator.writeBoolean(flag);
      case Long number -> generator.writeNumber(number);
      case Double number -> generator.writeNumber(number);
      case BigDecimal number -> generator.writeNumber(number.toPlainString());
      case byte[] bytes -> generator.writeBinary(bytes);
      case List<?> elements -> {
        generator.writeStartArray();
        for (Object element : elements) {
          writeValue(generator, element);
        }
        generator.writeEndArray();
      }
      default -> generator.writeString(value.toString());
    }
  }

  /** Reads the array that starts at the parser's current token. */
  static List<@Nullable Object> readRow(JsonParser parser, List<Field> fields) throws IOException {
    List<@Nullable Object> row = new ArrayList<>(fields.size());
    for (Field field : fields) {
      parser.nextToken();
      row.add(readValue(parser, field.type()));
    }
    if (parser.nextToken() != JsonToken.END_ARRAY) {
      throw new JsonParseException(parser, "Expected a row of " + fields.size() + " values");
    }
    return row;
  }

  private static @Nullable Object readValue(JsonParser parser, DataType type) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN -> parser.getBooleanValue();
      case FLOAT, DOUBLE -> Double.valueOf(parser.getText());
      case DECIMAL -> new BigDecimal(parser.getText());
      case DATE -> LocalDate.parse(parser.getText());
      case TIMESTAMP -> Instant.parse(parser.getText());
      case TIMESTAMP_NTZ -> LocalDateTime.parse(parser.getText());
      case STRING -> parser.getText();
      case BINARY -> parser.getBinaryValue();
      case STRUCT -> readRow(parser, type.children());
      case ARRAY, MAP -> readArray(parser, type.getElementType());
      case NULL, TINYINT, SMALLINT, INT, BIGINT, INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH ->
          parser.getLongValue();
    };
  }

  private static List<@Nullable Object> readArray(JsonParser parser, DataType elementType)
      throws IOException {
    List<@Nullable Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readValue(parser, elementType));
    }
    return elements;
  }
}
