package io.lineal.format.avro;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The logical types that are read as their stored integer, such as {@code time-millis} and {@code
 * timestamp-nanos}. The SQL type does not show the unit, so all files of a table must agree on it:
 * otherwise 1.5 s would be 1500 in some rows and 1500000 in others.
 */
final class IntegerUnits {
  private static final String OPTION = "sample.units";

  private final Map<String, String> unitsByPath = new HashMap<>();

  /** Each file of a scan has its own instance, so only the sample can add a field's unit. */
  private final boolean isFixed;

  /** Continues with the units that {@link #createOptions} has stored in {@code options}, if any. */
  IntegerUnits(Map<String, String> options) {
    String entries = options.get(OPTION);
    isFixed = entries != null;
    if (entries != null) {
      entries
          .lines()
          .map(line -> line.split(" ", 2))
          .forEach(entry -> unitsByPath.put(entry[1], entry[0]));
    }
  }

  /** Returns why the field at {@code path} cannot have the logical type {@code unit}, or null. */
  @Nullable String findConflict(String path, String unit) {
    if (unit.isEmpty()) {
      return null;
    }
    String key = path.toLowerCase(Locale.ROOT);
    String expected = isFixed ? unitsByPath.get(key) : unitsByPath.computeIfAbsent(key, _ -> unit);
    if (expected == null) {
      return "has the logical type %s, which no sampled file has. Set sample_files=all"
          .formatted(unit);
    }
    return expected.equals(unit)
        ? null
        : "has the logical type %s, but other values of the table have %s. Read the files as two tables, and convert one"
            .formatted(unit, expected);
  }

  Map<String, String> createOptions() {
    return Map.of(
        OPTION,
        new TreeMap<>(unitsByPath)
            .entrySet().stream()
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(Collectors.joining("\n")));
  }
}
