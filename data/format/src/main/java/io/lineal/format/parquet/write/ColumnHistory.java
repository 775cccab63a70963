package io.lineal.format.parquet.write;

import java.util.EnumMap;
import java.util.Map;
import org.apache.parquet.format.Encoding;

/** What the earlier chunks of a column have shown, also those in other files. */
final class ColumnHistory {
  /** Fewer values can all differ although the column has few distinct ones. */
  private static final int MIN_SAMPLE_VALUE_COUNT = 4096;

  /** After a rejected dictionary, this many times its values have none. It doubles each time. */
  private static final int MIN_SKIP_FACTOR = 16;

  private static final int MAX_SKIP_FACTOR = 512;

  private final boolean hasStrings;
  private final Map<Encoding, CompressionPolicy> policies = new EnumMap<>(Encoding.class);
  private long remainingDirectValueCount;
  private int skipFactor = MIN_SKIP_FACTOR;

  ColumnHistory(boolean hasStrings) {
    this.hasStrings = hasStrings;
  }

  CompressionPolicy getPolicy(Encoding encoding) {
    return policies.computeIfAbsent(
        encoding, _ -> new CompressionPolicy(hasStrings && encoding != Encoding.RLE_DICTIONARY));
  }

  boolean shouldTryDictionary() {
    return remainingDirectValueCount <= 0;
  }

  /** Records that a chunk's first {@code valueCount} values were too distinct for a dictionary. */
  void recordRejectedDictionary(int valueCount) {
    if (valueCount >= MIN_SAMPLE_VALUE_COUNT) {
      remainingDirectValueCount = (long) skipFactor * valueCount;
      skipFactor = Math.min(2 * skipFactor, MAX_SKIP_FACTOR);
    }
  }

  void recordDirectValues(int valueCount) {
    remainingDirectValueCount -= valueCount;
  }
}
