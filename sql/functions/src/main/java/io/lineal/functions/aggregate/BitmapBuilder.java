package io.lineal.functions.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * The state of {@code bitmap_construct_agg}: a list of 16-bit positions while that is shorter than
 * the bitmap, and then the bitmap. The length of the bytes tells which.
 */
final class BitmapBuilder {
  static final int BITMAP_BYTES = 4096;

  private byte[] bytes = new byte[Short.BYTES];
  private int length;

  void setBit(long position) {
    int index = (int) Objects.checkIndex(position, BITMAP_BYTES * Byte.SIZE);
    if (length + Short.BYTES == BITMAP_BYTES) {
      convertToBitmap();
    }
    if (length == BITMAP_BYTES) {
      setBit(bytes, index);
      return;
    }
    if (length == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    ByteBuffer.wrap(bytes).putShort(length, (short) index);
    length += Short.BYTES;
  }

  void mergeState(byte[] state) {
    if (state.length < BITMAP_BYTES) {
      for (ByteBuffer positions = ByteBuffer.wrap(state); positions.hasRemaining(); ) {
        setBit(positions.getShort());
      }
      return;
    }
    convertToBitmap();
    for (int i = 0; i < BITMAP_BYTES; i++) {
      bytes[i] |= state[i];
    }
  }

  byte[] encodeState() {
    return Arrays.copyOf(bytes, length);
  }

  byte[] encodeBitmap() {
    convertToBitmap();
    return encodeState();
  }

  private void convertToBitmap() {
    if (length < BITMAP_BYTES) {
      ByteBuffer positions = ByteBuffer.wrap(bytes, 0, length);
      bytes = new byte[BITMAP_BYTES];
      length = BITMAP_BYTES;
      while (positions.hasRemaining()) {
        setBit(bytes, positions.getShort());
      }
    }
  }

  private static void setBit(byte[] bitmap, int position) {
    bitmap[position / Byte.SIZE] |= (byte) (1 << position % Byte.SIZE);
  }
}
