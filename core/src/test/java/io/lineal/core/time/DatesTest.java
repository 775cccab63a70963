package io.lineal.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatesTest {
  @Test
  void calendarMatchesJavaTime() {
    LongStream.concat(
            LongStream.range(-800, 12_000),
            new Random(1).longs(50_000, Integer.MIN_VALUE, Integer.MAX_VALUE))
        .forEach(
            day -> {
              long date = Dates.splitDate(day);
              LocalDate expected = LocalDate.ofEpochDay(day);
              assertThat(
                      LocalDate.of(Dates.getYear(date), Dates.getMonth(date), Dates.getDay(date)))
                  .isEqualTo(expected);
              assertThat(
                      Dates.toEpochDay(
                          expected.getYear(), expected.getMonthValue(), expected.getDayOfMonth()))
                  .isEqualTo(day);
              assertThat(Dates.getDayOfWeek(day)).isEqualTo(expected.getDayOfWeek().getValue());
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "America/Los_Angeles", "Australia/Lord_Howe", "Pacific/Apia"})
  void cachedZoneOffsetsMatchJavaTime(String name) {
    ZoneId zone = ZoneId.of(name);
    ZoneConverter converter = new ZoneConverter(zone);
    for (LocalDateTime time = LocalDateTime.of(2011, 1, 1, 0, 0);
        time.getYear() < 2013;
        time = time.plusMinutes(30)) {
      long micros = Dates.toMicros(time.toInstant(ZoneOffset.UTC));
      assertThat(converter.toInstant(micros))
          .isEqualTo(Dates.toMicros(time.atZone(zone).toInstant()));
      assertThat(converter.toLocal(micros))
          .isEqualTo(
              Dates.toMicros(
                  LocalDateTime.ofInstant(Dates.toInstant(micros), zone)
                      .toInstant(ZoneOffset.UTC)));
    }
  }
}
