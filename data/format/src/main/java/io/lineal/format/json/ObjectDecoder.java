package io.lineal.format.json;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Appends JSON objects to a struct builder. Each key predicts the next, which saves its lookup. */
final class ObjectDecoder {
  /** Bounds the cache where objects are maps with ever new keys. */
  private static final int MAX_CACHED_KEYS = 4096;

  /** One spelling of a key, from after the preceding comma or brace to its colon. */
  private static final class Key {
    final byte[] source;
    final int fieldIndex;

    /** Whether a key with the declared letter case takes precedence over this one. */
    boolean isFallback;

    /** The path of a key that the schema omits, because the sample has no value in it. */
    @Nullable String emptyObjectPath;

    @Nullable Key successor;

    Key(byte[] source, int fieldIndex) {
      this.source = source;
      this.fieldIndex = fieldIndex;
    }
  }

  /** The start of the value of a fallback key. */
  private record FallbackValue(int fieldIndex, int position) {}

  private final String pathPrefix;
  private final List<Field> fields;
  private final List<Field> knownFields;
  private final JsonDecoder[] decoders;
  private final ReadOptions options;
  private final boolean rejectsUnknownKeys;
  private final boolean hasDeclaredSchema;
  private final Map<ByteBuffer, Key> keys = new HashMap<>();
  private final List<FallbackValue> fallbackValues = new ArrayList<>();

  /** Spark keeps the last value of a repeated key. A tolerant mode does so in its second pass. */
  private final boolean keepsLastValue;

  /** The start of the last value of each field, by field index. */
  private final Map<Integer, Integer> lastPositions = new TreeMap<>();

  private final Key objectStart = new Key(new byte[0], -1);

  /** Creates a decoder of {@code fields}; keys of other {@code knownFields} are never rejected. */
  ObjectDecoder(
      String pathPrefix,
      List<Field> fields,
      List<Field> knownFields,
      ReadOptions options,
      boolean rejectsUnknownKeys) {
    this.pathPrefix = pathPrefix;
    this.fields = fields;
    this.knownFields = knownFields;
    this.options = options;
    this.rejectsUnknownKeys = rejectsUnknownKeys;
    hasDeclaredSchema = options.hasDeclaredSchema();
    keepsLastValue = options.followsSpark();
    decoders =
        fields.stream()
            .map(field -> new JsonDecoder(pathPrefix + field.name(), field.type(), options))
            .toArray(JsonDecoder[]::new);
  }

  void readObject(JsonScanner scanner, StructColumnBuilder builder) {
    int row = builder.getRowCount();
    int valueCount = 0;
    Key key = objectStart;
    // A malformed object leaves its values behind.
    fallbackValues.clear();
    lastPositions.clear();
    for (boolean hasItem = scanner.startItems('}'); hasItem; hasItem = scanner.continueItems('}')) {
      int keyStart = scanner.getPosition();
      Key predicted = key.successor;
      key =
          predicted != null && scanner.trySkipBytes(predicted.source)
              ? predicted
              : readKey(scanner, key);
      if (key.fieldIndex < 0) {
        if (key.emptyObjectPath == null) {
          scanner.skipValue();
        } else {
          skipEmptyValue(scanner, key.emptyObjectPath);
        }
      } else if (keepsLastValue && !key.isFallback && scanner.nullsMalformedFields()) {
        lastPositions.put(key.fieldIndex, scanner.getPosition());
        scanner.skipValue();
      } else if (key.isFallback) {
        fallbackValues.add(new FallbackValue(key.fieldIndex, scanner.getPosition()));
        scanner.skipValue();
      } else {
        valueCount += readField(scanner, builder, key.fieldIndex, keyStart);
      }
    }
    if (!lastPositions.isEmpty()) {
      valueCount += readLastValues(scanner, builder);
    }
    if (!fallbackValues.isEmpty()) {
      valueCount += readFallbackValues(scanner, builder);
    }
    for (int i = 0; valueCount < decoders.length; i++) {
      if (builder.getFieldBuilder(i).getRowCount() == row) {
        builder.getFieldBuilder(i).appendNull();
        valueCount++;
      }
    }
    builder.finishRow();
  }

  /** Returns the number of values appended. */
  private int readField(
      JsonScanner scanner, StructColumnBuilder builder, int fieldIndex, int errorPosition) {
    ColumnBuilder fieldBuilder = builder.getFieldBuilder(fieldIndex);
    boolean isRepeated = fieldBuilder.getRowCount() != builder.getRowCount();
    if (!scanner.nullsMalformedFields()) {
      readValue(scanner, fieldBuilder, fieldIndex, isRepeated, errorPosition);
      return 1;
    }
    // A malformed array or map leaves a part of itself in its builder.
    ColumnBuilder value = ColumnBuilder.create(fields.get(fieldIndex).type());
    if (!scanner.tryReadValue(
        () -> readValue(scanner, value, fieldIndex, isRepeated, errorPosition))) {
      return 0;
    }
    fieldBuilder.appendRow(value.build(), 0);
    return 1;
  }

  private void readValue(
      JsonScanner scanner,
      ColumnBuilder fieldBuilder,
      int fieldIndex,
      boolean isRepeated,
      int errorPosition) {
    if (isRepeated) {
      throw scanner.createError(
          errorPosition,
          "the object has the key '%s' twice, ignoring letter case. If the spellings differ, select one with the option schema"
              .formatted(pathPrefix + fields.get(fieldIndex).name()));
    }
    decoders[fieldIndex].readValue(scanner, fieldBuilder);
  }

  /** Skips null, or objects and arrays that hold no other scalar. */
  private static void skipEmptyValue(JsonScanner scanner, String path) {
    byte first = scanner.peekToken();
    if (first == '{' || first == '[') {
      char closing = first == '{' ? '}' : ']';
      for (boolean hasItem = scanner.startItems(closing);
          hasItem;
          hasItem = scanner.continueItems(closing)) {
        if (first == '{') {
          scanner.readKey();
        }
        skipEmptyValue(scanner, path);
      }
      return;
    }
    int start = scanner.getPosition();
    scanner.skipValue();
    if (first != 'n' && !(first == '"' && scanner.getTextStart() == scanner.getTextEnd())) {
      throw scanner.createError(
          start,
          "the key '%s' has a value, but only empty objects in the sample from which the schema was inferred. Declare the option schema, or raise sample_bytes or sample_files"
              .formatted(path));
    }
  }

  private int readLastValues(JsonScanner scanner, StructColumnBuilder builder) {
    int objectEnd = scanner.getPosition();
    int valueCount = 0;
    for (Map.Entry<Integer, Integer> value : lastPositions.entrySet()) {
      scanner.moveTo(value.getValue());
      valueCount += readField(scanner, builder, value.getKey(), value.getValue());
    }
    scanner.moveTo(objectEnd);
    return valueCount;
  }

  /** Reads the fields for which the object had no exactly spelled key, and returns their count. */
  private int readFallbackValues(JsonScanner scanner, StructColumnBuilder builder) {
    int objectEnd = scanner.getPosition();
    fallbackValues.removeIf(
        value -> builder.getFieldBuilder(value.fieldIndex()).getRowCount() > builder.getRowCount());
    int valueCount = 0;
    for (FallbackValue value : fallbackValues) {
      scanner.moveTo(value.position());
      valueCount += readField(scanner, builder, value.fieldIndex(), value.position());
    }
    scanner.moveTo(objectEnd);
    return valueCount;
  }

  private Key readKey(JsonScanner scanner, Key previous) {
    int start = scanner.getPosition();
    scanner.readKey();
    Key key = keys.get(ByteBuffer.wrap(scanner.getBytes(), start, scanner.getPosition() - start));
    if (key == null) {
      String name = scanner.decodeText();
      boolean isChecked =
          rejectsUnknownKeys || (pathPrefix.isEmpty() && options.isAssumedAbsent(name));
      boolean isEmptyObject = isChecked && options.isEmptyObject(pathPrefix + name);
      if (isChecked && !isEmptyObject && FieldNames.findField(knownFields, name) < 0) {
        throw scanner.createError(
            start,
            "the key '%s' is not in the schema, which was inferred from a sample. Declare the option schema, or raise sample_bytes or sample_files%s"
                .formatted(
                    pathPrefix + name,
                    pathPrefix.isEmpty() ? ". To omit such keys, set check_columns=false" : ""));
      }
      key =
          new Key(
              Arrays.copyOfRange(scanner.getBytes(), start, scanner.getPosition()),
              FieldNames.findField(fields, name));
      key.emptyObjectPath = isEmptyObject ? pathPrefix + name : null;
      key.isFallback =
          hasDeclaredSchema
              && key.fieldIndex >= 0
              && !fields.get(key.fieldIndex).name().equals(name);
      if (keys.size() == MAX_CACHED_KEYS) {
        return key;
      }
      keys.put(ByteBuffer.wrap(key.source), key);
    }
    previous.successor = key;
    return key;
  }
}
