package io.lineal.shuffle.transport.store;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.table.JobLayout;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one job's segments in the store. A copy has the bytes of the segment's file, cut
 * into objects of bounded size that rotate over the job's directories.
 *
 * <p>In a sharded bucket an object has a second name on another server, because a stage would
 * otherwise wait for its busiest server. Readers use the second name only if the first is missing,
 * and only a segment's first upload may choose it. So a repeated upload replaces a damaged object.
 */
public final class Checkpoints {
  private static final int DEFAULT_OBJECT_BYTES = 32 << 20;
  private static final int DOWNLOAD_BYTES = 8 << 20;
  private static final int READ_BYTES = 2 << 20;

  /** Reads in short steps, so that the listener can tell a slow disk from a blocked one. */
  private record ObservedFile(SegmentBytes file, UploadListener listener) implements SegmentBytes {
    @Override
    public void readBytes(long offset, ByteBuffer target) throws IOException {
      for (long position = offset; target.hasRemaining(); position += READ_BYTES) {
        listener.beforeDiskRead();
        int length = Math.min(READ_BYTES, target.remaining());
        file.readBytes(position, target.slice(target.position(), length));
        target.position(target.position() + length);
      }
    }

    @Override
    public int getPreferredReadBytes() {
      return file.getPreferredReadBytes();
    }
  }

  private final Store store;
  private final List<String> directories;
  private final int objectBytes;

  public Checkpoints(Store store, List<String> directories) {
    this(store, directories, DEFAULT_OBJECT_BYTES);
  }

  public Checkpoints(Store store, List<String> directories, int objectBytes) {
    this.store = store;
    this.directories = directories;
    this.objectBytes = objectBytes;
  }

  /**
   * Makes a durable copy of a segment. After an exception the copy must not be used. It uploads
   * only verified bytes, because another holder may already have written the same objects.
   *
   * @throws LinealException SEGMENT_UNAVAILABLE if the local file is missing or corrupt, DISK_FULL
   *     if it cannot be opened, and DISK_FAILED if it cannot be read
   */
  public void writeCheckpoint(LocalSegment segment, UploadListener listener) {
    listener.beforeDiskRead();
    boolean selectsServer = segment.claimFirstUpload() && listener.isUrgent();
    SegmentBytes copy = segment.findMemoryCopy();
    try (SegmentFile file = copy == null ? segment.openFile() : null;
        Arena arena = Arena.ofShared()) {
      SegmentBytes source = new ObservedFile(Objects.requireNonNullElse(copy, file), listener);
      // A mapping would save a copy, but turns a disk fault into an InternalError in the store's
      // client.
      long byteCount = segment.getByteCount();
      ByteBuffer part = arena.allocate(Math.min(objectBytes, byteCount)).asByteBuffer();
      // The checksums precede the verification, so they also reveal damage that follows it.
      long[] checksums = new long[Math.toIntExact(Math.ceilDiv(byteCount, objectBytes))];
      for (int index = 0; index < checksums.length; index++) {
        checksums[index] = readPart(source, byteCount, index, part);
      }
      SliceReader.verifySegment(source, segment.getId());
      for (int index = 0; index < checksums.length; index++) {
        // A single part is still in the buffer.
        if (checksums.length > 1 && readPart(source, byteCount, index, part) != checksums[index]) {
          SliceReader.verifySegment(source, segment.getId());
          throw new IOException("Two reads of part " + index + " returned different bytes");
        }
        listener.beforeStoreRequest();
        String uri = getObjectUri(segment.getId(), index);
        String secondUri = selectsServer ? findSecondUri(uri) : null;
        store.putEquivalentObject(
            secondUri == null ? List.of(uri) : List.of(uri, secondUri), List.of(part));
      }
    } catch (IOException | CorruptFrameException e) {
      throw new LinealException(
          classifyFailure(e),
          "Cannot checkpoint segment " + SegmentIndex.formatId(segment.getId()) + ": " + e,
          e);
    }
  }

  /** Only opening a file throws FileSystemException, as it does without a free descriptor. */
  private static ErrorCode classifyFailure(Exception failure) {
    if (LocalSegment.isDamage(failure)) {
      return ErrorCode.SEGMENT_UNAVAILABLE;
    }
    return failure instanceof FileSystemException ? ErrorCode.DISK_FULL : ErrorCode.DISK_FAILED;
  }

  /** Fills {@code part} with the content of one object, and returns its checksum. */
  private long readPart(SegmentBytes source, long byteCount, int index, ByteBuffer part)
      throws IOException {
    long offset = (long) index * objectBytes;
    source.readBytes(offset, part.clear().limit((int) Math.min(objectBytes, byteCount - offset)));
    CRC32C checksum = new CRC32C();
    checksum.update(part.flip().duplicate());
    return checksum.getValue();
  }

  /**
   * Downloads a checkpoint as a copy in {@code segments}, unless that has the segment. A failure
   * leaves the segment absent.
   */
  public void restoreSegment(BatchId id, LocalSegments segments) throws IOException {
    CompletableFuture<@Nullable LocalSegment> copy = segments.beginCopy(id);
    if (copy == null) {
      segments.awaitCopy(id);
      return;
    }
    try {
      copy.complete(segments.downloadCopy(id, file -> downloadSegment(id, file)));
    } finally {
      copy.complete(null);
    }
  }

  private long downloadSegment(BatchId id, SegmentFile file) throws IOException {
    SegmentBytes checkpoint = openCheckpoint(id);
    long byteCount = SegmentIndex.readByteCount(checkpoint);
    byte[] buffer = new byte[(int) Math.min(byteCount, DOWNLOAD_BYTES)];
    for (long offset = 0; offset < byteCount; offset += buffer.length) {
      int length = (int) Math.min(buffer.length, byteCount - offset);
      checkpoint.readBytes(offset, ByteBuffer.wrap(buffer, 0, length));
      file.writeBytes(offset, buffer, 0, length);
    }
    return byteCount;
  }

  /** Returns true only if a whole read shows the checkpoint to be missing or corrupt. */
  public boolean detectDamage(BatchId id) {
    try {
      SliceReader.verifySegment(openCheckpoint(id), id);
      return false;
    } catch (IOException | CorruptFrameException e) {
      return true;
    } catch (LinealException e) {
      return false;
    }
  }

  /** Reads of the result throw STORE_UNAVAILABLE unchanged, because that is no loss of the copy. */
  public SegmentBytes openCheckpoint(BatchId id) {
    Map<Long, String> urisByPart = new ConcurrentHashMap<>();
    return new SegmentBytes() {
      @Override
      public void readBytes(long offset, ByteBuffer target) throws IOException {
        readRange(id, urisByPart, offset, target);
      }

      @Override
      public int getPreferredReadBytes() {
        return READ_BYTES;
      }

      @Override
      public boolean isCheckpoint() {
        return true;
      }
    };
  }

  private void readRange(BatchId id, Map<Long, String> urisByPart, long offset, ByteBuffer target)
      throws IOException {
    long position = offset;
    while (target.hasRemaining()) {
      long objectOffset = position % objectBytes;
      int length = (int) Math.min(target.remaining(), objectBytes - objectOffset);
      try {
        long part = position / objectBytes;
        ByteBuffer range = target.slice(target.position(), length);
        String uri = urisByPart.get(part);
        if (uri == null) {
          urisByPart.put(part, readEitherObject(getObjectUri(id, part), objectOffset, range));
        } else {
          store.readRange(uri, null, objectOffset, range);
        }
      } catch (ObjectChangedException e) {
        throw new IOException(e.getMessage(), e);
      }
      target.position(target.position() + length);
      position += length;
    }
  }

  /** Returns the URI from which it has read. */
  private String readEitherObject(String uri, long offset, ByteBuffer target) {
    try {
      store.readRange(uri, null, offset, target.duplicate());
      return uri;
    } catch (ObjectChangedException e) {
      String secondUri = findSecondUri(uri);
      if (secondUri == null) {
        throw e;
      }
      store.readRange(secondUri, null, offset, target);
      return secondUri;
    }
  }

  /** Returns null unless the bucket is sharded. */
  private @Nullable String findSecondUri(String uri) {
    if (store.locateObject(uri).getServerCount() == 1) {
      return null;
    }
    String secondUri;
    int number = 1;
    do {
      secondUri = uri + "." + number++;
    } while (store.locateObject(secondUri).getServerIndex()
        == store.locateObject(uri).getServerIndex());
    return secondUri;
  }

  private String getObjectUri(BatchId id, long part) {
    // Sequences of one stage can share a stride, so they are hashed.
    long hash = (id.executionId().sequence() * 0x9E3779B97F4A7C15L) >>> 33;
    String directory = directories.get((int) ((hash + part) % directories.size()));
    return Uris.resolveUri(
        directory,
        JobLayout.formatCheckpointName(id.stage().stageId(), id.executionId().toString(), part));
  }
}
