package io.lineal.table.commit;

import io.lineal.storage.Store;
import io.lineal.table.write.CommitRequest;
import io.lineal.table.write.StagedFiles;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts to publish one update share. A retry whose work grew with the update would lose
 * every race against a frequent writer.
 */
public final class StagingState {
  public final Store store;
  public final CommitRequest request;
  final StagedFiles files;
  private @Nullable SnapshotBuilder builder;
  private boolean isRetry;

  public StagingState(Store store, CommitRequest request) {
    this.store = store;
    this.request = request;
    this.files = new StagedFiles(store, request);
  }

  void startRetry() {
    isRetry = true;
  }

  /** The attempt before a retry has checked the files, so only a few are checked again. */
  public void checkFiles() {
    if (!isRetry || files.hasFewFiles()) {
      files.checkFilesExist();
    }
  }

  public SnapshotBuilder getBuilder(TableMetadata table, long snapshotId) {
    if (builder == null || !builder.fitsTable(table)) {
      builder = new SnapshotBuilder(store, request, table, snapshotId);
    }
    return builder;
  }
}
