package io.lineal.core.type;

/** The flat column class that stores a type. Operators specialize on this, not on the SQL type. */
public enum Layout {
  LONG,
  INT128,
  BYTES,
  ARRAY,
  STRUCT
}
