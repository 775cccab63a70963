package io.lineal.client;

import io.lineal.core.error.ErrorCode;
import java.util.Objects;

/** The body of every HTTP error response. */
public record ApiError(ErrorCode errorCode, ErrorCode.Category category, String message) {
  /** The JSON error of a gateway lacks these fields, and must not pass as a coordinator's. */
  public ApiError {
    Objects.requireNonNull(errorCode, "error_code is required");
    Objects.requireNonNull(category, "category is required");
  }
}
