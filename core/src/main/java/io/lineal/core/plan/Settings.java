package io.lineal.core.plan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The validated {@code --set} values of a job. */
public record Settings(Map<String, String> values) {
  /** A job setting. The parser throws {@code IllegalArgumentException} for an invalid value. */
  public record Key<T>(
      String name, String defaultValue, Function<String, T> parser, String description) {}

  public enum CheckpointMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum SharedFilterMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum CopartitionMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum LateMaterialization {
    AUTO,
    ALWAYS,
    OUTPUT,
    NEVER
  }

  public enum PrefetchMode {
    AUTO,
    ALWAYS,
    NEVER;

    /** The share of a worker's heap that prefetched slices may take while nothing else needs it. */
    public static final double MEMORY_SHARE = 0.25;
  }

  public enum CheckpointTarget {
    AUTO,
    STORE,
    PEER
  }

  /** Which partitions INSERT OVERWRITE replaces. */
  public enum PartitionOverwriteMode {
    /** DYNAMIC if the PARTITION clause has a column without a constant, and otherwise STATIC. */
    AUTO,
    /** All that match the constants of the PARTITION clause. */
    STATIC,
    /** Those that get rows. */
    DYNAMIC
  }

  private static final int MAX_TASK_COUNT = 1_000_000;
  private static final Pattern SIZE = Pattern.compile("(\\d+)\\s*([kmgt]?)(?:i?b)?");
  private static final Map<String, Key<?>> KEYS = new LinkedHashMap<>();

  public static final Key<Integer> SHUFFLE_PARTITIONS =
      defineKey(
          "shuffle.partitions",
          "auto",
          Settings::parseTaskCount,
          "Exact partition count of hash and range shuffles; auto derives it from the input size.");
  // NEVER spares the workers' heaps, and ALWAYS is for tests. See journal/owner-prefetch.md.
  public static final Key<PrefetchMode> SHUFFLE_PREFETCH =
      defineKey(
          "shuffle.prefetch",
          "auto",
          value -> PrefetchMode.valueOf(value.toUpperCase(Locale.ROOT)),
          "Whether each worker owns a range of partitions and fetches it while the producer stage runs: always, never, or auto, for shuffles above 8 MiB that fit in a quarter of the heaps.");
  // Relays trade a second transfer of each byte for fewer requests. That should pay below about 64k
  // on several hundred workers, but is off until measured there. See journal/owner-prefetch.md.
  public static final Key<Long> RELAY_THRESHOLD =
      defineKey(
          "shuffle.relay_threshold",
          "0",
          Settings::parseSize,
          "Size of the prefetched data between two workers below which it passes through a relay, so that N workers each ask about 2 x sqrt(N) peers; 0 disables relays.");
  // AUTO needs workers on other hosts. See journal/copartitioning.md.
  public static final Key<CopartitionMode> COPARTITION =
      defineKey(
          "shuffle.copartition",
          "auto",
          value -> CopartitionMode.valueOf(value.toUpperCase(Locale.ROOT)),
          "Whether DISTINCT or an aggregation is partitioned like a later join, so that most rows stay on their worker: always, never, or auto, by estimated cost.");
  public static final Key<Integer> SCAN_TASKS =
      defineKey(
          "scan.tasks",
          "auto",
          Settings::parseTaskCount,
          "Exact task count of scan stages other than broadcasts; auto derives it from the input size.");
  public static final Key<Long> BROADCAST_THRESHOLD =
      defineKey(
          "join.broadcast_threshold",
          "32m",
          Settings::parseSize,
          "Largest estimated size of a join input that is broadcast; 0 disables automatic broadcast.");
  // Where an outer join preserves the filtered rows, AUTO needs workers on other hosts: the filter
  // saves 38% of the main job's shuffle reads for 4% more CPU time. See
  // journal/shared-plan-reduction.md.
  public static final Key<SharedFilterMode> SHARED_FILTER =
      defineKey(
          "join.shared_filter",
          "auto",
          value -> SharedFilterMode.valueOf(value.toUpperCase(Locale.ROOT)),
          "Whether a Bloom filter reduces a shared view whose readers are all joins: always, never, or auto, by estimated cost.");
  public static final Key<LateMaterialization> LATE_MATERIALIZATION =
      defineKey(
          "scan.late_materialization",
          "auto",
          value -> LateMaterialization.valueOf(value.toUpperCase(Locale.ROOT)),
          "Where stages read Parquet columns from the table again, so that shuffles do not carry them: never, output (in the last stage), always (also after an aggregation), or auto, by estimated cost.");
  public static final Key<CheckpointMode> CHECKPOINT =
      defineKey(
          "checkpoint",
          "auto",
          value -> CheckpointMode.valueOf(value.toUpperCase(Locale.ROOT)),
          "Whether shuffle output is copied off its worker: auto, always or never.");
  // PEER spares a slow store, but uses up to three times the workers' disk space, and a burst of
  // losses can cost a rollback. See journal/checkpoint-policy.md.
  public static final Key<CheckpointTarget> CHECKPOINT_TARGET =
      defineKey(
          "checkpoint.target",
          "auto",
          value -> CheckpointTarget.valueOf(value.toUpperCase(Locale.ROOT)),
          "Where checkpoints go: store; peer, for other workers' disks until the job's first rollback; or auto, which uses peers when checkpoint=auto measures a slow store.");
  public static final Key<Integer> ROLLBACK_LIMIT =
      defineKey(
          "rollback.limit",
          "3",
          Integer::parseUnsignedInt,
          "Most rollbacks that one stage causes; a job may have three times as many.");
  public static final Key<Integer> PROGRESS_TIMEOUT =
      defineKey(
          "progress.timeout_seconds",
          "1800",
          Settings::parsePositiveInteger,
          "Seconds in which no task processes new rows, after which the job fails with NO_PROGRESS.");
  public static final Key<ZoneId> TIME_ZONE =
      defineKey("time_zone", "UTC", ZoneId::of, "Time zone of TIMESTAMP values.");

  public static final Key<PartitionOverwriteMode> PARTITION_OVERWRITE_MODE =
      defineKey(
          "spark.sql.sources.partitionOverwriteMode",
          "auto",
          value -> PartitionOverwriteMode.valueOf(value.toUpperCase(Locale.ROOT)),
          "Which partitions INSERT OVERWRITE replaces: static, for all that match the PARTITION clause; dynamic, for those that get rows; or auto, which is static, but refuses a column without a constant in that clause.");

  public static final Key<Boolean> READ_ONLY =
      defineKey(
          "read_only",
          "false",
          Settings::parseBoolean,
          "Whether a statement that writes a table is refused: true or false.");

  public static final Settings DEFAULT = new Settings(Map.of());

  /** Returns the settings after checking every key and value. */
  public static Settings parse(Map<String, String> values) {
    Settings settings = new Settings(new TreeMap<>(values));
    values.forEach(
        (name, value) -> {
          Key<?> key = KEYS.get(name);
          if (key == null) {
            throw new LinealException(
                ErrorCode.INVALID_ARGUMENT,
                "Unknown setting '%s'; the settings are %s".formatted(name, KEYS.keySet()));
          }
          try {
            settings.getValue(key);
          } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw new LinealException(
                ErrorCode.INVALID_ARGUMENT,
                "Invalid value '%s' for setting %s. %s".formatted(value, name, key.description()),
                e);
          }
        });
    return settings;
  }

  public static List<Key<?>> getKeys() {
    return List.copyOf(KEYS.values());
  }

  public <T> T getValue(Key<T> key) {
    return key.parser().apply(values.getOrDefault(key.name(), key.defaultValue()));
  }

  /** Parses a byte count with an optional binary suffix, such as {@code 512m} or {@code 2GiB}. */
  public static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a size such as 512m or 2g");
    }
    int shift = matcher.group(2).isEmpty() ? 0 : 10 * ("kmgt".indexOf(matcher.group(2)) + 1);
    return Math.multiplyExact(Long.parseLong(matcher.group(1)), 1L << shift);
  }

  private static int parsePositiveInteger(String text) {
    int value = Integer.parseInt(text);
    if (value < 1) {
      throw new IllegalArgumentException(value + " is not positive");
    }
    return value;
  }

  private static boolean parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("'" + text + "' is neither true nor false");
    }
    return Boolean.parseBoolean(text);
  }

  /** Returns 0 for {@code auto}. */
  private static int parseTaskCount(String text) {
    if (text.equalsIgnoreCase("auto")) {
      return 0;
    }
    int taskCount = Integer.parseInt(text);
    if (taskCount < 1 || taskCount > MAX_TASK_COUNT) {
      throw new IllegalArgumentException(
          "task count " + taskCount + " is outside 1 to " + MAX_TASK_COUNT);
    }
    return taskCount;
  }

  private static <T> Key<T> defineKey(
      String name, String defaultValue, Function<String, T> parser, String description) {
    Key<T> key = new Key<>(name, defaultValue, parser, description);
    KEYS.put(name, key);
    return key;
  }
}
