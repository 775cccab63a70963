package io.lineal.format.parquet.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.lineal.core.file.FileOptions;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CompressionPolicyTest {
  private static final int PAGE_BYTES = 200_000;

  @AutoClose
  private final PageCompressor compressor =
      new PageCompressor(FileOptions.DEFAULT, new EncodingHistory());

  private final CompressionPolicy policy = new CompressionPolicy(false);
  private final Random random = new Random(1);

  @Test
  void keepsTheLargeHashTableForDistantRepetitions() {
    byte[] words = generateText(60_000);
    byte[] page = new byte[PAGE_BYTES];
    for (int offset = 0; offset < PAGE_BYTES; offset += 20) {
      System.arraycopy(words, 20 * random.nextInt(words.length / 20), page, offset, 20);
    }

    double firstRatio = compressPage(page);

    assertThat(compressPage(page)).isEqualTo(firstRatio).isLessThan(0.4);
  }

  @Test
  void resumesCompressionAfterIncompressiblePages() {
    byte[] noise = new byte[PAGE_BYTES];
    random.nextBytes(noise);
    byte[] text = generateText(PAGE_BYTES);

    compressPage(noise);

    for (int i = 0; i < 15; i++) {
      assertThat(compressPage(text)).isGreaterThan(0.99);
    }
    assertThat(compressPage(text)).isLessThan(0.7);
  }

  @Test
  void keepsEntropyCodingWithTheSparseSearch() {
    compressPage(generateText(PAGE_BYTES));

    // 26 letters take 4.7 bits each.
    assertThat(compressPage(generateText(PAGE_BYTES))).isLessThan(0.61);
  }

  /** The page ends with one repeated word, for which the sparse search suffices. */
  @Test
  void aUniformEndOfThePageDoesNotDecideIfCompressionIsFavored() {
    byte[] words = generateText(20_000);
    byte[] page = new byte[500_000];
    for (int offset = 0; offset < page.length; offset += 20) {
      int word = offset < 350_000 ? random.nextInt(words.length / 20) : 0;
      System.arraycopy(words, 20 * word, page, offset, 20);
    }

    assertThat(compressTwice(page, true)).isLessThan((int) (0.8 * compressTwice(page, false)));
  }

  /** Returns the size of the second page, whose effort the first has decided. */
  private static int compressTwice(byte[] page, boolean favorsCompression) {
    CompressionPolicy stringPolicy = new CompressionPolicy(true);
    try (PageCompressor pageCompressor =
        new PageCompressor(FileOptions.DEFAULT, new EncodingHistory(), favorsCompression)) {
      pageCompressor.startPage().writeBytes(page, 0, page.length);
      stringPolicy.compressPage(pageCompressor, null);
      return stringPolicy.compressPage(pageCompressor, null);
    }
  }

  @Test
  void refusesToCompressAfterClose() {
    compressor.close();

    assertThatIllegalStateException().isThrownBy(() -> compressPage(generateText(10)));
  }

  private byte[] generateText(int length) {
    byte[] text = new byte[length];
    for (int i = 0; i < length; i++) {
      text[i] = (byte) ('a' + random.nextInt(26));
    }
    return text;
  }

  private double compressPage(byte[] content) {
    compressor.startPage().writeBytes(content, 0, content.length);
    return (double) policy.compressPage(compressor, null) / content.length;
  }
}
