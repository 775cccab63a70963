package io.lineal.planner.analyzer;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The names of function calls in Spark, which show the default values of omitted arguments. */
final class SparkCallNames {
  /** A key is a name, or a name and an argument count. {@code %1$s} is the first argument. */
  private static final Map<String, String> FORMATS = loadFormats();

  private SparkCallNames() {}

  static String formatCall(String function, boolean isDistinct, List<String> arguments) {
    String format = FORMATS.get(function + "/" + arguments.size());
    if (format != null && !isDistinct) {
      return format.formatted(arguments.toArray());
    }
    return "%s(%s%s)"
        .formatted(
            FORMATS.getOrDefault(function, function),
            isDistinct ? "DISTINCT " : "",
            String.join(", ", arguments));
  }

  private static Map<String, String> loadFormats() {
    try {
      return Resources.readLines(
              Resources.getResource(SparkCallNames.class, "spark-call-names.txt"),
              StandardCharsets.UTF_8)
          .stream()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" ", 2))
          .collect(Collectors.toUnmodifiableMap(parts -> parts[0], parts -> parts[1]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
