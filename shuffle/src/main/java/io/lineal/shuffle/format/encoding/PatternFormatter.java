package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;

/** Writes the strings of an output page that match their run's pattern. Not thread-safe. */
final class PatternFormatter {
  private final StringBlock block = new StringBlock();
  private int[] lengths = new int[0];

  /** Continues {@code offsets} from {@code offsets[start]} for the rows {@code start .. end)}. */
  void computeOffsets(
      StringPattern pattern, long[][] fields, long[] codes, int start, int end, int[] offsets) {
    if (lengths.length < end) {
      lengths = Heap.allocateInts(codes.length);
    }
    pattern.computeLengths(fields, start, end, lengths);
    sumLengths(lengths, codes, start, end, offsets);
  }

  /**
   * Leaves the bytes of the other rows unchanged.
   *
   * @param target is zero where the strings go, and ends with the pattern's readable bytes
   */
  void writeStrings(
      StringPattern pattern,
      long[][] fields,
      long[] codes,
      int start,
      int end,
      byte[] target,
      int[] offsets) {
    block.bytes = target;
    for (int first = start; first < end; first += StringBlock.CAPACITY) {
      block.count = Math.min(end - first, StringBlock.CAPACITY);
      System.arraycopy(offsets, first, block.positions, 0, block.count);
      System.arraycopy(offsets, first + 1, block.ends, 0, block.count);
      redirectMismatches(codes, first, target.length - pattern.getReadableBytes());
      pattern.formatStrings(fields, first, block);
    }
  }

  /** The fields of a row that does not match are arbitrary, so its text goes to the padding. */
  private void redirectMismatches(long[] codes, int first, int paddingOffset) {
    for (int i = 0; i < block.count; i++) {
      if (codes[first + i] != StringEncoding.MATCH_CODE) {
        block.positions[i] = paddingOffset;
      }
    }
  }

  private static void sumLengths(int[] lengths, long[] codes, int start, int end, int[] offsets) {
    long offset = offsets[start];
    for (int row = start; row < end; row++) {
      long code = codes[row];
      offset += code == StringEncoding.MATCH_CODE ? lengths[row] : StringEncoding.getLength(code);
      offsets[row + 1] = (int) offset;
    }
    offsets[end] = Math.toIntExact(offset);
  }
}
