package io.lineal.shuffle.format;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Random access to one copy of a segment: a local file or a checkpoint. */
public interface SegmentBytes {
  /**
   * Fills {@code target} with the bytes from {@code offset}.
   *
   * @throws IOException if the copy is missing, too short or unreadable
   */
  void readBytes(long offset, ByteBuffer target) throws IOException;

  /** Returns the size of read at which the cost per request no longer matters. */
  int getPreferredReadBytes();

  default boolean isCheckpoint() {
    return false;
  }
}
