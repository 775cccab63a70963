package io.lineal.functions.json;

import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.text.ValueParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.type.TypeCoercion;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads valid JSON as one type for {@code from_json}. A value of another type becomes NULL. */
final class JsonValueReader {
  private static final Pattern EPOCH_SECONDS = Pattern.compile("-?\\d{1,12}");

  private final DataType type;
  private final @Nullable ValueParser parser;
  private final List<JsonValueReader> children;
  private final byte[][] fieldNames;
  private final int[] fieldPositions;
  private final FieldIndex fields = new FieldIndex();
  private final TextBuffer text = new TextBuffer(0);

  JsonValueReader(DataType type, ZoneId zone) {
    if (type.kind() == TypeKind.MAP && type.getKeyType().kind() != TypeKind.STRING) {
      throw new LinealException(ErrorCode.SQL_INVALID, "from_json needs STRING keys, not " + type);
    }
    this.type = type;
    parser = TypeCoercion.isNested(type) ? null : ValueParser.create(type, zone);
    children =
        type.children().stream().map(field -> new JsonValueReader(field.type(), zone)).toList();
    fieldNames =
        type.children().stream()
            .map(field -> field.name().getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    fieldPositions = new int[fieldNames.length];
  }

  /** Follows Spark's permissive mode: a malformed document gives a struct of null fields. */
  void appendDocument(JsonScanner scanner, ColumnBuilder output) {
    int first = scanner.peekByte();
    int start = scanner.getPosition();
    boolean isValid = scanner.indexValue(fields);
    if (output instanceof StructColumnBuilder struct && first != 0) {
      if (!isValid) {
        fields.clear();
      }
      appendFields(scanner, start, struct);
      return;
    }
    scanner.setPosition(start);
    if (!isValid) {
      output.appendNull();
    } else if (first == '{'
        && type.kind() == TypeKind.ARRAY
        && output instanceof ArrayColumnBuilder array
        && type.getElementType().kind() == TypeKind.STRUCT) {
      children.getFirst().appendValue(scanner, array.getElementBuilder());
      array.finishRow();
    } else {
      appendValue(scanner, output);
    }
  }

  private void appendValue(JsonScanner scanner, ColumnBuilder output) {
    int first = scanner.peekByte();
    if (first == '{' && output instanceof StructColumnBuilder struct) {
      int start = scanner.getPosition();
      scanner.indexValue(fields);
      appendFields(scanner, start, struct);
    } else if (first == '{' && type.kind() == TypeKind.MAP) {
      appendMap(scanner, (ArrayColumnBuilder) output);
    } else if (first == '['
        && type.kind() == TypeKind.ARRAY
        && output instanceof ArrayColumnBuilder array) {
      while (scanner.advanceToMember()) {
        children.getFirst().appendValue(scanner, array.getElementBuilder());
      }
      array.finishRow();
    } else if (parser == null || first == 'n' || !acceptsToken(scanner.isAtString(), first)) {
      scanner.skipValue();
      output.appendNull();
    } else {
      Slice value = readScalar(scanner);
      if (!parser.appendValue(value.bytes, value.start, value.end, output)) {
        output.appendNull();
      }
    }
  }

  /** As in Spark, duplicate keys are kept, and a lookup finds the first. */
  private void appendMap(JsonScanner scanner, ArrayColumnBuilder map) {
    StructColumnBuilder entries = (StructColumnBuilder) map.getElementBuilder();
    while (scanner.advanceToMember()) {
      Slice key = scanner.readName();
      ((BytesColumnBuilder) entries.getFieldBuilder(0))
          .appendBytes(key.bytes, key.start, key.getLength());
      children.getFirst().children.getLast().appendValue(scanner, entries.getFieldBuilder(1));
      entries.finishRow();
    }
    map.finishRow();
  }

  private boolean acceptsToken(boolean isString, int first) {
    return switch (type.kind()) {
      case STRING -> true;
      case BOOLEAN -> first == 't' || first == 'f';
      case TINYINT, SMALLINT, INT, BIGINT, FLOAT, DOUBLE -> !isString;
      case DECIMAL, TIMESTAMP -> true;
      default -> isString;
    };
  }

  private Slice readScalar(JsonScanner scanner) {
    if (scanner.isAtString()) {
      return scanner.readString();
    }
    text.truncateTo(0);
    if (type.kind() == TypeKind.STRING) {
      JsonStrings.writeNormalized(scanner, text);
    } else if (type.kind() == TypeKind.TIMESTAMP) {
      // An integer is seconds since the epoch.
      String digits = scanner.readRawValue().toString();
      text.appendString(
          EPOCH_SECONDS.matcher(digits).matches()
              ? Instant.ofEpochSecond(Long.parseLong(digits)).toString()
              : "");
    } else {
      return scanner.readRawValue();
    }
    return new Slice().setRange(text.getBytes(), 0, text.getLength());
  }

  /** Reads the indexed object that starts at {@code origin}. The last of duplicate names wins. */
  private void appendFields(JsonScanner scanner, int origin, StructColumnBuilder output) {
    int end = scanner.getPosition();
    Arrays.fill(fieldPositions, -1);
    for (int field = 0; field < fields.getFieldCount(); field++) {
      scanner.setPosition(origin + fields.getOffset(field));
      Slice name = scanner.readName();
      for (int i = 0; i < fieldNames.length; i++) {
        if (name.getLength() == fieldNames[i].length && name.hasSameBytes(fieldNames[i])) {
          fieldPositions[i] = scanner.getPosition();
        }
      }
    }
    for (int i = 0; i < fieldPositions.length; i++) {
      if (fieldPositions[i] < 0) {
        output.getFieldBuilder(i).appendNull();
      } else {
        scanner.setPosition(fieldPositions[i]);
        children.get(i).appendValue(scanner, output.getFieldBuilder(i));
      }
    }
    output.finishRow();
    scanner.setPosition(end);
  }
}
