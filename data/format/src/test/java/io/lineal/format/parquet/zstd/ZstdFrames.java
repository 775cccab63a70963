package io.lineal.format.parquet.zstd;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import io.airlift.compress.v3.zstd.ZstdJavaDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Checks frames with libzstd's two decoders, and with aircompressor's, which Trino uses. */
final class ZstdFrames {
  private ZstdFrames() {}

  static void assertDecompressesTo(byte[] frame, byte[] expected) throws IOException {
    assertThat(Arrays.mismatch(Zstd.decompress(frame, expected.length), expected)).isEqualTo(-1);
    try (InputStream content = new ZstdInputStream(new ByteArrayInputStream(frame))) {
      assertThat(Arrays.mismatch(content.readAllBytes(), expected)).isEqualTo(-1);
    }
    byte[] content = new byte[expected.length];
    assertThat(
            new ZstdJavaDecompressor()
                .decompress(frame, 0, frame.length, content, 0, content.length))
        .isEqualTo(expected.length);
    assertThat(Arrays.mismatch(content, expected)).isEqualTo(-1);
  }
}
