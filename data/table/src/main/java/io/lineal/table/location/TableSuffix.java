package io.lineal.table.location;

import io.lineal.core.table.TableVersion;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.MetadataTableType;
import org.jspecify.annotations.Nullable;

/** A name such as {@code t.files} or {@code t.tag_v1}; it has a version or a metadata type. */
public record TableSuffix(
    String tableName, @Nullable TableVersion version, @Nullable MetadataTableType metadataType) {
  private static final Pattern SELECTOR =
      Pattern.compile("(?:branch|tag)_(.+)|snapshot_id_(\\d{1,19})|at_timestamp_(\\d{1,18})");

  public static String formatBranch(String tableName, String branch) {
    return tableName + ".branch_" + branch;
  }

  /**
   * Returns the branch that {@code name}, of which this is the suffix, gives as {@code
   * branch_NAME}.
   */
  public @Nullable String findBranch(String name) {
    return version instanceof TableVersion.Reference(String refName)
            && name.equals(formatBranch(tableName, refName))
        ? refName
        : null;
  }

  /** Returns null if the last part of {@code name} is no such suffix. */
  public static @Nullable TableSuffix parseName(String name) {
    int separator = name.lastIndexOf('.');
    if (separator <= 0) {
      return null;
    }
    String tableName = name.substring(0, separator);
    String suffix = name.substring(separator + 1);
    MetadataTableType type = MetadataTableType.from(suffix);
    if (type != null) {
      return new TableSuffix(tableName, null, type);
    }
    Matcher selector = SELECTOR.matcher(suffix);
    if (!selector.matches()) {
      return null;
    }
    TableVersion version =
        selector.group(1) != null
            ? new TableVersion.Reference(selector.group(1))
            : selector.group(2) != null
                ? TableVersion.parseVersion(selector.group(2))
                : new TableVersion.Time(Instant.ofEpochMilli(Long.parseLong(selector.group(3))));
    return new TableSuffix(tableName, version, null);
  }
}
