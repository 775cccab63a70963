package io.lineal.format.parquet.write;

import io.lineal.core.type.Layout;
import java.util.EnumMap;
import java.util.Map;
import org.apache.parquet.format.Encoding;

/** What the earlier chunks of a column have shown, also those in the writer's other files. */
final class ColumnHistory {
  /** Fewer values can all differ although the column has few distinct ones. */
  private static final int MIN_SAMPLE_VALUE_COUNT = 4096;

  private static final int DICTIONARY_SKIP_FACTOR = 16;

  private final PageCompressor compressor;
  private final boolean hasStrings;
  private final Map<Encoding, CompressionPolicy> policies = new EnumMap<>(Encoding.class);
  private long remainingDirectValueCount;

  ColumnHistory(PageCompressor compressor, LeafColumn column) {
    this.compressor = compressor;
    hasStrings = column.type().getLayout() == Layout.BYTES;
  }

  CompressionPolicy getPolicy(Encoding encoding) {
    return policies.computeIfAbsent(
        encoding,
        _ -> new CompressionPolicy(compressor, hasStrings && encoding != Encoding.RLE_DICTIONARY));
  }

  boolean shouldTryDictionary() {
    return remainingDirectValueCount <= 0;
  }

  /** Records that a chunk's first {@code valueCount} values were too distinct for a dictionary. */
  void recordRejectedDictionary(int valueCount) {
    if (valueCount >= MIN_SAMPLE_VALUE_COUNT) {
      remainingDirectValueCount = (long) DICTIONARY_SKIP_FACTOR * valueCount;
    }
  }

  void recordDirectValues(int valueCount) {
    remainingDirectValueCount -= valueCount;
  }
}
