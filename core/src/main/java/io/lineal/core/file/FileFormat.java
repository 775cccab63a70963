package io.lineal.core.file;

/** The encoding of a table's files. */
public enum FileFormat {
  PARQUET,
  CSV,
  JSON_LINES,
  TEXT,
  AVRO
}
