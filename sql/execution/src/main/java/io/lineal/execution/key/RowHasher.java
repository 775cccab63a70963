package io.lineal.execution.key;

import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Hashes rows, a column at a time. Rows that are equal as keys have one hash. Not thread-safe. */
public final class RowHasher {
  private final FloatNormalizer normalizer;
  private final ColumnHasher[] columnHashers;
  private long[] hashes = new long[0];
  private int[] tableHashes = new int[0];

  public RowHasher(List<DataType> types) {
    this(types, types.stream().map(ColumnHasher::new).toArray(ColumnHasher[]::new));
  }

  /** Returns a hasher that leaves the hashes of strings in their column, for later operators. */
  public static RowHasher createCaching(List<DataType> types) {
    return new RowHasher(
        types, types.stream().map(t -> new ColumnHasher(t, true)).toArray(ColumnHasher[]::new));
  }

  RowHasher(List<DataType> types, ColumnHasher[] columnHashers) {
    this.columnHashers = columnHashers;
    normalizer = FloatNormalizer.createForKeys(types);
  }

  /** Returns one hash per row, in an array that is valid until the next call. */
  public long[] hashRows(Page page) {
    int rowCount = page.rowCount();
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
    }
    Arrays.fill(hashes, 0, rowCount, Hashes.ROW_SEED);
    Page normalized = normalizer.normalizePage(page);
    for (int i = 0; i < columnHashers.length; i++) {
      combineHashes(hashes, columnHashers[i].hashValues(normalized.getColumn(i)), rowCount);
    }
    return hashes;
  }

  /** Like {@link #hashRows}, for hash tables. */
  int[] computeTableHashes(Page page) {
    long[] rowHashes = hashRows(page);
    if (tableHashes.length < page.rowCount()) {
      tableHashes = new int[page.rowCount()];
    }
    narrowHashes(rowHashes, tableHashes, page.rowCount());
    return tableHashes;
  }

  private static void narrowHashes(long[] rowHashes, int[] target, int count) {
    for (int i = 0; i < count; i++) {
      target[i] = Hashes.getTableHash(rowHashes[i]);
    }
  }

  static void combineHashes(long[] rowHashes, long[] valueHashes, int count) {
    for (int i = 0; i < count; i++) {
      rowHashes[i] = Hashes.combine(rowHashes[i], valueHashes[i]);
    }
  }
}
