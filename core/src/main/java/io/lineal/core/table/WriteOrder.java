package io.lineal.core.table;

import java.util.List;

/**
 * How a write arranges its rows.
 *
 * @param clustersPartitions whether rows may be shuffled so that few tasks write each partition
 * @param sortFields the order of the rows within a partition
 * @param isZOrder whether the bits of the sort fields are interleaved
 */
public record WriteOrder(boolean clustersPartitions, List<SortField> sortFields, boolean isZOrder) {

  public record SortField(PartitionField key, boolean descending, boolean nullsFirst) {}

  public static final WriteOrder DEFAULT = new WriteOrder(true, List.of(), false);
}
