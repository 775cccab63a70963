package io.lineal.planner.analyzer.query;

import java.util.List;
import java.util.Map;

/** The names of function calls in Spark, which show the default values of omitted arguments. */
final class SparkCallNames {
  /** A key is a name, or a name and an argument count. {@code %1$s} is the first argument. */
  private static final Map<String, String> FORMATS =
      ResourceTables.loadTable("spark-call-names.txt");

  private SparkCallNames() {}

  static String formatCall(String function, boolean isDistinct, List<String> arguments) {
    String format = FORMATS.get(function + "/" + arguments.size());
    String text =
        format != null
            ? format.formatted(arguments.toArray())
            : FORMATS.getOrDefault(function, function) + "(" + String.join(", ", arguments) + ")";
    return isDistinct ? text.replaceFirst("\\(", "(DISTINCT ") : text;
  }
}
