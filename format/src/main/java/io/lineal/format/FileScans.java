package io.lineal.format;

import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.storage.Store;

/** Reads the files of a {@link TableScan}. */
public final class FileScans {
  private FileScans() {}

  /** Opens {@code tasks} of a scan of {@code taskCount} tasks. Any task count is valid. */
  public static TaskInput open(Store store, TableScan scan, int taskCount, TaskRange tasks) {
    throw new UnsupportedOperationException("Scans are not implemented yet");
  }
}
