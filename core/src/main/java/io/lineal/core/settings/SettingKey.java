package io.lineal.core.settings;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** A job setting. The parser throws {@code IllegalArgumentException} for an invalid value. */
public record SettingKey<T>(
    String name, String defaultValue, Function<String, T> parser, String description) {
  /** Returns the keys of all areas, in the order of the reference page. */
  public static List<SettingKey<?>> listKeys() {
    return Stream.of(
            ShuffleSettings.KEYS,
            PlannerSettings.KEYS,
            RecoverySettings.KEYS,
            SqlSettings.KEYS,
            WriteSettings.KEYS,
            JobSettings.KEYS)
        .flatMap(List::stream)
        .toList();
  }
}
