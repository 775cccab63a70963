package io.lineal.shuffle.transport.fetch;

import io.lineal.core.DiskSpace;
import io.lineal.core.codec.ByteWriter;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file of a prefetch that does not stay in memory. It costs a second write of each byte, so it
 * refuses to grow on a disk that is slow, or that the worker's segments need. Thread-safe.
 */
final class OverflowFile implements AutoCloseable {
  /** Written bytes, whose checksum stays in memory. */
  record Chunk(long offset, int length, int checksum) {}

  /** A write takes this long only once the kernel throttles it to its share of a saturated disk. */
  static final long MAX_NANOS_PER_BYTE = 20;

  /** The time of fewer bytes may be one pause of the process. */
  static final long MIN_SAMPLE_BYTES = 256 << 20;

  private static final long MIN_FREE_BYTES = 256 << 20;
  private static final long SPACE_CHECK_BYTES = 16 << 20;

  private final LocalSegments segments;
  private final long estimatedBytes;
  private final LongSupplier clockNanos;
  private volatile @Nullable SegmentFile file;
  private volatile boolean closed;
  private long byteCount;
  private long nextCheckBytes;
  private long writeNanos;

  OverflowFile(LocalSegments segments, long estimatedBytes, LongSupplier clockNanos) {
    this.segments = segments;
    this.estimatedBytes = estimatedBytes;
    this.clockNanos = clockNanos;
  }

  boolean exists() {
    return file != null;
  }

  synchronized Chunk appendChunk(ByteRange bytes) {
    if (writeNanos > MAX_NANOS_PER_BYTE * Math.max(byteCount, MIN_SAMPLE_BYTES)) {
      throw new PageStore.RefusedException(
          PageStore.Refusal.SLOW_DISK,
          "Writing %d bytes took %d ms".formatted(byteCount, writeNanos / 1_000_000));
    }
    try {
      SegmentFile target = openFile();
      checkFreeSpace();
      long startNanos = clockNanos.getAsLong();
      target.writeBytes(byteCount, bytes.bytes(), bytes.offset(), bytes.length());
      writeNanos += clockNanos.getAsLong() - startNanos;
    } catch (IOException e) {
      throw new PageStore.RefusedException(PageStore.Refusal.NO_SPACE, e.toString());
    }
    byteCount += bytes.length();
    return new Chunk(byteCount - bytes.length(), bytes.length(), computeChecksum(bytes));
  }

  /** Returns the verified bytes, which are stored in {@code buffer}. */
  ByteRange readChunk(Chunk chunk, ByteWriter buffer) throws IOException {
    ByteRange bytes = new ByteRange(buffer.reserveBytes(chunk.length()), 0, chunk.length());
    Objects.requireNonNull(file)
        .readBytes(chunk.offset(), ByteBuffer.wrap(bytes.bytes(), 0, bytes.length()));
    if (computeChecksum(bytes) != chunk.checksum()) {
      throw new IOException("The prefetched bytes at offset " + chunk.offset() + " are corrupt");
    }
    return bytes;
  }

  /** Does not wait, because the disk may be blocked, and freeing a large file takes long. */
  @Override
  public void close() {
    closed = true;
    if (exists()) {
      Thread.ofVirtual().name("prefetch-deleter").start(this::closeFile);
    }
  }

  private void closeFile() {
    try {
      Objects.requireNonNull(file).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SegmentFile openFile() throws IOException {
    SegmentFile current = file;
    if (current == null) {
      current = SegmentFile.createUnlinkedFile(segments.allocatePath(".prefetched"));
      file = current;
      if (closed) {
        current.close();
      }
    }
    return current;
  }

  /** The complete file leaves as much space as it takes, for the segments that are yet to come. */
  private void checkFreeSpace() throws IOException {
    if (byteCount >= nextCheckBytes) {
      nextCheckBytes = byteCount + SPACE_CHECK_BYTES;
      DiskSpace.checkFreeSpace(
          segments.getDirectory().toFile(),
          Math.max(0, estimatedBytes - byteCount) + estimatedBytes + MIN_FREE_BYTES);
    }
  }

  private static int computeChecksum(ByteRange bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.bytes(), bytes.offset(), bytes.length());
    return (int) checksum.getValue();
  }
}
