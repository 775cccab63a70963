package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The last line of a {@code metadata.json} that Lineal writes: the CRC32C of the JSON text, with a
 * space for each bit 0 and a tab for each bit 1. Unlike a field, whitespace is valid for every
 * reader, and a tool that rewrites the JSON drops it instead of keeping a stale value.
 */
public final class MetadataChecksum {
  private static final Pattern TRAILER = Pattern.compile("\n[ \t]{32}\n");
  private static final int TRAILER_LENGTH = Integer.SIZE + 2;

  private MetadataChecksum() {}

  public static byte[] appendChecksum(String json) {
    byte[] content = json.getBytes(StandardCharsets.UTF_8);
    return (json + computeTrailer(content, content.length)).getBytes(StandardCharsets.UTF_8);
  }

  /** Accepts a file without a checksum. */
  public static void verifyChecksum(String uri, byte[] content) {
    if (hasChecksum(content)
        && !readTrailer(content).equals(computeTrailer(content, content.length - TRAILER_LENGTH))) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "Table metadata file %s does not match its checksum. Restore it from a backup or, after a deliberate edit, delete its last line, which holds the checksum as whitespace"
              .formatted(uri));
    }
  }

  public static boolean hasChecksum(byte[] content) {
    return content.length >= TRAILER_LENGTH && TRAILER.matcher(readTrailer(content)).matches();
  }

  private static String readTrailer(byte[] content) {
    return new String(
        content, content.length - TRAILER_LENGTH, TRAILER_LENGTH, StandardCharsets.US_ASCII);
  }

  private static String computeTrailer(byte[] content, int jsonLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, jsonLength);
    String bits = "%32s".formatted(Long.toBinaryString(checksum.getValue()));
    return "\n" + bits.replace('0', ' ').replace('1', '\t') + "\n";
  }
}
