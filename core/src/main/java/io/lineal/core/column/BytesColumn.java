package io.lineal.core.column;

import io.lineal.core.Heap;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Row {@code i} is {@code bytes[offsets[i] .. offsets[i + 1])}; {@code offsets[0]} may exceed 0.
 *
 * <p>A column may instead start in {@link PackedStrings packed} form. The first access to its bytes
 * or offsets then formats all rows, so only code that can use the packed form needs to know of it.
 */
public final class BytesColumn implements FlatColumn {
  private final int rowCount;
  private final byte @Nullable [] bytes;
  private final int @Nullable [] offsets;
  private final boolean @Nullable [] nulls;
  private final @Nullable PackedStrings packed;

  // Threads may race on these caches: all compute equal values, and text is in final fields.
  private @Nullable BytesColumn formatted;
  private int maxLength;
  private volatile long @Nullable [] hashes;

  public BytesColumn(int rowCount, byte[] bytes, int[] offsets, boolean @Nullable [] nulls) {
    this.rowCount = rowCount;
    this.bytes = bytes;
    this.offsets = offsets;
    this.nulls = nulls;
    packed = null;
  }

  public BytesColumn(int rowCount, PackedStrings packed, boolean @Nullable [] nulls) {
    this.rowCount = rowCount;
    this.packed = packed;
    this.nulls = nulls;
    bytes = null;
    offsets = null;
  }

  @Override
  public int rowCount() {
    return rowCount;
  }

  public byte[] bytes() {
    return bytes != null ? bytes : getText().bytes();
  }

  public int[] offsets() {
    return offsets != null ? offsets : getText().offsets();
  }

  @Override
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  public @Nullable PackedStrings getPacked() {
    return packed;
  }

  /** Returns whether {@link #bytes} and {@link #offsets} return without formatting. */
  public boolean hasText() {
    return packed == null || formatted != null;
  }

  /** Returns the hash of each row if {@link #cacheHashes} was called, for later operators. */
  public long @Nullable [] getCachedHashes() {
    return hashes;
  }

  public void cacheHashes(long[] rowHashes) {
    hashes = rowHashes;
  }

  public int getLength(int row) {
    int[] rowOffsets = offsets();
    return rowOffsets[row + 1] - rowOffsets[row];
  }

  /** Returns the length of the longest value, or an upper bound if the column is packed. */
  public int getMaxLength() {
    int length = maxLength;
    if (length == 0) {
      length = packed != null ? packed.getMaxLength() : findMaxLength(offsets(), rowCount);
      maxLength = length;
    }
    return length;
  }

  /** Returns the length of the rows {@code start .. end)}, or an upper bound if they are packed. */
  public long estimateLength(int start, int end) {
    return packed != null ? packed.estimateLength(start, end) : offsets()[end] - offsets()[start];
  }

  public String getString(int row) {
    return Heap.convertValue(
        getLength(row),
        () -> new String(bytes(), offsets()[row], getLength(row), StandardCharsets.UTF_8));
  }

  @Override
  public BytesColumn gatherRows(int[] rows, int offset, int count) {
    boolean[] resultNulls = NullFlags.gatherFlags(nulls, rows, offset, count);
    BytesColumn result =
        packed != null
            ? new BytesColumn(count, packed.gatherRows(rows, offset, count), resultNulls)
            : gatherText(rows, offset, count, resultNulls);
    long[] rowHashes = hashes;
    if (rowHashes != null) {
      result.hashes = LongColumn.gatherValues(rowHashes, rows, offset, count);
    }
    return result;
  }

  private BytesColumn gatherText(
      int[] rows, int offset, int count, boolean @Nullable [] resultNulls) {
    int[] resultOffsets = Heap.allocateInts(count + 1);
    BytesGather.computeOffsets(this, rows, offset, count, resultOffsets, 0);
    byte[] result = Heap.allocateBytes(resultOffsets[count]);
    BytesGather.copyValues(this, rows, offset, count, result, resultOffsets, 0);
    return new BytesColumn(count, result, resultOffsets, resultNulls);
  }

  /** A packed column counts at least its text, since any reader may format it later. */
  @Override
  public long getRetainedBytes() {
    long otherBytes = NullFlags.getRetainedBytes(nulls) + (hashes == null ? 0 : 8L * rowCount);
    if (packed == null) {
      return otherBytes + bytes().length + 4L * offsets().length;
    }
    long textBytes =
        (packed.pattern().getMaxLength() + 4L) * rowCount + packed.outliers().getRetainedBytes();
    return otherBytes
        + (hasText()
            ? packed.getRetainedBytes() + textBytes
            : Math.max(packed.getRetainedBytes(), textBytes));
  }

  private BytesColumn getText() {
    BytesColumn text = formatted;
    return text != null ? text : formatText();
  }

  /** All slots may read a broadcast table at once, and its text is reserved only once. */
  private synchronized BytesColumn formatText() {
    if (formatted == null) {
      formatted = Objects.requireNonNull(packed).formatStrings(rowCount, nulls);
    }
    return formatted;
  }

  private static int findMaxLength(int[] offsets, int rowCount) {
    int length = 0;
    for (int row = 0; row < rowCount; row++) {
      length = Math.max(length, offsets[row + 1] - offsets[row]);
    }
    return length;
  }
}
