package io.lineal.planner;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;

/** The text and JSON forms of a plan. */
public final class Explainer {
  private Explainer() {}

  public static String formatText(JobPlan plan) {
    throw new UnsupportedOperationException();
  }

  public static String formatJson(JobPlan plan) {
    throw new UnsupportedOperationException();
  }

  public static String formatStage(StagePlan stage) {
    throw new UnsupportedOperationException();
  }
}
