package io.lineal.planner.draw;

import io.lineal.core.error.LinealException;

/** The refusal of a seeded call whose values the planner cannot make repeatable. */
final class SeedConflict extends LinealException {
  private final transient DrawSequence sequence;

  SeedConflict(DrawSequence sequence, LinealException refusal) {
    super(refusal.getCode(), String.valueOf(refusal.getMessage()));
    this.sequence = sequence;
  }

  DrawSequence getSequence() {
    return sequence;
  }
}
