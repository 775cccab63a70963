package io.lineal.execution.partial;

import io.lineal.core.column.Page;
import io.lineal.execution.runtime.PageSource;
import org.jspecify.annotations.Nullable;

/** An in-memory structure that reduces the rows of each group to fewer rows. */
public interface Reducer {
  void addPage(Page page);

  /**
   * Adds the rows that need no new group, and returns the others, or null if there are none. No
   * {@link #addPage} call may follow before {@link #clear}.
   */
  @Nullable Page addToExistingGroups(Page page);

  int getGroupCount();

  /** Returns the reduced rows, whose pages stay valid after {@link #clear}. */
  PageSource readRows();

  /** Returns unreduced rows in the form of {@link #readRows}. */
  Page convertPage(Page page);

  long getRetainedBytes();

  void clear(boolean keepBuffers);
}
