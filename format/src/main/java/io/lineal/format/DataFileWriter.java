package io.lineal.format;

import io.lineal.core.column.Page;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one batch to Parquet files. */
public final class DataFileWriter implements PageSink, AutoCloseable {
  private DataFileWriter() {}

  /** Creates a writer of files named {@code directoryUri/EXECUTION-SEQUENCE.parquet}. */
  public static DataFileWriter createForTable(
      Store store,
      TableTarget target,
      String directoryUri,
      ExecutionId execution,
      MemoryBudget budget) {
    return new DataFileWriter();
  }

  /** Creates a writer of files that {@link ResultFiles} reads. */
  public static DataFileWriter createForResult(
      Store store,
      List<Field> fields,
      String directoryUri,
      ExecutionId execution,
      MemoryBudget budget) {
    return new DataFileWriter();
  }

  @Override
  public void addPage(Page page, int @Nullable [] partitions) {
    throw new UnsupportedOperationException("Writing is not implemented yet");
  }

  /** Stores the buffered rows and returns all files in row order; none if there were no rows. */
  public List<DataFile> finish() {
    return List.of();
  }

  /** Releases memory. Stored files are left to the job's cleanup. */
  @Override
  public void close() {}
}
