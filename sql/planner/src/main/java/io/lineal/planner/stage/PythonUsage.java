package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.PythonFunction;

/** Finds whether a job runs Python code, which its request does not show as it shows jars. */
public final class PythonUsage {
  private PythonUsage() {}

  public static boolean callsPython(JobPlan plan) {
    return plan.stages().stream().anyMatch(stage -> callsPython(stage.root()));
  }

  static boolean callsPython(PlanNode root) {
    return DeterminismAnalysis.collectExpressions(root).stream().anyMatch(PythonUsage::callsPython);
  }

  private static boolean callsPython(Expression expression) {
    return expression instanceof Expression.Call call
        && (call.function().equals(PythonFunction.CALL_NAME)
            || call.arguments().stream().anyMatch(PythonUsage::callsPython));
  }
}
