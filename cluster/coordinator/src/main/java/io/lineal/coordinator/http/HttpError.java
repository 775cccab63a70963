package io.lineal.coordinator.http;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/** A refusal whose HTTP status does not follow from its error code alone. */
final class HttpError extends LinealException {
  private final int statusCode;

  HttpError(int statusCode, ErrorCode code, String message) {
    super(code, message);
    this.statusCode = statusCode;
  }

  static int getStatusCode(LinealException error) {
    if (error instanceof HttpError httpError) {
      return httpError.statusCode;
    }
    return switch (error.getCode()) {
      case JOB_NOT_FOUND, RESULT_UNAVAILABLE -> 404;
      case ACCESS_DENIED -> 403;
      case TOO_MANY_JOBS -> 429;
      case INTERNAL -> 500;
      default -> error.getCode().getCategory() == ErrorCode.Category.TRANSIENT ? 503 : 400;
    };
  }
}
