package io.lineal.shuffle.format.read;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.codec.Frames;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.memory.ByteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Adjacent verified pages that a reader has fetched. */
public sealed interface Extent {
  int length();

  /** Returns the page frame that starts {@code position} bytes into the extent. */
  ByteRange loadFrame(int position);

  /** Returns one extent with both contents, or null unless {@code next} directly follows this. */
  @Nullable Extent tryJoin(Extent next);

  record InMemory(ByteRange range) implements Extent {
    @Override
    @SuppressWarnings("ReferenceEquality") // Both must be in the same array.
    public @Nullable Extent tryJoin(Extent next) {
      return next instanceof InMemory(ByteRange other)
              && other.bytes() == range.bytes()
              && other.offset() == range.offset() + range.length()
          ? new InMemory(new ByteRange(range.bytes(), range.offset(), length() + other.length()))
          : null;
    }

    @Override
    public int length() {
      return range.length();
    }

    @Override
    public ByteRange loadFrame(int position) {
      int offset = range.offset() + position;
      return new ByteRange(range.bytes(), offset, LittleEndian.getInt(range.bytes(), offset));
    }
  }

  /**
   * Pages are loaded one at a time, so a reader holds one page per run whatever the input's size.
   */
  record OnDisk(SegmentFile file, long offset, int length) implements Extent {
    @Override
    public @Nullable Extent tryJoin(Extent next) {
      return next instanceof OnDisk other
              && other.file.equals(file)
              && other.offset == offset + length
              && other.length <= Integer.MAX_VALUE - length
          ? new OnDisk(file, offset, length + other.length)
          : null;
    }

    @Override
    public ByteRange loadFrame(int position) {
      try {
        byte[] header = new byte[Frames.HEADER_BYTES];
        file.readBytes(offset + position, ByteBuffer.wrap(header));
        byte[] frame = new byte[Frames.getFrameLength(header, 0, length - position)];
        file.readBytes(offset + position, ByteBuffer.wrap(frame));
        Frames.verifyFrame(frame, 0, frame.length);
        return new ByteRange(frame, 0, frame.length);
      } catch (IOException | CorruptFrameException e) {
        throw new LinealException(
            ErrorCode.DISK_FAILED,
            "Cannot read spilled shuffle input at offset %d: %s. Check the worker's disk"
                .formatted(offset + position, e),
            e);
      }
    }
  }
}
