package io.lineal.storage;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A JSON object that has a format version, the CRC32C of a value's bytes, and that value. */
public final class JsonEnvelope {
  private JsonEnvelope() {}

  public static byte[] wrapValue(int formatVersion, byte[] json) {
    byte[] header = formatHeader(formatVersion, json);
    return ByteBuffer.allocate(header.length + json.length + 1)
        .put(header)
        .put(json)
        .put((byte) '}')
        .array();
  }

  /** Returns null if {@code content} is damaged or has another format version. */
  public static byte @Nullable [] unwrapValue(int formatVersion, byte[] content) {
    int headerLength = formatHeader(formatVersion, new byte[0]).length;
    if (content.length <= headerLength || content[content.length - 1] != '}') {
      return null;
    }
    byte[] json = Arrays.copyOfRange(content, headerLength, content.length - 1);
    return Arrays.equals(
            content, 0, headerLength, formatHeader(formatVersion, json), 0, headerLength)
        ? json
        : null;
  }

  private static byte[] formatHeader(int formatVersion, byte[] json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json);
    return "{\"format_version\":%s,\"crc32c\":\"%s\",\"value\":"
        .formatted(formatVersion, HexFormat.of().toHexDigits((int) checksum.getValue()))
        .getBytes(StandardCharsets.US_ASCII);
  }
}
