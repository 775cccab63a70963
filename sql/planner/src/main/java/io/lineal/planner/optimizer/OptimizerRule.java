package io.lineal.planner.optimizer;

import io.lineal.planner.logical.QueryOutput;
import java.util.List;

/** A rewrite of a whole script. It may change the shared plans of {@code outputs} in place. */
interface OptimizerRule {
  List<QueryOutput> rewriteOutputs(List<QueryOutput> outputs);
}
