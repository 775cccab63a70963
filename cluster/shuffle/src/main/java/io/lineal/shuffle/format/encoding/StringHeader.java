package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.codec.PatternCodec;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.pattern.StringPattern;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How one run stores a string column: the merged id of each dictionary entry, a pattern, or none.
 */
record StringHeader(
    int @Nullable [] mergedIds,
    @Nullable StringPattern pattern,
    boolean hasReferences,
    boolean usesZstd) {
  /** Adds the entries of the run's dictionary, if it has one, to {@code mergedDictionary}. */
  static StringHeader readHeader(ByteRange chunk, StringDictionary mergedDictionary) {
    ByteReader input = new ByteReader(chunk.bytes(), chunk.offset());
    int tag = input.readByte();
    boolean usesZstd = (tag & StringEncoding.ZSTD_FLAG) != 0;
    int encoding = tag & ~StringEncoding.ZSTD_FLAG;
    return switch (encoding) {
      case StringEncoding.DICTIONARY -> {
        BytesColumn entries = (BytesColumn) ColumnCodec.readColumn(input);
        int[] mergedIds = new int[entries.rowCount()];
        Arrays.setAll(mergedIds, id -> mergedDictionary.findOrAddId(entries, id));
        yield new StringHeader(mergedIds, null, false, usesZstd);
      }
      case StringEncoding.PATTERN, StringEncoding.PATTERN_WITHOUT_REFERENCES ->
          new StringHeader(
              null, PatternCodec.readPattern(input), encoding == StringEncoding.PATTERN, usesZstd);
      default -> new StringHeader(null, null, false, usesZstd);
    };
  }

  int getFieldCount() {
    return pattern == null ? 0 : pattern.getFieldCount();
  }

  /** Returns the room after the decoded strings that loads and stores of whole words need. */
  int getPaddingBytes() {
    return pattern == null ? 2 * Long.BYTES : pattern.getReadableBytes();
  }
}
