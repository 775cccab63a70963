package io.lineal.format.parquet.read;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which statistics of a writer may exclude rows. Wrong statistics often look consistent, so an
 * unlisted writer gets no trust. journal/parquet-statistics.md lists the known defects.
 */
enum WriterTrust {
  /** Bounds, null counts and offset indexes. */
  FULL(
      "lineal |parquet-mr|DuckDB version v[1-9]"
          + "|parquet-cpp-arrow version (1[2-9]|[2-9]\\d|\\d{3})"
          + "|parquet-rs version ([5-9]\\d|\\d{3})"),

  /**
   * These have written wrong null counts, or wrong bounds of strings, decimals or unsigned types.
   */
  SIGNED_INTEGER_BOUNDS("Polars|parquet-cpp|parquet-rs|DuckDB|ClickHouse|impala"),

  NONE("");

  private final Pattern createdByPrefix;

  WriterTrust(String createdByPrefix) {
    this.createdByPrefix = Pattern.compile(createdByPrefix);
  }

  /** {@code createdBy} is the footer's field {@code created_by}. */
  static WriterTrust classifyWriter(@Nullable String createdBy) {
    for (WriterTrust trust : values()) {
      if (createdBy != null && trust.createdByPrefix.matcher(createdBy).lookingAt()) {
        return trust;
      }
    }
    return NONE;
  }
}
