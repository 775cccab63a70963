package io.lineal.shuffle.format.encoding;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Stores a chunk as its plain length, its compressed length and a zstd frame. */
final class ChunkCompressor implements AutoCloseable {
  /** Creating a context costs about as much as decompressing a chunk. */
  private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
  private final ByteWriter compressed = new ByteWriter();

  /** Returns a reader of the plain chunk, which replaces the content of {@code output}. */
  static ByteReader decompressChunk(ByteReader input, ByteWriter output) {
    int plainLength = input.readVarInt();
    int length = input.readVarInt();
    output.setSize(0);
    byte[] target = output.reserveBytes(plainLength);
    ZstdDecompressCtx decompressor =
        Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.pollFirst(), ZstdDecompressCtx::new);
    try {
      output.setSize(
          decompressor.decompressByteArray(
              target, 0, plainLength, input.getBytes(), input.getPosition(), length));
    } finally {
      IDLE_DECOMPRESSORS.addFirst(decompressor);
    }
    return new ByteReader(target, 0);
  }

  /** Replaces the content of {@code chunk} by its compressed form. */
  void compressChunk(ByteWriter chunk) {
    int plainLength = chunk.getSize();
    byte[] target = compressed.reserveBytes(Zstd.compressBound(plainLength));
    int length = zstd.compressByteArray(target, 0, target.length, chunk.getBytes(), 0, plainLength);
    chunk.setSize(0);
    chunk.writeVarLong(plainLength);
    chunk.writeVarLong(length);
    chunk.writeBytes(target, 0, length);
  }

  @Override
  public void close() {
    zstd.close();
  }
}
