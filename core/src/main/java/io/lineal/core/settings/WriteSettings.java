package io.lineal.core.settings;

import java.util.List;

/** The settings of a job's table files. None of them changes its plan or its rows. */
public final class WriteSettings {
  public enum CompressionPreference {
    AUTO,
    ALWAYS,
    NEVER
  }

  // ALWAYS makes a local table with URLs 16% smaller. It is not the default, because that takes a
  // tenth more CPU time of the writing stage. See journal/wide-clustering.md.
  public static final SettingKey<CompressionPreference> FAVOR_COMPRESSION =
      new SettingKey<>(
          "write.favor_compression",
          "auto",
          SettingParsers.createEnumParser(CompressionPreference.class),
          "Whether more CPU time and memory make the long strings of an unpartitioned table smaller: always, never, or auto, in an object store.");

  static final List<SettingKey<?>> KEYS = List.of(FAVOR_COMPRESSION);

  private WriteSettings() {}
}
