package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/** An object is missing, or is not the version or length that the reader expected. */
public final class ObjectChangedException extends LinealException {
  public ObjectChangedException(String message) {
    super(ErrorCode.INPUT_CHANGED, message);
  }
}
