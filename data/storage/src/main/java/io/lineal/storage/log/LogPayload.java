package io.lineal.storage.log;

import io.lineal.storage.RangeInputStream;
import io.lineal.storage.Store;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The content of an entry or a snapshot, whose checksum has been verified. */
public abstract class LogPayload {
  private final long size;

  private LogPayload(long size) {
    this.size = size;
  }

  public static LogPayload wrapBytes(byte[] content) {
    return new LogPayload(content.length) {
      @Override
      InputStream openRange(long startOffset, long endOffset) {
        return new ByteArrayInputStream(
            content, (int) startOffset, (int) (endOffset - startOffset));
      }
    };
  }

  static LogPayload wrapObject(Store store, Store.ObjectInfo object) {
    return new LogPayload(object.size()) {
      @Override
      InputStream openRange(long startOffset, long endOffset) {
        return new RangeInputStream(store, object, startOffset, endOffset);
      }
    };
  }

  static LogPayload concatenateParts(List<LogPayload> parts) {
    return new LogPayload(parts.stream().mapToLong(LogPayload::getSize).sum()) {
      @Override
      InputStream openRange(long startOffset, long endOffset) {
        List<InputStream> streams = new ArrayList<>();
        long partOffset = 0;
        for (LogPayload part : parts) {
          long start = Math.max(startOffset - partOffset, 0);
          long end = Math.min(endOffset - partOffset, part.getSize());
          if (start < end) {
            streams.add(part.openRange(start, end));
          }
          partOffset += part.getSize();
        }
        return new SequenceInputStream(Collections.enumeration(streams));
      }
    };
  }

  public long getSize() {
    return size;
  }

  /**
   * A large payload is read from the store again. The stream throws ObjectChangedException if the
   * log has been truncated since.
   */
  public InputStream openStream() {
    return openRange(0, size);
  }

  public byte[] readBytes() {
    try (InputStream stream = openStream()) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  LogPayload sliceRange(long sliceStart, long sliceEnd) {
    LogPayload whole = this;
    return new LogPayload(sliceEnd - sliceStart) {
      @Override
      InputStream openRange(long startOffset, long endOffset) {
        return whole.openRange(sliceStart + startOffset, sliceStart + endOffset);
      }
    };
  }

  abstract InputStream openRange(long startOffset, long endOffset);
}
