package io.lineal.connect.session;

/** A failure that clients recognize by Spark's name for it. */
public final class ConnectException extends RuntimeException {
  public static final String SESSION_CHANGED = "INVALID_HANDLE.SESSION_CHANGED";
  public static final String OPERATION_NOT_FOUND = "INVALID_HANDLE.OPERATION_NOT_FOUND";
  public static final String PROPERTY_NOT_FOUND = "SQL_CONF_NOT_FOUND";

  private final String condition;

  public ConnectException(String condition, String message) {
    super(message);
    this.condition = condition;
  }

  public String getCondition() {
    return condition;
  }
}
