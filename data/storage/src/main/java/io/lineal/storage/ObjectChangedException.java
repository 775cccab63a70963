package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/** An object is missing, or is not the version or length that the reader expected. */
public final class ObjectChangedException extends LinealException {
  private static final String REMEDY =
      "; keep inputs unchanged while a job runs, and submit it again";

  public ObjectChangedException(String message) {
    super(ErrorCode.INPUT_CHANGED, message);
  }

  public static ObjectChangedException createForMissingObject(String uri) {
    return new ObjectChangedException(uri + " no longer exists" + REMEDY);
  }

  public static ObjectChangedException createForVersion(String uri, String expectedVersion) {
    return new ObjectChangedException(
        uri + " no longer has the pinned version " + expectedVersion + REMEDY);
  }

  public static ObjectChangedException createForShortObject(String uri, long expectedSize) {
    return new ObjectChangedException(
        uri + " is shorter than the expected " + expectedSize + " bytes" + REMEDY);
  }
}
