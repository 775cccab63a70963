package io.lineal.coordinator;

import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.testsupport.Slow;

@Slow
class KilledRestTransactionTest extends KilledTransactionContract {
  /** Each script runs with and without the transaction endpoint. */
  @Override
  CatalogKind getCatalogKind(Script script, boolean hasKey) {
    return hasKey == (script == Script.SWAP) ? CatalogKind.REST : CatalogKind.REST_WITHOUT_ENDPOINT;
  }
}
