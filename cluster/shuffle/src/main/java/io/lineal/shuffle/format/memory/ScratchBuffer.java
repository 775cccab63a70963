package io.lineal.shuffle.format.memory;

import io.lineal.core.codec.ByteWriter;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A buffer that one request borrows from a process-wide pool. On a large cluster a request moves a
 * single extent, so a buffer of its own would be allocated and cleared for every byte.
 */
public final class ScratchBuffer implements AutoCloseable {
  private static final int MAX_POOLED_COUNT = 32;
  private static final int MAX_POOLED_BYTES = 512 << 10;
  private static final Queue<ByteWriter> POOL = new ArrayBlockingQueue<>(MAX_POOLED_COUNT);

  private @Nullable ByteWriter writer;

  public ByteWriter getWriter() {
    if (writer == null) {
      writer = Objects.requireNonNullElseGet(POOL.poll(), ByteWriter::new);
    }
    return writer;
  }

  /** Invalidates every range of the buffer. */
  @Override
  public void close() {
    if (writer != null && writer.getBytes().length <= MAX_POOLED_BYTES) {
      writer.setSize(0);
      POOL.offer(writer);
    }
    writer = null;
  }
}
