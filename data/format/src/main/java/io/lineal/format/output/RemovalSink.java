package io.lineal.format.output;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.PageSink;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Separates the output of a rewrite. A row with a value in the key column names a file to remove;
 * the other rows go to the writer, without that column.
 */
public final class RemovalSink implements PageSink {
  private final PageSink writer;
  private final int keyColumn;
  private final LongConsumer removals;

  public RemovalSink(PageSink writer, int keyColumn, LongConsumer removals) {
    this.removals = removals;
    this.writer = writer;
    this.keyColumn = keyColumn;
  }

  @Override
  public void addPage(Page page, int @Nullable [] partitions) {
    Column keys = page.getColumn(keyColumn);
    LongColumn keyValues = (LongColumn) Column.getBase(keys);
    int[] dataRows = new int[page.rowCount()];
    int dataRowCount = 0;
    for (int row = 0; row < page.rowCount(); row++) {
      if (keys.isNull(row)) {
        dataRows[dataRowCount++] = row;
      } else {
        removals.accept(keyValues.values()[Column.getBaseRow(keys, row)]);
      }
    }
    if (dataRowCount > 0) {
      Page data =
          page.selectColumns(
              IntStream.range(0, page.columns().length)
                  .filter(column -> column != keyColumn)
                  .boxed()
                  .toList());
      writer.addPage(
          dataRowCount == page.rowCount() ? data : data.gatherRows(dataRows, 0, dataRowCount),
          null);
    }
  }

  @Override
  public boolean retainsPages() {
    return writer.retainsPages();
  }
}
