package io.lineal.functions.catalog;

/** The result of an aggregate over no rows. */
public enum EmptyResult {
  NULL,
  ZERO,
  EMPTY_ARRAY
}
