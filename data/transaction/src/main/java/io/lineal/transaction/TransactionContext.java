package io.lineal.transaction;

import io.lineal.storage.Store;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * What a process needs to run or finish transactions. The liveness and the clock decide only when
 * it finishes those of others, so a wrong answer costs time or aborts a job, and never loses a row.
 *
 * @param isOwnerAlive tells whether a job's cluster or run may still be working on it
 * @param recoveryListener gets the URI of each transaction that this process has ended in its
 *     owner's place with a published table, and publishes its exports
 */
public record TransactionContext(
    Store store,
    TableCatalog catalog,
    Predicate<JobIdentity> isOwnerAlive,
    LongSupplier clockMillis,
    Consumer<String> recoveryListener) {
  /** Creates a context for transactions without exports. */
  public TransactionContext(
      Store store,
      TableCatalog catalog,
      Predicate<JobIdentity> isOwnerAlive,
      LongSupplier clockMillis) {
    this(store, catalog, isOwnerAlive, clockMillis, _ -> {});
  }
}
