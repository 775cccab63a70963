package io.lineal.planner.optimizer;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import java.util.List;
import java.util.function.UnaryOperator;

/** A rewrite that sees one plan at a time: each shared plan, producers first, then each output. */
interface PlanRule extends OptimizerRule {
  LogicalNode rewritePlan(LogicalNode plan);

  @Override
  default List<QueryOutput> rewriteOutputs(List<QueryOutput> outputs) {
    Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan))
        .reversed()
        .forEach(shared -> shared.setPlan(rewritePlan(shared.getPlan())));
    return Lists.map(outputs, output -> output.withPlan(rewritePlan(output.plan())));
  }

  /** Returns a rule that applies {@code nodeRule} to each node after its inputs. */
  static PlanRule applyBottomUp(UnaryOperator<LogicalNode> nodeRule) {
    return plan -> Plans.rewriteBottomUp(plan, nodeRule);
  }

  /** Returns a rule that applies all {@code rules} to one plan before it visits the next plan. */
  static PlanRule chainRules(PlanRule... rules) {
    return plan -> {
      LogicalNode result = plan;
      for (PlanRule rule : rules) {
        result = rule.rewritePlan(result);
      }
      return result;
    };
  }
}
