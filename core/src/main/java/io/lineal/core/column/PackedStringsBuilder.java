package io.lineal.core.column;

import io.lineal.core.Heap;
import io.lineal.core.pattern.StringPattern;
import org.jspecify.annotations.Nullable;

/** The arrays of a growing {@link PackedStrings}, whose owner tracks the row count and capacity. */
public final class PackedStringsBuilder {
  private final StringPattern pattern;
  private final BytesColumnBuilder outliers = new BytesColumnBuilder();
  private long[][] fields;
  private boolean @Nullable [] outlierFlags;

  public PackedStringsBuilder(StringPattern pattern, int capacity) {
    this.pattern = pattern;
    fields = PackedStrings.allocateFields(pattern, capacity);
  }

  /** Returns the fields, which the caller may write directly. */
  public long[][] getFields() {
    return fields;
  }

  /** Sets a row to a value that does not match the pattern. Its other fields must be zero. */
  public void writeOutlier(int row, byte[] source, int offset, int length) {
    if (outlierFlags == null) {
      outlierFlags = Heap.allocateBooleans(fields[0].length);
    }
    outlierFlags[row] = true;
    fields[0][row] = outliers.getRowCount();
    outliers.appendBytes(source, offset, length);
  }

  /** Copies the rows {@code start .. start + count)} of strings that have the same pattern. */
  public void writeRange(int targetRow, PackedStrings source, int start, int count) {
    for (int field = 0; field < fields.length; field++) {
      System.arraycopy(source.fields()[field], start, fields[field], targetRow, count);
    }
    for (int i = 0; source.outlierFlags() != null && i < count; i++) {
      copyOutlier(targetRow + i, source, start + i);
    }
  }

  public PackedStrings build() {
    return new PackedStrings(
        pattern,
        fields,
        outlierFlags,
        outlierFlags == null ? PackedStrings.NO_OUTLIERS : outliers.build());
  }

  StringPattern getPattern() {
    return pattern;
  }

  void writeRows(int targetRow, PackedStrings source, int[] rows, int offset, int count) {
    for (int field = 0; field < fields.length; field++) {
      LongColumn.gatherValues(
          source.fields()[field], rows, offset, count, fields[field], targetRow);
    }
    for (int i = 0; source.outlierFlags() != null && i < count; i++) {
      copyOutlier(targetRow + i, source, rows[offset + i]);
    }
  }

  void writeNull(int row) {
    for (long[] field : fields) {
      field[row] = 0;
    }
  }

  void resizeArrays(int capacity) {
    long[][] resized = new long[fields.length][];
    for (int field = 0; field < fields.length; field++) {
      resized[field] = Heap.copyArray(fields[field], capacity);
    }
    fields = resized;
    outlierFlags = outlierFlags == null ? null : Heap.copyArray(outlierFlags, capacity);
  }

  void clearOutliers() {
    outlierFlags = null;
    outliers.clear();
  }

  private void copyOutlier(int targetRow, PackedStrings source, int row) {
    if (source.isOutlier(row)) {
      BytesColumn text = source.outliers();
      int index = source.getOutlierRow(row);
      writeOutlier(targetRow, text.bytes(), text.offsets()[index], text.getLength(index));
    }
  }
}
