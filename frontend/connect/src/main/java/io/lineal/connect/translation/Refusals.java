package io.lineal.connect.translation;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Locale;

/** Creates the errors of a request that cannot be translated. */
final class Refusals {
  private Refusals() {}

  static LinealException createInvalid(String message) {
    return new LinealException(ErrorCode.SQL_INVALID, message);
  }

  static LinealException createUnsupported(String feature) {
    return new LinealException(ErrorCode.SQL_UNSUPPORTED, feature + " is not supported");
  }

  /** Names a case of the protocol, such as "The relation map_partitions". */
  static LinealException createUnsupported(String kind, Enum<?> value) {
    return createUnsupported(kind + " " + value.name().toLowerCase(Locale.ROOT));
  }

  static void refuseIf(boolean isUsed, String feature) {
    if (isUsed) {
      throw createUnsupported(feature);
    }
  }
}
