package io.lineal.table.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.transaction.CommitBlockedException;

/** Classifies the failures of a {@link CatalogClient}'s changes. */
public final class CatalogErrors {
  private CatalogErrors() {}

  /** Returns whether {@code failure} decides nothing, so that the change must be repeated. */
  public static boolean isRepeatable(LinealException failure) {
    return failure.getCode() == ErrorCode.STORE_UNAVAILABLE
        || failure instanceof CommitBlockedException;
  }

  public static LinealException replaceMessage(LinealException failure, String message) {
    return failure instanceof CommitBlockedException
        ? new CommitBlockedException(failure.getCode(), message)
        : new LinealException(failure.getCode(), message, failure);
  }
}
