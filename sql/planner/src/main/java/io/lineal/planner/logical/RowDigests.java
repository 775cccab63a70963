package io.lineal.planner.logical;

import io.lineal.core.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Sizes the hashes that replace wide grouping keys. The hash keys are drawn for each job after its
 * input is pinned, so no input can provoke a collision. See journal/keyed-digest.md.
 */
public final class RowDigests {
  /** A keyed_hash call gives two hashes. The first has 59 bits of its bound, and both have 110. */
  private static final int BITS_PER_HASH = 55;

  /** An operator merges any two groups with a probability of at most 2^-40. */
  private static final int SAFETY_BITS = 40;

  private static final int MIN_HASH_COUNT = 2;

  private RowDigests() {}

  /** Applies the union bound over all pairs of {@code rowCount} rows. */
  public static int countHashes(double rowCount) {
    double pairBits = Math.log(rowCount * rowCount / 2) / Math.log(2);
    return Math.max(MIN_HASH_COUNT, (int) Math.ceil((pairBits + SAFETY_BITS) / BITS_PER_HASH));
  }

  /** Returns {@code hashCount} new BIGINT columns with independent hashes of {@code keys}. */
  public static List<Assignment> assignHashes(
      List<ColumnReference> keys, int hashCount, ColumnRegistry registry) {
    List<Assignment> hashes = new ArrayList<>();
    while (hashes.size() < hashCount) {
      Expressions.createDigest(keys).stream()
          .limit(hashCount - hashes.size())
          .forEach(hash -> hashes.add(new Assignment(registry.createColumn("", hash), hash)));
    }
    return hashes;
  }
}
