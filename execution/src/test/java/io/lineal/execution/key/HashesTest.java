package io.lineal.execution.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HashesTest {
  /** The keys that reach one reducer, and then one spill partition, must not cluster again. */
  @Test
  void shufflePartitionSpillPartitionAndTableSlotAreIndependent() {
    long[] hashes =
        LongStream.range(0, 4_096_000)
            .map(key -> Hashes.combine(Hashes.ROW_SEED, key))
            .filter(
                hash ->
                    Hashes.getPartition(hash, 16) == 0
                        && Hashes.getSpillPartition(hash, 0, 16) == 0)
            .toArray();

    assertUniform(hashes, hash -> Hashes.getSpillPartition(hash, 1, 16));
    assertUniform(hashes, hash -> Hashes.getTableHash(hash) >>> 28);
    assertUniform(hashes, hash -> Hashes.getTableHash(hash) & 15);
  }

  @Test
  void stringHashDependsOnEveryByteOfTheValueAndOnNoOther() {
    Set<Long> hashes = new HashSet<>();
    for (int length = 0; length < 70; length++) {
      byte[] padded = new byte[length + 20];
      Arrays.fill(padded, (byte) 7);
      Arrays.fill(padded, 3, 3 + length, (byte) 0);
      long hash = Hashes.hashBytes(new byte[length], 0, length);
      assertThat(Hashes.hashBytes(padded, 3, 3 + length)).isEqualTo(hash);
      assertThat(hashes.add(hash)).isTrue();
      byte[] text = new byte[length];
      new Random(length).nextBytes(text);
      long[] rangeHash = new long[1];
      Hashes.hashRanges(text, new int[1], new int[] {length}, 0, 1, rangeHash, 0);
      assertThat(rangeHash[0]).isEqualTo(Hashes.hashBytes(text, 0, length));
      for (int i = 0; i < length; i++) {
        byte[] changed = new byte[length];
        changed[i] = 1;
        assertThat(hashes.add(Hashes.hashBytes(changed, 0, length))).isTrue();
      }
    }
  }

  private static void assertUniform(long[] hashes, LongUnaryOperator getBucket) {
    assertThat(
            Arrays.stream(hashes)
                .map(getBucket)
                .boxed()
                .collect(Collectors.groupingBy(bucket -> bucket, Collectors.counting()))
                .values())
        .hasSize(16)
        .allSatisfy(count -> assertThat(count).isBetween(850L, 1150L));
  }
}
