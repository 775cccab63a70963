package io.lineal.format.scan;

/** What a scan of text does with a malformed row, by Spark's names. */
public enum ParseMode {
  FAILFAST,
  PERMISSIVE,
  DROPMALFORMED
}
