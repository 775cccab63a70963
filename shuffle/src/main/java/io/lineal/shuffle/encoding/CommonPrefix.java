package io.lineal.shuffle.encoding;

import io.lineal.core.column.BytesColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the prefix that most strings of a sample share, as URLs, paths and formatted keys do. */
final class CommonPrefix {
  private static final int MIN_LENGTH = 4;
  private static final int MAX_LENGTH = 4 * Symbol.MAX_LENGTH;
  private static final int MAX_ROW_COUNT = 200;
  private static final int MAX_EXCEPTION_PERCENT = 10;

  private CommonPrefix() {}

  /** Returns the prefix as consecutive symbols, or none if it is too short to matter. */
  static List<Symbol> findSymbols(BytesColumn sample) {
    int[] offsets = sample.offsets();
    int rowCount = Math.min(sample.rowCount(), MAX_ROW_COUNT);
    int start = offsets[rowCount / 2];
    int end = Math.min(offsets[rowCount / 2 + 1], start + MAX_LENGTH);
    int[] sharedLengths = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int mismatch =
          Arrays.mismatch(
              sample.bytes(), start, end, sample.bytes(), offsets[row], offsets[row + 1]);
      sharedLengths[row] = mismatch < 0 ? end - start : mismatch;
    }
    Arrays.sort(sharedLengths);
    int length = sharedLengths[rowCount * MAX_EXCEPTION_PERCENT / 100];
    List<Symbol> symbols = new ArrayList<>();
    for (int offset = 0; length - offset >= MIN_LENGTH; offset += Symbol.MAX_LENGTH) {
      symbols.add(
          Symbol.readSymbol(
              sample.bytes(), start + offset, Math.min(length - offset, Symbol.MAX_LENGTH)));
    }
    return symbols;
  }
}
