package io.lineal.transaction;

import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.JsonEnvelope;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The stored form of a transaction's objects. */
final class TransactionCodec {
  private static final int FORMAT_VERSION = 1;

  /** Version 2 adds the running jobs and the views, and version 3 the views' addresses. */
  private static final int RECORD_VERSION = 3;

  private TransactionCodec() {}

  static byte[] encodeValue(Object value) {
    try {
      return JsonEnvelope.wrapValue(
          value instanceof TransactionRecord ? RECORD_VERSION : FORMAT_VERSION,
          Serialization.JSON.writeValueAsBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T decodeValue(String uri, byte[] content, Class<T> type) {
    byte[] json = JsonEnvelope.unwrapValue(FORMAT_VERSION, content);
    for (int version = RECORD_VERSION;
        json == null && type == TransactionRecord.class && version > FORMAT_VERSION;
        version--) {
      json = JsonEnvelope.unwrapValue(version, content);
    }
    if (json == null) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "%s does not match its checksum, or a later release wrote it".formatted(uri));
    }
    try {
      return Serialization.JSON.readValue(json, type);
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT, "%s is not a valid %s".formatted(uri, type.getSimpleName()), e);
    }
  }
}
