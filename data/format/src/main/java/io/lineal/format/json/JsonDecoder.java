package io.lineal.format.json;

import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.text.ValueParser;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.ValueFormats;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Appends JSON values of one column or nested field to a builder. */
final class JsonDecoder {
  private final String path;
  private final DataType type;
  private final ReadOptions options;
  private final @Nullable ValueParser parser;
  private final @Nullable JsonDecoder elements;
  private final @Nullable ObjectDecoder members;
  private final List<JsonDecoder> keyAndValue;

  /** Whether a value that is not a JSON string is accepted as its JSON text. */
  private final boolean acceptsJsonText;

  /** As in Spark, "" stands for a missing value wherever it cannot be a value. */
  private final boolean readsEmptyStringAsNull;

  /** Spark reads an integer in a TIMESTAMP as the seconds since 1970. */
  private final boolean readsEpochSeconds;

  /** Spark keeps every entry of a map, and a lookup finds the first. FAILFAST refuses that. */
  private final boolean keepsDuplicateKeys;

  JsonDecoder(String path, DataType type, ReadOptions options) {
    keepsDuplicateKeys = options.followsSpark() && options.toleratesMalformedRows();
    readsEpochSeconds = type.kind() == TypeKind.TIMESTAMP && options.followsSpark();
    this.path = path;
    this.type = type;
    this.options = options;
    TypeKind kind = type.kind();
    acceptsJsonText = kind == TypeKind.STRING && !options.hasUnknownType(path);
    readsEmptyStringAsNull =
        type.getLayout() != Layout.BYTES || options.readsEmptyStringAsNull(path);
    // In an inferred DOUBLE, Spark rounds large integers and accepts +INF.
    parser =
        options.infersSparkTypes() && kind == TypeKind.DOUBLE
            ? ValueParser.create(type, options.getTimeZone())
            : type.children().isEmpty()
                ? ValueFormats.createColumnParser(path, type, options)
                : null;
    elements =
        kind == TypeKind.ARRAY
            ? new JsonDecoder(path + ".element", type.getElementType(), options)
            : null;
    keyAndValue =
        kind == TypeKind.MAP
            ? type.getElementType().children().stream()
                .map(field -> new JsonDecoder(path + "." + field.name(), field.type(), options))
                .toList()
            : List.of();
    // A struct is read as a whole, so a key outside an inferred schema would vanish from it.
    members =
        kind == TypeKind.STRUCT
            ? new ObjectDecoder(
                path + ".", type.children(), type.children(), options, !options.hasDeclaredSchema())
            : null;
  }

  void readValue(JsonScanner scanner, ColumnBuilder builder) {
    byte first = scanner.peekToken();
    int start = scanner.getPosition();
    boolean isAccepted =
        switch (first) {
          case '"' -> readString(scanner, builder);
          case '{', '[' -> readContainer(scanner, builder, first);
          default ->
              scanner.isSingleQuoteNext()
                  ? readString(scanner, builder)
                  : readScalar(scanner, builder);
        };
    if (!isAccepted) {
      throw scanner.createError(
          start,
          ValueFormats.describeMismatch(
              TextInput.quoteText(scanner.getBytes(), start, scanner.getPosition()),
              path,
              type,
              options));
    }
  }

  private boolean readString(JsonScanner scanner, ColumnBuilder builder) {
    scanner.readString();
    int start = scanner.getTextStart();
    int end = scanner.getTextEnd();
    if (start == end && readsEmptyStringAsNull) {
      builder.appendNull();
      return true;
    }
    if (type.kind() == TypeKind.STRING) {
      ((BytesColumnBuilder) builder).appendBytes(scanner.getText(), start, end - start);
      return true;
    }
    if (type.kind() == TypeKind.BINARY) {
      return appendBase64(
          Arrays.copyOfRange(scanner.getText(), start, end), (BytesColumnBuilder) builder);
    }
    return parser != null && parser.appendValue(scanner.getText(), start, end, builder);
  }

  private boolean readScalar(JsonScanner scanner, ColumnBuilder builder) {
    int start = scanner.getPosition();
    JsonScanner.Scalar scalar = scanner.readScalar();
    if (scalar == JsonScanner.Scalar.NULL) {
      builder.appendNull();
      return true;
    }
    if (scalar == JsonScanner.Scalar.INTEGER && readsEpochSeconds) {
      return appendEpochSeconds(scanner.getBytes(), start, scanner.getPosition(), builder);
    }
    boolean isCompatible =
        acceptsJsonText
            || (scalar == JsonScanner.Scalar.BOOLEAN
                ? type.kind() == TypeKind.BOOLEAN
                : type.isNumeric());
    return isCompatible
        && parser != null
        && parser.appendValue(scanner.getBytes(), start, scanner.getPosition(), builder);
  }

  /** A STRING column takes the JSON text of an array or object. */
  private boolean readContainer(JsonScanner scanner, ColumnBuilder builder, byte opening) {
    if (opening == '[' && elements != null && builder instanceof ArrayColumnBuilder array) {
      for (boolean hasItem = scanner.startItems(']');
          hasItem;
          hasItem = scanner.continueItems(']')) {
        elements.readValue(scanner, array.getElementBuilder());
      }
      array.finishRow();
    } else if (opening == '{' && members != null && builder instanceof StructColumnBuilder struct) {
      members.readObject(scanner, struct);
    } else if (opening == '{' && type.kind() == TypeKind.MAP) {
      readMap(scanner, (ArrayColumnBuilder) builder);
    } else {
      int start = scanner.getPosition();
      scanner.skipValue();
      if (!acceptsJsonText) {
        return false;
      }
      ((BytesColumnBuilder) builder)
          .appendBytes(scanner.getBytes(), start, scanner.getPosition() - start);
    }
    return true;
  }

  private void readMap(JsonScanner scanner, ArrayColumnBuilder map) {
    StructColumnBuilder entries = (StructColumnBuilder) map.getElementBuilder();
    ValueParser keyParser = keyAndValue.getFirst().parser;
    ColumnBuilder keys = entries.getFieldBuilder(0);
    // Different texts can convert to one key, such as "1" and "01".
    Set<Integer> keyRows =
        new TreeSet<>(
            (left, right) -> {
              FlatColumn column = keys.build();
              return ValueOrder.compareValues(type.getKeyType(), column, left, column, right);
            });
    for (boolean hasItem = scanner.startItems('}'); hasItem; hasItem = scanner.continueItems('}')) {
      int start = scanner.getPosition();
      scanner.readKey();
      if (keyParser == null
          || !keyParser.appendValue(
              scanner.getText(), scanner.getTextStart(), scanner.getTextEnd(), keys)
          || !(keepsDuplicateKeys || keyRows.add(keys.getRowCount() - 1))) {
        throw scanner.createError(
            start,
            "the key '%s' of '%s' is a duplicate or not a valid %s"
                .formatted(scanner.decodeText(), path, type.getKeyType()));
      }
      keyAndValue.getLast().readValue(scanner, entries.getFieldBuilder(1));
      entries.finishRow();
    }
    map.finishRow();
  }

  private static boolean appendEpochSeconds(
      byte[] bytes, int start, int end, ColumnBuilder builder) {
    try {
      long seconds =
          Long.parseLong(new String(bytes, start, end - start, StandardCharsets.US_ASCII));
      ((LongColumnBuilder) builder)
          .appendLong(Math.multiplyExact(seconds, Dates.MICROS_PER_SECOND));
      return true;
    } catch (NumberFormatException | ArithmeticException e) {
      return false;
    }
  }

  private static boolean appendBase64(byte[] text, BytesColumnBuilder builder) {
    try {
      byte[] value = decodeBase64(text);
      builder.appendBytes(value, 0, value.length);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** As in Spark, white space and padding may follow each group of four characters. */
  private static byte[] decodeBase64(byte[] text) {
    ByteArrayOutputStream value = new ByteArrayOutputStream(text.length);
    int start = 0;
    while (start < text.length) {
      if (isSpace(text[start])) {
        start++;
        continue;
      }
      int end = start;
      do {
        end = Math.min(end + 4, text.length);
      } while (end < text.length && !isSpace(text[end]) && text[end - 1] != '=');
      value.writeBytes(Base64.getDecoder().decode(Arrays.copyOfRange(text, start, end)));
      start = end;
    }
    return value.toByteArray();
  }

  private static boolean isSpace(byte character) {
    return character >= 0 && character <= ' ';
  }
}
