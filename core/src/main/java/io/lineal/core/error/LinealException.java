package io.lineal.core.error;

import org.jspecify.annotations.Nullable;

/** A failure with a stable code. Callers never wrap it, so its type reaches the scheduler (F17). */
public class LinealException extends RuntimeException {
  private final ErrorCode code;
  private transient ErrorSite site = ErrorSite.NONE;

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

  /**
   * Returns whether this failure shows a table to be in the state that {@code expectedCode} names,
   * such as missing. A gateway's reply has a code too, but shows nothing.
   */
  public boolean provesState(ErrorCode expectedCode) {
    return code == expectedCode;
  }

  public ErrorSite getSite() {
    return site;
  }

  /**
   * Sets the site unless it has one, so that the innermost expression is named. Returns this error.
   */
  public LinealException attributeTo(ErrorSite enclosingSite) {
    site = site.orElse(enclosingSite);
    return this;
  }
}
