package io.lineal.format.csv;

import io.lineal.core.error.LinealException;
import io.lineal.format.scan.ReadOptions;

/** The first row of a file can be a header or data. */
final class AmbiguousHeaderException extends LinealException {
  private final String header;

  /** {@code header} is the row as a value of {@link ReadOptions#DETECTED_HEADER}. */
  AmbiguousHeaderException(LinealException error, String header) {
    super(error.getCode(), String.valueOf(error.getMessage()));
    this.header = header;
  }

  String getHeader() {
    return header;
  }
}
