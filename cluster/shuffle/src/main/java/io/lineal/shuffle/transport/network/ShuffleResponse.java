package io.lineal.shuffle.transport.network;

import io.lineal.core.Serialization;
import io.lineal.core.message.WorkerAddress;
import io.lineal.rpc.Connection;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.memory.ScratchBuffer;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The response to one request, read one segment at a time. After an exception it is unusable. */
public final class ShuffleResponse implements AutoCloseable {

  private static final int MAX_ADDRESS_BYTES = 4 << 10;

  /** Each read is a system call, and may send an acknowledgment. */
  private static final int MIN_BUFFER_BYTES = 64 << 10;

  /** The JDK reads through a direct buffer of the requested size, which each thread keeps. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final MonitoredInput input;
  private final PollingWait wait;
  private final LargePageReceiver largePages;
  private final ScratchBuffer scratch = new ScratchBuffer();

  /** A request that still waits for its first byte takes no buffer from the pool. */
  private ByteBuffer buffer = ByteBuffer.allocate(1).limit(0);

  private int peekedTag = -1;

  ShuffleResponse(Connection connection, PollingWait wait, LargePageReceiver largePages) {
    this.wait = wait;
    this.largePages = largePages;
    input = new MonitoredInput(connection, wait);
  }

  /**
   * Passes the slices of the next segment to {@code sink}; false means that the server's copy is
   * damaged.
   */
  public boolean readSlices(SliceSink sink) throws IOException {
    while (true) {
      int tag = readTag();
      switch (tag) {
        case ResponseTag.SLICE -> {
          long rowCount = fillBuffer(Long.BYTES).getLong();
          sink.beginSlice(readElement(Integer.MAX_VALUE), rowCount);
        }
        case ResponseTag.PAGES -> readPages(sink);
        case ResponseTag.SEGMENT_END, ResponseTag.SEGMENT_DAMAGED -> {
          return tag == ResponseTag.SEGMENT_END;
        }
        default ->
            throw new ProtocolException("Unexpected tag " + tag + " in a response of slices");
      }
    }
  }

  /** Returns the peer that the server redirects to, or null if the files follow. */
  public @Nullable WorkerAddress readRedirect() throws IOException {
    int tag = readTag();
    if (tag != ResponseTag.REDIRECT) {
      peekedTag = tag;
      return null;
    }
    ByteRange address = readElement(MAX_ADDRESS_BYTES);
    return Serialization.BINARY.readValue(
        address.bytes(), address.offset(), address.length(), WorkerAddress.class);
  }

  /** Writes the next segment to {@code target} and returns its size. */
  public long readFile(SegmentFile target) throws IOException {
    int tag = readTag();
    if (tag != ResponseTag.FILE) {
      throw new ProtocolException("The peer has no copy of the segment (tag " + tag + ")");
    }
    long byteCount = fillBuffer(Long.BYTES).getLong();
    for (long offset = 0; offset < byteCount; offset += SegmentFile.EXTENT_BYTES) {
      ByteRange range = readRange((int) Math.min(SegmentFile.EXTENT_BYTES, byteCount - offset));
      target.writeBytes(offset, range.bytes(), range.offset(), range.length());
    }
    return byteCount;
  }

  @Override
  public void close() {
    input.close();
    scratch.close();
  }

  private void readPages(SliceSink sink) throws IOException {
    int length = fillBuffer(Integer.BYTES).getInt();
    if (length < LargePageReceiver.MIN_PAGE_BYTES) {
      sink.addPages(readRange(length));
    } else {
      largePages.receivePage(this::readRange, length, sink);
    }
  }

  private int readTag() throws IOException {
    int tag = peekedTag >= 0 ? peekedTag : Byte.toUnsignedInt(fillBuffer(1).get());
    peekedTag = -1;
    while (tag == ResponseTag.PENDING) {
      var _ = wait.getTimeout();
      tag = Byte.toUnsignedInt(fillBuffer(1).get());
    }
    return tag;
  }

  /** Reads a length and as many bytes. */
  private ByteRange readElement(int maxLength) throws IOException {
    return readRange(Math.min(fillBuffer(Integer.BYTES).getInt(), maxLength));
  }

  /** The range is valid until the next read. */
  private ByteRange readRange(int length) throws IOException {
    if (length <= 0) {
      throw new ProtocolException("Element length " + length + " is not positive");
    }
    int offset = fillBuffer(length).position();
    buffer.position(offset + length);
    return new ByteRange(buffer.array(), offset, length);
  }

  /** Returns the buffer, once it has at least {@code byteCount} remaining bytes. */
  private ByteBuffer fillBuffer(int byteCount) throws IOException {
    if (buffer.remaining() >= byteCount) {
      return buffer;
    }
    byte[] bytes =
        byteCount <= buffer.capacity()
            ? buffer.array()
            : scratch.getWriter().reserveBytes(Math.max(byteCount, MIN_BUFFER_BYTES));
    int size = buffer.remaining();
    System.arraycopy(buffer.array(), buffer.position(), bytes, 0, size);
    while (size < byteCount) {
      size += input.readBytes(bytes, size, Math.min(bytes.length - size, MAX_READ_BYTES));
    }
    buffer = ByteBuffer.wrap(bytes, 0, size);
    return buffer;
  }
}
