package io.lineal.table.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameHashesTest {
  @Test
  void namesOutlastTheGrowthOfTheSet() {
    NameHashes hashes = new NameHashes();
    long[] values = IntStream.range(0, 5000).mapToLong(i -> NameHashes.hashName("f" + i)).toArray();

    assertThat(IntStream.range(0, 4000)).allMatch(i -> hashes.addHash(values[i]));

    assertThat(IntStream.range(0, 5000)).allMatch(i -> hashes.hasHash(values[i]) == i < 4000);
    assertThat(hashes.addHash(values[0])).isFalse();
  }
}
