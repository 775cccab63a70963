package io.lineal.cli.output;

/** The representation of a query's rows. */
public enum ResultFormat {
  TABLE,
  CSV,
  JSON
}
