package io.lineal.format.parquet.zstd;

import java.util.Arrays;

/** A prefix code for bytes (RFC 8878, section 4.2). */
final class HuffmanCode {
  static final int SYMBOL_COUNT = 256;

  /** The limit of the format. */
  private static final int MAX_CODE_BITS = 11;

  /** A larger first byte of a description is followed by uncompressed weights. */
  private static final int MAX_COMPRESSED_WEIGHT_BYTES = 127;

  /** Of each symbol's code, or 0 if it has none. */
  private final int[] lengths = new int[SYMBOL_COUNT];

  private final int[] codes = new int[SYMBOL_COUNT];

  /** Up to the last symbol with a code, whose own weight the decoder derives. */
  private final int[] weights;

  /** Only ASCII symbols have a positive count, because their weights are not compressed. */
  HuffmanCode(int[] counts) {
    int maxLength = computeLengths(counts, 0, lengths);
    // Raising the rare counts makes the tree shallower.
    for (int minCount = 2; maxLength > MAX_CODE_BITS; minCount *= 2) {
      maxLength = computeLengths(counts, minCount, lengths);
    }
    int lastSymbol = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      lastSymbol = lengths[symbol] > 0 ? symbol : lastSymbol;
    }
    weights = new int[lastSymbol];
    for (int symbol = 0; symbol < lastSymbol; symbol++) {
      weights[symbol] = lengths[symbol] == 0 ? 0 : maxLength + 1 - lengths[symbol];
    }
    assignCodes(maxLength);
  }

  /** Returns the end position. */
  int writeDescription(byte[] target, int position) {
    target[position] = (byte) (MAX_COMPRESSED_WEIGHT_BYTES + weights.length);
    int end = position + 1;
    for (int i = 0; i < weights.length; i += 2) {
      target[end++] = (byte) (weights[i] << 4 | (i + 1 < weights.length ? weights[i + 1] : 0));
    }
    return end;
  }

  /** Returns 0 if the symbol has no code. */
  int getLength(int symbol) {
    return lengths[symbol];
  }

  int getCode(int symbol) {
    return codes[symbol];
  }

  /** The longest codes are the smallest numbers, and equal lengths are in symbol order. */
  private void assignCodes(int maxLength) {
    int[] lengthCounts = new int[maxLength + 1];
    for (int length : lengths) {
      lengthCounts[length]++;
    }
    int[] nextCodes = new int[maxLength + 1];
    for (int length = maxLength; length > 1; length--) {
      nextCodes[length - 1] = (nextCodes[length] + lengthCounts[length]) / 2;
    }
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      codes[symbol] = lengths[symbol] == 0 ? 0 : nextCodes[lengths[symbol]]++;
    }
  }

  /** Builds Huffman's tree from a queue of leaves and one of merged nodes; returns its depth. */
  private static int computeLengths(int[] counts, int minCount, int[] lengths) {
    int[] leaves = new int[SYMBOL_COUNT];
    int leafCount = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      if (counts[symbol] > 0) {
        leaves[leafCount++] = Math.max(counts[symbol], minCount) << Byte.SIZE | symbol;
      }
    }
    if (leafCount == 1) {
      // A code needs two symbols.
      leaves[leafCount++] = leaves[0] ^ 1;
    }
    Arrays.sort(leaves, 0, leafCount);
    int[] sums = new int[2 * leafCount - 1];
    int[] parents = new int[sums.length];
    for (int i = 0; i < leafCount; i++) {
      sums[i] = leaves[i] >>> Byte.SIZE;
    }
    for (int node = leafCount, leaf = 0, merged = leafCount; node < sums.length; node++) {
      for (int i = 0; i < 2; i++) {
        boolean takesLeaf = leaf < leafCount && (merged == node || sums[leaf] <= sums[merged]);
        int child = takesLeaf ? leaf++ : merged++;
        sums[node] += sums[child];
        parents[child] = node;
      }
    }
    int[] depths = new int[sums.length];
    int maxDepth = 0;
    for (int node = sums.length - 2; node >= 0; node--) {
      depths[node] = depths[parents[node]] + 1;
      maxDepth = Math.max(maxDepth, depths[node]);
    }
    for (int i = 0; i < leafCount; i++) {
      lengths[leaves[i] & 0xFF] = depths[i];
    }
    return maxDepth;
  }
}
