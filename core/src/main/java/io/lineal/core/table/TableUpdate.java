package io.lineal.core.table;

import java.util.Map;

/**
 * What a transaction changes in one table, with one commit. The target tells whether that commit
 * also creates, redefines or drops the table.
 */
public sealed interface TableUpdate {

  TableTarget target();

  /** Returns what a transaction may store, which no redaction can remove from a table's version. */
  default TableUpdate removeExportOptions() {
    return this instanceof DataChange(var target, var files, var attemptIds, var isRefuted)
        ? new DataChange(
            target.withLayout(target.layout().removeExportOptions(files.manifests().isEmpty())),
            files,
            attemptIds,
            isRefuted)
        : this;
  }

  /**
   * Adds a snapshot.
   *
   * @param stageAttemptIds the STAGE_ATTEMPT_ID of each nondeterministic ancestor, by stage id
   * @param refutedSpeculation whether the stages had to be repeated with an exact DISTINCT
   */
  record DataChange(
      TableTarget target,
      OutputFiles files,
      Map<Integer, Long> stageAttemptIds,
      boolean refutedSpeculation)
      implements TableUpdate {
    public DataChange(TableTarget target, OutputFiles files, Map<Integer, Long> stageAttemptIds) {
      this(target, files, stageAttemptIds, false);
    }
  }

  /** Changes the table's definition, and adds no snapshot. */
  record MetadataChange(TableTarget target) implements TableUpdate {}
}
