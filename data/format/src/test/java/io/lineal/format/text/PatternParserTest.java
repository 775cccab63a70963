package io.lineal.format.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.type.DataType;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PatternParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "yyyy-MM-dd'T'HH:mm:ss.SSSSSSXXX'['VV']'",
        "yyyy-MM-dd HH:mm:ss.SSSSSS Z z",
        "EEE MMM dd HH:mm:ss.SSSSSS z yyyy",
        "d/M/yyyy h:mm:ss.SSSSSS a zzzz",
        "yyyy-MM-dd HH:mm:ss.SSSSSS O"
      })
  void readsEachFormattedInstantAroundClockChanges(String pattern) {
    for (String name : List.of("America/New_York", "Europe/Paris", "America/Los_Angeles")) {
      ZoneId zone = ZoneId.of(name);
      DateTimeFormatter formatter = DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(zone);
      for (String start : List.of("2026-01-01T00:00:00Z", "2026-07-01T00:00:00Z")) {
        Instant change = zone.getRules().nextTransition(Instant.parse(start)).getInstant();
        for (int minutes = -90; minutes <= 90; minutes += 15) {
          Instant instant = change.plusSeconds(60L * minutes).plusNanos(1000);
          String text = formatter.format(instant);
          assertThat(parseText(DataType.TIMESTAMP, pattern, text)).as(text).isEqualTo(instant);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "yyyy-MM-dd, 2026-01-02, 2026-01-01T15:00:00Z",
    "yyyy-MM-dd HH, 2026-01-02 13, 2026-01-02T04:00:00Z",
    "yyyy-MM-dd VV, 2026-01-02 Europe/Paris, 2026-01-01T23:00:00Z",
    "yyyy-MM-dd XXX VV, 2026-01-02 +03:00 Europe/Paris, 2026-01-01T21:00:00Z",
    "yyyy-MM-dd HH:ss, 2026-01-02 13:05,",
    "yyyy-MM-dd HH.SSS, 2026-01-02 13.500,",
    "yyyy-MM-dd ss, 2026-01-02 05,",
    "yyyy-MM-dd a, 2026-01-02 PM,",
    "yyyy-MM-dd hh:mm, 2026-01-02 01:05,"
  })
  void defaultsOnlyAnAbsentTimeToMidnight(String pattern, String text, @Nullable Instant expected) {
    assertThat(parseText(DataType.TIMESTAMP, pattern, text)).isEqualTo(expected);
  }

  @Test
  void rejectsADateOutsideTheRangeOfTheType() {
    assertThat(parseText(DataType.DATE, "y-M-d", "20260102-1-2")).isNull();
  }

  /** Returns null if the parser rejects the text. */
  private static @Nullable Object parseText(DataType type, String pattern, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    ColumnBuilder builder = ColumnBuilder.create(type);
    return new PatternParser(pattern, type.kind(), ZoneId.of("Asia/Tokyo"))
            .appendValue(bytes, 0, bytes.length, builder)
        ? JavaValues.getValue(type, builder.build(), 0)
        : null;
  }
}
