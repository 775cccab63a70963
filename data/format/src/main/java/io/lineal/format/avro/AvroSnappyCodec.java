package io.lineal.format.avro;

import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import io.lineal.core.Heap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.zip.CRC32;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.jspecify.annotations.Nullable;

/**
 * Reads manifests and data files that are compressed with snappy. Avro's own codec needs
 * snappy-java, which every process that opens a manifest would unpack and load; see
 * journal/table-directories.md.
 */
public final class AvroSnappyCodec extends Codec {
  public static void registerCodec() {
    CodecFactory.addCodec(
        DataFileConstants.SNAPPY_CODEC,
        new CodecFactory() {
          @Override
          protected Codec createInstance() {
            return new AvroSnappyCodec();
          }
        });
  }

  @Override
  public String getName() {
    return DataFileConstants.SNAPPY_CODEC;
  }

  @Override
  public ByteBuffer compress(ByteBuffer block) {
    throw new UnsupportedOperationException("Avro files are not written with snappy");
  }

  @Override
  public ByteBuffer decompress(ByteBuffer block) throws IOException {
    return decompressBlock(block, Heap::allocateBytes);
  }

  /** A block ends with the big-endian CRC-32 of its uncompressed bytes. */
  static ByteBuffer decompressBlock(ByteBuffer block, IntFunction<byte[]> allocator)
      throws IOException {
    byte[] compressed = allocator.apply(block.remaining() - Integer.BYTES);
    int expectedChecksum = block.duplicate().get(compressed).getInt();
    SnappyJavaDecompressor decompressor = new SnappyJavaDecompressor();
    byte[] content = allocator.apply(decompressor.getUncompressedLength(compressed, 0));
    decompressor.decompress(compressed, 0, compressed.length, content, 0, content.length);
    CRC32 checksum = new CRC32();
    checksum.update(content);
    if (expectedChecksum != (int) checksum.getValue()) {
      throw new IOException("a snappy block does not match its CRC-32");
    }
    return ByteBuffer.wrap(content);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AvroSnappyCodec;
  }

  @Override
  public int hashCode() {
    return getName().hashCode();
  }
}
