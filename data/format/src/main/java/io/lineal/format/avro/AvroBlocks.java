package io.lineal.format.avro;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.SampleMemory;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/** Reads and decompresses the blocks of one Avro file, into buffers that are reserved first. */
final class AvroBlocks {
  private static final int MIN_CONTENT_BYTES = 64 << 10;
  private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

  private final String uri;
  private final String codec;
  private byte[] stored = new byte[0];
  private byte[] content = new byte[0];

  AvroBlocks(String uri, String codec) {
    this.uri = uri;
    this.codec = codec;
  }

  /** Returns the records of the next {@code length} bytes, which are valid until the next call. */
  ByteBuffer readBlock(InputStream input, int length) throws IOException {
    if (stored.length < length) {
      stored = allocateBuffer(length);
    }
    input.readNBytes(stored, 0, length);
    InputStream compressed = new ByteArrayInputStream(stored, 0, length);
    return switch (codec) {
      case DataFileConstants.NULL_CODEC -> ByteBuffer.wrap(stored, 0, length);
      case DataFileConstants.SNAPPY_CODEC ->
          AvroSnappyCodec.decompressBlock(ByteBuffer.wrap(stored, 0, length), this::allocateBuffer);
      case DataFileConstants.DEFLATE_CODEC -> {
        try (Inflater inflater = new Inflater(/* nowrap= */ true)) {
          yield readContent(new DeflateBlockStream(compressed, inflater));
        }
      }
      case DataFileConstants.ZSTANDARD_CODEC ->
          readContent(new ZstdInputStreamNoFinalizer(compressed));
      case DataFileConstants.BZIP2_CODEC -> readContent(new BZip2CompressorInputStream(compressed));
      default ->
          throw new LinealException(
              ErrorCode.TABLE_UNSUPPORTED,
              "The codec '%s' of the Avro file %s is not supported; use deflate, snappy, zstandard or bzip2"
                  .formatted(codec, uri));
    };
  }

  private ByteBuffer readContent(InputStream input) throws IOException {
    try (input) {
      int length = input.readNBytes(content, 0, content.length);
      while (length == content.length) {
        if (length == MAX_ARRAY_BYTES) {
          throw new IOException("a block has over %d bytes".formatted(length));
        }
        byte[] grown = allocateBuffer(Math.clamp(2L * length, MIN_CONTENT_BYTES, MAX_ARRAY_BYTES));
        System.arraycopy(content, 0, grown, 0, length);
        content = grown;
        length += input.readNBytes(content, length, content.length - length);
      }
      return ByteBuffer.wrap(content, 0, length);
    }
  }

  private byte[] allocateBuffer(int length) {
    SampleMemory.reserveForGrowth(length);
    return Heap.allocateObject("A block of " + uri, length, () -> new byte[length]);
  }

  /**
   * Accepts a stream that was flushed but not finished, as Avro's library does. One that lacks data
   * is still an error, because it has fewer records than its block states.
   */
  private static final class DeflateBlockStream extends InflaterInputStream {
    DeflateBlockStream(InputStream compressed, Inflater inflater) {
      super(compressed, inflater, 16 << 10);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      try {
        return super.read(target, offset, length);
      } catch (EOFException e) {
        return -1;
      }
    }
  }
}
