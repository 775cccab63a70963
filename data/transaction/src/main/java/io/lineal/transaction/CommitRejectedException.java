package io.lineal.transaction;

import io.lineal.core.error.LinealException;

/** A request has not applied and never will, and an immediate repetition would fail too. */
public final class CommitRejectedException extends LinealException {
  public CommitRejectedException(LinealException reason) {
    super(reason.getCode(), String.valueOf(reason.getMessage()), reason);
  }
}
