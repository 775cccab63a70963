package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;

/** Another transaction has prepared a table, and its owner is still working on it. */
final class TableBusyException extends LinealException {
  TableBusyException(Marker marker, TableTarget target) {
    super(
        ErrorCode.STORE_UNAVAILABLE,
        "Transaction %s is committing to table %s"
            .formatted(marker.transactionId(), target.name()));
  }
}
