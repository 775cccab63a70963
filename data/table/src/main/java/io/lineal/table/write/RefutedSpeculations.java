package io.lineal.table.write;

import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A job whose DISTINCT had to be repeated with all columns notes that in the table that it writes.
 * The next nights' data is likely to be similar, so their jobs do not speculate.
 */
public final class RefutedSpeculations {
  private static final String PROPERTY = "lineal.speculation-refuted-ms";

  /** A refutation costs about eight times what a confirmed speculation saves. */
  private static final Duration RETRY_INTERVAL = Duration.ofDays(90);

  private RefutedSpeculations() {}

  static TableMetadata addRefutation(TableMetadata table, long timeMillis) {
    return TableMetadata.buildFrom(table)
        .setProperties(Map.of(PROPERTY, Long.toString(timeMillis)))
        .build();
  }

  public static boolean hasRecentRefutation(@Nullable TableMetadata table, long nowMillis) {
    String value = table == null ? "" : table.property(PROPERTY, "");
    return value.matches("\\d{1,18}")
        && nowMillis - Long.parseLong(value) < RETRY_INTERVAL.toMillis();
  }
}
