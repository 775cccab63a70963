package io.lineal.testing.sql;

import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates time windows and RANGE frames over times that are dense around the clock changes of
 * America/Los_Angeles, the ends of months and the epoch.
 */
final class TimeRangeQueries {
  /** Each line lists times that are about a day or a month apart. */
  private static final List<List<String>> START_TIMES =
      List.of(
          List.of("2024-03-09T01:00", "2024-03-10T01:00", "2024-03-11T01:00", "2024-04-10T01:00"),
          List.of("2024-11-02T00:30", "2024-11-03T00:30", "2024-11-04T00:30", "2024-10-03T00:30"),
          List.of(
              "2024-01-30T01:00",
              "2024-01-31T01:00",
              "2024-02-29T01:00",
              "2024-03-30T01:00",
              "2024-03-31T01:00"),
          List.of("1969-12-31T22:30", "1970-01-31T22:30"));

  private static final List<String> TYPES = List.of("TIMESTAMP_NTZ", "TIMESTAMP");
  private static final List<String> WINDOWS =
      List.of(
          "'1 hour'", "'1 day'", "'90 minutes', '20 minutes'", "'1 hour', '1 hour', '-7 minutes'");
  private static final List<String> FRAMES =
      List.of(
          "INTERVAL 1 MONTH PRECEDING AND CURRENT ROW",
          "INTERVAL 1 MONTH PRECEDING AND UNBOUNDED FOLLOWING",
          "UNBOUNDED PRECEDING AND INTERVAL 1 MONTH FOLLOWING",
          "INTERVAL 1 MONTH PRECEDING AND INTERVAL 1 MONTH FOLLOWING",
          "INTERVAL 2 MONTHS PRECEDING AND INTERVAL 1 MONTH PRECEDING",
          "INTERVAL 1 DAY PRECEDING AND INTERVAL 1 DAY FOLLOWING");

  private TimeRangeQueries() {}

  /** Sixteen consecutive seeds cover each combination of query kind, type and start times. */
  static String createQuery(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String type = TYPES.get((int) (seed >> 1 & 1));
    List<String> startTimes = START_TIMES.get(Math.floorMod(seed >> 2, START_TIMES.size()));
    String source =
        Stream.generate(
                () ->
                    LocalDateTime.parse(SampleValues.drawElement(startTimes, random))
                        .plusMinutes(10L * random.nextInt(18)))
            .limit(40)
            .map(time -> "(" + type + " '" + time + "')")
            .collect(Collectors.joining(", ", "VALUES ", " v(t)"));
    return seed % 2 == 0
        ? "SELECT window.start, window.end, count(*), min(t) FROM %s GROUP BY window(t, %s)"
            .formatted(source, SampleValues.drawElement(WINDOWS, random))
        : "SELECT t, %s FROM %s"
            .formatted(
                FRAMES.stream()
                    .map(
                        frame ->
                            "count(*) OVER (ORDER BY t%s RANGE BETWEEN %s)"
                                .formatted(random.nextBoolean() ? "" : " DESC", frame))
                    .collect(Collectors.joining(", ")),
                source);
  }
}
