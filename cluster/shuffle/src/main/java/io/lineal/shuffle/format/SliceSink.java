package io.lineal.shuffle.format;

import io.lineal.shuffle.format.memory.ByteRange;
import java.io.IOException;

/**
 * Receives the slices of one segment. A slice is the pages of one run that overlap the selected
 * partitions, so its first and last page may hold other partitions too. The ranges are valid only
 * during the call, and their checksums may be unverified.
 */
public interface SliceSink {
  void beginSlice(ByteRange header, long rowCount) throws IOException;

  /** Takes the next whole pages of the current slice. */
  void addPages(ByteRange pages) throws IOException;

  /**
   * Returns whether the sink took the next pages directly from the segment's file, without a read.
   */
  default boolean transferPages(SegmentBytes source, long offset, int length) throws IOException {
    return false;
  }

  /** Returns whether {@link #transferPages} takes any pages that it is offered. */
  default boolean acceptsTransfers() {
    return false;
  }
}
