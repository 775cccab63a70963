package io.lineal.core.plan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.settings.JobSettings;
import io.lineal.core.settings.SettingKey;
import java.time.DateTimeException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The validated {@code --set} values of a job. */
public record Settings(Map<String, String> values) {
  private static final Map<String, SettingKey<?>> KEYS = new LinkedHashMap<>();

  static {
    SettingKey.listKeys().forEach(key -> KEYS.put(key.name(), key));
  }

  public static final Settings DEFAULT = new Settings(Map.of());

  /** Returns the settings after checking every key and value. */
  public static Settings parse(Map<String, String> values) {
    Settings settings = new Settings(new TreeMap<>(values));
    values.forEach(
        (name, value) -> {
          SettingKey<?> key = JobSettings.isLabel(name) ? JobSettings.LABEL : KEYS.get(name);
          if (key == null) {
            throw new LinealException(
                ErrorCode.INVALID_ARGUMENT,
                "Unknown setting '%s'; the settings are %s".formatted(name, KEYS.keySet()));
          }
          try {
            var _ = key.parser().apply(value);
          } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw new LinealException(
                ErrorCode.INVALID_ARGUMENT,
                "Invalid value '%s' for setting %s. %s".formatted(value, name, key.description()),
                e);
          }
        });
    return settings;
  }

  public Settings withValue(SettingKey<?> key, String value) {
    Map<String, String> changed = new TreeMap<>(values);
    changed.put(key.name(), value);
    return parse(changed);
  }

  public static List<SettingKey<?>> getKeys() {
    return List.copyOf(KEYS.values());
  }

  public <T> T getValue(SettingKey<T> key) {
    return key.parser().apply(values.getOrDefault(key.name(), key.defaultValue()));
  }
}
