package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/** An object is listed, but its storage class, such as S3 Glacier, permits no read. */
public final class ObjectArchivedException extends LinealException {
  public ObjectArchivedException(String uri, Throwable cause) {
    super(
        ErrorCode.ACCESS_DENIED,
        uri
            + " is archived (InvalidObjectState); restore it, or exclude its partition with a filter",
        cause);
  }
}
