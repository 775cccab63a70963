package io.lineal.planner.stage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.Expressions;
import java.util.List;

/** Bounds the depth of a stage, which workers deserialize and evaluate recursively. */
final class PlanLimits {
  private static final int MAX_DEPTH = 400;

  private PlanLimits() {}

  static void checkDepth(PlanNode root) {
    int depth = measureDepth(root);
    if (depth > MAX_DEPTH) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "A stage nests %d operators and functions; the limit is %d. Write an intermediate result to a table"
              .formatted(depth, MAX_DEPTH));
    }
  }

  private static int measureDepth(PlanNode node) {
    int inputDepth = node.getInputs().stream().mapToInt(PlanLimits::measureDepth).max().orElse(0);
    return 1 + Math.max(inputDepth, measureDepth(DeterminismAnalysis.getExpressions(node)));
  }

  private static int measureDepth(List<Expression> expressions) {
    int depth = 0;
    for (Expression expression : expressions) {
      depth = Math.max(depth, 1 + measureDepth(Expressions.getArguments(expression)));
    }
    return depth;
  }
}
