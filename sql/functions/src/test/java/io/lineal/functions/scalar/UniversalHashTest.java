package io.lineal.functions.scalar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UniversalHashTest {
  private final UniversalHash hash = new UniversalHash("seed");
  private final List<Long> words = new ArrayList<>();

  /** Covers each path, both sides of their limits, and three levels of chunks. */
  private static IntStream getLengths() {
    return IntStream.concat(
        IntStream.range(0, 70), IntStream.of(207, 1023, 1024, 1025, 1040, 2048, 2049, 66_000));
  }

  @Test
  void changesBothWordsWithEachByteAndWithTheLength() {
    getLengths()
        .forEach(
            length -> {
              byte[] value = new byte[length];
              addHash(value, 0, length);
              for (int i = length - 1; i >= 0; i -= length > 3000 ? 101 : 1) {
                for (byte bit : new byte[] {1, Byte.MIN_VALUE}) {
                  value[i] = bit;
                  addHash(value, 0, length);
                }
                value[i] = 0;
              }
            });
    long[] first = new long[1];
    long[] second = new long[1];
    hash.addNull(first, second, 0);
    words.addAll(List.of(first[0], second[0]));

    assertThat(words.stream().distinct().count()).isEqualTo(words.size());
  }

  /** Exchanged blocks, and equal changes of two blocks, leave the parity block unchanged. */
  @Test
  void distinguishesValuesOfEqualParity() {
    for (int left = 0; left < 64; left++) {
      for (int right = 0; right < left; right++) {
        byte[] value = new byte[1024];
        value[16 * left + 7] = Byte.MIN_VALUE;
        value[16 * right + 7] = Byte.MIN_VALUE;
        addHash(value, 0, value.length);
      }
    }

    assertThat(words.stream().distinct().count()).isEqualTo(words.size());
  }

  @Test
  void ignoresTheBytesAroundAValue() {
    Random random = new Random(1);
    getLengths()
        .forEach(
            length -> {
              byte[] padded = new byte[length + 30];
              random.nextBytes(padded);
              assertThat(addHash(padded, 3, length))
                  .isEqualTo(addHash(Arrays.copyOfRange(padded, 3, 3 + length), 0, length));
            });
  }

  @Test
  void dependsOnTheSeedAndOnBothHalvesOfADecimal() {
    long[] first = new long[5];
    long[] second = new long[5];
    hash.addInt128(0, 1, first, second, 0);
    hash.addInt128(1, 0, first, second, 1);
    hash.addInt128(1, 1, first, second, 2);
    hash.addLong(Long.MIN_VALUE, first, second, 3);
    new UniversalHash("other").addLong(Long.MIN_VALUE, first, second, 4);

    assertThat(first).doesNotHaveDuplicates().doesNotContain(second);
    assertThat(second).doesNotHaveDuplicates();
  }

  private List<Long> addHash(byte[] bytes, int start, int length) {
    long[] first = {0};
    long[] second = {1};
    hash.addBytes(bytes, start, length, first, second, 0);
    List<Long> result = List.of(first[0], second[0]);
    words.addAll(result);
    return result;
  }
}
