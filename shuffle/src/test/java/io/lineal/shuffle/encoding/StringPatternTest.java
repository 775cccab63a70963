package io.lineal.shuffle.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.type.DataType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StringPatternTest {
  /** The neighbors of the digits, and bytes whose tests carry into the next byte. */
  private static final byte[] EDGE_BYTES = {0, '/', '0', '9', ':', -0x50, -0x47, -0x46, -1};

  @Test
  void restoresEveryNumberWithItsLeadingZeros() {
    byte[] text = new byte[Long.BYTES];
    for (int length = 0; length <= DigitFields.MAX_LENGTH; length++) {
      long[] expected = new long[(int) Math.pow(10, length)];
      long[] fields = new long[expected.length];
      for (int number = 0; number < fields.length; number++) {
        for (int i = length - 1, rest = number; i >= 0; i--, rest /= 10) {
          text[i] = (byte) ('0' + rest % 10);
        }
        long word = LittleEndian.getLong(text, 0);
        fields[number] = DigitFields.alignDigits(word, DigitFields.countDigits(word));
        expected[number] = word | (long) length << 56;
      }
      DigitFields.parseFields(fields, 0, fields.length);
      assertThat(fields[fields.length - 1]).isEqualTo(2L * fields.length - 1);
      DigitFields.formatFields(fields, 0, fields.length);
      assertThat(Arrays.mismatch(fields, expected)).as("length %d", length).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://example.org/articles/ü/0042?source=newsletter&page=7",
        "2027-01-07T19:36:43.001Z",
        "1234567890123456789",
        "sixteen bytes ..1",
        "7"
      })
  void matchesOnlyStringsThatItRestores(String example) {
    byte[] typical = example.getBytes(StandardCharsets.UTF_8);
    StringPattern pattern =
        Objects.requireNonNull(PatternFinder.derivePattern(typical, 0, typical.length));
    Random random = new Random(1);
    int matchCount = 0;
    for (int i = 0; i < 20_000; i++) {
      // The bytes after the string continue the pattern, and must not be matched.
      byte[] source = Arrays.copyOf(typical, typical.length + 2 * Symbol.MAX_LENGTH);
      int length =
          typical.length + (random.nextBoolean() ? 0 : 2 - random.nextInt(typical.length + 3));
      for (int changeCount = random.nextInt(3); changeCount > 0; changeCount--) {
        source[random.nextInt(typical.length + 2)] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
      }
      StringBlock block = new StringBlock();
      block.loadRows(new BytesColumn(1, source, new int[] {0, length}, null), new int[1], 0, 1);
      long[][] fields = new long[pattern.getFieldCount()][1];
      if (pattern.parseStrings(block, fields, 0, new int[1]) == 0) {
        matchCount++;
        Arrays.stream(fields).forEach(field -> DigitFields.formatFields(field, 0, 1));
        byte[] target = new byte[pattern.getMaxLength() + Symbol.MAX_LENGTH];
        int[] offsets = new int[2];
        pattern.formatStrings(fields, 0, 1, target, offsets);
        assertThat(Arrays.copyOf(target, offsets[1])).isEqualTo(Arrays.copyOf(source, length));
      }
    }
    assertThat(matchCount).isBetween(3000, 19_000);
  }

  @Test
  void findsAPatternDespiteAFewExceptions() {
    assertThat(findPattern(row -> row % 97 == 0 ? "a longer value without digits" : "user-" + row))
        .isNotNull();
    assertThat(findPattern(row -> row % 7 == 0 ? "guest-" + row : "user-" + row)).isNull();
    assertThat(findPattern(row -> Integer.toHexString(row * 0x9E3779B9))).isNull();
  }

  private static @Nullable StringPattern findPattern(IntFunction<String> generator) {
    List<String> strings = IntStream.range(0, 1000).mapToObj(generator).toList();
    return PatternFinder.findPattern(
        (BytesColumn) JavaValues.createColumn(DataType.STRING, strings));
  }
}
