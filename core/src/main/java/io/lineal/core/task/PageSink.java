package io.lineal.core.task;

import io.lineal.core.column.Page;
import org.jspecify.annotations.Nullable;

/** Receives the output of a batch from one thread, tasks in rising order. */
public interface PageSink {
  /**
   * Takes a page, which the sink may retain if {@link #retainsPages} says so.
   *
   * @param partitions the partition of each row, valid only during the call; null unless the stage
   *     writes a shuffle
   */
  void addPage(Page page, int @Nullable [] partitions);

  /** Returns false if the sink reads a page only during {@link #addPage}. */
  default boolean retainsPages() {
    return true;
  }

  /**
   * Returns whether all rows go to the same files, and a byte of them costs more than the CPU time
   * to save it, as in an object store.
   */
  default boolean favorsCompression() {
    return false;
  }

  /** Returns whether a store that limits the stage still waits for this worker's first file. */
  default boolean hasIdleStore() {
    return false;
  }

  /**
   * Announces the next task of the batch, so that the sink can extrapolate the size of the stage.
   */
  default void beginTask() {}
}
