package io.lineal.planner;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.functions.Functions;

/** Turns a SQL script into a stage graph. */
public final class Planner {
  private Planner() {}

  public static JobPlan planJob(
      String sql,
      Catalog catalog,
      Functions functions,
      Settings settings,
      PlanningContext context) {
    throw new UnsupportedOperationException();
  }
}
