package io.lineal.core.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.pattern.PatternPart;
import io.lineal.core.pattern.StringPattern;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PackedStringsTest {
  private static final PatternPart HEX_WORD =
      new PatternPart.Text(8, false, 0x3030303030303030L, 0x0F0F0F0F0F0F0F0FL, 0x2727272727272727L);
  private static final PatternPart DOT = new PatternPart.Text(1, false, (long) '.' << 56, 0, 0);
  private static final PatternPart ANY_END = new PatternPart.Text(8, true, 0, -1, 0);
  private static final List<StringPattern> PATTERNS =
      List.of(
          new StringPattern(List.of(HEX_WORD, HEX_WORD)),
          new StringPattern(List.of(new PatternPart.Digits(2), DOT, new PatternPart.Digits(1))),
          new StringPattern(List.of(new PatternPart.Digits(1), ANY_END)));

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresSelectedRowsAndBoundsTheirSize(int seed) {
    Random random = new Random(seed * 7919L);
    List<String> values = createValues(random, 1 + random.nextInt(1500));
    BytesColumn column = packValues(PATTERNS.get(seed % PATTERNS.size()), values);
    int[] rows = random.ints(random.nextInt(1000), 0, values.size()).toArray();
    BytesColumn selected = column.gatherRows(rows, 0, rows.length);
    long reservedBytes = column.getRetainedBytes();

    assertThat(column.hasText() || selected.hasText()).isFalse();
    assertThat(readValues(selected)).isEqualTo(IntStream.of(rows).mapToObj(values::get).toList());
    assertThat(readValues(column)).isEqualTo(values);
    assertThat(reservedBytes).isGreaterThanOrEqualTo(column.offsets()[values.size()]);
    for (int row = 0; row < values.size(); row++) {
      assertThat(column.getLength(row))
          .isLessThanOrEqualTo(column.isNull(row) ? 0 : column.getMaxLength())
          .isLessThanOrEqualTo((int) column.estimateLength(row, row + 1));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesTheColumnCodecWithItsHashes(int seed) {
    Random random = new Random(seed * 7919L);
    List<String> values = createValues(random, random.nextInt(600));
    BytesColumn column = packValues(PATTERNS.get(seed % PATTERNS.size()), values);
    if (seed % 2 == 0) {
      column.cacheHashes(random.longs(values.size()).toArray());
    }
    ByteWriter output = new ByteWriter();
    ColumnCodec.writeColumn(column, output);
    BytesColumn copy = (BytesColumn) ColumnCodec.readColumn(new ByteReader(output.getBytes(), 0));

    assertThat(column.hasText() || copy.hasText()).isFalse();
    assertThat(copy.getCachedHashes()).isEqualTo(column.getCachedHashes());
    assertThat(readValues(copy)).isEqualTo(values);
  }

  /** The parser loads whole words, so the neighbors of a value must not affect its fields. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void comparesLikeTheText(int seed) {
    Random random = new Random(seed * 7919L);
    StringPattern pattern = PATTERNS.get(seed % PATTERNS.size());
    List<String> left = createValues(random, 100).stream().filter(Objects::nonNull).toList();
    List<String> right = left.reversed();
    PackedStrings leftPacked = packValues(pattern, left).getPacked();
    PackedStrings rightPacked = packValues(pattern, right).getPacked();
    for (int i = 0; i < left.size(); i++) {
      for (int j = 0; j < right.size(); j++) {
        if (leftPacked.isEqual(i, rightPacked, j) != left.get(i).equals(right.get(j))) {
          throw new AssertionError("Wrong comparison of " + left.get(i) + " and " + right.get(j));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void buildsTheSameRowsFromAnyMixtureOfForms(int seed) {
    Random random = new Random(seed * 7919L);
    PageBuilder builder = PageBuilder.createPacking(List.of(DataType.STRING));
    for (int round = 0; round < 4; round++) {
      StringPattern pattern = PATTERNS.get(random.nextInt(2));
      boolean hasOneForm = random.nextBoolean();
      List<String> expected = new ArrayList<>();
      List<Page> snapshots = new ArrayList<>();
      builder.clear();
      for (int step = 0; step < 6; step++) {
        List<String> values = createValues(random, 1 + random.nextInt(200));
        Column source =
            switch (hasOneForm ? 0 : random.nextInt(4)) {
              case 1 -> JavaValues.createColumn(DataType.STRING, values);
              case 2 -> packValues(PATTERNS.getLast(), values);
              default -> packValues(pattern, values);
            };
        if (random.nextInt(3) == 0) {
          Column nulls = ConstantColumn.createNulls(DataType.STRING, 2);
          builder.appendPage(new Page(2, new Column[] {nulls}));
          expected.addAll(Collections.nCopies(2, null));
        }
        appendSomeRows(builder, source, values, expected, random);
        snapshots.add(builder.build());
      }
      BytesColumn result = (BytesColumn) builder.build().getColumn(0);
      assertThat(!hasOneForm || result.getPacked() != null).isTrue();
      for (Page snapshot : snapshots) {
        assertThat(readValues(snapshot.getColumn(0)))
            .isEqualTo(expected.subList(0, snapshot.rowCount()));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsHashesOnlyIfEveryRowHasOne(int seed) {
    Random random = new Random(seed * 7919L);
    PageBuilder builder = PageBuilder.createKeepingHashes(List.of(DataType.STRING));
    for (int round = 0; round < 6; round++) {
      builder.clear();
      List<String> expected = new ArrayList<>();
      boolean hasAllHashes = true;
      for (int step = 0; step < 3; step++) {
        List<String> values = createValues(random, 2 + random.nextInt(200));
        BytesColumn source = packValues(PATTERNS.getFirst(), values);
        if (random.nextInt(5) == 0) {
          hasAllHashes = false;
        } else {
          source.cacheHashes(computeHashes(values));
        }
        hasAllHashes &= !appendSomeRows(builder, source, values, expected, random);
        long[] hashes = ((BytesColumn) builder.build().getColumn(0)).getCachedHashes();
        if (hasAllHashes) {
          assertThat(hashes).startsWith(computeHashes(expected));
        } else {
          assertThat(hashes).isNull();
        }
      }
    }
  }

  private static long[] computeHashes(List<String> values) {
    return values.stream().mapToLong(Objects::hashCode).toArray();
  }

  /** Returns whether it has also appended a NULL row, which has no source. */
  private static boolean appendSomeRows(
      PageBuilder builder,
      Column source,
      List<String> values,
      List<String> expected,
      Random random) {
    Page page = new Page(values.size(), new Column[] {source});
    int start = random.nextInt(values.size());
    if (random.nextBoolean()) {
      builder.appendRange(page, start, values.size() - start);
      expected.addAll(values.subList(start, values.size()));
    } else {
      int[] rows = random.ints(values.size(), 0, values.size()).toArray();
      builder.appendRows(page, rows, start, rows.length - start);
      IntStream.of(rows).skip(start).forEach(row -> expected.add(values.get(row)));
    }
    boolean appendsNull = random.nextInt(3) == 0;
    if (appendsNull) {
      builder.appendNullRow();
      expected.add(null);
    }
    return appendsNull;
  }

  private static List<String> createValues(Random random, int count) {
    int mainKind = random.nextInt(3);
    int otherPercent = List.of(0, 2, 60).get(random.nextInt(3));
    return Stream.generate(
            () ->
                switch (random.nextInt(100) < otherPercent ? random.nextInt(8) : mainKind) {
                  case 0 -> "%016x".formatted(random.nextLong() >>> random.nextInt(64));
                  case 1 ->
                      (random.nextLong() >>> random.nextInt(8, 64)) + "." + random.nextInt(20);
                  case 2 -> random.nextInt(200) + "xü0".repeat(random.nextInt(3));
                  case 3 -> "0".repeat(random.nextInt(20));
                  case 4 -> "long ".repeat(random.nextInt(100));
                  case 5 -> ".";
                  default -> null;
                })
        .limit(count)
        .toList();
  }

  private static BytesColumn packValues(StringPattern pattern, List<String> values) {
    BytesColumn text = (BytesColumn) JavaValues.createColumn(DataType.STRING, values);
    return new BytesColumn(values.size(), PackedStrings.packStrings(pattern, text), text.nulls());
  }

  private static List<Object> readValues(Column column) {
    return IntStream.range(0, column.rowCount())
        .mapToObj(row -> JavaValues.getValue(DataType.STRING, column, row))
        .toList();
  }
}
