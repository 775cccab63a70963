package io.lineal.shuffle.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.BytesColumnBuilder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SymbolEncoderTest {
  private static final String PREFIX = "s3://warehouse/events/year=2027/part-";

  @Test
  void learnsAPrefixDespiteExceptions() {
    assertThat(trainEncoder().getPrefix().stream().mapToInt(Symbol::length).sum())
        .isEqualTo(PREFIX.length());
  }

  @Test
  void restoresStringsThatDifferFromTheSample() {
    Random random = new Random(2);
    SymbolEncoder encoder = trainEncoder();
    byte[] typical = (PREFIX + "12345").getBytes(StandardCharsets.UTF_8);
    for (int i = 0; i < 20_000; i++) {
      // The bytes after the string continue the pattern, and must not be matched.
      byte[] source = Arrays.copyOf(typical, typical.length + Symbol.MAX_LENGTH);
      int length = random.nextInt(typical.length + 1);
      for (int changeCount = random.nextInt(3); changeCount > 0; changeCount--) {
        source[random.nextInt(typical.length)] =
            (byte) (random.nextBoolean() ? random.nextInt(2) - 1 : random.nextInt());
      }
      byte[] codes = new byte[2 * length];
      int codeLength = encoder.encodeString(source, 0, length, codes, 0);
      ByteWriter decoded = new ByteWriter();
      encoder.getTable().decodeStrings(codes, 0, codeLength, decoded, new int[codeLength + 1]);
      assertThat(decoded.toByteArray()).isEqualTo(Arrays.copyOf(source, length));
    }
  }

  private static SymbolEncoder trainEncoder() {
    Random random = new Random(1);
    BytesColumnBuilder sample = new BytesColumnBuilder();
    for (int row = 0; row < 1000; row++) {
      sample.appendString(row % 30 == 0 ? "unknown" : PREFIX + random.nextInt(100_000));
    }
    return SymbolTrainer.trainEncoder(sample.build());
  }
}
