package io.lineal.connect.arrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrowRowsTest {
  private static final Map<DataType, Object> VALUES =
      Map.ofEntries(
          Map.entry(DataType.BOOLEAN, true),
          Map.entry(DataType.TINYINT, -128L),
          Map.entry(DataType.SMALLINT, -300L),
          Map.entry(DataType.INT, -70_000L),
          Map.entry(DataType.BIGINT, Long.MIN_VALUE),
          Map.entry(DataType.FLOAT, (double) 0.1f),
          Map.entry(DataType.DOUBLE, -0.0),
          Map.entry(DataType.createDecimal(4, 2), new BigDecimal("-12.34")),
          Map.entry(DataType.createDecimal(38, 1), new BigDecimal("-123456789012345678901234.5")),
          Map.entry(DataType.DATE, LocalDate.of(1, 1, 1)),
          Map.entry(DataType.TIMESTAMP, Instant.parse("1969-12-31T23:59:59.999999Z")),
          Map.entry(DataType.TIMESTAMP_NTZ, LocalDateTime.parse("1500-02-03T04:05:06.000007")),
          Map.entry(DataType.INTERVAL_DAY_TIME, -1_000_001L),
          Map.entry(DataType.INTERVAL_YEAR_MONTH, -14L),
          Map.entry(DataType.STRING, "größe"),
          Map.entry(
              DataType.createMap(DataType.STRING, DataType.createArray(DataType.INT)),
              List.of(List.of("a", Arrays.asList(1L, null)), Arrays.asList("b", null))));

  @Test
  void readsWhatItWrites() {
    VALUES.forEach(
        (type, value) -> {
          ArrowRows rows =
              new ArrowRows(
                  List.of(new Field("c", type)),
                  IntStream.range(0, 19)
                      .mapToObj(row -> Collections.singletonList(row % 3 == 1 ? null : value))
                      .toList());
          assertThat(ArrowReader.readRows(rows.encodeStream())).isEqualTo(rows);
        });
    assertThat(ArrowReader.readRows(ArrowRows.EMPTY.encodeStream())).isEqualTo(ArrowRows.EMPTY);
  }

  @Test
  void refusesATruncatedStream() {
    byte[] stream =
        new ArrowRows(List.of(new Field("c", DataType.INT)), List.of(List.of(1L))).encodeStream();
    assertThatThrownBy(() -> ArrowReader.readRows(Arrays.copyOf(stream, stream.length - 12)))
        .isInstanceOf(LinealException.class);
  }
}
