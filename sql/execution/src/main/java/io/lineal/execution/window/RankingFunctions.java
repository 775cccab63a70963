package io.lineal.execution.window;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.plan.WindowCall;

/** The window functions that depend only on row positions. */
final class RankingFunctions {
  private RankingFunctions() {}

  static Column computeRowNumbers(WindowPage page) {
    long[] values = new long[page.getRowCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = page.firstRow() + i + 1L - page.partitions().starts()[i];
    }
    return new LongColumn(values.length, values, null);
  }

  static Column computeRanks(WindowPage page) {
    long[] values = new long[page.getRowCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = page.peers().starts()[i] + 1L - page.partitions().starts()[i];
    }
    return new LongColumn(values.length, values, null);
  }

  static WindowCallEvaluator createDenseRank() {
    return new WindowCallEvaluator() {
      private long rank;

      @Override
      public Column evaluate(WindowPage page) {
        long[] values = new long[page.getRowCount()];
        for (int i = 0; i < values.length; i++) {
          int row = page.firstRow() + i;
          rank = row == page.partitions().starts()[i] ? 0 : rank;
          rank += row == page.peers().starts()[i] ? 1 : 0;
          values[i] = rank;
        }
        return new LongColumn(values.length, values, null);
      }
    };
  }

  static Column computePercentRanks(WindowPage page) {
    long[] values = new long[page.getRowCount()];
    for (int i = 0; i < values.length; i++) {
      int start = page.partitions().starts()[i];
      double otherRowCount = Math.max(1, page.partitions().ends()[i] - start - 1);
      values[i] = Double.doubleToRawLongBits((page.peers().starts()[i] - start) / otherRowCount);
    }
    return new LongColumn(values.length, values, null);
  }

  static Column computeCumulativeDistribution(WindowPage page) {
    long[] values = new long[page.getRowCount()];
    for (int i = 0; i < values.length; i++) {
      int start = page.partitions().starts()[i];
      double rowCount = page.partitions().ends()[i] - start;
      values[i] = Double.doubleToRawLongBits((page.peers().ends()[i] - start) / rowCount);
    }
    return new LongColumn(values.length, values, null);
  }

  /** If the rows do not divide evenly, the first buckets get one more. */
  static Column computeBuckets(WindowPage page, WindowCall call) {
    long[] bucketCounts = page.getPositiveArgument(call, 0);
    long[] values = new long[page.getRowCount()];
    for (int i = 0; i < values.length; i++) {
      int start = page.partitions().starts()[i];
      int position = page.firstRow() + i - start;
      int rowCount = page.partitions().ends()[i] - start;
      long smallSize = rowCount / bucketCounts[i];
      long largeCount = rowCount % bucketCounts[i];
      values[i] =
          1
              + (position < largeCount * (smallSize + 1)
                  ? position / (smallSize + 1)
                  : (position - largeCount) / smallSize);
    }
    return new LongColumn(values.length, values, null);
  }
}
