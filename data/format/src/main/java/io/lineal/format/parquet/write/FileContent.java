package io.lineal.format.parquet.write;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The bytes of a file, as a list of buffers for one PUT. */
public final class FileContent {
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private final PageArena arena;
  private long size;

  FileContent(PageArena arena) {
    this.arena = arena;
  }

  /** Recycles the buffers, which no code may read afterwards. */
  public void releaseBuffers() {
    buffers.clear();
    arena.releaseBlocks();
  }

  public List<ByteBuffer> getBuffers() {
    return buffers;
  }

  public long getSize() {
    return size;
  }

  public int getChecksum() {
    return (int) checksum.getValue();
  }

  /** Retains {@code bytes} and returns their offset in the file. */
  long appendBytes(byte[] bytes) {
    return appendParts(List.of(ByteBuffer.wrap(bytes)));
  }

  long appendParts(List<ByteBuffer> parts) {
    long offset = size;
    for (ByteBuffer part : parts) {
      buffers.add(part);
      checksum.update(part.duplicate());
      size += part.remaining();
    }
    return offset;
  }
}
