package io.lineal.core.column;

import io.lineal.core.Heap;
import io.lineal.core.pattern.StringBlock;
import io.lineal.core.pattern.StringPattern;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link BytesColumn} as the fields of one pattern: a UUID takes two words. A value
 * is an outlier if and only if it does not match the pattern, so two matching values are equal if
 * their fields are, and neither equals an outlier. The fields of NULL are zero.
 *
 * @param fields indexed by field, then by row. An outlier's first field is its row in {@code
 *     outliers}
 * @param outlierFlags null if no row is an outlier
 * @param outliers text that may also have values of no row
 */
public record PackedStrings(
    StringPattern pattern,
    long[][] fields,
    boolean @Nullable [] outlierFlags,
    BytesColumn outliers) {
  public static final BytesColumn NO_OUTLIERS = new BytesColumn(0, new byte[0], new int[1], null);

  /** Returns the values of {@code text} in the packed form of {@code pattern}. */
  public static PackedStrings packStrings(StringPattern pattern, BytesColumn text) {
    int rowCount = text.rowCount();
    long[][] fields = allocateFields(pattern, rowCount);
    int[] rows = Heap.allocateInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    boolean[] flags = Heap.allocateBooleans(rowCount);
    BytesColumnBuilder outliers = new BytesColumnBuilder();
    StringBlock block = StringBlock.getThreadBlock();
    int[] mismatches = new int[Math.min(rowCount, StringBlock.CAPACITY)];
    for (int start = 0; start < rowCount; start += StringBlock.CAPACITY) {
      int count = Math.min(rowCount - start, StringBlock.CAPACITY);
      block.loadRows(text.bytes(), text.offsets(), rows, start, count, pattern.getReadableBytes());
      int mismatchCount = pattern.parseStrings(block, fields, start, mismatches);
      for (int i = 0; i < mismatchCount; i++) {
        flags[start + mismatches[i]] = true;
      }
    }
    block.releaseBytes();
    for (int row = 0; row < rowCount; row++) {
      flags[row] &= !text.isNull(row);
      if (flags[row] || text.isNull(row)) {
        for (long[] field : fields) {
          field[row] = 0;
        }
      }
      if (flags[row]) {
        fields[0][row] = outliers.getRowCount();
        outliers.appendRow(text, row);
      }
    }
    return outliers.getRowCount() == 0
        ? new PackedStrings(pattern, fields, null, NO_OUTLIERS)
        : new PackedStrings(pattern, fields, flags, outliers.build());
  }

  public static long[][] allocateFields(StringPattern pattern, int rowCount) {
    long[][] fields = new long[pattern.getFieldCount()][];
    for (int field = 0; field < fields.length; field++) {
      fields[field] = Heap.allocateLongs(rowCount);
    }
    return fields;
  }

  public boolean isOutlier(int row) {
    return outlierFlags != null && outlierFlags[row];
  }

  /** Returns the row in {@link #outliers} of a row that {@link #isOutlier is one}. */
  public int getOutlierRow(int row) {
    return (int) fields[0][row];
  }

  /** Compares two rows with one pattern, but for their null flags. */
  public boolean isEqual(int row, PackedStrings other, int otherRow) {
    if (isOutlier(row) || other.isOutlier(otherRow)) {
      return isOutlier(row)
          && other.isOutlier(otherRow)
          && ValueOrder.compareStrings(
                  outliers, getOutlierRow(row), other.outliers, other.getOutlierRow(otherRow))
              == 0;
    }
    for (int field = 0; field < fields.length; field++) {
      if (fields[field][row] != other.fields[field][otherRow]) {
        return false;
      }
    }
    return true;
  }

  /** Returns an upper bound of the length of any value. */
  int getMaxLength() {
    return Math.max(pattern.getMaxLength(), outliers.getMaxLength());
  }

  /** Returns an upper bound of the total length of the rows {@code start .. end)}. */
  long estimateLength(int start, int end) {
    long length = (long) (end - start) * pattern.getMaxLength();
    for (int row = start; outlierFlags != null && row < end; row++) {
      length += outlierFlags[row] ? outliers.getLength(getOutlierRow(row)) : 0;
    }
    return length;
  }

  long getRetainedBytes() {
    return 8L * fields.length * fields[0].length
        + NullFlags.getRetainedBytes(outlierFlags)
        + outliers.getRetainedBytes();
  }

  /** The result has only its own outliers, so that it keeps no long value of another row alive. */
  PackedStrings gatherRows(int[] rows, int offset, int count) {
    long[][] result = new long[fields.length][];
    for (int field = 0; field < fields.length; field++) {
      result[field] = LongColumn.gatherValues(fields[field], rows, offset, count);
    }
    boolean[] flags = NullFlags.gatherFlags(outlierFlags, rows, offset, count);
    if (flags == null) {
      return new PackedStrings(pattern, result, null, NO_OUTLIERS);
    }
    BytesColumnBuilder selected = new BytesColumnBuilder();
    for (int row = 0; row < count; row++) {
      if (flags[row]) {
        selected.appendRow(outliers, (int) result[0][row]);
        result[0][row] = selected.getRowCount() - 1L;
      }
    }
    return new PackedStrings(pattern, result, flags, selected.build());
  }

  /** Returns the first {@code rowCount} values as text. */
  BytesColumn formatStrings(int rowCount, boolean @Nullable [] nulls) {
    int[] offsets = computeOffsets(rowCount, nulls);
    // The rows without fields are formatted into the padding, to keep the loops free of branches.
    int paddingOffset = offsets[rowCount];
    byte[] bytes = Heap.allocateBytes(Math.addExact(paddingOffset, pattern.getReadableBytes()));
    StringBlock block = StringBlock.getThreadBlock();
    for (int start = 0; start < rowCount; start += StringBlock.CAPACITY) {
      int count = Math.min(rowCount - start, StringBlock.CAPACITY);
      block.setTarget(bytes, offsets, start, offsets, start + 1, count);
      block.redirectRows(nulls, start, paddingOffset);
      block.redirectRows(outlierFlags, start, paddingOffset);
      pattern.formatStrings(fields, start, block);
    }
    block.releaseBytes();
    for (int row = 0; outlierFlags != null && row < rowCount; row++) {
      if (outlierFlags[row]) {
        int start = outliers.offsets()[getOutlierRow(row)];
        System.arraycopy(
            outliers.bytes(), start, bytes, offsets[row], offsets[row + 1] - offsets[row]);
      }
    }
    return new BytesColumn(rowCount, bytes, offsets, nulls);
  }

  private int[] computeOffsets(int rowCount, boolean @Nullable [] nulls) {
    int[] offsets = Heap.allocateInts(rowCount + 1);
    pattern.computeLengths(fields, 0, rowCount, offsets, 0);
    for (int row = 0; outlierFlags != null && row < rowCount; row++) {
      if (outlierFlags[row]) {
        offsets[row] = outliers.getLength(getOutlierRow(row));
      }
    }
    long offset = 0;
    for (int row = 0; row < rowCount; row++) {
      int length = nulls != null && nulls[row] ? 0 : offsets[row];
      offsets[row] = (int) offset;
      offset += length;
    }
    offsets[rowCount] = BytesGather.checkByteCount(offset, rowCount);
    return offsets;
  }
}
