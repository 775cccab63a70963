package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Simplifies each plan after its readers, so that their filters can move into a shared plan. */
record ReaderFirstSimplification(
    SharedPlanSplitter splitter, PlanRule outputRule, PlanRule sharedRule)
    implements OptimizerRule {
  @Override
  public List<QueryOutput> rewriteOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result =
        Lists.map(outputs, output -> output.withPlan(outputRule.rewritePlan(output.plan())));
    for (SharedPlan shared : Plans.listSharedPlans(Lists.map(result, QueryOutput::plan))) {
      result = simplifySharedPlan(shared, result);
    }
    return result;
  }

  /**
   * Applies the filters of the readers, which must be simplified, to {@code shared} or its copies.
   */
  private List<QueryOutput> simplifySharedPlan(SharedPlan shared, List<QueryOutput> outputs) {
    SharedPlanSplitter.Split split = splitter.splitPlan(shared, outputs);
    Map<SharedRead, SharedRead> replacements = split.replacements();
    UnaryOperator<LogicalNode> replaceRead =
        node -> node instanceof SharedRead read ? replacements.getOrDefault(read, read) : node;
    List<QueryOutput> result =
        replacements.isEmpty()
            ? outputs
            : PlanRule.applyBottomUp(replaceRead).rewriteOutputs(outputs);
    for (SharedPlan copy :
        Lists.removeDuplicates(
            Lists.append(Lists.map(replacements.values(), SharedRead::source), shared))) {
      if (!split.isFinal()) {
        result = simplifySharedPlan(copy, result);
        continue;
      }
      Expression filter = SharedFilters.deriveFilter(copy, Lists.map(result, QueryOutput::plan));
      copy.setPlan(
          sharedRule.rewritePlan(
              Plans.addFilter(copy.getPlan(), Expressions.splitConjuncts(filter))));
    }
    for (SharedPlan part : split.commonParts()) {
      result = simplifySharedPlan(part, result);
    }
    return result;
  }
}
