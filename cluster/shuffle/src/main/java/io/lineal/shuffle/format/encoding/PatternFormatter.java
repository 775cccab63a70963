package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.pattern.StringBlock;
import io.lineal.core.pattern.StringPattern;

/**
 * Writes the strings of an output page that match their run's pattern. Only they have fields, so
 * they are numbered apart from the rows. Not thread-safe.
 */
final class PatternFormatter {
  /** The rows {@code start .. end)}, of which {@code firstMatch .. endMatch)} match. */
  record Range(int start, int end, int firstMatch, int endMatch) {}

  private final StringBlock block = new StringBlock();
  private int[] matchLengths = new int[0];
  private int[] matchOffsets = new int[0];

  /** Continues {@code offsets} from {@code offsets[range.start()]}. */
  void computeOffsets(
      StringPattern pattern, long[][] fields, long[] codes, Range range, int[] offsets) {
    if (matchLengths.length < codes.length) {
      matchLengths = Heap.allocateInts(codes.length);
      matchOffsets = Heap.allocateInts(codes.length);
    }
    int first = range.firstMatch();
    pattern.computeLengths(fields, first, range.endMatch() - first, matchLengths, first);
    sumLengths(codes, range.start(), range.end(), range.firstMatch(), offsets);
  }

  /**
   * Writes the matching rows at their computed offsets, and changes no other byte.
   *
   * @param target is zero where the strings go, and is padded by the pattern's readable bytes
   */
  void writeStrings(StringPattern pattern, long[][] fields, Range range, byte[] target) {
    addInts(matchOffsets, matchLengths, range.firstMatch(), range.endMatch());
    int[] matchEnds = matchLengths;
    for (int first = range.firstMatch(); first < range.endMatch(); first += StringBlock.CAPACITY) {
      int count = Math.min(range.endMatch() - first, StringBlock.CAPACITY);
      block.setTarget(target, matchOffsets, first, matchEnds, first, count);
      pattern.formatStrings(fields, first, block);
    }
  }

  private void sumLengths(long[] codes, int start, int end, int firstMatch, int[] offsets) {
    long offset = offsets[start];
    int match = firstMatch;
    for (int row = start; row < end; row++) {
      if (codes[row] == StringEncoding.MATCH_CODE) {
        matchOffsets[match] = (int) offset;
        offset += matchLengths[match++];
      } else {
        offset += StringEncoding.getLength(codes[row]);
      }
      offsets[row + 1] = (int) offset;
    }
    offsets[end] = Math.toIntExact(offset);
  }

  private static void addInts(int[] source, int[] target, int start, int end) {
    for (int i = start; i < end; i++) {
      target[i] += source[i];
    }
  }
}
