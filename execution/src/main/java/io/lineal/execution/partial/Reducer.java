package io.lineal.execution.partial;

import io.lineal.core.column.Page;
import io.lineal.execution.runtime.PageSource;

/** An in-memory structure that reduces the rows of each group to fewer rows. */
public interface Reducer {
  void addPage(Page page);

  int getGroupCount();

  /** Returns the reduced rows, whose pages stay valid after {@link #clear}. */
  PageSource readRows();

  /** Returns unreduced rows in the form of {@link #readRows}. The reducer must be empty. */
  Page convertPage(Page page);

  long getRetainedBytes();

  void clear(boolean keepBuffers);
}
