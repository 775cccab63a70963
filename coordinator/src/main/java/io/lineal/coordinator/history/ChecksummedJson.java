package io.lineal.coordinator.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.coordinator.common.StoredJson;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.JsonEnvelope;
import java.util.Arrays;

/**
 * The stored form of a job or a submission key: a JSON object that has the format version, the
 * CRC32C of the value's bytes, and the value. Version 1 is the bare value.
 */
final class ChecksummedJson {
  /** The CRC32C does not cover the version, and 3 differs from 2 in only one bit. */
  private static final int FORMAT_VERSION = 4;

  /** Written up to release 0.3.0. Its jobs have no metadata, volumes or transactions. */
  private static final int PREVIOUS_FORMAT_VERSION = 2;

  private ChecksummedJson() {}

  static byte[] encodeObject(Object value) {
    return JsonEnvelope.wrapValue(FORMAT_VERSION, StoredJson.encodeObject(value));
  }

  static <T> T decodeObject(String uri, byte[] content, Class<T> type) {
    if (startsWith(content, "\"".getBytes(US_ASCII))
        || startsWith(content, "{\"status\":".getBytes(US_ASCII))) {
      return StoredJson.decodeObject(uri, content, type);
    }
    byte[] json = JsonEnvelope.unwrapValue(FORMAT_VERSION, content);
    if (json == null) {
      json = JsonEnvelope.unwrapValue(PREVIOUS_FORMAT_VERSION, content);
    }
    if (json != null) {
      return StoredJson.decodeObject(uri, json, type);
    }
    throw new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "%s does not match its checksum, or a later release wrote it. Restore it, or delete it to forget the job"
            .formatted(uri));
  }

  private static boolean startsWith(byte[] content, byte[] prefix) {
    return content.length >= prefix.length
        && Arrays.equals(content, 0, prefix.length, prefix, 0, prefix.length);
  }
}
