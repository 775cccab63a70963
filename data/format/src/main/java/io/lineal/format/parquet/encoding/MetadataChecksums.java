package io.lineal.format.parquet.encoding;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The CRC32C of a footer or an offset index, for which Parquet has no checksum. It is stored just
 * before the structure, in bytes that no offset refers to, so other readers never see it. A footer
 * property would not do: tools copy properties to the files that they derive.
 */
public final class MetadataChecksums {
  private static final byte[] MARKER = "LNLCRC01".getBytes(StandardCharsets.US_ASCII);
  private static final int CHECKSUM_OFFSET = MARKER.length + Integer.BYTES;

  /** The marker, then the structure's length and its CRC32C, both little-endian. */
  public static final int PREFIX_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  private MetadataChecksums() {}

  /** Returns the bytes to store before {@code structure}. */
  public static byte[] createPrefix(ByteBuffer structure) {
    CRC32C checksum = new CRC32C();
    checksum.update(structure.duplicate());
    return ByteBuffer.allocate(PREFIX_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(MARKER)
        .putInt(structure.remaining())
        .putInt((int) checksum.getValue())
        .array();
  }

  /**
   * Verifies the structure that follows the first {@link #PREFIX_BYTES} of {@code bytes}. It has no
   * checksum if those lack the marker or have another length, as in a file of another writer, or
   * after a tool has replaced the footer in place.
   *
   * @throws MalformedDataException if the checksum differs
   */
  public static void verifyStructure(String name, ByteBuffer bytes) {
    ByteBuffer structure = bytes.slice();
    byte[] stored = new byte[PREFIX_BYTES];
    structure.get(stored);
    if (Arrays.mismatch(stored, createPrefix(structure)) >= CHECKSUM_OFFSET) {
      throw new MalformedDataException(name + " does not match its CRC32C");
    }
  }
}
