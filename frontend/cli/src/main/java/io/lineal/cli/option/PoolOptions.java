package io.lineal.cli.option;

import io.lineal.client.Pool;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The pools of a cluster. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class PoolOptions {
  private static final String OPTION = "--define-pool";

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = OPTION,
      paramLabel = "NAME=PROPERTIES",
      description = "A pool of jobs, as in nightly=weight:3,timeout:2h; also min-share.")
  List<String> definitions = new ArrayList<>();

  public List<Pool> parsePools() {
    return parsePools(Assignments.mergeValues(command, OPTION, definitions));
  }

  /** Returns the options that give a coordinator the same pools. */
  public List<String> getArguments() {
    Map<String, String> merged = Assignments.mergeValues(command, OPTION, definitions);
    var _ = parsePools(merged);
    return merged.entrySet().stream()
        .map(entry -> OPTION + "=" + entry.getKey() + "=" + entry.getValue())
        .toList();
  }

  static List<Pool> parsePools(Map<String, String> propertiesByName) {
    List<Pool> pools =
        propertiesByName.entrySet().stream()
            .map(entry -> parsePool(entry.getKey().strip(), entry.getValue()))
            .toList();
    double percent = 100 * pools.stream().mapToDouble(Pool::minShare).sum();
    if (percent > 100.001) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The min-share values of %s add up to %.1f%%; expected at most 100%%"
              .formatted(OPTION, percent));
    }
    return pools;
  }

  private static Pool parsePool(String name, String properties) {
    double weight = Pool.DEFAULT.weight();
    double minShare = Pool.DEFAULT.minShare();
    Double timeoutSeconds = null;
    for (String property : properties.isBlank() ? new String[0] : properties.split(",", -1)) {
      String[] parts = property.strip().split("\\s*[:=]\\s*", 2);
      String value = parts[parts.length - 1];
      try {
        switch (parts[0]) {
          case "weight" -> weight = Double.parseDouble(value);
          case "min-share" ->
              minShare =
                  value.endsWith("%")
                      ? Double.parseDouble(value.substring(0, value.length() - 1)) / 100
                      : Double.parseDouble(value);
          case "timeout" -> timeoutSeconds = Converters.parseDuration(value).toMillis() / 1000.0;
          default -> throw new IllegalArgumentException("Unknown property " + parts[0]);
        }
      } catch (IllegalArgumentException | TypeConversionException e) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Pool '%s' has the property '%s'; expected one like weight:3, min-share:80%% or timeout:2h"
                .formatted(name, property),
            e);
      }
    }
    return new Pool(name, weight, minShare, timeoutSeconds);
  }
}
