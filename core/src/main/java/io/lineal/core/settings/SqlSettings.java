package io.lineal.core.settings;

import io.lineal.core.time.ZoneConverter;
import java.time.ZoneId;
import java.util.List;

/** The settings that change the meaning of a statement. */
public final class SqlSettings {
  /** Which partitions INSERT OVERWRITE replaces. */
  public enum PartitionOverwriteMode {
    /** DYNAMIC if the PARTITION clause has a column without a constant, and otherwise STATIC. */
    AUTO,
    /** All that match the constants of the PARTITION clause. */
    STATIC,
    /** Those that get rows. */
    DYNAMIC,
    /** As in Spark's insertInto: DYNAMIC for a partitioned table, and otherwise STATIC. */
    DYNAMIC_IF_PARTITIONED;

    public boolean isDynamic() {
      return this == DYNAMIC || this == DYNAMIC_IF_PARTITIONED;
    }
  }

  public static final SettingKey<ZoneId> TIME_ZONE =
      new SettingKey<>(
          "time_zone", "UTC", ZoneConverter::parseZone, "Time zone of TIMESTAMP values.");

  public static final SettingKey<PartitionOverwriteMode> PARTITION_OVERWRITE_MODE =
      new SettingKey<>(
          "spark.sql.sources.partitionOverwriteMode",
          "auto",
          SettingParsers.createEnumParser(PartitionOverwriteMode.class),
          "Which partitions INSERT OVERWRITE replaces: static, for all that match the PARTITION clause; dynamic, for those that get rows; dynamic_if_partitioned, which is static for a table without partitions; or auto, which is static, but refuses a column without a constant in that clause.");

  public static final SettingKey<String> EXPORT_CODEC =
      new SettingKey<>(
          "spark.sql.parquet.compression.codec",
          "snappy",
          String::strip,
          "The default of the option `compression` of a Parquet export.");
  public static final SettingKey<Long> EXPORT_FILE_ROW_COUNT =
      new SettingKey<>(
          "spark.sql.files.maxRecordsPerFile",
          "0",
          Long::valueOf,
          "The default of the option `maxRecordsPerFile` of an export; 0 is no limit.");
  public static final SettingKey<String> CATALOG_NAME =
      new SettingKey<>(
          "spark.sql.defaultCatalog",
          "spark_catalog",
          String::strip,
          "The catalog name by which a script can qualify the warehouse's tables, besides spark_catalog.");

  public static final SettingKey<String> WAP_BRANCH =
      new SettingKey<>(
          "spark.wap.branch",
          "",
          String::strip,
          "The branch that statements read and write in each table with `write.wap.enabled=true`.");

  public static final SettingKey<String> WAP_ID =
      new SettingKey<>(
          "spark.wap.id",
          "",
          String::strip,
          "The id under which writes to tables with `write.wap.enabled=true` are staged for `publish_changes`.");

  public static final SettingKey<Boolean> READ_ONLY =
      new SettingKey<>(
          "read_only",
          "false",
          SettingParsers::parseBoolean,
          "Whether a statement that writes a table is refused: true or false.");

  public static final SettingKey<Boolean> RESTART =
      new SettingKey<>(
          "restart",
          "false",
          SettingParsers::parseBoolean,
          "Whether to run a script whose previous run ended at one of its COMMIT statements, and so repeat the published statements: true or false.");

  static final List<SettingKey<?>> KEYS =
      List.of(
          TIME_ZONE,
          PARTITION_OVERWRITE_MODE,
          EXPORT_CODEC,
          EXPORT_FILE_ROW_COUNT,
          CATALOG_NAME,
          WAP_BRANCH,
          WAP_ID,
          READ_ONLY,
          RESTART);

  private SqlSettings() {}
}
