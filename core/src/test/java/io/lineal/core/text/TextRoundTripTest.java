package io.lineal.core.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextRoundTripTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BOOLEAN|1",
        "TINYINT|8",
        "INT|32",
        "BIGINT|64",
        "DOUBLE|63",
        "DECIMAL(18,4)|59",
        "DATE|32",
        "TIMESTAMP|60",
        "TIMESTAMP_NTZ|60",
        "INTERVAL_DAY_TIME|60",
        "INTERVAL_YEAR_MONTH|28"
      })
  void formattedValueParsesBack(String typeName, int bitCount) {
    DataType type = TypeParser.parseType(typeName);
    ZoneId zone = ZoneOffset.ofHoursMinutes(5, 30);
    long[] values =
        new Random(1)
            .longs(5000)
            .map(
                value ->
                    bitCount == 1
                        ? value & 1
                        : value >> (Long.SIZE - bitCount) >> ((value & 1) * (value & 31)))
            .filter(
                value -> !type.isFloatingPoint() || Double.isFinite(Double.longBitsToDouble(value)))
            .toArray();
    ValueParser parser = ValueParser.create(type, zone);
    LongColumnBuilder parsed = new LongColumnBuilder();
    for (int i = 0; i < values.length; i++) {
      String text =
          ValueFormatter.create(type, zone)
              .formatValue(new LongColumn(values.length, values, null), i);
      assertThat(
              parser.appendValue(text.getBytes(StandardCharsets.UTF_8), 0, text.length(), parsed))
          .as(text)
          .isTrue();
    }
    assertThat(parsed.build().values()).startsWith(values);
  }

  @Test
  void schemaErrorNamesTheOffset() {
    assertThat(TypeParser.parseSchema("`a b` array<struct<c: decimal(5, 2)>>"))
        .containsExactly(new Field("a b", TypeParser.parseType("ARRAY<STRUCT<c DECIMAL(5,2)>>")));
    assertThatThrownBy(() -> TypeParser.parseSchema("a INT, b variant"))
        .hasMessageContaining("a supported type instead of VARIANT at offset 16");
  }
}
