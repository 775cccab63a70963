package io.lineal.storage.s3;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Environment variables. A container template often leaves one empty, which means unset. */
final class EnvironmentVariables {
  private EnvironmentVariables() {}

  static String getRegion(Map<String, String> environment) {
    return Objects.requireNonNullElse(
        findValue(environment, "AWS_REGION", "AWS_DEFAULT_REGION"), "us-east-1");
  }

  /** Returns the value of the first of {@code names} that has one. */
  static @Nullable String findValue(Map<String, String> environment, String... names) {
    return Arrays.stream(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isBlank())
        .findFirst()
        .orElse(null);
  }
}
