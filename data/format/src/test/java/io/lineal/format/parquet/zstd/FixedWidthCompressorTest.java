package io.lineal.format.parquet.zstd;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FixedWidthCompressorTest {
  private static final int VALUE_COUNT = 20_000;

  private final FixedWidthCompressor compressor = new FixedWidthCompressor(true);
  private final Random random = new Random(1);

  @Test
  void roundTripsRandomPagesOfEveryWidth() throws IOException {
    for (int iteration = 0; iteration < 1000; iteration++) {
      int width = 4 + iteration % 125;
      byte[] page = new byte[1024 + random.nextInt(iteration % 7 == 0 ? 500_000 : 20_000)];
      int valuesStart = random.nextInt(iteration % 21 == 0 ? page.length + 1 : 600);
      random.nextBytes(page);
      // A changed template moves or removes the shared bytes in the middle of the page.
      for (int start = valuesStart; start < page.length; ) {
        int end = Math.min(start + width * (1 + random.nextInt(10_000)), page.length);
        fillValues(page, start, end, iteration % 50 == 0 ? width + 1 : width);
        start = end;
      }

      compressPage(page, valuesStart, width);
    }
  }

  @Test
  void storesIdentifiersNearTheirEntropy() throws IOException {
    ByteBuffer page = ByteBuffer.allocate(40 * VALUE_COUNT).order(ByteOrder.LITTLE_ENDIAN);
    while (page.hasRemaining()) {
      page.putInt(36).putInt(0x5F6B6C63);
      HexFormat.of()
          .toHexDigits(random.nextLong())
          .concat(HexFormat.of().toHexDigits(random.nextLong()))
          .chars()
          .forEach(digit -> page.put((byte) digit));
    }

    assertThat(compressPage(page.array(), 0, 40)).isLessThan((int) (16.5 * VALUE_COUNT));
  }

  /** A match of a repeated value takes about 3 bytes, and the value itself 16.4. */
  @Test
  void matchesRepeatedIdentifiers() throws IOException {
    ByteBuffer page = ByteBuffer.allocate(36 * VALUE_COUNT).order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 0; page.hasRemaining(); i++) {
      Random digits = i % 5 == 0 ? new Random(random.nextInt(50)) : random;
      page.putInt(32);
      digits.ints(32, 0, 16).forEach(digit -> page.put((byte) Character.forDigit(digit, 16)));
    }

    assertThat(compressPage(page.array(), 0, 36)).isLessThan((int) (13.9 * VALUE_COUNT));
  }

  @Test
  void omitsSharedHighBytesDespiteOutliers() throws IOException {
    ByteBuffer page = ByteBuffer.allocate(8 * VALUE_COUNT).order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 0; i < VALUE_COUNT; i++) {
      page.putLong(i % 2000 == 1999 ? random.nextLong() : random.nextInt(1 << 24));
    }

    assertThat(compressPage(page.array(), 0, 8)).isLessThan((int) (3.4 * VALUE_COUNT));
  }

  /** Each value has a run of constant bytes, and random ones from a uniform or skewed alphabet. */
  private void fillValues(byte[] page, int start, int end, int width) {
    int runStart = random.nextInt(width);
    int runEnd = runStart + random.nextInt(width - runStart + 1);
    int firstSymbol = random.nextInt(128);
    int symbolCount = 1 + random.nextInt(random.nextInt(5) == 0 ? 256 : 128 - firstSymbol);
    boolean isSkewed = random.nextBoolean();
    int outlierPeriod = 1 << (6 + random.nextInt(20));
    for (int i = start; i < end; i++) {
      int offset = (i - start) % width;
      int symbol = isSkewed ? Long.numberOfTrailingZeros(random.nextLong()) : random.nextInt(256);
      if (random.nextInt(outlierPeriod) > 0) {
        page[i] =
            (byte)
                (offset >= runStart && offset < runEnd
                    ? offset
                    : firstSymbol + symbol % symbolCount);
      }
    }
  }

  /** Verifies the frame, and returns its size. */
  private int compressPage(byte[] page, int valuesStart, int width) throws IOException {
    assertThat(FixedWidthCompressor.supportsPage(page.length, width)).isTrue();
    byte[] frame = new byte[FixedWidthCompressor.getMaxFrameBytes(page.length)];
    Arrays.fill(frame, (byte) -1);
    int size =
        compressor.writeFrame(
            Arrays.copyOf(page, page.length + Long.BYTES),
            valuesStart,
            page.length,
            width,
            frame,
            0);
    ZstdFrames.assertDecompressesTo(Arrays.copyOf(frame, size), page);
    return size;
  }
}
