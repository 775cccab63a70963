package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.BytesColumn;

/**
 * Up to {@link #CAPACITY} strings, whose working set fits in the level 1 cache. String {@code i} is
 * {@code bytes[starts[i] .. ends[i])}, plain after loading and compressed after encoding, and at
 * least 16 readable bytes follow its end.
 */
final class StringBlock {
  static final int CAPACITY = 256;

  final int[] starts = new int[CAPACITY];
  final int[] ends = new int[CAPACITY];

  /** The cursor in each string while a {@link StringPattern} parses it. */
  final int[] positions = new int[CAPACITY];

  byte[] bytes = new byte[0];
  int count;

  private final ByteWriter paddedCopy = new ByteWriter();
  private final ByteWriter codes = new ByteWriter();

  /** Loads the rows {@code rows[offset .. offset + rowCount)} of {@code source}. */
  void loadRows(BytesColumn source, int[] rows, int offset, int rowCount) {
    int[] offsets = source.offsets();
    int maxEnd = 0;
    for (int i = 0; i < rowCount; i++) {
      int row = rows[offset + i];
      starts[i] = offsets[row];
      ends[i] = offsets[row + 1];
      maxEnd = Math.max(maxEnd, ends[i]);
    }
    bytes = source.bytes();
    count = rowCount;
    if (maxEnd > bytes.length - Symbol.MAX_LENGTH) {
      copyWithPadding();
    }
  }

  void encodeStrings(SymbolEncoder encoder) {
    long plainLength = 0;
    for (int i = 0; i < count; i++) {
      plainLength += ends[i] - starts[i];
    }
    byte[] target = codes.reserveBytes(2 * plainLength);
    int position = 0;
    for (int i = 0; i < count; i++) {
      ends[i] = encoder.encodeString(bytes, starts[i], ends[i], target, position);
      starts[i] = position;
      position = ends[i];
    }
    bytes = target;
  }

  private void copyWithPadding() {
    paddedCopy.setSize(0);
    for (int i = 0; i < count; i++) {
      int start = paddedCopy.getSize();
      paddedCopy.writeBytes(bytes, starts[i], ends[i] - starts[i]);
      starts[i] = start;
      ends[i] = paddedCopy.getSize();
    }
    bytes = paddedCopy.getBytes();
  }
}
