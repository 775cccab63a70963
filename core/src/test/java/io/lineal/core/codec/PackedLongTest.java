package io.lineal.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.table.RowIds;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedLongTest {
  @Test
  void readsAnySubrangeOfValuesWithZeroBitsAndRepeats() {
    Random random = new Random(1);
    PackedLongReader reader = new PackedLongReader();
    for (int i = 0; i < 20_000; i++) {
      long gap = (-1L >>> random.nextInt(64)) << random.nextInt(64);
      long mask = ~gap & (-1L >>> random.nextInt(40));
      long base = random.nextBoolean() ? 0 : random.nextLong() & mask;
      long[] values =
          random.longs(1 + random.nextInt(20)).map(value -> base | (value & mask)).toArray();
      for (int row = 1; i % 2 == 0 && row < values.length; row++) {
        values[row] = values[row - random.nextInt(2)];
      }
      int start = random.nextInt(values.length);
      long[] actual = new long[values.length - start];

      reader.openValues(
          new ByteReader(encodeValues(values).reserveBytes(Long.BYTES), 0), values.length);
      reader.skipValues(start);
      actual[0] = reader.readLong();
      reader.readLongs(actual, 1, actual.length - 1);

      assertThat(actual).isEqualTo(Arrays.copyOfRange(values, start, values.length));
    }
  }

  @Test
  void rowIdsOfEightTasksTakeThreeBitsMoreThanTheirPositions() {
    long[] rowIds = new long[1000];
    Arrays.setAll(rowIds, i -> RowIds.createId(50_000 + i % 8, i * 2001L));

    assertThat(encodeValues(rowIds).getSize()).isLessThan(3 * rowIds.length + 16);
  }

  @Test
  void adjacentEqualValuesAreStoredOnce() {
    long[] keys =
        new Random(2).longs(250).flatMap(key -> LongStream.of(key, key, key, key)).toArray();

    assertThat(encodeValues(keys).getSize()).isLessThan(250 * Long.BYTES + keys.length / 8 + 16);
  }

  private static ByteWriter encodeValues(long[] values) {
    ByteWriter output = new ByteWriter();
    PackedLongWriter.writeLongs(values, 0, values.length, output);
    return output;
  }
}
