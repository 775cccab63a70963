package io.lineal.core.column;

import io.lineal.core.Heap;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.function.Function;

/** Appends rows and builds a page of flat columns. Not thread-safe. */
public final class PageBuilder {
  private final List<DataType> types;
  private final ColumnBuilder[] builders;
  private int rowCount;

  public PageBuilder(List<DataType> types) {
    this(types, ColumnBuilder::create);
  }

  private PageBuilder(List<DataType> types, Function<DataType, ColumnBuilder> createBuilder) {
    Heap.checkColumns(types.size());
    this.types = types;
    builders = new ColumnBuilder[types.size()];
    for (int i = 0; i < builders.length; i++) {
      builders[i] = createBuilder.apply(types.get(i));
    }
  }

  /**
   * Returns a builder in which packed strings stay packed. Each page from {@link #build} formats
   * them separately, so an owner that builds after every append must not read their text.
   */
  public static PageBuilder createPacking(List<DataType> types) {
    return new PageBuilder(types, type -> ColumnBuilder.createPacking(type, false));
  }

  /**
   * Like {@link #createPacking}, for rows that are hashed later. A packed column keeps its {@link
   * BytesColumn#getCachedHashes cached hashes} if all its sources have them.
   */
  public static PageBuilder createKeepingHashes(List<DataType> types) {
    return new PageBuilder(types, type -> ColumnBuilder.createPacking(type, true));
  }

  public List<DataType> getTypes() {
    return types;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Makes room for {@code count} more rows. */
  public void reserveRows(int count) {
    for (int i = 0; i < builders.length; i++) {
      Heap.checkColumn(i);
      builders[i].reserveRows(count);
    }
  }

  /** Makes room for {@code factor} times the present rows, and for their top-level strings. */
  public void reserveMultiple(double factor) {
    reserveRows((int) ((factor - 1) * rowCount));
    for (ColumnBuilder builder : builders) {
      if (builder instanceof BytesColumnBuilder strings) {
        strings.reserveBytes((int) ((factor - 1) * strings.build().offsets()[rowCount]));
      }
    }
  }

  public void appendPage(Page page) {
    appendRange(page, 0, page.rowCount());
  }

  /** Appends the rows {@code start .. start + count)} of {@code page}. */
  public void appendRange(Page page, int start, int count) {
    for (int i = 0; i < builders.length; i++) {
      Heap.checkColumn(i);
      builders[i].appendRange(page.getColumn(i), start, count);
    }
    rowCount = Math.addExact(rowCount, count);
  }

  /** Appends the rows {@code rows[offset .. offset + count)} of {@code page}. */
  public void appendRows(Page page, int[] rows, int offset, int count) {
    for (int i = 0; i < builders.length; i++) {
      Heap.checkColumn(i);
      builders[i].appendRows(page.getColumn(i), rows, offset, count);
    }
    rowCount = Math.addExact(rowCount, count);
  }

  /**
   * Appends the rows {@code offsets[i] .. offsets[i + 1])} of {@code page} to {@code targets[i]}.
   * It finishes one column before the next, so that the source of a view stays in the CPU cache.
   */
  public static void appendRanges(Page page, int[] offsets, PageBuilder[] targets) {
    for (int column = 0; column < page.columns().length; column++) {
      Heap.checkColumn(column);
      for (int i = 0; i < targets.length; i++) {
        targets[i].builders[column].appendRange(
            page.getColumn(column), offsets[i], offsets[i + 1] - offsets[i]);
      }
    }
    for (int i = 0; i < targets.length; i++) {
      targets[i].rowCount = Math.addExact(targets[i].rowCount, offsets[i + 1] - offsets[i]);
    }
  }

  public void appendNullRow() {
    for (ColumnBuilder builder : builders) {
      builder.appendNull();
    }
    rowCount++;
  }

  /** Returns the rows so far without copying them; later appends do not change the result. */
  public Page build() {
    Column[] columns = new Column[builders.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = builders[i].build();
    }
    return new Page(rowCount, columns);
  }

  /** Removes all rows, on the terms of {@link ColumnBuilder#clear}. */
  public void clear() {
    for (ColumnBuilder builder : builders) {
      builder.clear();
    }
    rowCount = 0;
  }

  public long getRetainedBytes() {
    return build().getRetainedBytes();
  }
}
