package io.lineal.format.parquet.encoding;

/** Bytes violate the Parquet format. The file's reader adds the file name. */
public final class MalformedDataException extends RuntimeException {
  public MalformedDataException(String message) {
    super(message);
  }
}
