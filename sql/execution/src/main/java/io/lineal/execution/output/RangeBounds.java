package io.lineal.execution.output;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.key.RowHasher;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.sort.ExternalSorter;
import io.lineal.execution.sort.SortKeys;
import io.lineal.execution.sort.SortPrefixes;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sorted keys that separate range partitions. They depend only on the multiset of sampled keys,
 * so every worker derives the same ones.
 *
 * @param keys row {@code i} is the smallest key of partition {@code i + 1}; none for an empty
 *     sample
 * @param prefixes for each key, the first sort prefix of each row
 */
public record RangeBounds(Page keys, long[][] prefixes, long hash) {
  private static final int MAX_COLUMN_BYTES = 16 << 20;
  private static final int MIN_TRUNCATED_LENGTH = 256;

  public static RangeBounds computeBounds(
      BatchResources resources, Partitioning.KeyRange partitioning) {
    List<DataType> sampleTypes = partitioning.sample().outputTypes();
    List<DataType> types = sampleTypes.subList(0, partitioning.keys().size());
    List<SortKey> sortKeys = SortKeys.renumberColumns(partitioning.keys());
    ExternalSorter sorter = new ExternalSorter(resources, sampleTypes, sortKeys);
    PageSource sample = resources.readBroadcast(partitioning.sample());
    long totalWeight = 0;
    for (Page page = sample.nextPage(); page != null; page = sample.nextPage()) {
      sorter.addPage(page);
      totalWeight += Arrays.stream(getWeights(page, types.size())).sum();
    }
    Page keys = selectQuantiles(types, sorter.finish(), totalWeight, partitioning.partitionCount());
    long[][] prefixes = new long[sortKeys.size()][keys.rowCount()];
    int[] sequence = Selections.selectAll(keys.rowCount());
    for (int i = 0; i < prefixes.length; i++) {
      SortPrefixes.encodeFirstPrefixes(
          sortKeys.get(i), types.get(i), keys.getColumn(i).flatten(), sequence, prefixes[i]);
    }
    long hash = Arrays.stream(new RowHasher(types).hashRows(keys)).reduce(0, Hashes::combine);
    return new RangeBounds(keys, prefixes, hash);
  }

  private static Page selectQuantiles(
      List<DataType> types, PageSource sorted, long totalWeight, int partitionCount) {
    PageBuilder quantiles = new PageBuilder(types);
    int maxLength = Math.max(MAX_COLUMN_BYTES / partitionCount, MIN_TRUNCATED_LENGTH);
    List<Integer> keyColumns = IntStream.range(0, types.size()).boxed().toList();
    long weight = 0;
    for (Page page = sorted.nextPage(); page != null; page = sorted.nextPage()) {
      long[] weights = getWeights(page, types.size());
      Page keys = page.selectColumns(keyColumns);
      for (int row = 0; row < weights.length; row++) {
        weight += weights[row];
        while (quantiles.getRowCount() < partitionCount - 1
            && (quantiles.getRowCount() + 1) * totalWeight / partitionCount < weight) {
          quantiles.appendPage(truncateStrings(keys.copyRange(row, 1), maxLength));
        }
      }
    }
    return quantiles.build();
  }

  private static long[] getWeights(Page sample, int keyCount) {
    if (sample.columns().length > keyCount) {
      LongColumn weights = (LongColumn) sample.getColumn(keyCount).flatten();
      return Arrays.copyOf(weights.values(), sample.rowCount());
    }
    long[] weights = new long[sample.rowCount()];
    Arrays.fill(weights, 1);
    return weights;
  }

  /** Only the balance can suffer: a binary search among any bounds keeps the order of the keys. */
  private static Page truncateStrings(Page row, int maxLength) {
    Column[] columns = row.columns().clone();
    for (int i = 0; i < columns.length; i++) {
      if (columns[i].flatten() instanceof BytesColumn value && value.getLength(0) > maxLength) {
        int start = value.offsets()[0];
        columns[i] = new BytesColumn(1, value.bytes(), new int[] {start, start + maxLength}, null);
      }
    }
    return new Page(1, columns);
  }
}
