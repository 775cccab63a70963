package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.table.iceberg.CommitBlockedException;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Detects a commit that a job's log has, and that a restore has removed from its table. */
final class LoggedCommits {
  private LoggedCommits() {}

  /** Throws CommitBlockedException, because a missing mount or a stale cache looks the same. */
  static void checkRetained(TableTarget target, TableCommit commit, @Nullable TableMetadata table) {
    if (table == null) {
      throw CommitBlockedException.createForMissingTable(target.getAddress());
    }
    if (isRemoved(commit, table)) {
      throw new CommitBlockedException(
          ErrorCode.COMMIT_CONFLICT,
          "Table %s was restored or replaced, and no longer has the job's snapshot %d, on which its later statements may depend. Check the job's tables before you run it again"
              .formatted(target.name(), commit.snapshotId()),
          CommitBlockedException.Evidence.UNSENT);
    }
  }

  /** An expired snapshot keeps its sequence number, which a log before version 3 lacks. */
  private static boolean isRemoved(TableCommit commit, TableMetadata table) {
    return table.snapshot(commit.snapshotId()) == null
        && commit.tableUuid() != null
        && (!commit.tableUuid().equals(table.uuid())
            || table.lastSequenceNumber() < commit.sequenceNumber()
            || table.snapshots().stream()
                .anyMatch(other -> other.sequenceNumber() == commit.sequenceNumber()));
  }
}
