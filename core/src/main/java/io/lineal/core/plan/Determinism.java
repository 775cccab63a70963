package io.lineal.core.plan;

/** Whether the same input rows give the same output rows, ordered from best to worst. */
public enum Determinism {
  DETERMINISTIC,
  ORDER_SENSITIVE,
  RANDOM;

  public Determinism getWorst(Determinism other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
