package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;

/**
 * The digest of a deduplication whose result a later read verifies. The keys that are shuffled
 * anyway are compared directly, so the digest only has to tell apart the rows that agree in those,
 * and a collision only refutes the speculation. See journal/distinct-speculation.md.
 */
final class ShortDigest {
  /** A collision restarts one job in 2^16, if the estimated number of pairs is right. */
  private static final int SAFETY_BITS = 16;

  /** The collision bound of each word of a keyed_hash call. */
  private static final int BITS_PER_WORD = 55;

  private ShortDigest() {}

  /**
   * @param comparedKeys the keys that are compared directly, except for partition keys, of which
   *     one value can have most rows
   */
  static int countBits(List<ColumnReference> comparedKeys, Estimate input, double scannedRowCount) {
    double valueCount = 1;
    for (ColumnReference key : comparedKeys) {
      valueCount *= Math.max(1, input.getColumn(key).domainSize());
    }
    // The square root allows for skew and for estimates that are too high.
    double rowCount = Math.max(2, scannedRowCount);
    double pairCount = rowCount * rowCount / 2 / Math.min(rowCount, Math.sqrt(valueCount));
    return (int) Math.ceil(Math.log(pairCount) / Math.log(2)) + SAFETY_BITS;
  }

  /**
   * Returns values for {@code words} that have {@code bitCount} bits of a digest of {@code keys}.
   */
  static List<Assignment> shortenWords(
      List<ColumnReference> words,
      List<ColumnReference> keys,
      List<ColumnReference> shuffledKeys,
      int bitCount) {
    // Numbers cost little to hash, and let the digest alone show that most rows have no duplicate.
    List<ColumnReference> arguments =
        Lists.filter(
            keys, key -> !shuffledKeys.contains(key) || key.type().getLayout() != Layout.BYTES);
    List<Expression> hashes = Expressions.createDigest(arguments);
    List<Assignment> values = new ArrayList<>();
    for (int word = 0; word < words.size(); word++) {
      int wordBitCount = Math.min(bitCount - word * BITS_PER_WORD, BITS_PER_WORD);
      values.add(
          new Assignment(
              words.get(word),
              wordBitCount <= 0 || word >= hashes.size()
                  ? Expressions.createBigint(0)
                  : Expressions.createCall(
                      "shiftrightunsigned",
                      DataType.BIGINT,
                      hashes.get(word),
                      Expressions.createInt(Long.SIZE - wordBitCount))));
    }
    return values;
  }
}
