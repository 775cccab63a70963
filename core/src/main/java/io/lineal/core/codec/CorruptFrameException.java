package io.lineal.core.codec;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/** Shuffle or spill data is truncated or fails its checksum. A retry can produce it again. */
public final class CorruptFrameException extends LinealException {
  public CorruptFrameException(String message) {
    super(ErrorCode.INTERNAL, message);
  }
}
