package io.lineal.cli.output;

/** The representation of a status. */
public enum ReportFormat {
  TEXT,
  JSON
}
