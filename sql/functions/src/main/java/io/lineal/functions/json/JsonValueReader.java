package io.lineal.functions.json;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.json.JsonText.Converter;
import io.lineal.functions.kernel.Environment;
import io.lineal.functions.kernel.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts documents for {@code from_json} in Spark's permissive mode. A value that does not fit
 * its type makes the nearest enclosing struct field NULL, with all arrays and maps in between.
 */
final class JsonValueReader {
  /** The result for a value that does not fit its type. */
  static final Object MISMATCH = new Object();

  /** The top-level field that receives the text of a document with any error. */
  private static final String CORRUPT_RECORD_FIELD = "_corrupt_record";

  private final DataType type;
  private final Environment environment;
  private final int corruptRecordIndex;
  private final Converter root;
  private boolean hasMismatch;

  JsonValueReader(DataType type, Environment environment) {
    this.type = type;
    this.environment = environment;
    corruptRecordIndex =
        type.children().stream().map(Field::name).toList().indexOf(CORRUPT_RECORD_FIELD);
    if (corruptRecordIndex >= 0
        && type.children().get(corruptRecordIndex).type().kind() != TypeKind.STRING) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "The field " + CORRUPT_RECORD_FIELD + " must be a STRING");
    }
    root = createRootConverter();
  }

  @Nullable Object readDocument(Slice document) {
    Object value;
    hasMismatch = false;
    try {
      value = JsonText.CONVERSION.convertDocument(document, root);
    } catch (IOException malformedDocument) {
      value = MISMATCH;
    }
    if (type.kind() != TypeKind.STRUCT) {
      return value == MISMATCH ? null : value;
    }
    if (value != MISMATCH && !hasMismatch) {
      return value;
    }
    List<@Nullable Object> fields =
        new ArrayList<>(
            value instanceof List<?> list
                ? list
                : Collections.nCopies(type.children().size(), null));
    if (corruptRecordIndex >= 0) {
      fields.set(corruptRecordIndex, document.toString());
    }
    return fields;
  }

  private Converter createRootConverter() {
    if (type.kind() == TypeKind.STRUCT) {
      return createStructConverter(type, corruptRecordIndex);
    }
    Converter converter = createConverter(type);
    if (type.kind() != TypeKind.ARRAY || type.getElementType().kind() != TypeKind.STRUCT) {
      return converter;
    }
    // A single object stands for an array of one struct.
    Converter element = createConverter(type.getElementType());
    return parser ->
        parser.isExpectedStartObjectToken()
            ? Collections.singletonList(element.convertValue(parser))
            : converter.convertValue(parser);
  }

  private Converter createConverter(DataType valueType) {
    Converter converter =
        switch (valueType.kind()) {
          case STRUCT -> createStructConverter(valueType, -1);
          case ARRAY -> createArrayConverter(createConverter(valueType.getElementType()));
          case MAP -> createMapConverter(valueType);
          default -> JsonScalars.createConverter(valueType, environment);
        };
    return parser -> parser.hasToken(JsonToken.VALUE_NULL) ? null : converter.convertValue(parser);
  }

  /** The last of duplicate names that fits its type wins. */
  private Converter createStructConverter(DataType structType, int ignoredIndex) {
    List<Converter> converters = new ArrayList<>();
    Map<String, Integer> indexesByName = new HashMap<>();
    for (Field field : structType.children()) {
      if (converters.size() != ignoredIndex) {
        indexesByName.put(field.name(), converters.size());
      }
      converters.add(createConverter(field.type()));
    }
    return parser -> {
      if (!parser.isExpectedStartObjectToken()) {
        return MISMATCH;
      }
      @Nullable Object[] values = new Object[converters.size()];
      while (advanceToMember(parser, JsonToken.END_OBJECT)) {
        Integer index = indexesByName.get(parser.currentName());
        if (index == null) {
          parser.skipChildren();
          continue;
        }
        Object value = convertMember(parser, converters.get(index));
        if (value != MISMATCH) {
          values[index] = value;
        }
      }
      return Arrays.asList(values);
    };
  }

  /** Duplicate keys are kept, and a lookup finds the first. */
  private Converter createMapConverter(DataType mapType) {
    if (mapType.getKeyType().kind() != TypeKind.STRING) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "from_json needs STRING keys, not " + mapType);
    }
    Converter valueConverter = createConverter(mapType.getValueType());
    return parser -> {
      if (!parser.isExpectedStartObjectToken()) {
        return MISMATCH;
      }
      List<Object> entries = new ArrayList<>();
      boolean isValid = true;
      while (advanceToMember(parser, JsonToken.END_OBJECT)) {
        String key = parser.currentName();
        Object value = convertMember(parser, valueConverter);
        isValid &= key != null && value != MISMATCH;
        entries.add(Arrays.asList(key, value));
      }
      return isValid ? entries : MISMATCH;
    };
  }

  /** After a mismatch, the loop of the enclosing object skips the remaining elements. */
  private static Converter createArrayConverter(Converter elementConverter) {
    return parser -> {
      if (!parser.isExpectedStartArrayToken()) {
        return MISMATCH;
      }
      List<@Nullable Object> elements = new ArrayList<>();
      while (advanceToMember(parser, JsonToken.END_ARRAY)) {
        Object element = elementConverter.convertValue(parser);
        if (element == MISMATCH) {
          return MISMATCH;
        }
        elements.add(element);
      }
      return elements;
    };
  }

  /** Parsing resumes after a syntax error in a member; mostly the next token then fails too. */
  private @Nullable Object convertMember(JsonParser parser, Converter converter)
      throws IOException {
    Object value;
    try {
      if (parser.hasToken(JsonToken.FIELD_NAME)) {
        parser.nextToken();
      }
      value = converter.convertValue(parser);
    } catch (IOException | IllegalArgumentException | ArithmeticException malformedValue) {
      if (malformedValue instanceof JsonParseException syntaxError
          && JsonText.isFirstAttempt(parser)) {
        throw syntaxError;
      }
      value = MISMATCH;
    }
    if (value == MISMATCH) {
      hasMismatch = true;
      parser.skipChildren();
    }
    return value;
  }

  private static boolean advanceToMember(JsonParser parser, JsonToken end) throws IOException {
    JsonToken token = parser.nextToken();
    return token != null && token != end;
  }
}
