package io.lineal.format.output;

import io.lineal.core.column.Page;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.TableLayout;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The option maxRecordsPerFile of an export. */
public record FileRowLimit(long maxRowCount) {
  public FileRowLimit(TableLayout layout) {
    this(ExportFormat.getMaxFileRowCount(layout.newProperties()));
  }

  /** Passes the page in parts that fit the open file, which {@code writer} ends once it is full. */
  public void splitPage(Page page, LongSupplier openRowCount, Consumer<Page> writer) {
    for (int start = 0; start < page.rowCount(); ) {
      int count = (int) Math.min(page.rowCount() - start, maxRowCount - openRowCount.getAsLong());
      writer.accept(count == page.rowCount() ? page : page.copyRange(start, count));
      start += count;
    }
  }
}
