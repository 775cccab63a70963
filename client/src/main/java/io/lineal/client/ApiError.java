package io.lineal.client;

import io.lineal.core.error.ErrorCode;

/** The body of every HTTP error response. */
public record ApiError(ErrorCode errorCode, ErrorCode.Category category, String message) {}
