package io.lineal.format.parquet.zstd;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Pages at the limits of the format. The property {@code fuzz.seeds} sets their number. */
class FixedWidthFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("fuzz.seeds", 300);

  /** The smallest page, and multiples of the largest block and of the records per block. */
  private static final int[] BOUNDARY_SIZES = {1024, 1024, 4096, 65_536, 131_072, 262_144};

  private final List<FixedWidthCompressor> compressors =
      List.of(new FixedWidthCompressor(false), new FixedWidthCompressor(true));

  @Test
  void roundTripsPagesAtBoundaries() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      assertThatCode(() -> checkPage(random)).as("seed %d", seed).doesNotThrowAnyException();
    }
  }

  private void checkPage(Random random) throws IOException {
    int width = 4 + random.nextInt(random.nextBoolean() ? 5 : 125);
    int size =
        random.nextInt(500) == 0
            ? (8 << 20) - random.nextInt(2)
            : BOUNDARY_SIZES[random.nextInt(BOUNDARY_SIZES.length)] + random.nextInt(4 * width);
    int valuesStart = random.nextInt(20) == 0 ? size - random.nextInt(300) : random.nextInt(40);
    byte[] page = new byte[size + Long.BYTES];
    random.nextBytes(page);
    int maxSegmentRecords = 1 << random.nextInt(4, 20);
    for (int start = valuesStart, end; start < size; start = end) {
      end = Math.min(start + width * (1 + random.nextInt(maxSegmentRecords)), size);
      fillSegment(random, page, start, end, width);
    }
    int position = random.nextInt(64);
    byte[] target = new byte[position + FixedWidthCompressor.getMaxFrameBytes(size)];
    Arrays.fill(target, (byte) random.nextInt());

    for (FixedWidthCompressor compressor : compressors) {
      int end = compressor.writeFrame(page, valuesStart, size, width, target, position);

      ZstdFrames.assertDecompressesTo(
          Arrays.copyOfRange(target, position, end), Arrays.copyOf(page, size));
    }
  }

  /**
   * Copies the varying bytes of earlier records, also from segments whose shared bytes differ. The
   * share ranges from below the compressor's threshold to all records.
   */
  private static void repeatRecords(
      Random random, byte[] page, int start, int end, int width, int varyingCount) {
    double share = Math.pow(0.5, random.nextInt(8));
    int maxDistance = 1 << random.nextInt(1, 18);
    for (int position = start + width; position + width <= end; position += width) {
      if (random.nextDouble() < share) {
        int distance = width * (1 + random.nextInt(Math.min(maxDistance, position / width)));
        System.arraycopy(page, position - distance, page, position, varyingCount);
      }
    }
  }

  /** The last bytes of each record repeat its predecessor's: none, some or all of them. */
  private static void fillSegment(Random random, byte[] page, int start, int end, int width) {
    int varyingCount = Math.clamp(random.nextInt(-1, width + 2), 0, width);
    int firstSymbol = random.nextBoolean() ? random.nextInt(2) * 127 : random.nextInt(128);
    int distribution = random.nextInt(6);
    for (int i = start; i < end; i++) {
      int symbol =
          switch (distribution) {
            case 0 -> firstSymbol;
            case 1 -> firstSymbol ^ random.nextInt(2);
            case 2 -> random.nextInt(128);
            case 3 -> random.nextInt(256);
            // The optimal code is deeper than the format allows, and a sample lacks symbols.
            case 4 -> firstSymbol ^ Long.numberOfTrailingZeros(random.nextLong());
            default -> random.nextInt(5000) == 0 ? random.nextInt(256) : firstSymbol;
          };
      page[i] = (i - start) % width < varyingCount || i < width ? (byte) symbol : page[i - width];
    }
    if (random.nextBoolean()) {
      repeatRecords(random, page, start, end, width, varyingCount);
    }
  }
}
