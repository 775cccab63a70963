package io.lineal.shuffle.format;

import io.lineal.core.DiskSpace;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** An open file of shuffle frames on this worker's disk. */
public record SegmentFile(Path path, FileChannel channel) implements SegmentBytes, Closeable {
  /** Small enough that the bytes are still in the CPU cache when they are verified and copied. */
  public static final int EXTENT_BYTES = 256 << 10;

  public static SegmentFile openFile(Path file) throws IOException {
    return new SegmentFile(file, FileChannel.open(file));
  }

  public static SegmentFile createFile(Path file) throws IOException {
    return new SegmentFile(
        file,
        FileChannel.open(
            file,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE));
  }

  /** The open channel keeps the data, so no failure can leave the file behind. */
  public static SegmentFile createUnlinkedFile(Path file) throws IOException {
    SegmentFile created = createFile(file);
    try {
      Files.delete(file);
    } catch (IOException e) {
      created.close();
      throw e;
    }
    return created;
  }

  @Override
  public void readBytes(long offset, ByteBuffer target) throws IOException {
    long end = offset + target.remaining();
    while (target.hasRemaining()) {
      if (channel.read(target, end - target.remaining()) < 0) {
        throw new EOFException("File has " + channel.size() + " bytes, expected at least " + end);
      }
    }
  }

  public void writeBytes(long offset, byte[] bytes, int start, int length) throws IOException {
    DiskSpace.checkTemporaryWrite(path, length);
    int written = 0;
    while (written < length) {
      // The JDK keeps a direct buffer of the largest write per thread, so writes are bounded.
      ByteBuffer buffer =
          ByteBuffer.wrap(bytes, start + written, Math.min(length - written, 2 * EXTENT_BYTES));
      written += channel.write(buffer, offset + written);
    }
  }

  @Override
  public int getPreferredReadBytes() {
    return EXTENT_BYTES;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
