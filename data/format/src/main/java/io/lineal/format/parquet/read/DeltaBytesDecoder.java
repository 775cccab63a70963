package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.format.parquet.encoding.ByteInput;
import io.lineal.format.parquet.encoding.DeltaDecoder;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes DELTA_LENGTH_BYTE_ARRAY, and DELTA_BYTE_ARRAY, which adds prefixes shared with the
 * previous value.
 */
final class DeltaBytesDecoder implements ValueDecoder {
  private final ByteInput input;
  private final ValueBuffer buffer;
  private final long @Nullable [] prefixLengths;
  private final long[] suffixLengths;
  private byte[] previous = new byte[0];
  private int index;

  DeltaBytesDecoder(ByteInput input, boolean hasPrefixes, ValueBuffer buffer) {
    this.buffer = buffer;
    this.input = input;
    this.prefixLengths = hasPrefixes ? readLengths(input) : null;
    this.suffixLengths = readLengths(input);
  }

  @Override
  public FlatColumn readValues(int count) {
    int[] offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      int prefixLength = prefixLengths == null ? 0 : getLength(prefixLengths, index + i);
      offsets[i + 1] =
          Math.addExact(
              offsets[i], Math.addExact(prefixLength, getLength(suffixLengths, index + i)));
    }
    byte[] bytes = buffer.allocateColumn(offsets[count]);
    if (prefixLengths == null) {
      input.readBytes(bytes, 0, offsets[count]);
    } else if (count > 0) {
      joinPrefixes(prefixLengths, bytes, offsets, count);
    }
    index += count;
    return new BytesColumn(count, bytes, offsets, null);
  }

  private void joinPrefixes(long[] lengths, byte[] bytes, int[] offsets, int count) {
    for (int i = 0; i < count; i++) {
      int prefixLength = (int) lengths[index + i];
      int suffixLength = (int) suffixLengths[index + i];
      if (prefixLength > (i == 0 ? previous.length : offsets[i] - offsets[i - 1])) {
        throw new MalformedDataException(
            "a prefix of " + prefixLength + " bytes is longer than the previous value");
      }
      System.arraycopy(
          i == 0 ? previous : bytes, i == 0 ? 0 : offsets[i - 1], bytes, offsets[i], prefixLength);
      input.readBytes(bytes, offsets[i] + prefixLength, suffixLength);
    }
    previous = Arrays.copyOfRange(bytes, offsets[count - 1], offsets[count]);
  }

  private static long[] readLengths(ByteInput input) {
    DeltaDecoder decoder = new DeltaDecoder(input);
    return decoder.readValues(decoder.getValueCount());
  }

  private static int getLength(long[] lengths, int index) {
    int length = (int) lengths[index];
    if (length < 0) {
      throw new MalformedDataException("a value has the negative length " + length);
    }
    return length;
  }
}
