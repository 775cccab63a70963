package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The conjuncts to evaluate below an operator, and those that stay in or above it. */
record FilterSplit(List<Expression> pushed, List<Expression> kept) {
  /**
   * Pushes the {@code movable} conjuncts to {@code input}. One that can fail is divided into a
   * prefilter and a recheck if it follows a kept conjunct, or if the operator {@code removesRows}.
   */
  static FilterSplit create(
      List<Expression> conjuncts,
      LogicalNode input,
      boolean removesRows,
      Predicate<Expression> movable) {
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (Expressions.isCall(conjunct, Fallibility.RECHECK) || !movable.test(conjunct)) {
        kept.add(conjunct);
      } else if (Fallibility.canFail(conjunct)
          && (removesRows || !kept.isEmpty())
          && !mayBeJoinKey(conjunct, input)) {
        pushed.add(Fallibility.createPrefilter(conjunct));
        kept.add(Fallibility.createRecheck(conjunct));
      } else {
        pushed.add(conjunct);
      }
    }
    return new FilterSplit(pushed, kept);
  }

  /** A prefilter cannot be a hash key, and the join would become a cross product. */
  private static boolean mayBeJoinKey(Expression conjunct, LogicalNode input) {
    return EquiCondition.isKeyEquality(conjunct) && Plans.hasJoin(input);
  }
}
