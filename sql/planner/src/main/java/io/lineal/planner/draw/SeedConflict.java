package io.lineal.planner.draw;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression.Call;

/** The refusal of a seeded call whose values the planner cannot make repeatable. */
final class SeedConflict extends LinealException {
  private final transient Call call;

  SeedConflict(Call call, LinealException refusal) {
    super(refusal.getCode(), String.valueOf(refusal.getMessage()));
    this.call = call;
  }

  Call getCall() {
    return call;
  }
}
