package io.lineal.coordinator;

import io.lineal.testsupport.Slow;
import io.lineal.coordinator.TransactionFixture.CatalogKind;

@Slow
class KilledDirectoryTransactionTest extends KilledTransactionContract {
  @Override
  CatalogKind getCatalogKind(Script script, boolean hasKey) {
    return CatalogKind.DIRECTORY;
  }
}
