package io.lineal.table.catalog.directory;

import io.lineal.storage.Store;
import io.lineal.table.catalog.TableCreation;
import java.util.function.BooleanSupplier;

/** A creation is an ordinary commit: its version number is never free again after a drop. */
record DirectoryCreation(Store store, DirectoryTable table) implements TableCreation {
  @Override
  public Attempt startAttempt(BooleanSupplier hasOutcome) {
    return (metadata, hasChange) -> table.tryCommit(null, metadata, hasChange);
  }

  @Override
  public void preventCreation() {
    DroppedTables.preventCreation(store, table);
  }
}
