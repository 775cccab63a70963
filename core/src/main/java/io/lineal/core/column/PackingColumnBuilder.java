package io.lineal.core.column;

import io.lineal.core.Heap;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link BytesColumn} that stays packed while all appended values are packed with one
 * pattern, and is text from the first other value. Each column from {@link #build} formats itself
 * separately, so an owner that builds after every append must not read their text.
 */
final class PackingColumnBuilder extends ColumnBuilder {
  private BytesColumnBuilder text = new BytesColumnBuilder();
  private @Nullable PackedStringsBuilder packed;

  private boolean hasOnlyNulls = true;
  private final boolean keepsHashes;
  private long[] hashes = new long[0];

  /** The length of the prefix of rows whose sources had cached hashes. */
  private int hashCount;

  PackingColumnBuilder(boolean keepsHashes) {
    this.keepsHashes = keepsHashes;
  }

  @Override
  public BytesColumn build() {
    if (packed != null) {
      BytesColumn column = new BytesColumn(rowCount, packed.build(), nulls);
      if (hashCount == rowCount && keepsHashes) {
        column.cacheHashes(hashes);
      }
      return column;
    }
    return text.build();
  }

  @Override
  public void clear() {
    super.clear();
    hasOnlyNulls = true;
    hashCount = 0;
    text.clear();
    if (packed != null) {
      packed.clearOutliers();
    }
  }

  @Override
  void resizeValues(int newCapacity) {
    if (packed != null) {
      packed.resizeArrays(newCapacity);
    }
  }

  @Override
  void writeEmptyValue() {
    writeNull(rowCount);
  }

  @Override
  void writeRange(FlatColumn source, int start, int count) {
    if (tryWriteNulls(source, count)) {
      return;
    }
    PackedStrings values = ((BytesColumn) source).getPacked();
    PackedStringsBuilder target = chooseForm(values);
    if (target != null && values != null) {
      target.writeRange(rowCount, values, start, count);
      long[] sourceHashes = reserveHashes(source, count);
      if (sourceHashes != null) {
        System.arraycopy(sourceHashes, start, hashes, rowCount, count);
      }
    } else {
      text.appendRange(source, start, count);
    }
  }

  @Override
  void writeRows(FlatColumn source, int[] rows, int offset, int count) {
    if (tryWriteNulls(source, count)) {
      return;
    }
    PackedStrings values = ((BytesColumn) source).getPacked();
    PackedStringsBuilder target = chooseForm(values);
    if (target != null && values != null) {
      target.writeRows(rowCount, values, rows, offset, count);
      long[] sourceHashes = reserveHashes(source, count);
      if (sourceHashes != null) {
        LongColumn.gatherValues(sourceHashes, rows, offset, count, hashes, rowCount);
      }
    } else {
      text.appendRows(source, rows, offset, count);
    }
  }

  /** Returns the hashes that the caller must copy for {@code count} new rows, or null. */
  private long @Nullable [] reserveHashes(FlatColumn source, int count) {
    long[] sourceHashes = ((BytesColumn) source).getCachedHashes();
    if (!keepsHashes || sourceHashes == null || hashCount != rowCount) {
      return null;
    }
    if (hashes.length < capacity) {
      hashes = Heap.copyArray(hashes, capacity);
    }
    hashCount += count;
    return sourceHashes;
  }

  /** A constant NULL has no form, so it must not decide that of the column. */
  private boolean tryWriteNulls(FlatColumn source, int count) {
    if (source.rowCount() != 1 || !source.isNull(0)) {
      return false;
    }
    for (int i = 0; i < count; i++) {
      writeNull(rowCount + i);
    }
    return true;
  }

  private void writeNull(int row) {
    if (packed != null) {
      packed.writeNull(row);
    } else {
      text.appendNull();
    }
  }

  /** Returns the builder that takes {@code values}, or null once the earlier rows are text. */
  private @Nullable PackedStringsBuilder chooseForm(@Nullable PackedStrings values) {
    boolean isFirstValue = hasOnlyNulls;
    hasOnlyNulls = false;
    if (values != null && packed != null && packed.getPattern().equals(values.pattern())) {
      return packed;
    }
    if (values != null && (isFirstValue || rowCount == 0)) {
      packed = new PackedStringsBuilder(values.pattern(), capacity);
      text = new BytesColumnBuilder();
      return packed;
    }
    if (packed != null) {
      BytesColumn earlierRows = build();
      packed = null;
      text.appendRange(earlierRows, 0, rowCount);
    }
    text.reserveRows(capacity - rowCount);
    return null;
  }
}
