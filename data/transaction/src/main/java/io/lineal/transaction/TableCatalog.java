package io.lineal.transaction;

import io.lineal.core.table.TableTarget;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The tables that transactions change. Any call may throw a {@link LinealException}. */
public interface TableCatalog {
  /** Returns the current version, also of a table that does not exist. */
  LoadedTable loadTable(TableTarget target);

  /** Like {@link #loadTable}, but finds the table also if another job has renamed it since. */
  default LoadedTable loadRenamedTable(TableTarget target) {
    return loadTable(target);
  }

  /**
   * Returns whether the catalog of {@code target} may have an endpoint for {@link #sendTogether}.
   */
  boolean canSendTogether(TableTarget target);

  /**
   * Sends {@code updates} in one request, if their catalog has an endpoint for that. Not every such
   * endpoint is atomic, so the caller loads the tables to learn the result.
   *
   * @return whether the endpoint has accepted the request or reported a concurrent commit
   */
  boolean sendTogether(List<StagedUpdate> updates);

  /**
   * Throws if the stored, undecided {@code record} would close a cycle of dependencies with the
   * transactions of any process.
   *
   * @param handleId differs between the processes that work on the transaction
   */
  default void checkWriteSkew(
      TransactionContext context, TransactionRecord record, String handleId) {}

  /**
   * Checks and records the destinations of the exports of {@code record}, which no marker locks.
   * Each process calls it directly before it tries to decide, so another may have decided.
   */
  default void prepareDecision(TransactionRecord record, BooleanSupplier isDecided) {}

  /**
   * Throws COMMIT_CONFLICT if another job may replace the files of {@code record} before their
   * publication. It follows the record's write, and precedes the check of those files.
   */
  default void announceExports(TransactionContext context, TransactionRecord record) {}
}
