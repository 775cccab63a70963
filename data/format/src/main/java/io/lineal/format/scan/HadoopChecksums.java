package io.lineal.format.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.RangeReader;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code .NAME.crc}, which Spark writes beside a local file. It has a magic number, the
 * size of a chunk, and the CRC-32 of each chunk.
 */
final class HadoopChecksums {
  private static final int MAGIC = 'c' << 24 | 'r' << 16 | 'c' << 8;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final RangeReader store;
  private final PinnedFile file;
  private final String uri;
  private final int chunkBytes;

  private HadoopChecksums(RangeReader store, PinnedFile file, String uri, int chunkBytes) {
    this.store = store;
    this.file = file;
    this.uri = uri;
    this.chunkBytes = chunkBytes;
  }

  /** Returns null if the local {@code file} has none. Like Hadoop, it ignores an invalid header. */
  static @Nullable HadoopChecksums findChecksums(RangeReader store, PinnedFile file) {
    int nameIndex = file.getUri().lastIndexOf('/') + 1;
    String uri =
        file.getUri().substring(0, nameIndex) + "." + file.getUri().substring(nameIndex) + ".crc";
    long size = Uris.convertToPath(uri).toFile().length();
    if (size < HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = readBytes(store, uri, 0, HEADER_BYTES);
    int chunkBytes = header.getInt(Integer.BYTES);
    if (header.getInt(0) != MAGIC || chunkBytes <= 0) {
      return null;
    }
    HadoopChecksums checksums = new HadoopChecksums(store, file, uri, chunkBytes);
    if (size != HEADER_BYTES + Integer.BYTES * Math.ceilDiv(file.getSize(), chunkBytes)) {
      throw checksums.createMismatch("The size");
    }
    return checksums;
  }

  /** Verifies the remaining bytes of {@code content}, which are at {@code offset} of the file. */
  void verifyRange(long offset, ByteBuffer content) {
    long end = offset + content.remaining();
    long firstChunk = offset / chunkBytes;
    int chunkCount = (int) (Math.ceilDiv(end, chunkBytes) - firstChunk);
    ByteBuffer expected =
        readBytes(
            store, uri, HEADER_BYTES + Integer.BYTES * firstChunk, Integer.BYTES * chunkCount);
    CRC32 checksum = new CRC32();
    for (int i = 0; i < chunkCount; i++) {
      long chunkStart = (firstChunk + i) * chunkBytes;
      int length = (int) Math.min(chunkBytes, file.getSize() - chunkStart);
      checksum.reset();
      if (chunkStart >= offset && chunkStart + length <= end) {
        checksum.update(content.slice(content.position() + (int) (chunkStart - offset), length));
      } else {
        ByteBuffer chunk = ByteBuffer.allocate(length);
        file.readRange(chunkStart, chunk);
        checksum.update(chunk);
      }
      if ((int) checksum.getValue() != expected.getInt(Integer.BYTES * i)) {
        throw createMismatch("The chunk at offset " + chunkStart);
      }
    }
  }

  private static ByteBuffer readBytes(RangeReader store, String uri, long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    StoreErrors.runRequest(uri, () -> store.readRange(uri, null, offset, bytes.duplicate()));
    return bytes;
  }

  private LinealException createMismatch(String part) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "%s of %s does not match the checksums in %s. Restore the file, or delete its checksums if it was edited on purpose"
            .formatted(part, file.getUri(), uri));
  }
}
