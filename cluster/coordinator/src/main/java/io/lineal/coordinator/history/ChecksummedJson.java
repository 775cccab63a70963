package io.lineal.coordinator.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.coordinator.common.StoredJson;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.JsonEnvelope;
import java.util.Arrays;
import java.util.List;

/**
 * The stored form of a job or a submission key: a JSON object that has the format version, the
 * CRC32C of the value's bytes, and the value. Version 1 is the bare value.
 */
final class ChecksummedJson {
  /** The CRC32C does not cover the version, so any two versions differ in at least two bits. */
  private static final int FORMAT_VERSION = 8;

  /**
   * The jobs of version 7, from release 0.4.1, lack their warehouse. Those of version 4, from
   * 0.4.0, also lack the origins of names and their changes of views. Those of version 2, from
   * 0.3.0, also lack metadata, volumes and transactions.
   */
  private static final List<Integer> READABLE_VERSIONS = List.of(FORMAT_VERSION, 7, 4, 2);

  private ChecksummedJson() {}

  static byte[] encodeObject(Object value) {
    return JsonEnvelope.wrapValue(FORMAT_VERSION, StoredJson.encodeObject(value));
  }

  static <T> T decodeObject(String uri, byte[] content, Class<T> type) {
    if (startsWith(content, "\"".getBytes(US_ASCII))
        || startsWith(content, "{\"status\":".getBytes(US_ASCII))) {
      return StoredJson.decodeObject(uri, content, type);
    }
    for (int version : READABLE_VERSIONS) {
      byte[] json = JsonEnvelope.unwrapValue(version, content);
      if (json != null) {
        return StoredJson.decodeObject(uri, json, type);
      }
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
