package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteReader;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.column.PackedStringsBuilder;
import io.lineal.core.pattern.StringPattern;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of packed strings, with the pattern that most runs have. The few rows of other runs
 * are read as text and packed, so that all pages of an input have one form.
 */
final class PackedStringReader {
  /** With more fields, copying the packed form saves little over copying the text. */
  private static final int MAX_FIELD_COUNT = 4;

  private static final int MIN_ROWS_PER_OTHER_ROW = 2;

  private final StringPattern pattern;
  private final StringCursor[] cursors;
  private final boolean[] hasPattern;
  private final RowSelection otherRows;

  private PackedStringReader(StringPattern pattern, StringCursor[] cursors) {
    this.pattern = pattern;
    this.cursors = cursors;
    hasPattern = new boolean[cursors.length];
    for (int run = 0; run < cursors.length; run++) {
      hasPattern[run] = pattern.equals(cursors[run].header.pattern());
    }
    otherRows = new RowSelection(cursors.length);
  }

  /** Returns null unless half of the runs share a short pattern. */
  static @Nullable PackedStringReader createReader(StringCursor[] cursors) {
    Map<StringPattern, Integer> runCounts = new HashMap<>();
    for (StringCursor cursor : cursors) {
      StringPattern pattern = cursor.header.pattern();
      if (pattern != null
          && pattern.getFieldCount() <= MAX_FIELD_COUNT
          && 2 * runCounts.merge(pattern, 1, Integer::sum) >= cursors.length) {
        return new PackedStringReader(pattern, cursors);
      }
    }
    return null;
  }

  /**
   * Returns null, and reads nothing, if too many rows are in runs without the pattern.
   *
   * @param codes scratch space for one value per row, which {@code readText} may also overwrite
   */
  @Nullable BytesColumn readRows(
      RowSelection selection, long[] codes, Function<RowSelection, BytesColumn> readText) {
    int rowCount = selection.getTotalRowCount();
    selectOtherRows(selection);
    if (otherRows.getTotalRowCount() > rowCount / MIN_ROWS_PER_OTHER_ROW) {
      return null;
    }
    BytesColumn otherText = otherRows.getSize() == 0 ? null : readText.apply(otherRows);
    PackedStringsBuilder builder = new PackedStringsBuilder(pattern, rowCount);
    int matchCount = readMatches(selection, codes, builder.getFields());
    if (matchCount == rowCount) {
      return new BytesColumn(rowCount, builder.build(), null);
    }
    for (long[] field : builder.getFields()) {
      moveMatchesToRows(field, matchCount, codes, rowCount);
    }
    if (otherText != null) {
      writeOtherRows(selection, otherText, codes, builder);
    }
    if (hasOutliers(codes, rowCount)) {
      readOutliers(selection, codes, builder);
    }
    return new BytesColumn(rowCount, builder.build(), findNulls(codes, rowCount));
  }

  private void selectOtherRows(RowSelection selection) {
    otherRows.clearRows();
    for (int i = 0; i < selection.getSize(); i++) {
      if (!hasPattern[selection.getRun(i)]) {
        otherRows.addRows(selection.getRun(i), selection.getRowCount(i));
      }
    }
  }

  /** The rows of other runs get the code of NULL. Returns the number of rows with fields. */
  private int readMatches(RowSelection selection, long[] codes, long[][] fields) {
    int matchCount = 0;
    for (int i = 0, row = 0; i < selection.getSize(); row += selection.getRowCount(i++)) {
      int run = selection.getRun(i);
      int count = selection.getRowCount(i);
      if (hasPattern[run]) {
        matchCount += cursors[run].readRows(count, codes, row, fields, matchCount);
      } else {
        Arrays.fill(codes, row, row + count, StringEncoding.NULL_CODE);
      }
    }
    return matchCount;
  }

  /** Spreads the first {@code matchCount} values over the matching rows, and zeroes the others. */
  private static void moveMatchesToRows(long[] field, int matchCount, long[] codes, int rowCount) {
    int match = matchCount;
    for (int row = rowCount - 1; row >= 0; row--) {
      int isMatch = StringEncoding.isMatch(codes[row]);
      match -= isMatch;
      field[row] = field[match] & -isMatch;
    }
  }

  /** Also gives those that are not NULL the code of a match, since no bytes remain to be read. */
  private void writeOtherRows(
      RowSelection selection, BytesColumn text, long[] codes, PackedStringsBuilder builder) {
    PackedStrings packed = PackedStrings.packStrings(pattern, text);
    int textRow = 0;
    for (int i = 0, row = 0; i < selection.getSize(); row += selection.getRowCount(i++)) {
      if (!hasPattern[selection.getRun(i)]) {
        builder.writeRange(row, packed, textRow, selection.getRowCount(i));
        for (int j = 0; j < selection.getRowCount(i); j++) {
          codes[row + j] =
              text.isNull(textRow++) ? StringEncoding.NULL_CODE : StringEncoding.MATCH_CODE;
        }
      }
    }
  }

  private static boolean hasOutliers(long[] codes, int rowCount) {
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      bits |= codes[row];
    }
    return bits >= StringEncoding.EMPTY_CODE;
  }

  private void readOutliers(RowSelection selection, long[] codes, PackedStringsBuilder builder) {
    int row = 0;
    for (int i = 0; i < selection.getSize(); i++) {
      ByteReader input = cursors[selection.getRun(i)].getByteReader();
      for (int end = row + selection.getRowCount(i); row < end; row++) {
        if (codes[row] >= StringEncoding.EMPTY_CODE) {
          int length = StringEncoding.getLength(codes[row]);
          builder.writeOutlier(row, input.getBytes(), input.skipBytes(length), length);
        }
      }
    }
  }

  private static boolean @Nullable [] findNulls(long[] codes, int rowCount) {
    boolean[] nulls = Heap.allocateBooleans(rowCount);
    boolean hasNull = false;
    for (int row = 0; row < rowCount; row++) {
      boolean isNull = codes[row] == StringEncoding.NULL_CODE;
      nulls[row] = isNull;
      hasNull |= isNull;
    }
    return hasNull ? nulls : null;
  }
}
