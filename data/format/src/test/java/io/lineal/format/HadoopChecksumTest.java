package io.lineal.format;

import static io.lineal.format.TestFiles.assertFailure;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HadoopChecksumTest {
  private static final int CHUNK_BYTES = 512;
  private static final int ROW_COUNT = 300_001;

  private final byte[] content = "1234\n".repeat(ROW_COUNT).getBytes(StandardCharsets.US_ASCII);
  private Path file;

  @BeforeEach
  void writeFiles(@TempDir Path directory) throws IOException {
    ByteBuffer sums = ByteBuffer.allocate(8 + 4 * Math.ceilDiv(content.length, CHUNK_BYTES));
    sums.put("crc\0".getBytes(StandardCharsets.US_ASCII)).putInt(CHUNK_BYTES);
    for (int start = 0; start < content.length; start += CHUNK_BYTES) {
      CRC32 checksum = new CRC32();
      checksum.update(content, start, Math.min(CHUNK_BYTES, content.length - start));
      sums.putInt((int) checksum.getValue());
    }
    Files.write(directory.resolve(".a.csv.crc"), sums.array());
    file = Files.write(directory.resolve("a.csv"), content);
  }

  @Test
  void intactFileIsRead() {
    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 640_001, 5 * ROW_COUNT - 2})
  void flippedBitIsAnError(int offset) throws IOException {
    content[offset] ^= 2;
    Files.write(file, content);

    assertFailure(this::countRows, ErrorCode.CORRUPT_INPUT, ".a.csv.crc");
  }

  @Test
  void truncationAfterARowAndAChunkIsAnError() throws IOException {
    Files.write(file, Arrays.copyOf(content, 5 * CHUNK_BYTES));

    assertFailure(this::countRows, ErrorCode.CORRUPT_INPUT, "The size");
  }

  private int countRows() {
    return readRows(planScan(Map.of("header", "false", "sample_bytes", "1k"), file), 7, 1).size();
  }
}
