package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.PageFile;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a row group that were decoded one leaf after the other into a temporary file, because one
 * Parquet page and dictionary of every leaf do not fit in memory together.
 */
final class SpilledRows {
  private final class Cursor {
    private final DataType type;
    private int nextPartIndex;
    private @Nullable Column part;
    private int offset;

    Cursor(DataType type) {
      this.type = type;
      nextPartIndex = file.getPageCount();
    }

    Column readColumn(int rowCount) {
      ColumnBuilder builder = ColumnBuilder.create(type);
      builder.reserveRows(rowCount);
      while (builder.getRowCount() < rowCount) {
        if (part == null || offset == part.rowCount()) {
          part = file.readPage(nextPartIndex++).getColumn(0);
          offset = 0;
        }
        int count = Math.min(rowCount - builder.getRowCount(), part.rowCount() - offset);
        builder.appendRange(part, offset, count);
        offset += count;
      }
      return builder.build();
    }
  }

  private final PageFile file;
  private final List<Cursor> cursors = new ArrayList<>();
  private long byteCount;

  SpilledRows(PageFile file) {
    this.file = file;
  }

  /** Starts the next column, to which {@link #appendPart} then adds. */
  void startColumn(DataType type) {
    cursors.add(new Cursor(type));
  }

  void appendPart(Column part) {
    FlatColumn values = part.flatten();
    // A transient column's array can be much longer than its values.
    byteCount +=
        values instanceof BytesColumn strings
            ? strings.offsets()[strings.rowCount()] + (long) Integer.BYTES * strings.rowCount()
            : values.getRetainedBytes();
    file.appendPage(new Page(values.rowCount(), new Column[] {values}));
  }

  /** Returns the decoded size of all rows. */
  long getByteCount() {
    return byteCount;
  }

  Page readPage(int rowCount) {
    return new Page(
        rowCount,
        cursors.stream().map(cursor -> cursor.readColumn(rowCount)).toArray(Column[]::new));
  }

  void deleteFile() {
    file.delete();
  }
}
