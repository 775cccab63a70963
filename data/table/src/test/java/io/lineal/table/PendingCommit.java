package io.lineal.table;

import io.lineal.core.table.TableCommit;
import io.lineal.storage.Store;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.StagedUpdate;
import io.lineal.transaction.TableCatalog;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionRecord;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** A transaction whose leader is paused after its decision, with the first request not yet sent. */
final class PendingCommit {
  private static final class Pause extends RuntimeException {}

  private final Store store;
  private final String uri;
  private StagedUpdate staged;

  PendingCommit(Store store, TransactionRecord record) {
    this.store = store;
    this.uri = record.getUri();
    TableCatalog catalog = interceptCommit(TableCatalog.class, new IcebergCatalog(store));
    try {
      new Transaction(new TransactionContext(store, catalog, _ -> false, () -> 0), uri)
          .commit(record);
      throw new AssertionError("Transaction " + record.getId() + " has sent no commit");
    } catch (Pause _) {
      // The test continues it.
    }
  }

  TableCommit getCommit() {
    return staged.getCommit();
  }

  /** Sends the paused leader's request, or a delayed copy of it. */
  boolean trySend() {
    return staged.tryCommit();
  }

  /** Publishes the transaction as the next leader would. */
  Outcome resolve() {
    return new Transaction(TestWarehouse.createContext(store), uri).resolve();
  }

  /** Revokes the transaction as the next leader would, and returns whether it is committed. */
  boolean revoke() {
    return new Transaction(TestWarehouse.createContext(store), uri).revoke().isCommitted();
  }

  private <T> T interceptCommit(Class<T> type, T delegate) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("tryCommit")) {
            staged = (StagedUpdate) delegate;
            throw new Pause();
          }
          try {
            return switch (method.getName().equals("sendTogether")
                ? (Object) false
                : method.invoke(delegate, arguments)) {
              case LoadedTable table -> interceptCommit(LoadedTable.class, table);
              case StagedUpdate update -> interceptCommit(StagedUpdate.class, update);
              case null -> null;
              case Object other -> other;
            };
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
