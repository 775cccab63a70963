package io.lineal.client;

/** The representation of a plan. */
public enum ExplainFormat {
  TEXT,
  JSON
}
