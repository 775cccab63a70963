package io.lineal.table.iceberg;

/** What a table's metadata shows of a proposed change. */
public enum CommitOutcome {
  APPLIED,
  /** It has not applied, and no copy of its request can. */
  IMPOSSIBLE,
  /** It has not applied, and the table is still at its base version. */
  PENDING,
  /** The table has changed, and does not show whether it has applied or still can. */
  UNDECIDED
}
