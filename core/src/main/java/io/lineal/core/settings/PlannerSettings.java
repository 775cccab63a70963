package io.lineal.core.settings;

import java.util.List;

/** The settings by which the planner shapes scans and joins. */
public final class PlannerSettings {
  public enum SharedFilterMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum SpeculationMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum MeasurementMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum LateMaterialization {
    AUTO,
    ALWAYS,
    OUTPUT,
    EXCEPTIONS,
    NEVER
  }

  public static final SettingKey<Integer> SCAN_TASKS =
      new SettingKey<>(
          "scan.tasks",
          "auto",
          SettingParsers::parseTaskCount,
          "Exact task count of scan stages other than broadcasts; auto derives it from the input size.");

  public static final SettingKey<Long> BROADCAST_THRESHOLD =
      new SettingKey<>(
          "join.broadcast_threshold",
          "32m",
          SettingParsers::parseSize,
          "Largest estimated size of a join input that is broadcast; 0 disables automatic broadcast.");

  // Where an outer join preserves the filtered rows, AUTO needs workers on other hosts: the filter
  // saves 38% of the main job's shuffle reads for 4% more CPU time. See
  // journal/shared-plan-reduction.md.
  public static final SettingKey<SharedFilterMode> SHARED_FILTER =
      new SettingKey<>(
          "join.shared_filter",
          "auto",
          SettingParsers.createEnumParser(SharedFilterMode.class),
          "Whether a Bloom filter reduces a shared view whose readers are all joins: always, never, or auto, by estimated cost.");

  public static final SettingKey<LateMaterialization> LATE_MATERIALIZATION =
      new SettingKey<>(
          "scan.late_materialization",
          "auto",
          SettingParsers.createEnumParser(LateMaterialization.class),
          "Where stages read columns from the table again, so that shuffles do not carry them: never, output (after the last shuffle), always (also after an aggregation or deduplication, and before a wide column is used), exceptions (like output, but only dropped, drawn and matched rows are sent to that stage), or auto, by estimated cost.");

  public static final SettingKey<SpeculationMode> DISTINCT_SPECULATION =
      new SettingKey<>(
          "distinct.speculation",
          "auto",
          SettingParsers.createEnumParser(SpeculationMode.class),
          "Whether DISTINCT first omits wide columns, and ROW_NUMBER those that break ties, which a later stage then compares; if they differ, the job repeats its stages with all columns: always, never, or auto, if the other columns of a DISTINCT seem to identify a row and no write to the job's tables found a difference in the last 90 days.");

  public static final SettingKey<MeasurementMode> REVISIONS =
      new SettingKey<>(
          "plan.revisions",
          "auto",
          SettingParsers.createEnumParser(MeasurementMode.class),
          "Whether the sizes of finished stages revise the rest of the plan: always (after any shuffle), never, or auto, if a join input is far larger or smaller than estimated.");

  public static final SettingKey<MeasurementMode> PILOT =
      new SettingKey<>(
          "plan.pilot",
          "auto",
          SettingParsers.createEnumParser(MeasurementMode.class),
          "Whether the planner reads a sample of a Parquet or Iceberg table in place of guessing a filter's selectivity, a computed width or a key's skew: always, never, or auto, from 128 MiB per slot.");

  static final List<SettingKey<?>> KEYS =
      List.of(
          PILOT,
          REVISIONS,
          SCAN_TASKS,
          BROADCAST_THRESHOLD,
          SHARED_FILTER,
          LATE_MATERIALIZATION,
          DISTINCT_SPECULATION);

  private PlannerSettings() {}
}
