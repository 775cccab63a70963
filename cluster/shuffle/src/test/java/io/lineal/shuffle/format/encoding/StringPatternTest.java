package io.lineal.shuffle.format.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.pattern.StringBlock;
import io.lineal.core.pattern.StringPattern;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StringPatternTest {
  private static final int ROW_COUNT = StringBlock.CAPACITY;

  /** The neighbors of the digits and letters, and bytes that carry into the next byte. */
  private static final byte[] EDGE_BYTES = {0, '/', ':', '?', '@', 'A', 'G', '`', 'a', 'g', -1};

  /** A kind of string, and the number of fields that it needs. */
  record Format(String name, int fieldCount, Function<Random, String> generator) {}

  static Stream<Format> listFormats() {
    return Stream.of(
        new Format("UUID", 2, StringPatternTest::createUuid),
        new Format("upper case", 2, random -> createUuid(random).toUpperCase(Locale.ROOT)),
        new Format("prefix", 1, random -> "clk_ü_%016x".formatted(random.nextLong())),
        new Format("number", 1, random -> "user-" + random.nextInt(5000)),
        new Format("leading zeros", 1, random -> "0".repeat(1 + random.nextInt(14))),
        new Format("long number", 2, random -> "" + (random.nextLong() >>> random.nextInt(1, 41))),
        new Format("optional end", 3, random -> Long.toString(random.nextLong() >>> 1, 36)),
        new Format(
            "optional end after a number",
            3,
            random -> "%d/%x".formatted(random.nextInt(500), random.nextInt())),
        new Format(
            "text between numbers",
            2,
            random -> "/p/%d?campaign=%d".formatted(random.nextInt(200), random.nextInt(200))),
        new Format(
            "two numbers",
            3,
            random -> "GA1.2.%d.%d".formatted(random.nextInt(1 << 28), random.nextInt(1 << 28))));
  }

  @ParameterizedTest
  @MethodSource("listFormats")
  void packsTypicalStringsAndChangesNoOther(Format format) {
    Random random = new Random(1);
    StringPattern pattern =
        PatternFinder.findPattern(createColumn(format.generator(), random)).pattern();
    assertThat(pattern.getFieldCount()).isEqualTo(format.fieldCount());
    assertThat(countRestoredRows(pattern, createColumn(format.generator(), random)))
        .isGreaterThan(ROW_COUNT * 9 / 10);

    for (int round = 0; round < 100; round++) {
      BytesColumn damaged = createColumn(format.generator(), random);
      for (int row = 1; row < ROW_COUNT; row += 2) {
        int start = damaged.offsets()[row];
        damaged.bytes()[start + random.nextInt(damaged.getLength(row))] =
            EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
        if (random.nextInt(4) == 0) {
          damaged.offsets()[row] -= random.nextInt(damaged.getLength(row - 1) + 1);
        }
      }
      assertThat(countRestoredRows(pattern, damaged)).isBetween(ROW_COUNT / 4, ROW_COUNT - 1);
    }
  }

  @Test
  void changesNoStringOfARandomFormat() {
    int restoredCount = 0;
    int seedCount = Integer.getInteger("lineal.pattern.seeds", 300);
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed * 7919L);
      Function<Random, String> format = createRandomFormat(random);
      Function<Random, String> otherFormat = createRandomFormat(random);
      PatternFinder.Result result = PatternFinder.findPattern(createColumn(format, random));
      if (result != null) {
        Function<Random, String> mixture =
            r -> {
              String text = format.apply(r);
              return switch (r.nextInt(6)) {
                case 0 -> otherFormat.apply(r);
                case 1 -> text.substring(0, r.nextInt(text.length() + 1));
                case 2 -> text + (char) EDGE_BYTES[r.nextInt(EDGE_BYTES.length)];
                default -> text;
              };
            };
        restoredCount += countRestoredRows(result.pattern(), createColumn(mixture, random));
      }
    }
    assertThat(restoredCount).isGreaterThan(seedCount * ROW_COUNT / 4);
  }

  @Test
  void findsNoPatternInLongOrUnevenText() {
    Random random = new Random(1);
    assertThat(PatternFinder.findPattern(createColumn(r -> createUuid(r).repeat(3), random)))
        .isNull();
    assertThat(
            PatternFinder.findPattern(
                createColumn(r -> Long.toString(r.nextLong(), 36).repeat(r.nextInt(5)), random)))
        .isNull();
  }

  /** Checks that each row that matches is restored, and returns their count. */
  private static int countRestoredRows(StringPattern pattern, BytesColumn column) {
    StringBlock block = new StringBlock();
    block.loadRows(
        column.bytes(),
        column.offsets(),
        IntStream.range(0, ROW_COUNT).toArray(),
        0,
        ROW_COUNT,
        pattern.getReadableBytes());
    long[][] fields = new long[pattern.getFieldCount()][ROW_COUNT];
    int[] mismatches = new int[ROW_COUNT];
    int mismatchCount = pattern.parseStrings(block, fields, 0, mismatches);
    long[] codes = new long[ROW_COUNT];
    Arrays.fill(codes, StringEncoding.MATCH_CODE);
    byte[] expected = Arrays.copyOf(column.bytes(), column.offsets()[ROW_COUNT]);
    for (int row : Arrays.copyOf(mismatches, mismatchCount)) {
      codes[row] = StringEncoding.EMPTY_CODE + (long) column.getLength(row);
      Arrays.fill(expected, column.offsets()[row], column.offsets()[row + 1], (byte) 0);
    }
    int matchCount = 0;
    for (int row = 0; row < ROW_COUNT; row++) {
      for (long[] field : fields) {
        field[matchCount] = field[row];
      }
      matchCount += codes[row] == StringEncoding.MATCH_CODE ? 1 : 0;
    }
    PatternFormatter.Range range = new PatternFormatter.Range(0, ROW_COUNT, 0, matchCount);
    PatternFormatter formatter = new PatternFormatter();
    int[] offsets = new int[ROW_COUNT + 1];
    formatter.computeOffsets(pattern, fields, codes, range, offsets);
    assertThat(offsets).isEqualTo(Arrays.copyOf(column.offsets(), ROW_COUNT + 1));
    byte[] restored = new byte[expected.length + pattern.getReadableBytes()];
    formatter.writeStrings(pattern, fields, range, restored);
    assertThat(Arrays.copyOf(restored, expected.length)).isEqualTo(expected);
    return ROW_COUNT - mismatchCount;
  }

  /** Joins a few pieces, each with an alphabet and a range of lengths. */
  private static Function<Random, String> createRandomFormat(Random random) {
    List<String> alphabets =
        List.of("0123456789", "0123456789", "0123456789abcdef", "09AF", "/", ".", "\0", "xyü");
    Function<Random, String> format = _ -> "";
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      String alphabet = alphabets.get(random.nextInt(alphabets.size()));
      int maxLength = random.nextInt(1, 21);
      int minLength = random.nextBoolean() ? maxLength : random.nextInt(maxLength);
      Function<Random, String> prefix = format;
      format =
          r -> {
            StringBuilder text = new StringBuilder(prefix.apply(r));
            r.ints(r.nextInt(minLength, maxLength + 1), 0, alphabet.length())
                .forEach(index -> text.append(alphabet.charAt(index)));
            return text.toString();
          };
    }
    return format;
  }

  private static String createUuid(Random random) {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private static BytesColumn createColumn(Function<Random, String> generator, Random random) {
    List<String> strings = Stream.generate(() -> generator.apply(random)).limit(ROW_COUNT).toList();
    return (BytesColumn) JavaValues.createColumn(DataType.STRING, strings);
  }
}
