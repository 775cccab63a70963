package io.lineal.format.parquet.read;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.format.parquet.encoding.ByteInput;
import io.lineal.format.parquet.encoding.DeltaDecoder;
import io.lineal.format.parquet.encoding.HybridDecoder;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** The decoders of all value encodings except dictionary ids. */
final class ValueDecoders {
  private ValueDecoders() {}

  static ValueDecoder createDecoder(
      SchemaElement element, Encoding encoding, ByteInput input, ValueBuffer buffer) {
    Type type = element.getType();
    boolean isInteger = type == Type.INT32 || type == Type.INT64;
    boolean isFixed = type == Type.FIXED_LEN_BYTE_ARRAY;
    if (encoding == Encoding.PLAIN) {
      return createPlainDecoder(element, input, buffer);
    } else if (encoding == Encoding.RLE && type == Type.BOOLEAN) {
      return createBooleanDecoder(new HybridDecoder(input.readSlice(input.readInt()), 1));
    } else if (encoding == Encoding.DELTA_BINARY_PACKED && isInteger) {
      return createDeltaDecoder(new DeltaDecoder(input), type == Type.INT32);
    } else if (encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY && type == Type.BYTE_ARRAY) {
      return new DeltaBytesDecoder(input, false, buffer);
    } else if (encoding == Encoding.DELTA_BYTE_ARRAY && (type == Type.BYTE_ARRAY || isFixed)) {
      return new DeltaBytesDecoder(input, true, buffer);
    } else if (encoding == Encoding.BYTE_STREAM_SPLIT
        && type != Type.BOOLEAN
        && type != Type.BYTE_ARRAY) {
      return createPlainDecoder(element, interleaveStreams(input, getPlainWidth(element)), buffer);
    }
    throw new MalformedDataException("encoding " + encoding + " is not supported for type " + type);
  }

  /** Returns the byte width of a value of a fixed-width type. */
  static int getPlainWidth(SchemaElement element) {
    return switch (element.getType()) {
      case BOOLEAN -> 1;
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      default -> StoredType.getFixedWidth(element);
    };
  }

  private static ValueDecoder createPlainDecoder(
      SchemaElement element, ByteInput input, ValueBuffer buffer) {
    return switch (element.getType()) {
      case BOOLEAN -> createBooleanDecoder(HybridDecoder.createForBits(input));
      case INT32, FLOAT -> count -> readInts(input, count);
      case INT64, DOUBLE -> count -> readLongs(input, count);
      case INT96, FIXED_LEN_BYTE_ARRAY ->
          count -> readFixedBytes(input, count, getPlainWidth(element));
      case BYTE_ARRAY -> count -> readByteArrays(input, count, buffer);
    };
  }

  private static ValueDecoder createBooleanDecoder(HybridDecoder decoder) {
    return count -> {
      int[] bits = new int[count];
      decoder.readValues(bits, 0, count);
      long[] values = new long[count];
      for (int i = 0; i < count; i++) {
        values[i] = bits[i] & 1;
      }
      return new LongColumn(count, values, null);
    };
  }

  private static ValueDecoder createDeltaDecoder(DeltaDecoder decoder, boolean isInt32) {
    return count -> {
      long[] values = decoder.readValues(count);
      if (isInt32) {
        for (int i = 0; i < count; i++) {
          values[i] = (int) values[i];
        }
      }
      return new LongColumn(count, values, null);
    };
  }

  private static LongColumn readInts(ByteInput input, int count) {
    int offset = input.consumeBytes((long) count * Integer.BYTES);
    byte[] bytes = input.getBytes();
    long[] values = new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = LittleEndian.getInt(bytes, offset + i * Integer.BYTES);
    }
    return new LongColumn(count, values, null);
  }

  private static LongColumn readLongs(ByteInput input, int count) {
    int offset = input.consumeBytes((long) count * Long.BYTES);
    long[] values = new long[count];
    ByteBuffer.wrap(input.getBytes(), offset, count * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(values);
    return new LongColumn(count, values, null);
  }

  private static BytesColumn readFixedBytes(ByteInput input, int count, int width) {
    int offset = input.consumeBytes((long) count * width);
    int[] offsets = new int[count + 1];
    for (int i = 0; i <= count; i++) {
      offsets[i] = i * width;
    }
    return new BytesColumn(
        count, Arrays.copyOfRange(input.getBytes(), offset, offset + count * width), offsets, null);
  }

  private static BytesColumn readByteArrays(ByteInput input, int count, ValueBuffer buffer) {
    if (count > input.getRemaining() / Integer.BYTES) {
      throw new MalformedDataException(
          "a page of " + input.getRemaining() + " bytes cannot hold " + count + " values");
    }
    int[] offsets = new int[count + 1];
    offsets[0] = buffer.getStartOffset();
    for (int index = 0; index < count; ) {
      input.requireBytes(Integer.BYTES);
      int length = LittleEndian.getInt(input.getBytes(), input.getPosition());
      input.requireBytes(Integer.BYTES + Integer.toUnsignedLong(length));
      byte[] target = buffer.reserveBytes(offsets[index], Math.addExact(offsets[index], length));
      index = copyLoadedValues(input, target, offsets, index);
    }
    return new BytesColumn(count, buffer.finishColumn(offsets[count]), offsets, null);
  }

  /** Copies values from {@code index} while they are loaded and fit; returns the next index. */
  private static int copyLoadedValues(ByteInput input, byte[] target, int[] offsets, int index) {
    byte[] source = input.getBytes();
    int position = input.getPosition();
    int last = position + input.getLoadedLength() - Integer.BYTES;
    int next = index;
    for (int end = offsets[next]; next < offsets.length - 1 && position <= last; ) {
      int length = LittleEndian.getInt(source, position);
      if (length < 0 || length > Math.min(last - position, target.length - end)) {
        break;
      }
      System.arraycopy(source, position + Integer.BYTES, target, end, length);
      position += Integer.BYTES + length;
      end += length;
      offsets[++next] = end;
    }
    input.consumeBytes(position - input.getPosition());
    return next;
  }

  /** Converts a BYTE_STREAM_SPLIT page to a PLAIN one. */
  private static ByteInput interleaveStreams(ByteInput input, int width) {
    int count = input.getRemaining() / width;
    byte[] bytes = new byte[count * width + ByteInput.PADDING];
    for (int stream = 0; stream < width; stream++) {
      int offset = input.consumeBytes(count);
      byte[] source = input.getBytes();
      for (int i = 0; i < count; i++) {
        bytes[i * width + stream] = source[offset + i];
      }
    }
    return new ByteInput(bytes, 0, count * width);
  }
}
