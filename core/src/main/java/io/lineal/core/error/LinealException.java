package io.lineal.core.error;

import org.jspecify.annotations.Nullable;

/** A failure with a stable code. Callers never wrap it, so its type reaches the scheduler (F17). */
public class LinealException extends RuntimeException {
  private final ErrorCode code;

  public LinealException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public LinealException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
