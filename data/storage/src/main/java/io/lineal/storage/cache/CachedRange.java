package io.lineal.storage.cache;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Consecutive bytes of an object in a local file. The checksums stay in memory, so a file that was
 * replaced by another valid one is detected too.
 */
final class CachedRange {
  private static final System.Logger LOG = System.getLogger(CachedRange.class.getName());

  /** A block is still in the CPU cache when it is checksummed. */
  private static final int BLOCK_BYTES = 256 << 10;

  private final Path path;
  private final long startOffset;
  private final int length;
  private final int[] checksums;

  CachedRange(Path path, long startOffset, int length) {
    this.path = path;
    this.startOffset = startOffset;
    this.length = length;
    checksums = new int[Math.ceilDiv(length, BLOCK_BYTES)];
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return startOffset + length;
  }

  int getLength() {
    return length;
  }

  /** Creates the file, from the bytes of {@code content} between index 0 and the length. */
  void writeFile(ByteBuffer content) throws IOException {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int index = 0; index < checksums.length; index++) {
        ByteBuffer block = content.slice(index * BLOCK_BYTES, getBlockLength(index));
        checksums[index] = computeChecksum(block);
        while (block.hasRemaining()) {
          channel.write(block);
        }
      }
    }
  }

  /**
   * Fills {@code target}, whose position is 0, with the bytes of the object from {@code offset}.
   * After a failure its content is arbitrary.
   */
  void readBytes(long offset, ByteBuffer target) throws IOException {
    int start = Math.toIntExact(offset - startOffset);
    int end = start + target.remaining();
    try (FileChannel channel = FileChannel.open(path)) {
      for (int position = start; position < end; ) {
        int index = position / BLOCK_BYTES;
        int skippedBytes = position % BLOCK_BYTES;
        int byteCount = Math.min(getBlockLength(index) - skippedBytes, end - position);
        if (byteCount == getBlockLength(index)) {
          readBlock(channel, index, target.slice(position - start, byteCount));
        } else {
          ByteBuffer block = ByteBuffer.allocate(getBlockLength(index));
          readBlock(channel, index, block);
          target.put(position - start, block, skippedBytes, byteCount);
        }
        position += byteCount;
      }
    }
  }

  /** A failure is only logged; the worker deletes its whole directory when it stops. */
  void deleteFile() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "Cannot delete " + path + ": " + e);
    }
  }

  private void readBlock(FileChannel channel, int index, ByteBuffer block) throws IOException {
    while (block.hasRemaining()) {
      if (channel.read(block, (long) index * BLOCK_BYTES + block.position()) < 0) {
        throw new EOFException("%s has fewer than %d bytes".formatted(path, length));
      }
    }
    if (computeChecksum(block.rewind()) != checksums[index]) {
      throw new IOException("block %d of %s has an incorrect checksum".formatted(index, path));
    }
  }

  private int getBlockLength(int index) {
    return Math.min(BLOCK_BYTES, length - index * BLOCK_BYTES);
  }

  private static int computeChecksum(ByteBuffer block) {
    CRC32C checksum = new CRC32C();
    checksum.update(block.duplicate());
    return (int) checksum.getValue();
  }
}
