package io.lineal.table;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import java.util.List;

/** Deletes what an ended job wrote and no commit names. Idempotent and thread-safe. */
public final class JobCleaner {
  public JobCleaner(Store store) {}

  /**
   * Cleans the job's directories in its tables, and returns the number of deleted objects. The end
   * of the job must be durable and each of its intents resolved.
   *
   * @param commits every committed intent of the job
   */
  public int cleanTables(String jobId, List<TableTarget> targets, List<TableCommit> commits) {
    throw new UnsupportedOperationException();
  }

  /** Deletes a checkpoint or result directory, and returns the number of deleted objects. */
  public int deleteDirectory(String directoryUri) {
    throw new UnsupportedOperationException();
  }
}
