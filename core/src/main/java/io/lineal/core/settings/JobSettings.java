package io.lineal.core.settings;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The settings that schedule and identify a job. None of them changes its plan or its result. */
public final class JobSettings {
  public static final String IDENTIFIER_RULE = "1 to 63 letters, digits, '_', '-' or '.'";
  public static final String LABEL_PREFIX = "label.";

  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9_.-]{1,63}");
  private static final int MAX_TEXT_LENGTH = 256;

  public static final SettingKey<String> POOL =
      new SettingKey<>(
          "pool", "default", JobSettings::parseText, "The pool whose slots the job shares.");

  public static final SettingKey<String> NAME =
      new SettingKey<>(
          "job.name",
          "",
          JobSettings::parseText,
          "The job's name in lists and reports, of up to 256 characters.");

  /** Stands for every setting whose name is {@link #LABEL_PREFIX} and an identifier. */
  public static final SettingKey<String> LABEL =
      new SettingKey<>(
          LABEL_PREFIX + "KEY",
          "",
          JobSettings::parseText,
          "A label of up to 256 characters, by which the job can be found.");

  public static final SettingKey<Boolean> REDACT =
      new SettingKey<>(
          "redact",
          "false",
          SettingParsers::parseBoolean,
          "Whether the job's literals, parameters, plans and messages are kept out of its status, history and logs: true or false.");

  static final List<SettingKey<?>> KEYS = List.of(POOL, NAME, LABEL, REDACT);

  private JobSettings() {}

  public static boolean isIdentifier(String text) {
    return IDENTIFIER.matcher(text).matches();
  }

  public static boolean isLabel(String settingName) {
    return settingName.startsWith(LABEL_PREFIX)
        && isIdentifier(settingName.substring(LABEL_PREFIX.length()));
  }

  public static boolean isJobSetting(String settingName) {
    return isLabel(settingName) || KEYS.stream().anyMatch(key -> key.name().equals(settingName));
  }

  public static Map<String, String> extractLabels(Map<String, String> settings) {
    Map<String, String> labels = new TreeMap<>();
    settings.forEach(
        (name, value) -> {
          if (isLabel(name)) {
            labels.put(name.substring(LABEL_PREFIX.length()), value);
          }
        });
    return labels;
  }

  private static String parseText(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(text.length() + " characters exceed " + MAX_TEXT_LENGTH);
    }
    return text;
  }
}
