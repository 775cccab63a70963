package io.lineal.format.parquet.read;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.NavigableMap;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that Spark assumes for a zone before 1900. Spark ships them as a table, and the JDK's
 * have since changed by up to hours.
 *
 * @param offsetSeconds the constant offset that the writer applied
 * @param corrections the seconds to add to reach the historical offset, by the stored epoch second
 *     from which they apply
 */
record LegacyZone(long offsetSeconds, NavigableMap<Long, Long> corrections) {
  private static final Properties ZONES = loadZones();

  /** Returns null if Spark has no entry for {@code zoneId}, as for a fixed offset. */
  static @Nullable LegacyZone findZone(String zoneId) {
    String entry = ZONES.getProperty(zoneId);
    if (entry == null) {
      return null;
    }
    long[] numbers = Stream.of(entry.split(" ")).mapToLong(Long::parseLong).toArray();
    NavigableMap<Long, Long> corrections = new TreeMap<>();
    for (int i = 0; i < numbers.length; i += 2) {
      corrections.put(i == 0 ? Long.MIN_VALUE : numbers[i], numbers[i + 1]);
    }
    return new LegacyZone(numbers[0], corrections);
  }

  long getCorrectionSeconds(long storedEpochSecond) {
    return corrections.floorEntry(storedEpochSecond).getValue();
  }

  private static Properties loadZones() {
    try (InputStream input = LegacyZone.class.getResourceAsStream("legacy-zones.properties")) {
      Properties zones = new Properties();
      zones.load(input);
      return zones;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
