package io.lineal.table.iceberg;

import io.lineal.core.error.LinealException;
import java.util.Objects;

/**
 * A catalog refused a request for a reason that a new proposal would share, and the table did not
 * have the change afterwards.
 */
public final class CommitRefusedException extends LinealException {
  public CommitRefusedException(LinealException reply) {
    super(
        reply.getCode(),
        "The commit was refused and changed nothing. " + reply.getMessage(),
        reply);
  }

  /** Returns the catalog's reply, without the claim about the table. */
  public LinealException getReply() {
    return (LinealException) Objects.requireNonNull(getCause());
  }
}
