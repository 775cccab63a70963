package io.lineal.core.table;

import java.util.Map;

/**
 * What a transaction changes in one table, with one commit. The target tells whether that commit
 * also creates, redefines or drops the table.
 */
public sealed interface TableUpdate {

  TableTarget target();

  /**
   * Adds a snapshot.
   *
   * @param stageAttemptIds the STAGE_ATTEMPT_ID of each nondeterministic ancestor, by stage id
   */
  record DataChange(TableTarget target, OutputFiles files, Map<Integer, Long> stageAttemptIds)
      implements TableUpdate {}

  /** Changes the table's definition, and adds no snapshot. */
  record MetadataChange(TableTarget target) implements TableUpdate {}
}
