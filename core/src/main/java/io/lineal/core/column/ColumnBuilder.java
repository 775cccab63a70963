package io.lineal.core.column;

import io.lineal.core.Heap;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends values of one type and builds a flat column. Not thread-safe. */
public abstract sealed class ColumnBuilder
    permits LongColumnBuilder,
        Int128ColumnBuilder,
        BytesColumnBuilder,
        PackingColumnBuilder,
        ArrayColumnBuilder,
        StructColumnBuilder {
  int rowCount;
  int capacity;
  boolean @Nullable [] nulls;

  public static ColumnBuilder create(DataType type) {
    return switch (type.getLayout()) {
      case LONG -> new LongColumnBuilder();
      case INT128 -> new Int128ColumnBuilder();
      case BYTES -> new BytesColumnBuilder();
      case ARRAY -> new ArrayColumnBuilder(create(type.getElementType()));
      case STRUCT ->
          new StructColumnBuilder(
              type.children().stream().map(field -> create(field.type())).toList());
    };
  }

  /** Like {@link #create}, but strings stay packed; see {@link PackingColumnBuilder}. */
  static ColumnBuilder createPacking(DataType type, boolean keepsHashes) {
    return type.getLayout() == Layout.BYTES ? new PackingColumnBuilder(keepsHashes) : create(type);
  }

  public final int getRowCount() {
    return rowCount;
  }

  public final void appendNull() {
    reserveRows(1);
    getNulls()[rowCount] = true;
    writeEmptyValue();
    rowCount++;
  }

  public final void appendRow(Column source, int row) {
    switch (source) {
      case FlatColumn flat -> appendFlatRange(flat, row, 1);
      case DictionaryColumn encoded -> appendFlatRange(encoded.dictionary(), encoded.ids()[row], 1);
      case ConstantColumn constant -> appendFlatRange(constant.value(), 0, 1);
    }
  }

  /** Appends the rows {@code start .. start + count)} of {@code source}. */
  public final void appendRange(Column source, int start, int count) {
    switch (source) {
      case FlatColumn flat -> appendFlatRange(flat, start, count);
      case DictionaryColumn encoded ->
          appendRows(encoded.dictionary(), encoded.ids(), start, count);
      case ConstantColumn constant ->
          appendRows(constant.value(), Heap.allocateInts(count), 0, count);
    }
  }

  /** Appends the rows {@code rows[offset .. offset + count)} of {@code source}. */
  public final void appendRows(Column source, int[] rows, int offset, int count) {
    if (!(source instanceof FlatColumn flat)) {
      appendRange(source.gatherRows(rows, offset, count), 0, count);
      return;
    }
    reserveRows(count);
    boolean[] sourceNulls = flat.nulls();
    if (sourceNulls != null) {
      boolean[] target = getNulls();
      for (int i = 0; i < count; i++) {
        target[rowCount + i] = sourceNulls[rows[offset + i]];
      }
    }
    writeRows(flat, rows, offset, count);
    rowCount += count;
  }

  /** Returns the rows so far without copying them; later appends do not change the result. */
  public abstract FlatColumn build();

  /**
   * Removes all rows and keeps the arrays. Later appends overwrite the columns that {@link #build}
   * returned, so call it only if none of them is still referenced.
   */
  public void clear() {
    if (nulls != null) {
      Arrays.fill(nulls, 0, rowCount, false);
    }
    rowCount = 0;
  }

  /** Makes room for {@code count} more rows. */
  public final void reserveRows(int count) {
    int required = Math.addExact(rowCount, count);
    if (required > capacity) {
      capacity = growCapacity(capacity, required);
      resizeValues(capacity);
      if (nulls != null) {
        nulls = Heap.copyArray(nulls, capacity);
      }
    }
  }

  public final long getRetainedBytes() {
    return build().getRetainedBytes();
  }

  static int growCapacity(int current, int required) {
    return (int) Math.max(required, Math.min(2L * current + 8, Integer.MAX_VALUE - 16));
  }

  abstract void resizeValues(int newCapacity);

  /** The write methods store values from index {@code rowCount}, which the caller then advances. */
  abstract void writeEmptyValue();

  abstract void writeRange(FlatColumn source, int start, int count);

  void writeRows(FlatColumn source, int[] rows, int offset, int count) {
    writeRange(source.gatherRows(rows, offset, count), 0, count);
  }

  private void appendFlatRange(FlatColumn source, int start, int count) {
    reserveRows(count);
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls != null) {
      System.arraycopy(sourceNulls, start, getNulls(), rowCount, count);
    }
    writeRange(source, start, count);
    rowCount += count;
  }

  private boolean[] getNulls() {
    if (nulls == null) {
      nulls = Heap.allocateBooleans(capacity);
    }
    return nulls;
  }
}
