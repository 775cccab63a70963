package io.lineal.core.codec;

import java.util.zip.CRC32C;

/**
 * The unit of integrity checking: total length, body, format version, CRC32C of all previous bytes.
 * The 8-byte trailer also lets decoders load a whole word at any position of the body.
 */
public final class Frames {
  public static final int HEADER_BYTES = Integer.BYTES;
  public static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final int FORMAT_VERSION = 6;

  /** A job of release 0.4.0 resumes with its checkpoints. */
  private static final int OLDEST_READABLE_VERSION = 5;

  private Frames() {}

  /** Returns the frame's offset, which {@link #endFrame} takes after the body is written. */
  public static int beginFrame(ByteWriter output) {
    int offset = output.getSize();
    output.writeInt(0);
    return offset;
  }

  public static void endFrame(ByteWriter output, int offset) {
    output.writeInt(FORMAT_VERSION);
    int checkedLength = output.getSize() - offset;
    LittleEndian.putInt(output.getBytes(), offset, checkedLength + Integer.BYTES);
    output.writeInt(computeChecksum(output.getBytes(), offset, checkedLength));
  }

  /**
   * Returns the total length of the frame at {@code offset}, which is at most {@code maxLength}.
   */
  public static int getFrameLength(byte[] bytes, int offset, long maxLength) {
    int length = maxLength < HEADER_BYTES ? 0 : LittleEndian.getInt(bytes, offset);
    if (length < HEADER_BYTES + TRAILER_BYTES || length > maxLength) {
      throw new CorruptFrameException(
          "Frame length " + length + " is invalid with " + maxLength + " bytes remaining");
    }
    return length;
  }

  /** Verifies the frame at {@code offset} and returns a reader of its body. */
  public static ByteReader verifyFrame(byte[] bytes, int offset, int maxLength) {
    int length = getFrameLength(bytes, offset, maxLength);
    int expected = LittleEndian.getInt(bytes, offset + length - Integer.BYTES);
    int actual = computeChecksum(bytes, offset, length - Integer.BYTES);
    if (actual != expected) {
      throw new CorruptFrameException(
          "Frame of %d bytes has CRC32C %08x, expected %08x".formatted(length, actual, expected));
    }
    int version = LittleEndian.getInt(bytes, offset + length - TRAILER_BYTES);
    if (version < OLDEST_READABLE_VERSION || version > FORMAT_VERSION) {
      throw new CorruptFrameException(
          "Frame has format version %d, expected %d to %d"
              .formatted(version, OLDEST_READABLE_VERSION, FORMAT_VERSION));
    }
    return new ByteReader(bytes, offset + HEADER_BYTES);
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
