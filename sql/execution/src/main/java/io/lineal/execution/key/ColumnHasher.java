package io.lineal.execution.key;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Hashes the values of one column, with the same result in every encoding. Not thread-safe. */
final class ColumnHasher {
  private final ColumnHasher[] childHashers;
  private final boolean cachesStringHashes;
  private long[] hashes = new long[0];
  private @Nullable Column lastColumn;
  private long[] lastHashes = hashes;
  private @Nullable FlatColumn dictionary;
  private long dictionaryUseCount;
  private long @Nullable [] dictionaryHashes;

  ColumnHasher(DataType type) {
    this(type, false);
  }

  /**
   * @param cachesStringHashes whether to leave the hashes of strings in their column
   */
  ColumnHasher(DataType type, boolean cachesStringHashes) {
    this.cachesStringHashes = cachesStringHashes;
    childHashers = new ColumnHasher[type.children().size()];
    for (int i = 0; i < childHashers.length; i++) {
      childHashers[i] = new ColumnHasher(type.children().get(i).type());
    }
  }

  /** Returns one hash per row, in an array that is read-only and valid until the next call. */
  long[] hashValues(Column column) {
    if (!Identity.isSame(column, lastColumn)) {
      lastHashes = computeHashes(column);
      lastColumn = column;
    }
    return lastHashes;
  }

  private long[] computeHashes(Column column) {
    if (hashes.length < column.rowCount()) {
      hashes = Heap.allocateLongs(column.rowCount());
    }
    return switch (column) {
      case FlatColumn flat -> hashFlat(flat);
      case DictionaryColumn encoded -> hashEncoded(encoded);
      case ConstantColumn constant -> {
        long hash = computeHashes(constant.value())[0];
        Arrays.fill(hashes, 0, column.rowCount(), hash);
        yield hashes;
      }
    };
  }

  private long[] hashFlat(FlatColumn column) {
    boolean[] nulls = column.nulls();
    switch (column) {
      case LongColumn longs -> {
        if (nulls == null) {
          return longs.values();
        }
        System.arraycopy(longs.values(), 0, hashes, 0, column.rowCount());
      }
      case BytesColumn strings -> {
        return hashStrings(strings);
      }
      case Int128Column decimals -> hashDecimals(decimals);
      case ArrayColumn arrays -> hashArrays(arrays);
      case StructColumn structs -> hashStructs(structs);
    }
    if (nulls != null) {
      replaceNulls(nulls, hashes, column.rowCount());
    }
    return hashes;
  }

  /** Hashes all entries only once the rows that used the dictionary outnumber its entries. */
  private long[] hashEncoded(DictionaryColumn column) {
    FlatColumn entries = column.dictionary();
    if (entries instanceof BytesColumn strings
        && (strings.getCachedHashes() != null
            || (cachesStringHashes && 2L * column.rowCount() > entries.rowCount()))) {
      gatherHashes(hashStrings(strings), column.ids(), hashes, column.rowCount());
      return hashes;
    }
    if (!Identity.isSame(entries, dictionary)) {
      dictionary = entries;
      dictionaryUseCount = 0;
      dictionaryHashes = null;
    }
    dictionaryUseCount += column.rowCount();
    if (dictionaryHashes == null && dictionaryUseCount > entries.rowCount()) {
      dictionaryHashes = Heap.copyArray(computeHashes(entries), entries.rowCount());
    }
    if (dictionaryHashes != null) {
      gatherHashes(dictionaryHashes, column.ids(), hashes, column.rowCount());
    } else if (entries instanceof BytesColumn strings && strings.hasText()) {
      StringHasher.hashSelectedStrings(strings, column.ids(), hashes, column.rowCount());
    } else {
      return hashFlat(column.flatten());
    }
    return hashes;
  }

  private static void gatherHashes(long[] entryHashes, int[] ids, long[] target, int count) {
    for (int i = 0; i < count; i++) {
      target[i] = entryHashes[ids[i]];
    }
  }

  private static void replaceNulls(boolean[] nulls, long[] target, int count) {
    for (int i = 0; i < count; i++) {
      long nullMask = -(long) (nulls[i] ? 1 : 0);
      target[i] ^= (target[i] ^ Hashes.NULL_HASH) & nullMask;
    }
  }

  private long[] hashStrings(BytesColumn column) {
    long[] result = column.getCachedHashes();
    if (result != null) {
      return result;
    }
    result = cachesStringHashes ? Heap.allocateLongs(column.rowCount()) : hashes;
    StringHasher.hashStrings(column, result);
    boolean[] nulls = column.nulls();
    if (nulls != null) {
      replaceNulls(nulls, result, column.rowCount());
    }
    if (cachesStringHashes) {
      column.cacheHashes(result);
    }
    return result;
  }

  private void hashDecimals(Int128Column column) {
    for (int i = 0; i < column.rowCount(); i++) {
      hashes[i] = Hashes.combine(Hashes.mix(column.high()[i]), column.low()[i]);
    }
  }

  private void hashArrays(ArrayColumn column) {
    long[] elementHashes = childHashers[0].hashValues(column.elements());
    int[] offsets = column.offsets();
    for (int i = 0; i < column.rowCount(); i++) {
      long hash = Hashes.mix(Hashes.ROW_SEED + offsets[i + 1] - offsets[i]);
      for (int j = offsets[i]; j < offsets[i + 1]; j++) {
        hash = Hashes.combine(hash, elementHashes[j]);
      }
      hashes[i] = hash;
    }
  }

  private void hashStructs(StructColumn column) {
    Arrays.fill(hashes, 0, column.rowCount(), Hashes.mix(Hashes.ROW_SEED));
    for (int i = 0; i < childHashers.length; i++) {
      long[] fieldHashes = childHashers[i].hashValues(column.fields().get(i));
      RowHasher.combineHashes(hashes, fieldHashes, column.rowCount());
    }
  }
}
