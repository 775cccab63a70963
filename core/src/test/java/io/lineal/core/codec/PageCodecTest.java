package io.lineal.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageCodecTest {
  private static final DataType STRUCT =
      DataType.createStruct(
          List.of(
              new Field("name", DataType.STRING),
              new Field("values", DataType.createArray(DataType.BIGINT))));

  @Test
  void packsEveryWidthAndMultiplier() {
    Random random = new Random(1);
    for (int width = 0; width <= 64; width++) {
      for (long multiplier : new long[] {1, 7, 100, 1000, 1_000_000}) {
        long base = random.nextLong();
        long[] values = new long[1 + random.nextInt(200)];
        for (int i = 0; i < values.length; i++) {
          values[i] = base + (width == 0 ? 0 : random.nextLong() >>> (64 - width)) * multiplier;
        }
        assertThat(copyLongs(values))
            .as("width %d, multiplier %d", width, multiplier)
            .isEqualTo(values);
      }
    }
  }

  @Test
  void keepsExtremesAndValuesThatBreakAMultiplier() {
    for (long[] values :
        new long[][] {
          {},
          {Long.MIN_VALUE, Long.MAX_VALUE},
          {Long.MIN_VALUE},
          {Long.MAX_VALUE},
          {0, 1000, 1001, 5000},
          {0, 1500, 2000},
          {0, 125, 1000},
          {0, 8, 1000}
        }) {
      assertThat(copyLongs(values)).isEqualTo(values);
    }
  }

  @Test
  void storesMillisecondTimestampsInTheBitsOfTheirRange() {
    long[] micros =
        new Random(2)
            .longs(1000, 0, 1 << 20)
            .map(millis -> 1_800_000_000_000_000L + millis * 1000)
            .toArray();
    assertThat(PageCodec.encodePage(createPage(new LongColumn(1000, micros, null))))
        .hasSizeLessThan(1000 * 20 / 8 + 40);
  }

  @Test
  void restoresEveryLayoutAndEncoding() {
    checkEncodings(DataType.BIGINT, Arrays.asList(5L, null, -3L));
    checkEncodings(DataType.STRING, Arrays.asList("", null, "größe"));
    checkEncodings(
        DataType.createDecimal(38, 2),
        Arrays.asList(
            new BigDecimal("-123456789012345678901234567890.12"), null, new BigDecimal("0.01")));
    checkEncodings(
        STRUCT,
        Arrays.asList(
            Arrays.asList("a", Arrays.asList(1L, null)), null, Arrays.asList(null, List.of())));
  }

  @Test
  void restoresAPageWithoutColumns() {
    byte[] frame = PageCodec.encodePage(new Page(7, new Column[0]));
    assertThat(PageCodec.decodePage(frame, 0, frame.length).rowCount()).isEqualTo(7);
  }

  // F25
  @Test
  void detectsEveryBitFlipAndTruncation() {
    byte[] frame =
        PageCodec.encodePage(
            createPage(JavaValues.createColumn(DataType.STRING, List.of("one", "two"))));
    for (int bit = 0; bit < frame.length * 8; bit++) {
      byte[] corrupt = frame.clone();
      corrupt[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> PageCodec.decodePage(corrupt, 0, corrupt.length))
          .isInstanceOf(CorruptFrameException.class);
      byte[] truncated = Arrays.copyOf(frame, bit / 8);
      assertThatThrownBy(() -> PageCodec.decodePage(truncated, 0, truncated.length))
          .isInstanceOf(CorruptFrameException.class);
    }
    assertThatThrownBy(() -> PageCodec.decodePage(new byte[64], 0, 64))
        .isInstanceOf(CorruptFrameException.class);
  }

  private static void checkEncodings(DataType type, List<?> values) {
    FlatColumn flat = JavaValues.createColumn(type, values);
    List<Column> columns =
        List.of(
            flat,
            new DictionaryColumn(8, new int[] {2, 1, 0, 0, 2, 2, 1, 0}, flat),
            new DictionaryColumn(1, new int[] {2}, flat),
            new ConstantColumn(4, flat));
    for (Column column : columns) {
      byte[] frame = PageCodec.encodePage(createPage(column));
      Column copy = PageCodec.decodePage(frame, 0, frame.length).getColumn(0);
      assertThat(listValues(type, copy)).isEqualTo(listValues(type, column));
    }
  }

  private static List<Object> listValues(DataType type, Column column) {
    return IntStream.range(0, column.rowCount())
        .mapToObj(row -> JavaValues.getValue(type, column, row))
        .toList();
  }

  private static long[] copyLongs(long[] values) {
    byte[] frame = PageCodec.encodePage(createPage(new LongColumn(values.length, values, null)));
    return ((LongColumn) PageCodec.decodePage(frame, 0, frame.length).getColumn(0)).values();
  }

  private static Page createPage(Column column) {
    return new Page(column.rowCount(), new Column[] {column});
  }
}
