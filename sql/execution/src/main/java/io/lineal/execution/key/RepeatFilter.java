package io.lineal.execution.key;

import io.lineal.core.Heap;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the rows whose key may occur more than once, by a saturating counter of two bits per hash.
 * Where duplicates are rare, a tenth of the rows then need a hash table. Not thread-safe.
 */
public final class RepeatFilter {
  /** The size is the next power of two, so 6 to 12% of the unique keys seem to repeat. */
  private static final int MIN_COUNTERS_PER_ROW = 8;

  private static final int MAX_INDEX_BITS = 30;

  /** A word has 16 bits that mean "seen", below 16 that mean "seen again". */
  private static final int COUNTERS_PER_WORD = 16;

  private final RowHasher hasher;
  private int[] words = new int[0];
  private int[] positions = new int[0];
  private int[] loadedWords = new int[0];
  private int shift;

  public RepeatFilter(List<DataType> keyTypes) {
    hasher = RowHasher.createCaching(keyTypes);
  }

  /** Returns the memory of a filter for {@code rowCount} rows. */
  public static long computeBytes(long rowCount) {
    return ((long) Integer.BYTES << getIndexBits(rowCount)) / COUNTERS_PER_WORD;
  }

  public long getRetainedBytes() {
    return (long) Integer.BYTES * words.length;
  }

  /** Empties the filter, and sizes it for {@code rowCount} rows. */
  public void reset(long rowCount) {
    int indexBits = getIndexBits(rowCount);
    shift = Long.SIZE - indexBits;
    int wordCount = (1 << indexBits) / COUNTERS_PER_WORD;
    if (words.length < wordCount) {
      words = Heap.allocateInts(wordCount);
    } else {
      Arrays.fill(words, 0, wordCount, 0);
    }
  }

  public void addRows(Page keys) {
    computePositions(keys);
    int[] counters = words;
    for (int row = 0; row < keys.rowCount(); row++) {
      int position = positions[row];
      int bit = 1 << (position & (COUNTERS_PER_WORD - 1));
      int word = counters[position >>> 4];
      counters[position >>> 4] = word | bit | (word & bit) << COUNTERS_PER_WORD;
    }
  }

  /** Lists at least the rows whose key was added twice, and returns their count. */
  public int selectRepeatedRows(Page keys, int[] rows) {
    computePositions(keys);
    for (int row = 0; row < keys.rowCount(); row++) {
      loadedWords[row] <<= ~positions[row] & (COUNTERS_PER_WORD - 1);
    }
    return RowSelections.selectNegative(loadedWords, keys.rowCount(), rows);
  }

  private static int getIndexBits(long rowCount) {
    return Hashes.getIndexBits(MIN_COUNTERS_PER_ROW * rowCount, MAX_INDEX_BITS);
  }

  /** Also loads each row's word, in a loop whose cache misses overlap. */
  private void computePositions(Page keys) {
    int rowCount = keys.rowCount();
    if (positions.length < rowCount) {
      positions = new int[rowCount];
      loadedWords = new int[rowCount];
    }
    Hashes.computeBitPositions(hasher.hashRows(keys), rowCount, shift, positions);
    for (int row = 0; row < rowCount; row++) {
      loadedWords[row] = words[positions[row] >>> 4];
    }
  }
}
