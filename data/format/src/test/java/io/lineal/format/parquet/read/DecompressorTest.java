package io.lineal.format.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.lz4.Lz4Compressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;

class DecompressorTest {
  private static final byte[] PART = "0123456789".repeat(100).getBytes(StandardCharsets.US_ASCII);

  @Test
  void readsHadoopLz4FramesOfSeveralBlocks() throws IOException {
    byte[] block = compressPart();
    ByteBuffer source = ByteBuffer.allocate(1000);
    source.putInt(2 * PART.length).putInt(block.length).put(block).putInt(block.length).put(block);
    source.putInt(PART.length).putInt(block.length).put(block).putInt(0);

    assertThat(decompressLz4(source.flip(), 3 * PART.length))
        .asString()
        .isEqualTo("0123456789".repeat(300));
  }

  @Test
  void readsLz4WithoutFrames() throws IOException {
    assertThat(decompressLz4(ByteBuffer.wrap(compressPart()), PART.length)).isEqualTo(PART);
  }

  private static byte[] compressPart() {
    byte[] block = new byte[2 * PART.length];
    return Arrays.copyOf(
        block, Lz4Compressor.create().compress(PART, 0, PART.length, block, 0, block.length));
  }

  private static byte[] decompressLz4(ByteBuffer source, int size) throws IOException {
    byte[] target = new byte[size];
    try (Decompressor decompressor = new Decompressor()) {
      decompressor.decompressPage(CompressionCodec.LZ4, source, ByteBuffer.wrap(target));
    }
    return target;
  }
}
