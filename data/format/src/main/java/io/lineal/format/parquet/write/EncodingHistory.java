package io.lineal.format.parquet.write;

import io.lineal.core.type.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The encodings and compression efforts that samples have chosen for the columns of one schema.
 * Writers that follow each other can share it, because sampling would dominate a small file. Not
 * thread-safe.
 */
public final class EncodingHistory {
  private final Map<List<String>, ColumnHistory> histories = new HashMap<>();

  ColumnHistory getColumnHistory(LeafColumn column) {
    return histories.computeIfAbsent(
        column.path(), _ -> new ColumnHistory(column.type().getLayout() == Layout.BYTES));
  }
}
