package io.lineal.planner.analyzer.query;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads this package's resources, whose lines are a key, a space and a value, or start with #. */
final class ResourceTables {
  private ResourceTables() {}

  static Map<String, String> loadTable(String name) {
    try {
      return Resources.readLines(
              Resources.getResource(ResourceTables.class, name), StandardCharsets.UTF_8)
          .stream()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" ", 2))
          .collect(Collectors.toUnmodifiableMap(parts -> parts[0], parts -> parts[1]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
