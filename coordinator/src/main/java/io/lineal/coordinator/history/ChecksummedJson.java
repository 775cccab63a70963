package io.lineal.coordinator.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.coordinator.common.StoredJson;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * The stored form of a job or a submission key: a JSON object that has the format version, the
 * CRC32C of the value's bytes, and the value. Version 1 is the bare value.
 */
final class ChecksummedJson {
  private static final int HEADER_LENGTH = formatHeader(new byte[0]).length;

  private ChecksummedJson() {}

  static byte[] encodeObject(Object value) {
    byte[] json = StoredJson.encodeObject(value);
    return ByteBuffer.allocate(HEADER_LENGTH + json.length + 1)
        .put(formatHeader(json))
        .put(json)
        .put((byte) '}')
        .array();
  }

  static <T> T decodeObject(String uri, byte[] content, Class<T> type) {
    if (startsWith(content, "\"".getBytes(US_ASCII))
        || startsWith(content, "{\"status\":".getBytes(US_ASCII))) {
      return StoredJson.decodeObject(uri, content, type);
    }
    if (content.length > HEADER_LENGTH) {
      byte[] json = Arrays.copyOfRange(content, HEADER_LENGTH, content.length - 1);
      if (startsWith(content, formatHeader(json)) && content[content.length - 1] == '}') {
        return StoredJson.decodeObject(uri, json, type);
      }
    }
    throw new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "%s does not match its checksum, or a later release wrote it. Restore it, or delete it to forget the job"
            .formatted(uri));
  }

  private static byte[] formatHeader(byte[] json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json);
    return "{\"format_version\":2,\"crc32c\":\"%s\",\"value\":"
        .formatted(HexFormat.of().toHexDigits((int) checksum.getValue()))
        .getBytes(US_ASCII);
  }

  private static boolean startsWith(byte[] content, byte[] prefix) {
    return content.length >= prefix.length
        && Arrays.equals(content, 0, prefix.length, prefix, 0, prefix.length);
  }
}
