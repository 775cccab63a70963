package io.lineal.coordinator;

import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.testsupport.Slow;

@Slow
class KilledDirectoryTransactionTest extends KilledTransactionContract {
  @Override
  CatalogKind getCatalogKind(Script script, boolean hasKey) {
    return CatalogKind.DIRECTORY;
  }
}
