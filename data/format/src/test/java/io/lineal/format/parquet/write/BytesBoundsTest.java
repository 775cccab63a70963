package io.lineal.format.parquet.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BytesBoundsTest {
  private static final byte[] ALPHABET = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};

  @Test
  void findsTheExactBoundsOfValuesWithACommonPrefix() {
    Random random = new Random(1);
    for (int run = 0; run < 2000; run++) {
      byte[] prefix = generateBytes(random, random.nextInt(40));
      BytesBounds bounds = new BytesBounds(DataType.BINARY, 16);
      List<byte[]> values = new ArrayList<>();
      for (int page = 0; page < 3; page++) {
        List<byte[]> added =
            Stream.generate(() -> generateValue(random, prefix)).limit(30).toList();
        bounds.addValues((BytesColumn) JavaValues.createColumn(DataType.BINARY, added));
        values.addAll(added);
      }

      assertThat(JavaValues.getValue(bounds.getBounds().lower()))
          .isEqualTo(Collections.min(values, Arrays::compareUnsigned));
      assertThat(JavaValues.getValue(bounds.getBounds().upper()))
          .isEqualTo(Collections.max(values, Arrays::compareUnsigned));
    }
  }

  /** One value in 100 has only a part of the prefix, and one has a changed byte in it. */
  private static byte[] generateValue(Random random, byte[] prefix) {
    int length = random.nextInt(100) == 0 ? random.nextInt(prefix.length + 1) : prefix.length;
    byte[] value = generateBytes(random, length + random.nextInt(12));
    System.arraycopy(prefix, 0, value, 0, length);
    if (length > 0 && random.nextInt(100) == 0) {
      value[random.nextInt(length)]++;
    }
    return value;
  }

  private static byte[] generateBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return bytes;
  }
}
