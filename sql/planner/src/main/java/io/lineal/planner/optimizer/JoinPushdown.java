package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Moves filters into a join and its inputs, and strengthens the join's kind where they allow it.
 */
record JoinPushdown(FilterPushdown pushdown) {
  LogicalNode pushFilters(Join join, List<Expression> filters) {
    ColumnReference mark = join.mark();
    if (mark != null && filters.contains(mark)) {
      return replaceMark(join, mark, Expressions.TRUE, filters);
    }
    if (mark != null
        && join.membership() == null
        && filters.contains(Expressions.createPredicate("not", mark))) {
      return replaceMark(join, mark, Expressions.FALSE, filters);
    }
    Join strengthened = removeNullPadding(join, filters);
    List<Expression> conditions = pushdown.normalizeConjuncts(strengthened.conditions());
    return switch (strengthened.kind()) {
      case INNER ->
          pushIntoInnerJoin(
              strengthened, Lists.removeDuplicates(Lists.concat(conditions, filters)));
      case FULL ->
          Plans.addFilter(pushIntoInputs(strengthened, List.of(), List.of(), conditions), filters);
      default -> pushIntoLeftJoin(strengthened, conditions, filters);
    };
  }

  /** Turns a mark that a filter tests into a semi or anti join. */
  private LogicalNode replaceMark(
      Join join, ColumnReference mark, Literal value, List<Expression> filters) {
    Join filtering =
        new Join(
            value.equals(Expressions.TRUE) ? JoinKind.SEMI : JoinKind.ANTI,
            join.left(),
            join.right(),
            join.getExpressions());
    return pushdown.pushFilters(
        Plans.addColumns(filtering, List.of(new Assignment(mark, value))), filters);
  }

  private static Join removeNullPadding(Join join, List<Expression> filters) {
    if (join.kind() != JoinKind.LEFT && join.kind() != JoinKind.FULL) {
      return join;
    }
    boolean padsLeft = join.kind() == JoinKind.FULL && !rejectsNulls(filters, join.left());
    boolean padsRight = !rejectsNulls(filters, join.right());
    if (padsLeft) {
      return padsRight
          ? join
          : new Join(JoinKind.LEFT, join.right(), join.left(), join.conditions());
    }
    return new Join(
        padsRight ? JoinKind.LEFT : JoinKind.INNER, join.left(), join.right(), join.conditions());
  }

  private static boolean rejectsNulls(List<Expression> filters, LogicalNode input) {
    Set<ColumnReference> columns = Set.copyOf(input.getColumns());
    return filters.stream().anyMatch(filter -> Predicates.rejectsNulls(filter, columns));
  }

  private LogicalNode pushIntoInnerJoin(Join join, List<Expression> conjuncts) {
    List<Expression> inferred =
        Predicates.inferTransitively(Lists.concat(conjuncts, Predicates.findConstraints(join)));
    FilterSplit left = splitFor(join.left(), conjuncts, inferred, true);
    FilterSplit right = splitFor(join.right(), left.kept(), inferred, true);
    return pushIntoInputs(join, left.pushed(), right.pushed(), right.kept());
  }

  /** Handles the kinds whose rows each stem from one left row. */
  private LogicalNode pushIntoLeftJoin(
      Join join, List<Expression> conditions, List<Expression> filters) {
    boolean semi = join.kind() == JoinKind.SEMI;
    FilterSplit own =
        semi
            ? splitFor(join.left(), conditions, List.of(), true)
            : new FilterSplit(List.of(), conditions);
    FilterSplit above =
        splitFor(join.left(), filters, List.of(), semi || join.kind() == JoinKind.ANTI);
    List<Expression> left = Lists.concat(own.pushed(), above.pushed());
    List<Expression> facts =
        Lists.flatMap(
            List.of(conditions, left, Predicates.findConstraints(join.left())), list -> list);
    FilterSplit right =
        splitFor(join.right(), own.kept(), Predicates.inferTransitively(facts), true);
    return Plans.addFilter(pushIntoInputs(join, left, right.pushed(), right.kept()), above.kept());
  }

  /** Pushes the conjuncts that {@code input} can evaluate, and what the others imply for it. */
  private static FilterSplit splitFor(
      LogicalNode input,
      List<Expression> conjuncts,
      List<Expression> inferred,
      boolean removesRows) {
    Set<ColumnReference> columns = Set.copyOf(input.getColumns());
    Predicate<Expression> movable =
        conjunct -> Expressions.usesOnly(conjunct, columns) && !Expressions.isVolatile(conjunct);
    FilterSplit split = FilterSplit.create(conjuncts, input, removesRows, movable);
    List<Expression> implied =
        Lists.concat(
            Lists.filter(inferred, movable), Predicates.deriveFromDisjunctions(conjuncts, columns));
    return new FilterSplit(Lists.concat(split.pushed(), implied), split.kept());
  }

  private LogicalNode pushIntoInputs(
      Join join, List<Expression> left, List<Expression> right, List<Expression> conditions) {
    return join.with(
        pushdown.pushFilters(join.left(), pushdown.normalizeConjuncts(left)),
        pushdown.pushFilters(join.right(), pushdown.normalizeConjuncts(right)),
        conditions);
  }
}
