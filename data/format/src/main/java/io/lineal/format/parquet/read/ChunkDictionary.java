package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.format.parquet.encoding.HybridDecoder;
import io.lineal.format.parquet.encoding.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The dictionary of a column chunk. Strings stay encoded; numbers are looked up. */
final class ChunkDictionary {
  private final FlatColumn values;

  /** The values and a null entry. Once a chunk needs it, all later pages share it. */
  private @Nullable FlatColumn nullableValues;

  ChunkDictionary(FlatColumn values) {
    this.values = values;
  }

  long getRetainedBytes() {
    return values.getRetainedBytes();
  }

  long getAverageValueBytes() {
    return values.getRetainedBytes() / Math.max(values.rowCount(), 1);
  }

  /** Reads {@code valueCount} ids for {@code rowCount} rows, of which the others are null. */
  Column readColumn(
      HybridDecoder decoder, int valueCount, boolean @Nullable [] nulls, int rowCount) {
    int[] ids = new int[rowCount];
    decoder.readValues(ids, 0, valueCount);
    checkIds(ids, valueCount);
    if (!(values instanceof BytesColumn)) {
      FlatColumn result = values.gatherRows(ids, 0, valueCount);
      return nulls == null ? result : NullExpansion.insertNulls(result, nulls, rowCount);
    }
    if (nulls != null) {
      NullExpansion.spreadIds(ids, valueCount, nulls, rowCount, values.rowCount());
      if (nullableValues == null) {
        boolean[] entryNulls = new boolean[values.rowCount() + 1];
        entryNulls[values.rowCount()] = true;
        nullableValues = NullExpansion.insertNulls(values, entryNulls, entryNulls.length);
      }
    }
    return new DictionaryColumn(rowCount, ids, nullableValues == null ? values : nullableValues);
  }

  private void checkIds(int[] ids, int count) {
    int maximumId = values.rowCount() - 1;
    int signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= ids[i] | (maximumId - ids[i]);
    }
    if (signs < 0) {
      throw new MalformedDataException(
          "an id is outside the dictionary of " + values.rowCount() + " entries");
    }
  }
}
