package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the output of {@link NumberEncoder}. */
final class NumberDecoder implements ColumnDecoder {
  /** Indexed by word, then by run. */
  private final PackedLongReader[][] readers;

  /** The null bitmap of each run's page, or null if it has none. */
  private final long[] @Nullable [] nullRows;

  /** The cursor in each of {@link #nullRows}. */
  private final int[] nextRows;

  private final long[] denseValues = new long[Long.SIZE];

  NumberDecoder(int wordCount, int runCount) {
    readers = new PackedLongReader[wordCount][runCount];
    for (PackedLongReader[] wordReaders : readers) {
      Arrays.setAll(wordReaders, _ -> new PackedLongReader());
    }
    nullRows = new long[runCount][];
    nextRows = Heap.allocateInts(runCount);
  }

  @Override
  public long openPage(int run, ByteReader chunk, int rowCount) {
    int bitmapLength = chunk.readVarInt();
    int valueCount = rowCount;
    nullRows[run] = null;
    if (bitmapLength > 0) {
      long[] nulls = new long[rowCount / Long.SIZE + 2];
      for (int i = 0; i < bitmapLength; i++) {
        int bits = chunk.readByte();
        nulls[i / Long.BYTES] |= (long) bits << (Byte.SIZE * i);
        valueCount -= Integer.bitCount(bits);
      }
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
    long[] nulls = nullRows[run];
    for (int rest = rowCount; nulls != null && rest > 0; rest -= Long.SIZE) {
      valueCount -= Long.bitCount(readNullBits(run, nulls, Math.min(rest, Long.SIZE)));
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
      long[] nulls = nullRows[run];
      if (nulls == null) {
        readValues(run, words, offset, count);
      } else {
        flags = readNullableRows(run, nulls, words, flags, offset, count);
      }
    }
    return flags;
  }

  /**
   * Visits the set bits of 64 rows at a time, because a branch on each row's flag would often be
   * mispredicted. Returns {@code flags}, which it allocates for the first null row.
   */
  private boolean @Nullable [] readNullableRows(
      int run, long[] nulls, long[][] words, boolean @Nullable [] flags, int offset, int count) {
    boolean[] result = flags;
    for (int start = offset; start < offset + count; start += Long.SIZE) {
      int length = Math.min(Long.SIZE, offset + count - start);
      long nullBits = readNullBits(run, nulls, length);
      if (nullBits == 0) {
        readValues(run, words, start, length);
        continue;
      }
      long valueBits = ~nullBits & (-1L >>> -length);
      for (int word = 0; word < words.length; word++) {
        readers[word][run].readLongs(denseValues, 0, Long.bitCount(valueBits));
        int index = 0;
        for (long bits = valueBits; bits != 0; bits &= bits - 1) {
          words[word][start + Long.numberOfTrailingZeros(bits)] = denseValues[index++];
        }
      }
      result = result == null ? Heap.allocateBooleans(words[0].length) : result;
      for (long bits = nullBits; bits != 0; bits &= bits - 1) {
        result[start + Long.numberOfTrailingZeros(bits)] = true;
      }
    }
    return result;
  }

  /** Returns the null bits of the run's next {@code count} rows, from 1 to 64. */
  private long readNullBits(int run, long[] nulls, int count) {
    int row = nextRows[run];
    nextRows[run] += count;
    // Two shifts, because one by 64 would shift by 0.
    long bits = nulls[row >>> 6] >>> row | nulls[(row >>> 6) + 1] << 1 << ~row;
    return bits & (-1L >>> -count);
  }

  private void readValues(int run, long[][] words, int offset, int count) {
    for (int word = 0; word < words.length; word++) {
      readers[word][run].readLongs(words[word], offset, count);
    }
  }
}
