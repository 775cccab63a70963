package io.lineal.shuffle.transport.store;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.message.BatchId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.format.SliceSink;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A complete segment file on this worker. Thread-safe. */
public final class LocalSegment {
  public record MemoryCopy(byte[] bytes, MemoryBudget budget) implements SegmentBytes {
    @Override
    public void readBytes(long offset, ByteBuffer target) throws EOFException {
      if (offset < 0 || offset + target.remaining() > bytes.length) {
        throw new EOFException("Offset " + offset + " is outside the segment's memory copy");
      }
      target.put(bytes, (int) offset, target.remaining());
    }

    @Override
    public int getPreferredReadBytes() {
      return SegmentFile.EXTENT_BYTES;
    }
  }

  private static final System.Logger LOG = System.getLogger(LocalSegment.class.getName());

  private final BatchId id;
  private final Path file;
  private final long byteCount;
  private final ReadAhead readAhead;
  private final AtomicReference<@Nullable MemoryCopy> memoryCopy = new AtomicReference<>();
  private final AtomicBoolean awaitsFirstUpload = new AtomicBoolean();

  public LocalSegment(BatchId id, Path file, long byteCount) {
    this.id = id;
    this.file = file;
    this.byteCount = byteCount;
    readAhead = new ReadAhead(byteCount, System::nanoTime);
  }

  public BatchId getId() {
    return id;
  }

  public Path getFile() {
    return file;
  }

  public long getByteCount() {
    return byteCount;
  }

  void markOriginal() {
    awaitsFirstUpload.set(true);
  }

  /** Returns true once for a segment that this worker has computed, and never for a copy. */
  boolean claimFirstUpload() {
    return awaitsFirstUpload.getAndSet(false);
  }

  /** Opens the file; it stays readable even if the segment is freed meanwhile. */
  public SegmentFile openFile() throws IOException {
    SegmentFile source = SegmentFile.openFile(file);
    long actualByteCount = source.channel().size();
    if (actualByteCount != byteCount) {
      source.close();
      throw new EOFException(
          "File " + file + " has " + actualByteCount + " bytes, expected " + byteCount);
    }
    return source;
  }

  /** Returns the verified copy in memory, which outlives damage to the file, or null. */
  public @Nullable MemoryCopy findMemoryCopy() {
    return memoryCopy.get();
  }

  public void readSlices(SliceReader reader, SliceSink sink) throws IOException {
    MemoryCopy copy = memoryCopy.get();
    if (copy != null) {
      reader.readSlices(id, copy, sink);
      return;
    }
    try (SegmentFile source = openFile()) {
      reader.readSlices(id, source, sink, (start, end) -> readAhead.loadBlocks(source, start, end));
    }
  }

  /** Serves slices from memory from now on, unless the file is already damaged or too large. */
  void loadIntoMemory(MemoryBudget budget) {
    if (byteCount >= Integer.MAX_VALUE || !budget.tryReserve(byteCount)) {
      return;
    }
    try (SegmentFile source = openFile()) {
      MemoryCopy copy = new MemoryCopy(new byte[(int) byteCount], budget);
      source.readBytes(0, ByteBuffer.wrap(copy.bytes()));
      SliceReader.verifySegment(copy, id);
      memoryCopy.set(copy);
    } catch (IOException | CorruptFrameException e) {
      LOG.log(System.Logger.Level.INFO, "Cannot load " + file + " into memory: " + e);
    } finally {
      if (memoryCopy.get() == null) {
        budget.release(byteCount);
      }
    }
  }

  void releaseMemory() {
    MemoryCopy copy = memoryCopy.getAndSet(null);
    if (copy != null) {
      copy.budget().release(byteCount);
    }
  }

  /**
   * Returns whether a failure to read a segment's file shows that the file is missing or corrupt.
   * Any other failure, such as a lack of file descriptors, says nothing about the file.
   */
  public static boolean isDamage(Exception failure) {
    return failure instanceof NoSuchFileException
        || failure instanceof EOFException
        || failure instanceof CorruptFrameException;
  }

  /** Returns true only if a whole read shows the segment to be missing or corrupt. */
  public boolean detectDamage() {
    if (memoryCopy.get() != null) {
      return false;
    }
    try (SegmentFile source = openFile()) {
      SliceReader.verifySegment(source, id);
      return false;
    } catch (IOException | CorruptFrameException e) {
      return isDamage(e);
    }
  }
}
