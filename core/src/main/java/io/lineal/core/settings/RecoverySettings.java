package io.lineal.core.settings;

import java.util.List;

/** The settings of checkpoints, and the limits at which a job stops recovering. */
public final class RecoverySettings {
  public enum CheckpointMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum CheckpointTarget {
    AUTO,
    STORE,
    PEER
  }

  public static final SettingKey<CheckpointMode> CHECKPOINT =
      new SettingKey<>(
          "checkpoint",
          "auto",
          SettingParsers.createEnumParser(CheckpointMode.class),
          "Whether shuffle output is copied off its worker: auto, always or never.");

  // PEER spares a slow store, but uses up to three times the workers' disk space, and a burst of
  // losses can cost a rollback. See journal/checkpoint-policy.md.
  public static final SettingKey<CheckpointTarget> CHECKPOINT_TARGET =
      new SettingKey<>(
          "checkpoint.target",
          "auto",
          SettingParsers.createEnumParser(CheckpointTarget.class),
          "Where checkpoints go: store; peer, for other workers' disks until the job's first rollback; or auto, which uses peers when checkpoint=auto measures a slow store.");

  // Wide rows in a shuffle take about twice the bytes of their Parquet files, and a stage's copy is
  // deleted only once its consumer's is complete. See journal/bounded-storage.md.
  public static final SettingKey<Integer> CHECKPOINT_BUDGET =
      new SettingKey<>(
          "checkpoint.budget_percent",
          "500",
          SettingParsers::parsePositiveInteger,
          "Size of a job's checkpoints, in percent of the table bytes that it scans, beyond which checkpoint=auto copies no further deterministic stage to save time.");

  public static final SettingKey<Integer> ROLLBACK_LIMIT =
      new SettingKey<>(
          "rollback.limit",
          "3",
          Integer::parseUnsignedInt,
          "Most rollbacks that one stage causes; a job may have three times as many.");

  public static final SettingKey<Integer> PROGRESS_TIMEOUT =
      new SettingKey<>(
          "progress.timeout_seconds",
          "1800",
          SettingParsers::parsePositiveInteger,
          "Seconds in which no task processes new rows, after which the job fails with NO_PROGRESS.");

  static final List<SettingKey<?>> KEYS =
      List.of(CHECKPOINT, CHECKPOINT_TARGET, CHECKPOINT_BUDGET, ROLLBACK_LIMIT, PROGRESS_TIMEOUT);

  private RecoverySettings() {}
}
