package io.lineal.shuffle.transport.network;

import io.lineal.rpc.Connection;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes a response of slices. Pages are read from their files into one direct buffer, which makes
 * few large writes; a {@code sendfile} per slice costs more (journal/transport.md).
 */
final class SliceSender implements SliceSink, AutoCloseable {
  static final int POOLED_BUFFER_COUNT = 32;
  private static final int POOLED_BUFFER_BYTES = 256 << 10;

  /** Stalled readers can hold the whole pool, and no other response may wait for them. */
  private static final int HEAP_BUFFER_BYTES = 64 << 10;

  /** A tag, a row count and a length. */
  private static final int MAX_PREFIX_BYTES = 1 + Long.BYTES + Integer.BYTES;

  /** Most recently used first. */
  private static final Deque<ByteBuffer> POOL =
      Stream.generate(() -> ByteBuffer.allocateDirect(POOLED_BUFFER_BYTES))
          .limit(POOLED_BUFFER_COUNT)
          .collect(Collectors.toCollection(ConcurrentLinkedDeque::new));

  private final Connection connection;
  private final ByteBuffer buffer =
      Objects.requireNonNullElseGet(POOL.pollFirst(), () -> ByteBuffer.allocate(HEAP_BUFFER_BYTES));
  private boolean isInsideElement;
  private long sentBytes;

  SliceSender(Connection connection) {
    this.connection = connection;
  }

  /** After a failure inside an element, the reader could not parse a further tag. */
  boolean isInsideElement() {
    return isInsideElement;
  }

  @Override
  public void beginSlice(ByteRange header, long rowCount) throws IOException {
    beginElement(ResponseTag.SLICE);
    buffer.putLong(rowCount);
    endElement(header);
  }

  @Override
  public void addPages(ByteRange pages) throws IOException {
    beginElement(ResponseTag.PAGES);
    endElement(pages);
  }

  @Override
  public boolean transferPages(SegmentBytes source, long offset, int length) throws IOException {
    beginElement(ResponseTag.PAGES);
    endElement(length, (start, target) -> source.readBytes(offset + start, target));
    return true;
  }

  @Override
  public boolean acceptsTransfers() {
    return true;
  }

  void endSegment(boolean isComplete) throws IOException {
    beginElement(isComplete ? ResponseTag.SEGMENT_END : ResponseTag.SEGMENT_DAMAGED);
    isInsideElement = false;
  }

  long getSentBytes() {
    return sentBytes;
  }

  void flushBuffer() throws IOException {
    sentBytes += buffer.position();
    connection.sendBuffer(buffer.flip());
    buffer.clear();
  }

  @Override
  public void close() {
    if (buffer.isDirect()) {
      POOL.addFirst(buffer.clear());
    }
  }

  private interface Content {
    /** Fills {@code target} with the bytes from {@code start}. */
    void copyBytes(int start, ByteBuffer target) throws IOException;
  }

  private void beginElement(int tag) throws IOException {
    isInsideElement = true;
    if (buffer.remaining() < MAX_PREFIX_BYTES) {
      flushBuffer();
    }
    buffer.put((byte) tag);
  }

  private void endElement(ByteRange range) throws IOException {
    endElement(
        range.length(),
        (start, target) -> target.put(range.bytes(), range.offset() + start, target.remaining()));
  }

  private void endElement(int length, Content content) throws IOException {
    buffer.putInt(length);
    int start = 0;
    while (start < length) {
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
      int count = Math.min(length - start, buffer.remaining());
      content.copyBytes(start, buffer.slice(buffer.position(), count));
      buffer.position(buffer.position() + count);
      start += count;
    }
    isInsideElement = false;
  }
}
