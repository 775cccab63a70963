package io.lineal.execution.output;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import java.util.OptionalInt;

/**
 * Finds a number that divides the rows of one prefix into similar ones, such as the campaign of a
 * host's URLs. Ordered by it, its own values form runs, and the strings share their later parts.
 */
final class SubgroupColumn {
  /** By this share, rows must equal the first of their group more often than an unrelated row. */
  private static final double MIN_EXCESS_SHARE = 0.2;

  /** A column that is constant in nearly all groups would not divide them. */
  private static final double MAX_EQUAL_SHARE = 0.9;

  private SubgroupColumn() {}

  /** {@code groups} has the first row of each row's group. */
  static OptionalInt findColumn(Page page, int[] groups) {
    OptionalInt bestColumn = OptionalInt.empty();
    double bestShare = MIN_EXCESS_SHARE;
    for (int i = 0; i < page.columns().length; i++) {
      if (Column.getBase(page.getColumn(i)) instanceof LongColumn) {
        double share = measureExcessShare(page.getColumn(i), groups);
        if (share > bestShare) {
          bestShare = share;
          bestColumn = OptionalInt.of(i);
        }
      }
    }
    return bestColumn;
  }

  private static double measureExcessShare(Column column, int[] groups) {
    // Later rows add little, and each batch pays for the sample.
    int rowCount = Math.min(groups.length, Page.TARGET_ROW_COUNT);
    long[] values = ((LongColumn) Column.getBase(column)).values();
    int laterCount = 0;
    int equalCount = 0;
    int unrelatedEqualCount = 0;
    for (int row = 1; row < rowCount; row++) {
      if (groups[row] != row) {
        long value = values[Column.getBaseRow(column, row)];
        laterCount++;
        equalCount += value == values[Column.getBaseRow(column, groups[row])] ? 1 : 0;
        unrelatedEqualCount += value == values[Column.getBaseRow(column, row - 1)] ? 1 : 0;
      }
    }
    return equalCount >= MAX_EQUAL_SHARE * laterCount
        ? 0
        : (double) (equalCount - unrelatedEqualCount) / laterCount;
  }
}
