package io.lineal.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot of a job. Cleanup needs it for as long as it runs for that job.
 *
 * @param recordUri the consistency record, which lists every file of the job that the snapshot
 *     names
 * @param createsTable whether the table did not exist before
 * @param tableUuid null, with a {@code sequenceNumber} of 0, in log records before version 3
 * @param adopted whether the job found the snapshot in the table although its log lacks it, as
 *     after a restore of the log. Its rows then come from other attempts than the logged ones
 */
public record TableCommit(
    String tableName,
    long snapshotId,
    long rowCount,
    String recordUri,
    boolean createsTable,
    @Nullable String tableUuid,
    long sequenceNumber,
    boolean adopted,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SnapshotEffects effects) {
  /** Ends the error of a job whose own transaction is aborted, whatever the error's code. */
  public static final String ABORT_NOTICE = "This transaction changed nothing.";

  /** Describes a commit that moves no reference but the main branch. */
  public TableCommit(
      String tableName,
      long snapshotId,
      long rowCount,
      String recordUri,
      boolean createsTable,
      @Nullable String tableUuid,
      long sequenceNumber,
      boolean adopted) {
    this(
        tableName,
        snapshotId,
        rowCount,
        recordUri,
        createsTable,
        tableUuid,
        sequenceNumber,
        adopted,
        null);
  }

  /** Describes a commit without the identity of its table. */
  public TableCommit(
      String tableName, long snapshotId, long rowCount, String recordUri, boolean createsTable) {
    this(tableName, snapshotId, rowCount, recordUri, createsTable, null, 0, false);
  }

  /** The statements of a script can spell a table's name in different letter cases. */
  public boolean isTo(TableTarget target) {
    return tableName.equalsIgnoreCase(target.name());
  }

  /**
   * Otherwise the commit changes only metadata, and {@code snapshotId} is that of an earlier one.
   */
  public boolean addsSnapshot() {
    return !recordUri.isEmpty();
  }

  /** That holds for each export. */
  public boolean hasUriAsName() {
    return tableName.contains("://");
  }

  public TableCommit markAdopted() {
    return new TableCommit(
        tableName,
        snapshotId,
        rowCount,
        recordUri,
        createsTable,
        tableUuid,
        sequenceNumber,
        true,
        effects);
  }

  /** Returns {@link SnapshotEffects#changedRefs}. */
  public Map<String, Long> getChangedRefs() {
    if (effects != null) {
      return effects.changedRefs();
    }
    return addsSnapshot() ? Map.of(BranchWrite.MAIN.name(), snapshotId) : Map.of();
  }

  public TableCommit withEffects(SnapshotEffects newEffects) {
    return new TableCommit(
        tableName,
        snapshotId,
        rowCount,
        recordUri,
        createsTable,
        tableUuid,
        sequenceNumber,
        adopted,
        newEffects);
  }
}
