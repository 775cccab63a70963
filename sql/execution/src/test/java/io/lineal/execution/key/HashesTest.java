package io.lineal.execution.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.pattern.PatternPart;
import io.lineal.core.pattern.StringPattern;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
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

  /** Partitions and fingerprints would otherwise depend on whether a reader kept strings packed. */
  @Test
  void packedStringsOfEveryFixedLengthHaveTheHashOfTheirText() {
    Random random = new Random(1);
    for (int length = 1; length <= 70; length++) {
      List<PatternPart> parts = new ArrayList<>();
      for (int start = 0; start < length; start += Long.BYTES) {
        int partLength = Math.min(Long.BYTES, length - start);
        long mask = -1L << (Long.SIZE - Byte.SIZE * partLength);
        long ones = PatternPart.LOWEST_BITS & mask;
        parts.add(new PatternPart.Text(partLength, false, '0' * ones, 0x0F * ones, 39 * ones));
      }
      List<String> values = new ArrayList<>(List.of("outlier"));
      while (values.size() < 600) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        values.add(HexFormat.of().formatHex(bytes).substring(length));
      }
      BytesColumn text = (BytesColumn) JavaValues.createColumn(DataType.STRING, values);
      PackedStrings packed = PackedStrings.packStrings(new StringPattern(parts), text);
      assertThat(packed.pattern().getFixedLength()).isEqualTo(length);
      assertThat(packed.outliers().rowCount()).isOne();

      long[] expected = new long[values.size()];
      long[] actual = new long[values.size()];
      StringHasher.hashStrings(text, expected);
      StringHasher.hashStrings(new BytesColumn(values.size(), packed, null), actual);
      assertThat(actual).as("length=%d", length).isEqualTo(expected);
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
