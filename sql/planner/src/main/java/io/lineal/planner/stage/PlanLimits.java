package io.lineal.planner.stage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.LogicalNode;
import java.util.List;

/**
 * Bounds a plan, which every coordinator and worker must decode, and workers evaluate recursively.
 */
public final class PlanLimits {
  private static final int MAX_DEPTH = 400;

  /** Leaves room for the expressions, and for the operators around the chain. */
  private static final int MAX_CHAIN_LENGTH = 200;

  /** As many nodes as the longest script has characters. */
  private static final long MAX_SIZE = 4 << 20;

  private static final int CHARACTERS_PER_NODE = 16;

  private PlanLimits() {}

  /** Throws SQL_UNSUPPORTED if the plan has too many nodes. Input files do not count. */
  public static void checkSize(JobPlan plan) {
    long size = countNodes(plan);
    if (size > MAX_SIZE) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The plan has %d nodes in its expressions and types; the limit is %d. Split the script into several jobs"
              .formatted(size, MAX_SIZE));
    }
  }

  /** Returns the number of nodes in the plan's expressions and types. */
  public static long countNodes(JobPlan plan) {
    return plan.listAllStages().stream().mapToLong(stage -> measureSize(stage.root())).sum();
  }

  private static long measureSize(PlanNode node) {
    return node.outputTypes().stream().mapToLong(DataType::countNodes).sum()
        + DeterminismAnalysis.getExpressions(node).stream().mapToLong(PlanLimits::measureSize).sum()
        + node.getInputs().stream().mapToLong(PlanLimits::measureSize).sum();
  }

  private static long measureSize(Expression expression) {
    Cancellation.checkCancelled();
    long size = 1 + expression.type().countNodes();
    if (expression instanceof Expression.Literal literal && literal.value() != null) {
      size += literal.value().length() / CHARACTERS_PER_NODE;
    }
    for (Expression argument : Expressions.getArguments(expression)) {
      size += measureSize(argument);
    }
    return size;
  }

  /** Returns whether {@code plan} is the last filter or projection that its stage may have. */
  static boolean endsChain(LogicalNode plan) {
    int length = 0;
    for (LogicalNode node = plan;
        node instanceof LogicalNode.Project
            || node instanceof LogicalNode.Filter
            || node instanceof LogicalNode.BroadcastHint;
        node = node.getInputs().getFirst()) {
      length += node instanceof LogicalNode.BroadcastHint ? 0 : 1;
    }
    return length > 0 && length % MAX_CHAIN_LENGTH == 0;
  }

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
