package io.lineal.transaction;

import io.lineal.storage.Store;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * What a process needs to run or finish transactions. The last two components decide only when it
 * finishes those of others, so a wrong answer costs time or aborts a job, and never loses a row.
 *
 * @param isOwnerAlive tells whether a job's cluster or run may still be working on it
 */
public record TransactionContext(
    Store store,
    TableCatalog catalog,
    Predicate<JobIdentity> isOwnerAlive,
    LongSupplier clockMillis) {}
