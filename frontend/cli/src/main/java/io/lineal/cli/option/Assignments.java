package io.lineal.cli.option;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;

/** The values of a repeatable {@code NAME=VALUE} option. None is discarded silently. */
final class Assignments {
  private Assignments() {}

  /** The command line's {@code values} override those of the configuration file name by name. */
  static Map<String, String> mergeValues(CommandSpec command, String option, List<String> values) {
    Map<String, String> merged = new LinkedHashMap<>();
    for (List<String> configured : ConfigurationFile.listAssignments(command, option)) {
      merged.putAll(parseValues(option + " in the configuration file", configured));
    }
    merged.putAll(parseValues(option, values));
    return merged;
  }

  static Map<String, String> parseValues(String source, List<String> values) {
    Map<String, String> result = new LinkedHashMap<>();
    for (String assignment : values) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "%s is '%s'; expected NAME=VALUE".formatted(source, assignment));
      }
      String previous = result.put(parts[0], parts[1]);
      if (previous != null && !previous.equals(parts[1])) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "%s defines %s twice, as '%s' and as '%s'. Keep one; a glob needs quotes in a shell"
                .formatted(source, parts[0], previous, parts[1]));
      }
    }
    return result;
  }
}
