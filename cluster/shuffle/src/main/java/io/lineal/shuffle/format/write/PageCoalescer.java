package io.lineal.shuffle.format.write;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins small pages, such as those of a stage with tens of thousands of tasks. A run's buffer
 * spends more on each bucket of each column of such a page than it takes to copy the rows.
 */
final class PageCoalescer {
  /** With less memory, the 512 KiB that this class may hold would matter. */
  static final long MIN_WRITER_BYTES = 8 << 20;

  private static final int MAX_SMALL_ROW_COUNT = 192;
  private static final int MAX_ROW_BYTES = 512;
  private static final int MAX_ROW_COUNT = 1024;

  private final List<DataType> types;
  private final BiConsumer<Page, int[]> consumer;
  private @Nullable PageBuilder builder;
  private int[] partitions = new int[0];

  /**
   * @param consumer gets each page with its partitions, and must not retain either
   */
  PageCoalescer(List<DataType> types, BiConsumer<Page, int[]> consumer) {
    this.types = types;
    this.consumer = consumer;
  }

  /** Preserves the order of the rows. */
  void addPage(Page page, int[] pagePartitions) {
    boolean isSmall = isSmall(page);
    if (!isSmall || getRowCount() + page.rowCount() > MAX_ROW_COUNT) {
      flushRows();
    }
    if (!isSmall) {
      consumer.accept(page, pagePartitions);
      return;
    }
    if (builder == null) {
      builder = PageBuilder.createPacking(types);
      partitions = new int[MAX_ROW_COUNT];
    }
    System.arraycopy(pagePartitions, 0, partitions, builder.getRowCount(), page.rowCount());
    builder.appendPage(page);
  }

  void flushRows() {
    if (builder != null && builder.getRowCount() > 0) {
      consumer.accept(builder.build(), partitions);
      builder.clear();
    }
  }

  private int getRowCount() {
    return builder == null ? 0 : builder.getRowCount();
  }

  private static boolean isSmall(Page page) {
    if (page.rowCount() > MAX_SMALL_ROW_COUNT) {
      return false;
    }
    long rowBytes = 0;
    for (Column column : page.columns()) {
      FlatColumn values = Column.getBase(column);
      if (values instanceof BytesColumn strings) {
        rowBytes += Integer.BYTES + (long) strings.getMaxLength();
      } else {
        rowBytes += ColumnViews.isFixedWidth(values) ? Long.BYTES : MAX_ROW_BYTES + 1;
      }
    }
    return rowBytes <= MAX_ROW_BYTES;
  }
}
