package io.lineal.execution.key;

import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Hashes every bit of a row's values, in any encoding. Unlike a {@link RowHasher}, it distinguishes
 * values that are equal as keys, such as 0.0 and -0.0. Not thread-safe.
 */
public final class FingerprintHasher {
  /**
   * Change it whenever the hash covers more. A fingerprint that an earlier release logged then
   * causes a rollback, instead of matching rows that differ in what that release ignored.
   */
  private static final long SEED = 0x452821E638D01377L;

  private final List<DataType> types;
  private final ColumnHasher[] columnHashers;
  private final int hashedColumnCount;
  private final long seed;
  private long[] hashes = new long[0];

  public FingerprintHasher(List<DataType> types) {
    this(types, types.size(), SEED);
  }

  private FingerprintHasher(List<DataType> types, int hashedColumnCount, long seed) {
    this.types = types;
    this.hashedColumnCount = hashedColumnCount;
    this.seed = seed;
    columnHashers = types.stream().map(ColumnHasher::new).toArray(ColumnHasher[]::new);
  }

  /**
   * Returns a hasher for output that is never recomputed. It reads no value, and its seed is
   * random, so that a comparison by mistake causes a rollback instead of accepting other rows.
   */
  public static FingerprintHasher createUnrepeatable(List<DataType> types) {
    return new FingerprintHasher(types, 0, ThreadLocalRandom.current().nextLong());
  }

  /**
   * Returns a key hasher of some columns. A column that key normalization leaves unchanged, such as
   * any string, is hashed only once for both.
   */
  public RowHasher createKeyHasher(List<Integer> columns) {
    return new RowHasher(
        columns.stream().map(types::get).toList(),
        columns.stream().map(i -> columnHashers[i]).toArray(ColumnHasher[]::new));
  }

  /** Returns one hash per row, in an array that is valid until the next call. */
  public long[] hashRows(Page page) {
    int rowCount = page.rowCount();
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
    }
    Arrays.fill(hashes, 0, rowCount, seed);
    for (int i = 0; i < hashedColumnCount; i++) {
      RowHasher.combineHashes(hashes, columnHashers[i].hashValues(page.getColumn(i)), rowCount);
    }
    return hashes;
  }
}
