package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Decodes the output of {@link NumberEncoder}. */
final class NumberDecoder implements ColumnDecoder {
  /** Indexed by word, then by run. */
  private final PackedLongReader[][] readers;

  /** The null rows of each run's page, or null if it has none. */
  private final @Nullable BitSet[] nullRows;

  /** The cursor in each of {@link #nullRows}. */
  private final int[] nextRows;

  NumberDecoder(int wordCount, int runCount) {
    readers = new PackedLongReader[wordCount][runCount];
    for (PackedLongReader[] wordReaders : readers) {
      Arrays.setAll(wordReaders, _ -> new PackedLongReader());
    }
    nullRows = new BitSet[runCount];
    nextRows = Heap.allocateInts(runCount);
  }

  @Override
  public long openPage(int run, ByteReader chunk, int rowCount) {
    int bitmapLength = chunk.readVarInt();
    int valueCount = rowCount;
    nullRows[run] = null;
    if (bitmapLength > 0) {
      BitSet nulls =
          BitSet.valueOf(
              ByteBuffer.wrap(chunk.getBytes(), chunk.skipBytes(bitmapLength), bitmapLength));
      valueCount -= nulls.cardinality();
      nullRows[run] = nulls;
      nextRows[run] = 0;
    }
    for (PackedLongReader[] wordReaders : readers) {
      wordReaders[run].openValues(chunk, valueCount);
    }
    return 0;
  }

  @Override
  public void closePage(int run) {
    for (PackedLongReader[] wordReaders : readers) {
      wordReaders[run] = new PackedLongReader();
    }
  }

  @Override
  public void skipRows(int run, int rowCount) {
    int valueCount = rowCount;
    BitSet nulls = nullRows[run];
    if (nulls != null) {
      valueCount -= nulls.get(nextRows[run], nextRows[run] + rowCount).cardinality();
      nextRows[run] += rowCount;
    }
    for (PackedLongReader[] wordReaders : readers) {
      wordReaders[run].skipValues(valueCount);
    }
  }

  @Override
  public void prefetchRows(RowSelection selection, Prefetcher prefetcher) {
    for (PackedLongReader[] wordReaders : readers) {
      selection.prefetchValues(wordReaders, prefetcher);
    }
  }

  @Override
  public Column readRows(RowSelection selection) {
    int rowCount = selection.getTotalRowCount();
    if (isConstant(selection)) {
      long[] value = {readers[0][selection.getRun(0)].getBase()};
      for (int i = 0; i < selection.getSize(); i++) {
        skipRows(selection.getRun(i), selection.getRowCount(i));
      }
      return new ConstantColumn(rowCount, new LongColumn(1, value, null));
    }
    long[][] words = new long[readers.length][];
    for (int word = 0; word < words.length; word++) {
      words[word] = Heap.allocateLongs(rowCount);
    }
    boolean[] nulls = readWords(selection, words);
    return words.length == 1
        ? new LongColumn(rowCount, words[0], nulls)
        : new Int128Column(rowCount, words[0], words[1], nulls);
  }

  /** Returns whether all rows have one value of one word, and none is NULL. */
  private boolean isConstant(RowSelection selection) {
    long value = readers[0][selection.getRun(0)].getBase();
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      PackedLongReader reader = readers[0][run];
      if (!reader.isConstant() || reader.getBase() != value || nullRows[run] != null) {
        return false;
      }
    }
    return readers.length == 1;
  }

  /** Returns the null flags. */
  private boolean @Nullable [] readWords(RowSelection selection, long[][] words) {
    boolean[] flags = null;
    for (int i = 0, offset = 0; i < selection.getSize(); offset += selection.getRowCount(i++)) {
      int run = selection.getRun(i);
      int count = selection.getRowCount(i);
      BitSet nulls = nullRows[run];
      if (nulls == null) {
        readValues(run, words, offset, count);
      } else {
        flags = readNullableRows(run, nulls, words, flags, offset, count);
      }
    }
    return flags;
  }

  /**
   * Alternates between ranges of values and of nulls, so it is quick if either kind is rare.
   * Returns {@code flags}, which it allocates for the first null row.
   */
  private boolean @Nullable [] readNullableRows(
      int run, BitSet nulls, long[][] words, boolean @Nullable [] flags, int offset, int count) {
    boolean[] result = flags;
    int row = nextRows[run];
    int end = row + count;
    int shift = offset - row;
    while (row < end) {
      int nextNull = nulls.nextSetBit(row);
      int valueEnd = nextNull < 0 ? end : Math.min(nextNull, end);
      readValues(run, words, row + shift, valueEnd - row);
      row = Math.min(nulls.nextClearBit(valueEnd), end);
      if (row > valueEnd) {
        result = result == null ? Heap.allocateBooleans(words[0].length) : result;
        Arrays.fill(result, valueEnd + shift, row + shift, true);
      }
    }
    nextRows[run] = end;
    return result;
  }

  private void readValues(int run, long[][] words, int offset, int count) {
    for (int word = 0; word < words.length; word++) {
      readers[word][run].readLongs(words[word], offset, count);
    }
  }
}
