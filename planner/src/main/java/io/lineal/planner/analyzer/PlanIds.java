package io.lineal.planner.analyzer;

import org.jspecify.annotations.Nullable;

/** The DataFrame steps that have emitted a column, as a linked list with the latest first. */
final class PlanIds {
  static final PlanIds NONE = new PlanIds("", null);

  private final String id;
  private final @Nullable PlanIds earlier;

  private PlanIds(String id, @Nullable PlanIds earlier) {
    this.id = id;
    this.earlier = earlier;
  }

  PlanIds add(String stepId) {
    return new PlanIds(stepId, this);
  }

  boolean isLatest(String stepId) {
    return id.equals(stepId);
  }

  boolean contains(String stepId) {
    for (PlanIds ids = this; ids != null; ids = ids.earlier) {
      if (ids.id.equals(stepId)) {
        return true;
      }
    }
    return false;
  }
}
