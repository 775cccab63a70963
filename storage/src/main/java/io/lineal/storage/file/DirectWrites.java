package io.lineal.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes off-heap memory, such as a mapped segment, with direct I/O. A second copy in the page
 * cache would be most of a checkpoint's CPU time; see journal/recovery-tuning.md.
 */
final class DirectWrites {
  private static final int BLOCK_BYTES = 4 << 10;

  /** Each writer has one request in the disk's queue, where the job log's writes wait too. */
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private static final OpenOption DIRECT = loadDirectOption();

  private DirectWrites() {}

  /**
   * Writes the whole blocks of {@code content} to the start of the existing {@code file}, without
   * syncing it, and returns how many bytes it wrote.
   */
  static int writePrefix(Path file, ByteBuffer content) {
    if (!content.isDirect()) {
      return 0;
    }
    int length = content.remaining() / BLOCK_BYTES * BLOCK_BYTES;
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE, DIRECT)) {
      for (int offset = 0; offset < length; ) {
        int requestBytes = Math.min(MAX_REQUEST_BYTES, length - offset);
        offset += channel.write(content.slice(content.position() + offset, requestBytes));
      }
      return length;
    } catch (IOException | UnsupportedOperationException _) {
      // The file system has no direct I/O at this alignment. Any other error recurs in the caller.
      return 0;
    }
  }

  /** A reference in the source would cause a compiler warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The JDK lacks the module jdk.unsupported", e);
    }
  }
}
