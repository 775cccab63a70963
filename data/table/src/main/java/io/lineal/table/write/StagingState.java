package io.lineal.table.write;

import io.lineal.storage.Store;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts to publish one update share. A retry whose work grew with the update would lose
 * every race against a frequent writer.
 */
public final class StagingState {
  final Store store;
  public final CommitRequest request;
  private final StagedFiles files;
  private final Runnable destinationCheck;
  private @Nullable SnapshotBuilder builder;
  private boolean isRetry;

  /** {@code destinationCheck} follows each check of the staged files. */
  public StagingState(Store store, CommitRequest request, Runnable destinationCheck) {
    this.destinationCheck = destinationCheck;
    this.store = store;
    this.request = request;
    this.files = new StagedFiles(store, request);
  }

  public void startRetry() {
    isRetry = true;
  }

  /** The attempt before a retry has checked the files, so only a few are checked again. */
  public void checkFiles() {
    if (!isRetry || files.hasFewFiles()) {
      checkAllFiles();
    }
  }

  public boolean hasFewFiles() {
    return files.hasFewFiles();
  }

  public void checkAllFiles() {
    files.checkFilesExist();
    destinationCheck.run();
  }

  SnapshotBuilder getBuilder(TableMetadata table, long snapshotId) {
    if (builder == null || !builder.fitsTable(table)) {
      builder = new SnapshotBuilder(store, request, table, snapshotId);
    }
    return builder;
  }
}
