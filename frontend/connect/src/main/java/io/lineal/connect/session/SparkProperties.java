package io.lineal.connect.session;

import static java.util.Map.entry;

import com.google.common.base.Splitter;
import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.JobSettings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.planner.parser.SetStatements;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.location.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The meaning of Spark's properties here. One is accepted if it takes effect, or needs none. */
public final class SparkProperties {
  public static final String TIME_ZONE = "spark.sql.session.timeZone";
  public static final String DETERMINISTIC_FUNCTIONS = "spark.lineal.python.deterministic";
  private static final String WAREHOUSE = "spark.sql.warehouse.dir";
  private static final String SETTING_PREFIX = "spark.lineal.";
  private static final String TABLE_PREFIX = SETTING_PREFIX + "table.";
  private static final String JARS = SETTING_PREFIX + "jars";
  private static final String ANSI = "spark.sql.ansi.enabled";

  /** dbt-spark always turns ANSI mode off. With this property, the user overrules that. */
  private static final String FORCE_ANSI = SETTING_PREFIX + "force_ansi";

  private static final Map<String, String> SETTING_NAMES =
      Map.of(
          TIME_ZONE,
          SqlSettings.TIME_ZONE.name(),
          SqlSettings.PARTITION_OVERWRITE_MODE.name(),
          SqlSettings.PARTITION_OVERWRITE_MODE.name(),
          SqlSettings.CATALOG_NAME.name(),
          SqlSettings.CATALOG_NAME.name(),
          SqlSettings.EXPORT_CODEC.name(),
          SqlSettings.EXPORT_CODEC.name(),
          SqlSettings.EXPORT_FILE_ROW_COUNT.name(),
          SqlSettings.EXPORT_FILE_ROW_COUNT.name(),
          "spark.scheduler.pool",
          JobSettings.POOL.name(),
          "spark.app.name",
          JobSettings.NAME.name(),
          "spark.wap.branch",
          "spark.wap.branch",
          "spark.wap.id",
          "spark.wap.id");

  /** The properties of which only one value is implemented. */
  private static final Map<String, String> FIXED_VALUES =
      Map.ofEntries(
          entry(ANSI, "true"),
          entry("spark.sql.caseSensitive", "false"),
          entry("spark.sql.crossJoin.enabled", "true"),
          entry("spark.sql.timestampType", "TIMESTAMP_LTZ"),
          entry("spark.sql.mapKeyDedupPolicy", "EXCEPTION"),
          entry("spark.sql.storeAssignmentPolicy", "ANSI"),
          entry("spark.sql.legacy.timeParserPolicy", "CORRECTED"),
          entry(
              "spark.sql.extensions",
              "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"),
          entry("spark.connect.session.planCompression.threshold", "-1"),
          entry("spark.connect.session.planCompression.defaultAlgorithm", "NONE"));

  /** Besides those of settings, the values that clients read. */
  private static final Map<String, String> DEFAULT_VALUES =
      Map.ofEntries(
          entry(TIME_ZONE, SqlSettings.TIME_ZONE.defaultValue()),
          entry(SqlSettings.PARTITION_OVERWRITE_MODE.name(), "STATIC"),
          entry(SqlSettings.CATALOG_NAME.name(), SqlSettings.CATALOG_NAME.defaultValue()),
          entry("spark.sql.shuffle.partitions", "200"),
          entry("spark.sql.session.localRelationCacheThreshold", "8388608"),
          entry("spark.sql.session.localRelationChunkSizeRows", "10000"),
          entry("spark.sql.session.localRelationChunkSizeBytes", "8388608"),
          entry("spark.sql.session.localRelationBatchOfChunksSizeBytes", "67108864"),
          entry("spark.sql.execution.arrow.useLargeVarTypes", "false"),
          entry("spark.sql.execution.arrow.pyspark.enabled", "true"),
          entry("spark.sql.execution.arrow.pyspark.selfDestruct.enabled", "false"),
          entry("spark.sql.execution.pandas.convertToArrowArraySafely", "true"),
          entry("spark.sql.execution.pandas.inferPandasDictAsMap", "false"),
          entry("spark.sql.execution.pandas.structHandlingMode", "legacy"),
          entry("spark.sql.execution.pyspark.binaryAsBytes", "true"),
          entry("spark.sql.execution.pythonUDF.arrow.enabled", "false"),
          entry("spark.sql.pyspark.inferNestedDictAsStruct.enabled", "false"),
          entry("spark.sql.pyspark.legacy.inferArrayTypeFromFirstElement.enabled", "false"),
          entry("spark.sql.pyspark.legacy.inferMapTypeFromFirstPair.enabled", "false"),
          entry("spark.sql.pyspark.jvmStacktrace.enabled", "false"),
          entry("spark.sql.connect.serverStacktrace.enabled", "false"),
          entry("spark.sql.repl.eagerEval.enabled", "false"),
          entry("spark.sql.repl.eagerEval.maxNumRows", "20"),
          entry("spark.sql.repl.eagerEval.truncate", "20"),
          entry("spark.python.sql.dataFrameDebugging.enabled", "false"));

  /** Properties that only the client applies, or that describe a Spark deployment. */
  private static final Pattern PASSIVE_PROPERTY =
      Pattern.compile(
          "spark\\.sql\\.(execution\\.(arrow|pandas|pyspark|pythonUDF)|pyspark|repl)\\..+"
              + "|spark\\.(app|ui|eventLog|log|network|task|kryoserializer|speculation)(\\..+)?"
              + "|spark\\.(serializer|scheduler\\.mode|api\\.mode|sql\\.catalogImplementation|sql\\.debug\\.maxToStringFields)");

  /** Any other name is the application's own variable. */
  private static final Pattern RESERVED_NAME =
      Pattern.compile("(?is)(spark|hive|fs|dfs|io|mapred|mapreduce|parquet|orc|avro|iceberg)\\..*");

  private SparkProperties() {}

  /** Applies {@code assignments} together, or throws unless a session can honor each. */
  public static void assignProperties(
      Map<String, String> properties, Map<String, String> assignments) {
    properties.putAll(assignments);
    if (Boolean.parseBoolean(properties.get(FORCE_ANSI))) {
      properties.remove(ANSI);
    }
    assignments.keySet().stream()
        .filter(properties::containsKey)
        .forEach(name -> checkProperty(name, Objects.requireNonNull(properties.get(name))));
  }

  private static void checkProperty(String name, String value) {
    String fixedValue = FIXED_VALUES.get(name);
    if (fixedValue != null) {
      if (!fixedValue.equalsIgnoreCase(value.strip())) {
        throw new LinealException(
            ErrorCode.SQL_UNSUPPORTED,
            "The property %s=%s is not supported; its value is always %s%s"
                .formatted(
                    name,
                    value,
                    fixedValue,
                    name.equals(ANSI)
                        ? ". If a tool such as dbt sets it, accept ANSI mode with "
                            + FORCE_ANSI
                            + "=true"
                        : ""));
      }
    } else if (isEffective(name)) {
      JobRequest request = createRequest("", Map.of(name, value), null);
      Settings.parse(request.settings());
      request.jars().forEach(TableDefinition::checkAbsoluteLocation);
    } else if (RESERVED_NAME.matcher(name).matches()
        && !isModifiable(name)
        && !SetStatements.isTuning(name, value)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The property %s is not supported, and could change results in Spark; remove it"
              .formatted(name));
    }
  }

  /** Parses {@link #DETERMINISTIC_FUNCTIONS}. */
  public static List<String> parseFunctionNames(String value) {
    List<String> names = Splitter.on(',').trimResults().omitEmptyStrings().splitToList(value);
    if (names.contains("<lambda>")) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          DETERMINISTIC_FUNCTIONS
              + " cannot declare <lambda>, which is the name of every lambda; use def");
    }
    return names;
  }

  public static boolean isModifiable(String name) {
    return isEffective(name)
        || DEFAULT_VALUES.containsKey(name)
        || PASSIVE_PROPERTY.matcher(name).matches()
        || SetStatements.isTuning(name, "");
  }

  static Map<String, String> addDefaults(
      Map<String, String> properties, @Nullable String defaultWarehouse) {
    Map<String, String> values = new TreeMap<>(DEFAULT_VALUES);
    values.putAll(FIXED_VALUES);
    if (defaultWarehouse != null) {
      values.put(WAREHOUSE, defaultWarehouse);
    }
    values.putAll(properties);
    return values;
  }

  static JobRequest createRequest(
      String sql, Map<String, String> properties, @Nullable String defaultWarehouse) {
    Map<String, String> tables = new HashMap<>();
    Map<String, String> settings = new HashMap<>();
    List<String> jars = new ArrayList<>();
    properties.forEach(
        (name, value) -> {
          if (name.startsWith(TABLE_PREFIX)) {
            tables.put(name.substring(TABLE_PREFIX.length()), value);
          } else if (name.equals(JARS)) {
            jars.addAll(List.of(value.split(",", -1)));
          } else if (name.equals(DETERMINISTIC_FUNCTIONS)) {
            parseFunctionNames(value);
          } else if (name.startsWith(SETTING_PREFIX) && !name.equals(FORCE_ANSI)) {
            settings.put(getSettingName(name), value);
          } else if (SETTING_NAMES.containsKey(name)) {
            settings.put(SETTING_NAMES.get(name), value);
          }
        });
    tables.replaceAll((_, definition) -> normalizeTable(definition));
    String warehouse = properties.get(WAREHOUSE);
    TableDefinitions.checkAbsolute(List.of(), warehouse);
    return new JobRequest(
        sql,
        tables,
        warehouse == null ? defaultWarehouse : TableDefinitions.normalizeWarehouse(warehouse),
        settings,
        Map.of(),
        jars,
        null);
  }

  private static String normalizeTable(String definition) {
    TableDefinitions.checkAbsolute(List.of(definition), null);
    return TableDefinitions.normalizeDefinition(definition);
  }

  /** A setting has one property, which for the time zone the client reads too. */
  private static String getSettingName(String propertyName) {
    String settingName = propertyName.substring(SETTING_PREFIX.length());
    SETTING_NAMES.forEach(
        (sparkName, name) -> {
          if (name.equals(settingName)) {
            throw new LinealException(
                ErrorCode.INVALID_ARGUMENT,
                "Set %s instead of %s".formatted(sparkName, propertyName));
          }
        });
    return settingName;
  }

  private static boolean isEffective(String name) {
    return name.startsWith(SETTING_PREFIX)
        || name.equals(WAREHOUSE)
        || SETTING_NAMES.containsKey(name);
  }
}
