package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.DecodingErrors;
import java.util.concurrent.Callable;

/** Gives the unchecked exceptions of the Iceberg and Avro libraries an error code. */
public final class IcebergErrors {
  private IcebergErrors() {}

  /** Runs an action that reads the metadata at {@code location}. */
  public static <T> T translateErrors(String location, Callable<T> action) {
    try {
      return action.call();
    } catch (Exception e) {
      throw DecodingErrors.translateFailure(
          location, "The Iceberg metadata of %s is invalid: %s".formatted(location, e), e);
    }
  }

  public static LinealException createUnsupportedException(String tableName, String reason) {
    return new LinealException(
        ErrorCode.TABLE_UNSUPPORTED, "Iceberg table %s %s".formatted(tableName, reason));
  }
}
