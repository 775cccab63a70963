package io.lineal.format.parquet.read;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.jspecify.annotations.Nullable;

/** Decompresses the pages of one reader. */
@SuppressWarnings("ByteBufferBackingArray") // Every use of an array adds its offset with getOffset.
final class Decompressor implements AutoCloseable {
  private final SnappyInputStream snappy = new SnappyInputStream();
  private @Nullable ZstdDecompressCtx zstd;

  /** Fills {@code target}, whose size the page header states. */
  void decompressPage(CompressionCodec codec, ByteBuffer source, ByteBuffer target)
      throws IOException {
    if (!target.hasRemaining()) {
      return;
    }
    int size =
        switch (codec) {
          case UNCOMPRESSED -> readStream(openStream(source), target);
          case ZSTD -> decompressZstd(source, target);
          case SNAPPY ->
              readStream(snappy.startBlock(openStream(source), target.remaining()), target);
          case LZ4_RAW -> decompressBlock(Lz4Decompressor.create(), source, target);
          case LZ4 -> decompressHadoopLz4(source, target);
          case GZIP -> readStream(new GZIPInputStream(openStream(source), 1 << 16), target);
          case BROTLI -> readStream(new BrotliInputStream(openStream(source)), target);
          case LZO -> throw new MalformedDataException("the LZO codec is not supported");
        };
    if (size != target.remaining()) {
      throw createSizeError(target.remaining());
    }
  }

  static MalformedDataException createSizeError(int size) {
    return new MalformedDataException(
        "a page decompresses to a size other than the " + size + " bytes in its header");
  }

  @Override
  public void close() {
    if (zstd != null) {
      zstd.close();
    }
  }

  private int decompressZstd(ByteBuffer source, ByteBuffer target) {
    if (zstd == null) {
      // This can be repeated after a failure, unlike the class's initializer, which calls it too.
      Native.load();
      zstd = new ZstdDecompressCtx();
    }
    return zstd.decompressByteArray(
        target.array(),
        getOffset(target),
        target.remaining(),
        source.array(),
        getOffset(source),
        source.remaining());
  }

  /**
   * The codec LZ4 means Hadoop's framing, except in files of early Arrow versions, which have none.
   */
  private static int decompressHadoopLz4(ByteBuffer source, ByteBuffer target) {
    Lz4Decompressor lz4 = Lz4Decompressor.create();
    ByteBuffer input = source.duplicate();
    int size = 0;
    int frameEnd = 0;
    // A frame is its uncompressed size and one or more blocks, each after its compressed size.
    // Hadoop may add an empty frame at the end.
    while (size < target.remaining()) {
      frameEnd += size == frameEnd ? readLength(input) : 0;
      int blockLength = readLength(input);
      if (frameEnd <= size
          || frameEnd > target.remaining()
          || blockLength < 0
          || blockLength > input.remaining()) {
        return decompressBlock(lz4, source, target);
      }
      size +=
          decompressBlock(
              lz4,
              input.slice(input.position(), blockLength),
              target.slice(target.position() + size, frameEnd - size));
      input.position(input.position() + blockLength);
    }
    return size;
  }

  private static int readLength(ByteBuffer input) {
    return input.remaining() < Integer.BYTES ? -1 : input.getInt();
  }

  private static int decompressBlock(Lz4Decompressor codec, ByteBuffer source, ByteBuffer target) {
    return codec.decompress(
        source.array(),
        getOffset(source),
        source.remaining(),
        target.array(),
        getOffset(target),
        target.remaining());
  }

  private static InputStream openStream(ByteBuffer source) {
    return new ByteArrayInputStream(source.array(), getOffset(source), source.remaining());
  }

  /** Returns the size, or -1 if the stream is longer than {@code target}. */
  private static int readStream(InputStream stream, ByteBuffer target) throws IOException {
    try (stream) {
      int size = stream.readNBytes(target.array(), getOffset(target), target.remaining());
      return stream.read() < 0 ? size : -1;
    }
  }

  private static int getOffset(ByteBuffer buffer) {
    return buffer.arrayOffset() + buffer.position();
  }
}
