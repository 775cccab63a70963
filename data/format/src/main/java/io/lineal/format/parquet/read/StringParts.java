package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins the strings that one read took from two data pages, without copying them. */
final class StringParts {
  private StringParts() {}

  /**
   * Returns null unless both parts have the chunk's dictionary, or are in one {@link ValueBuffer},
   * one after the other. A part has neither form if all its rows are NULL.
   */
  static @Nullable Column joinParts(Column first, Column second) {
    int firstCount = first.rowCount();
    int rowCount = firstCount + second.rowCount();
    if (first instanceof DictionaryColumn head && second instanceof DictionaryColumn tail) {
      int[] ids = Arrays.copyOf(head.ids(), rowCount);
      System.arraycopy(tail.ids(), 0, ids, firstCount, tail.rowCount());
      // The later dictionary differs at most by an added null entry.
      return new DictionaryColumn(rowCount, ids, tail.dictionary());
    }
    // A part in an array of its own starts at 0.
    if (!(first instanceof BytesColumn head && second instanceof BytesColumn tail)
        || head.offsets()[firstCount] != tail.offsets()[0]) {
      return null;
    }
    int[] offsets = Arrays.copyOf(head.offsets(), rowCount + 1);
    System.arraycopy(tail.offsets(), 0, offsets, firstCount, tail.rowCount() + 1);
    boolean[] nulls = head.mayHaveNulls() || tail.mayHaveNulls() ? new boolean[rowCount] : null;
    copyNulls(head, nulls, 0);
    copyNulls(tail, nulls, firstCount);
    // The buffer may have grown for the second part.
    return new BytesColumn(rowCount, tail.bytes(), offsets, nulls);
  }

  private static void copyNulls(BytesColumn part, boolean @Nullable [] target, int start) {
    boolean[] nulls = part.nulls();
    if (nulls != null && target != null) {
      System.arraycopy(nulls, 0, target, start, part.rowCount());
    }
  }
}
