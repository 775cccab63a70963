package io.lineal.functions.value;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.type.DataType;

/**
 * A hash set of (group, value) pairs, which numbers them in insertion order. Values are equal as in
 * {@link ValueOrder}, so null is a value too.
 */
public final class ValueSet {
  private final DataType type;
  private final ColumnBuilder builder;
  private FlatColumn values;
  private int[] groups = new int[8];
  private int[] hashes = new int[8];

  /** Linear probing; a bucket holds an entry number plus one, or zero. */
  private int[] buckets = new int[16];

  public ValueSet(DataType type) {
    this.type = type;
    builder = ColumnBuilder.create(type);
    values = builder.build();
  }

  public int getEntryCount() {
    return values.rowCount();
  }

  /** Returns the values by entry number. */
  public FlatColumn getValues() {
    return values;
  }

  public long getRetainedBytes() {
    return values.getRetainedBytes() + 4L * (groups.length + hashes.length + buckets.length);
  }

  public boolean containsValue(int group, Column column, int row) {
    return buckets[findBucket(hashEntry(group, column, row), group, column, row)] != 0;
  }

  /** Returns the pair's entry number, which is the previous entry count if the pair is new. */
  public int addValue(int group, Column column, int row) {
    int hash = hashEntry(group, column, row);
    int bucket = findBucket(hash, group, column, row);
    if (buckets[bucket] != 0) {
      return buckets[bucket] - 1;
    }
    int entry = getEntryCount();
    if (type.isFloatingPoint() && JavaValues.getValue(type, column, row) instanceof Double value) {
      // Stores 0.0 for -0.0, so that the representative does not depend on the insertion order.
      JavaValues.appendValue(type, builder, value + 0.0);
    } else {
      builder.appendRow(column, row);
    }
    values = builder.build();
    groups[entry] = group;
    hashes[entry] = hash;
    buckets[bucket] = entry + 1;
    if (entry + 1 == groups.length) {
      growTable();
    }
    return entry;
  }

  private int hashEntry(int group, Column column, int row) {
    return (int) XxHash64.INSTANCE.hashValue(type, column, row, group * 0x9e3779b97f4a7c15L);
  }

  private int findBucket(int hash, int group, Column column, int row) {
    int mask = buckets.length - 1;
    int bucket = hash & mask;
    for (int entry = buckets[bucket] - 1; entry >= 0; entry = buckets[bucket] - 1) {
      if (hashes[entry] == hash
          && groups[entry] == group
          && ValueOrder.compareValues(type, values, entry, column, row) == 0) {
        break;
      }
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private void growTable() {
    groups = Heap.copyArray(groups, 2 * groups.length);
    hashes = Heap.copyArray(hashes, groups.length);
    buckets = Heap.allocateInts(2 * groups.length);
    int mask = buckets.length - 1;
    for (int entry = 0; entry < getEntryCount(); entry++) {
      int bucket = hashes[entry] & mask;
      while (buckets[bucket] != 0) {
        bucket = (bucket + 1) & mask;
      }
      buckets[bucket] = entry + 1;
    }
  }
}
