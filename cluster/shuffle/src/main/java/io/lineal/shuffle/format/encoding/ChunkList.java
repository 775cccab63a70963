package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.ArrayList;
import java.util.List;

/** The encoded bytes of one column of a bucket, in one chunk per page. */
public final class ChunkList {
  private final BlockArena arena;
  private final ByteWriter output;
  private final List<ByteRange> chunks = new ArrayList<>();

  public ChunkList(BlockArena arena, ByteWriter output) {
    this.arena = arena;
    this.output = output;
  }

  /** Returns the writer of the current chunk. */
  public ByteWriter getOutput() {
    return output;
  }

  public void endChunk() {
    chunks.add(arena.copyRange(output.getBytes(), 0, output.getSize()));
    output.setSize(0);
  }

  public List<ByteRange> getChunks() {
    return chunks;
  }
}
