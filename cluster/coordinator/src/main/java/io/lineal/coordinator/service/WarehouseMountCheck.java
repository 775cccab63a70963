package io.lineal.coordinator.service;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.KnownMounts;
import io.lineal.table.location.TableDefinition;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the submits that were refused for lack of their warehouse's mount. They start no job whose
 * failed write would make a standby take over, so {@code failureListener} gets the warehouse's URI.
 */
record WarehouseMountCheck(KnownMounts mounts, Consumer<String> failureListener) {
  /** Returns the error for the client. */
  LinealException explainRefusal(LinealException refusal, @Nullable String warehouse) {
    if (warehouse == null
        || (refusal.getCode() != ErrorCode.TABLE_NOT_FOUND
            && refusal.getCode() != ErrorCode.STORE_UNAVAILABLE)) {
      return refusal;
    }
    String warehouseUri = TableDefinition.normalizeWarehouse(warehouse);
    try {
      mounts.checkMounted(warehouseUri);
      return refusal;
    } catch (LinealException missingMount) {
      failureListener.accept(warehouseUri);
      return missingMount;
    }
  }
}
