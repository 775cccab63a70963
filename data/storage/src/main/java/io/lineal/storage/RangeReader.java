package io.lineal.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Store} that a scan needs. Thread-safe. */
public interface RangeReader {
  /**
   * Fills {@code target} with the bytes from {@code offset}.
   *
   * @param expectedVersion null accepts any version
   * @throws ObjectChangedException if the object is missing, too short or of another version
   */
  void readRange(String uri, @Nullable String expectedVersion, long offset, ByteBuffer target);
}
