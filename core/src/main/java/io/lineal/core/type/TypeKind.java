package io.lineal.core.type;

/** SQL type constructors. The comment on each constant gives its value in a column. */
public enum TypeKind {
  /** The type of an untyped NULL literal; a {@code LongColumn} of nulls. */
  NULL,
  /** 0 or 1. */
  BOOLEAN,
  TINYINT,
  SMALLINT,
  INT,
  BIGINT,
  /** Raw bits of the value widened to a double. */
  FLOAT,
  /** Raw bits of the double. */
  DOUBLE,
  /** Unscaled value: a {@code LongColumn} up to precision 18, else an {@code Int128Column}. */
  DECIMAL,
  /** Days since 1970-01-01. */
  DATE,
  /** Microseconds since the epoch; an instant, shown in the job's time zone. */
  TIMESTAMP,
  /** Microseconds since 1970-01-01 00:00:00, without a time zone. */
  TIMESTAMP_NTZ,
  /** Microseconds. */
  INTERVAL_DAY_TIME,
  /** Months. */
  INTERVAL_YEAR_MONTH,
  /** UTF-8 bytes, ordered as unsigned bytes. */
  STRING,
  BINARY,
  ARRAY,
  STRUCT,
  /** An array of structs with a key, which is not NULL, and a value. */
  MAP
}
