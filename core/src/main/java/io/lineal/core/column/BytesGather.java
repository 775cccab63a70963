package io.lineal.core.column;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The two steps that copy selected rows of a {@link BytesColumn}. */
final class BytesGather {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SHORT_VALUE_BYTES = 2 * Long.BYTES;

  /** Above this mean length, too many values are long for the test of each length to be cheap. */
  private static final int MAX_SHORT_MEAN_BYTES = 10;

  private BytesGather() {}

  /** Continues {@code target} from {@code target[start]} with the end offsets of the rows. */
  static void computeOffsets(
      BytesColumn source, int[] rows, int offset, int count, int[] target, int start) {
    int[] offsets = source.offsets();
    long end = target[start];
    for (int i = 0; i < count; i++) {
      int row = rows[offset + i];
      end += offsets[row + 1] - offsets[row];
      target[start + i + 1] = (int) end;
    }
    checkByteCount(end, start + count);
  }

  static int checkByteCount(long byteCount, int rowCount) {
    if (byteCount > Integer.MAX_VALUE) {
      throw new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "%d strings take %d bytes, and a column holds at most 2 GiB"
              .formatted(rowCount, byteCount));
    }
    return (int) byteCount;
  }

  /** Copies the rows to their {@code targetOffsets}, and may overwrite the bytes after them. */
  static void copyValues(
      BytesColumn source,
      int[] rows,
      int offset,
      int count,
      byte[] target,
      int[] targetOffsets,
      int start) {
    byte[] bytes = source.bytes();
    int[] offsets = source.offsets();
    boolean areShort =
        targetOffsets[start + count] - targetOffsets[start] <= (long) MAX_SHORT_MEAN_BYTES * count;
    int maxShortLength = areShort ? SHORT_VALUE_BYTES : -1;
    for (int i = 0; i < count; i++) {
      int from = offsets[rows[offset + i]];
      int to = targetOffsets[start + i];
      int length = targetOffsets[start + i + 1] - to;
      if (length <= maxShortLength
          && from <= bytes.length - SHORT_VALUE_BYTES
          && to <= target.length - SHORT_VALUE_BYTES) {
        WORDS.set(target, to, (long) WORDS.get(bytes, from));
        WORDS.set(target, to + Long.BYTES, (long) WORDS.get(bytes, from + Long.BYTES));
      } else {
        System.arraycopy(bytes, from, target, to, length);
      }
    }
  }
}
