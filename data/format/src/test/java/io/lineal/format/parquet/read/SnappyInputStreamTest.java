package io.lineal.format.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import io.lineal.core.file.InputFile;
import io.lineal.format.parquet.encoding.MalformedDataException;
import io.lineal.format.scan.PinnedFile;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnappyInputStreamTest {
  private final Random random = new Random(1);
  private final Decompressor decompressor = new Decompressor();

  @Test
  void readsTheOutputOfTheReferenceCompressor() throws IOException {
    for (int i = 0; i < 60; i++) {
      byte[] content = generateContent(1 + random.nextInt(1 << (1 + i % 20)));

      assertThat(decompressBlock(compressContent(content), content.length)).isEqualTo(content);
    }
  }

  /** The offsets beyond 64 KiB and the literals across buffers come from no common compressor. */
  @ParameterizedTest
  @ValueSource(ints = {12, 2047, 65_536, 1 << 20})
  void readsEveryElementForm(int maxOffset) throws IOException {
    byte[] expected = new byte[1 << 20];
    byte[] block = generateElements(expected, maxOffset);

    assertThat(decompressBlock(block, expected.length)).isEqualTo(expected);
    assertThat(
            new SnappyInputStream()
                .startBlock(new ByteArrayInputStream(block), expected.length)
                .readAllBytes())
        .isEqualTo(expected);
    assertThat(decompressBlock(compressContent(expected), expected.length)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rereadsAPageOfAChunkForADistantOffset(boolean isInMemory, @TempDir Path directory)
      throws IOException {
    byte[] expected = new byte[1 << 20];
    byte[] block = generateElements(expected, expected.length);
    ByteBuffer content =
        ByteBuffer.allocate(block.length + 2).put((byte) 7).put(block).put((byte) 9);
    Path path = Files.write(directory.resolve("chunk"), content.array());
    PinnedFile file =
        new PinnedFile(
            Stores.create(),
            new InputFile(Uris.normalizeUri(path.toString()), content.limit(), null, Map.of()));
    ChunkInput chunk =
        isInMemory
            ? new ChunkInput(file, content.flip())
            : new ChunkInput(file, 0, content.limit(), 10_000);

    assertThat(chunk.read()).isEqualTo(7);
    CompressedPage page = new CompressedPage(chunk, block.length);
    assertThat(new SnappyInputStream().startBlock(page, expected.length).readAllBytes())
        .isEqualTo(expected);
    assertThat(chunk.read()).isEqualTo(9);
  }

  @Test
  void refusesDamagedBlocksOrAgreesWithTheLibrary() throws IOException {
    byte[] content = generateContent(2000);
    byte[] block = compressContent(content);
    for (int length = 0; length < block.length; length++) {
      byte[] truncated = Arrays.copyOf(block, length);
      assertThat(catchThrowable(() -> decompressBlock(truncated, content.length)))
          .isInstanceOf(MalformedDataException.class);
    }
    int refusedCount = 0;
    for (int i = 0; i < 3000; i++) {
      byte[] damaged = block.clone();
      damaged[random.nextInt(block.length)] = (byte) random.nextInt();
      byte[] actual;
      try {
        actual = decompressBlock(damaged, content.length);
      } catch (MalformedDataException e) {
        refusedCount++;
        continue;
      }
      byte[] expected = new byte[content.length];
      new SnappyJavaDecompressor()
          .decompress(damaged, 0, damaged.length, expected, 0, expected.length);
      assertThat(actual).isEqualTo(expected);
    }
    assertThat(refusedCount).isPositive();
  }

  private byte[] generateContent(int size) {
    byte[] content = new byte[size];
    generateElements(content, 1 + random.nextInt(1 << random.nextInt(16)));
    return content;
  }

  /** Returns a block of random elements, and writes its uncompressed bytes to {@code content}. */
  private byte[] generateElements(byte[] content, int maxOffset) {
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    for (int rest = content.length; rest > 0; rest >>>= 7) {
      block.write(rest < 0x80 ? rest : rest | 0x80);
    }
    for (int position = 0, length; position < content.length; position += length) {
      boolean isLiteral = position == 0 || random.nextInt(3) == 0;
      int maxLength = isLiteral && random.nextInt(1000) == 0 ? 100_000 : 64;
      length = 1 + random.nextInt(Math.min(maxLength, content.length - position));
      if (isLiteral) {
        int operandLength = length <= 60 ? 0 : length <= 256 ? 1 + random.nextInt(4) : 3;
        writeElement(
            block,
            (length <= 60 ? length - 1 : 59 + operandLength) << 2,
            length - 1,
            operandLength);
        byte[] literal = new byte[length];
        random.nextBytes(literal);
        block.writeBytes(literal);
        System.arraycopy(literal, 0, content, position, length);
        continue;
      }
      int offset = 1 + random.nextInt(Math.min(maxOffset, position));
      if (offset < 2048 && length >= 4 && length < 12) {
        writeElement(block, 1 | ((length - 4) << 2) | ((offset >>> 8) << 5), offset, 1);
      } else if (offset < 65_536 && random.nextInt(10) > 0) {
        writeElement(block, 2 | ((length - 1) << 2), offset, 2);
      } else {
        writeElement(block, 3 | ((length - 1) << 2), offset, 4);
      }
      for (int i = position; i < position + length; i++) {
        content[i] = content[i - offset];
      }
    }
    return block.toByteArray();
  }

  private static void writeElement(
      ByteArrayOutputStream block, int tag, int operand, int operandLength) {
    block.write(tag);
    for (int i = 0; i < operandLength; i++) {
      block.write(operand >>> (8 * i));
    }
  }

  private static byte[] compressContent(byte[] content) {
    SnappyCompressor compressor = SnappyCompressor.create();
    byte[] block = new byte[compressor.maxCompressedLength(content.length)];
    return Arrays.copyOf(
        block, compressor.compress(content, 0, content.length, block, 0, block.length));
  }

  private byte[] decompressBlock(byte[] block, int size) throws IOException {
    byte[] target = new byte[size];
    decompressor.decompressPage(
        CompressionCodec.SNAPPY, ByteBuffer.wrap(block), ByteBuffer.wrap(target));
    return target;
  }
}
