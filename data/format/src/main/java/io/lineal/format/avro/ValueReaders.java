package io.lineal.format.avro;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.schema.TypeWidening;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.Decoder;
import org.jspecify.annotations.Nullable;

/** Compiles the conversion of one file's schema to the types of a table. */
final class ValueReaders {
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

  /** Spark's legacy mode also uses other zone offsets before 1900. */
  private static final long FIRST_COMMON_MICROS =
      LocalDate.of(1900, 1, 2).toEpochDay() * MICROS_PER_DAY;

  private final String uri;
  private final boolean hasDeclaredSchema;
  private final boolean hasLegacyCalendar;
  private final UnionMembers unions;
  private final IntegerUnits units;
  private final CharsetDecoder validator = StandardCharsets.UTF_8.newDecoder();
  private final CharBuffer characters = CharBuffer.allocate(1 << 10);
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  ValueReaders(
      String uri,
      boolean hasDeclaredSchema,
      boolean hasLegacyCalendar,
      UnionMembers unions,
      IntegerUnits units) {
    this.units = units;
    this.unions = unions;
    this.uri = uri;
    this.hasDeclaredSchema = hasDeclaredSchema;
    this.hasLegacyCalendar = hasLegacyCalendar;
  }

  /** Throws if the record has a field that {@code knownFields}, unless it is null, lacks. */
  ValueReader createRecordReader(
      Schema record, List<Field> fields, @Nullable List<Field> knownFields, String prefix) {
    List<Schema.Field> sources = record.getFields();
    ValueReader[] readers = new ValueReader[sources.size()];
    BitSet presentFields = new BitSet();
    for (Schema.Field source : sources) {
      int index = FieldNames.findField(fields, source.name());
      if (knownFields != null && FieldNames.findField(knownFields, source.name()) < 0) {
        throw createError(
            prefix + source.name(),
            "is not in the schema, which was inferred from a sample. Declare the option schema, or set sample_files=all");
      } else if (index < 0) {
        readers[source.pos()] = (decoder, _) -> GenericDatumReader.skip(source.schema(), decoder);
      } else if (presentFields.get(index)) {
        throw createError(prefix + source.name(), "occurs twice, ignoring letter case");
      } else {
        presentFields.set(index);
        ValueReader reader =
            createReader(source.schema(), fields.get(index).type(), prefix + source.name());
        readers[source.pos()] =
            (decoder, builder) ->
                reader.readValue(decoder, ((StructColumnBuilder) builder).getFieldBuilder(index));
      }
    }
    int[] missingFields =
        IntStream.range(0, fields.size()).filter(i -> !presentFields.get(i)).toArray();
    return (decoder, builder) -> {
      for (ValueReader reader : readers) {
        reader.readValue(decoder, builder);
      }
      StructColumnBuilder struct = (StructColumnBuilder) builder;
      for (int index : missingFields) {
        struct.getFieldBuilder(index).appendNull();
      }
      struct.finishRow();
    };
  }

  private ValueReader createReader(Schema schema, DataType type, String path) {
    Schema.Type kind = schema.getType();
    if (kind == Schema.Type.NULL) {
      return (_, builder) -> builder.appendNull();
    } else if (kind == Schema.Type.UNION) {
      ValueReader[] members =
          schema.getTypes().stream()
              .map(member -> createMemberReader(schema, member, type, path))
              .toArray(ValueReader[]::new);
      return (decoder, builder) -> members[decoder.readIndex()].readValue(decoder, builder);
    } else if (kind == Schema.Type.RECORD && type.kind() == TypeKind.STRUCT) {
      return createRecordReader(
          schema, type.children(), hasDeclaredSchema ? null : type.children(), path + ".");
    } else if (kind == Schema.Type.ARRAY && type.kind() == TypeKind.ARRAY) {
      return createListReader(
          createReader(schema.getElementType(), type.getElementType(), path + ".element"));
    } else if (kind == Schema.Type.MAP && type.kind() == TypeKind.MAP) {
      ValueReader keys =
          createReader(Schema.create(Schema.Type.STRING), type.getKeyType(), path + ".key");
      ValueReader values =
          createReader(
              schema.getValueType(),
              type.getElementType().children().getLast().type(),
              path + ".value");
      return createListReader(
          (decoder, builder) -> {
            StructColumnBuilder entries = (StructColumnBuilder) builder;
            keys.readValue(decoder, entries.getFieldBuilder(0));
            values.readValue(decoder, entries.getFieldBuilder(1));
            entries.finishRow();
          });
    }
    DataType source = new AvroTypes(uri, unions).convertSchema(schema, path);
    if (AvroTypes.isInterval(schema) && (kind == Schema.Type.INT || kind == Schema.Type.LONG)) {
      if (source.kind() == type.kind()) {
        return (decoder, builder) -> ((LongColumnBuilder) builder).appendLong(decoder.readLong());
      }
      // A declared schema can select the stored number.
      if (hasDeclaredSchema) {
        source = kind == Schema.Type.INT ? DataType.INT : DataType.BIGINT;
      }
    }
    if (!source.children().isEmpty() || !TypeWidening.canWiden(source, type)) {
      throw createError(
          path,
          "has the type %s, which does not fit the table's type %s. Declare the option schema, or set sample_files=all"
              .formatted(source, type));
    }
    String unitConflict =
        source.isIntegral() ? units.findConflict(path, AvroTypes.getLogicalName(schema)) : null;
    if (unitConflict != null) {
      throw createError(path, unitConflict);
    }
    return createPrimitiveReader(schema, source, type, path);
  }

  private ValueReader createMemberReader(Schema union, Schema member, DataType type, String path) {
    if (!AvroTypes.isStruct(union) || member.getType() == Schema.Type.NULL) {
      return createReader(member, type, path);
    }
    int index = unions.assignIndex(path, union, member);
    if (hasDeclaredSchema && index != AvroTypes.listMembers(union).indexOf(member)) {
      throw createError(
          path,
          "has the union member %s at another index than the table's other files, so the declared members are ambiguous. Remove the option schema"
              .formatted(member.getFullName()));
    }
    String name = AvroTypes.MEMBER_PREFIX + index;
    return createReader(
        Schema.createRecord(
            "Member", null, "io.lineal", false, List.of(new Schema.Field(name, member))),
        type,
        path);
  }

  /** Arrays and maps have the same encoding of their item counts. */
  private static ValueReader createListReader(ValueReader items) {
    return (decoder, builder) -> {
      ArrayColumnBuilder list = (ArrayColumnBuilder) builder;
      for (long count = decoder.readArrayStart(); count > 0; count = decoder.arrayNext()) {
        for (long i = 0; i < count; i++) {
          items.readValue(decoder, list.getElementBuilder());
        }
      }
      list.finishRow();
    };
  }

  private ValueReader createPrimitiveReader(
      Schema schema, DataType source, DataType type, String path) {
    return switch (source.kind()) {
      case BOOLEAN ->
          (decoder, builder) -> JavaValues.appendValue(type, builder, decoder.readBoolean());
      case FLOAT ->
          (decoder, builder) -> JavaValues.appendValue(type, builder, decoder.readFloat());
      case DOUBLE ->
          (decoder, builder) -> JavaValues.appendValue(type, builder, decoder.readDouble());
      case INT, BIGINT ->
          type.isIntegral()
              ? (decoder, builder) -> ((LongColumnBuilder) builder).appendLong(decoder.readLong())
              : (decoder, builder) ->
                  JavaValues.appendValue(type, builder, BigDecimal.valueOf(decoder.readLong()));
      case DATE ->
          createTimeReader(
              type.kind() == TypeKind.DATE ? 1 : MICROS_PER_DAY, FIRST_GREGORIAN_DAY, path);
      case TIMESTAMP, TIMESTAMP_NTZ -> {
        long factor = AvroTypes.getLogicalName(schema).endsWith("millis") ? 1000 : 1;
        yield createTimeReader(
            factor,
            source.kind() == TypeKind.TIMESTAMP ? FIRST_COMMON_MICROS / factor : Long.MIN_VALUE,
            path);
      }
      case DECIMAL ->
          (decoder, builder) -> {
            readBytes(schema, decoder);
            BigDecimal value =
                new BigDecimal(new BigInteger(buffer.array(), 0, buffer.limit()), source.scale());
            if (value.precision() > source.precision()) {
              throw createError(
                  path, "has the value %s, which does not fit %s".formatted(value, source));
            }
            JavaValues.appendValue(type, builder, value);
          };
      default ->
          schema.getType() == Schema.Type.ENUM
              ? (decoder, builder) ->
                  ((BytesColumnBuilder) builder)
                      .appendString(schema.getEnumSymbols().get(decoder.readEnum()))
              : (decoder, builder) -> {
                readBytes(schema, decoder);
                ((BytesColumnBuilder) builder).appendBytes(buffer.array(), 0, buffer.limit());
                if (type.kind() == TypeKind.STRING) {
                  validateText();
                }
              };
    };
  }

  private ValueReader createTimeReader(long factor, long firstCommonValue, String path) {
    return (decoder, builder) -> {
      long value = decoder.readLong();
      if (hasLegacyCalendar && value < firstCommonValue) {
        throw createError(
            path,
            "has a date before 1582 or a timestamp before 1900 in Spark's legacy calendar. Rewrite the file with spark.sql.avro.datetimeRebaseModeInWrite=CORRECTED");
      }
      ((LongColumnBuilder) builder).appendLong(Math.multiplyExact(value, factor));
    };
  }

  private void readBytes(Schema schema, Decoder decoder) throws IOException {
    long length =
        schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : decoder.readLong();
    if (length < 0 || length > buffer.capacity()) {
      if (length < 0 || length > ((BinaryDecoder) decoder).inputStream().available()) {
        throw new IOException("a value's length of %d exceeds its block".formatted(length));
      }
      buffer = ByteBuffer.wrap(Heap.allocateBytes((int) length));
    }
    decoder.readFixed(buffer.clear().limit((int) length).array(), 0, (int) length);
  }

  private void validateText() throws CharacterCodingException {
    CoderResult result;
    validator.reset();
    do {
      result = validator.decode(buffer, characters.clear(), /* endOfInput= */ true);
    } while (result.isOverflow());
    if (result.isError()) {
      result.throwException();
    }
  }

  private LinealException createError(String path, String problem) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT, "The field '%s' of %s %s".formatted(path, uri, problem));
  }
}
