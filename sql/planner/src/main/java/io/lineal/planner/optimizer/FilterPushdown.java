package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.WindowFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Moves each deterministic conjunct as far down as it can go, keeping the order of evaluation. */
record FilterPushdown(ExpressionFactory factory) {
  private static final int MAX_SUBSTITUTION_GROWTH = 200;

  /** Returns {@code plan} filtered by {@code conjuncts}, none of which is volatile. */
  LogicalNode pushFilters(LogicalNode plan, List<Expression> conjuncts) {
    if (conjuncts.stream().anyMatch(conjunct -> conjunct instanceof Literal)) {
      // Normalization has removed TRUE, so the literal is FALSE or NULL.
      return new Values(List.of(), plan.getColumns());
    }
    return switch (plan) {
      case Filter filter -> {
        List<Expression> own = normalizeConjuncts(filter.conjuncts());
        List<Expression> all = Lists.removeDuplicates(Lists.concat(own, conjuncts));
        Set<Expression> pinned =
            Set.copyOf(
                all.stream()
                    .dropWhile(conjunct -> !blocksLaterConjuncts(conjunct, filter.input()))
                    .toList());
        // A volatile conjunct can guard a later one that fails, as in is_number(s) AND int(s) > 0.
        FilterSplit split =
            FilterSplit.create(
                all,
                filter.input(),
                false,
                conjunct ->
                    !Expressions.isVolatile(conjunct)
                        && !pinned.contains(conjunct)
                        && !Plans.numbersRows(filter));
        yield Plans.addFilter(pushFilters(filter.input(), split.pushed()), split.kept());
      }
      case Project _ when Plans.numbersRows(plan) -> pushOnColumns(plan, conjuncts, List.of());
      case Project project -> pushIntoProject(project, conjuncts);
      case Join join -> new JoinPushdown(this).pushFilters(join, conjuncts);
      case Union union -> pushIntoUnion(union, conjuncts);
      case Aggregate aggregate -> pushOnKeys(plan, conjuncts, aggregate.keys());
      case Window window -> pushIntoWindow(window, conjuncts);
      case Sort _, Repartition _, BroadcastHint _, Explode _, Expand _ ->
          pushOnColumns(plan, conjuncts, plan.getInputs().getFirst().getColumns());
      case Scan _,
          Values _,
          Range _,
          SharedRead _,
          Limit _,
          TopN _,
          LogicalNode.PythonMap _,
          LogicalNode.SourceRead _,
          LogicalNode.RowLookup _,
          LogicalNode.ActiveRows _ ->
          pushOnColumns(plan, Predicates.orderByCost(conjuncts), List.of());
    };
  }

  /**
   * Above a join, Spark also lets later conjuncts pass an assertion, and join keys must. The
   * analyzer makes an assertion a recheck if the only joins below it are those of its filter's
   * subqueries.
   */
  private static boolean blocksLaterConjuncts(Expression conjunct, LogicalNode input) {
    return Fallibility.hasAssertion(conjunct)
        && (Expressions.isCall(conjunct, Fallibility.RECHECK) || !Plans.hasJoin(input));
  }

  List<Expression> normalizeConjuncts(List<Expression> conjuncts) {
    return Lists.removeDuplicates(
        Lists.flatMap(
            conjuncts,
            conjunct -> Predicates.factorConjuncts(factory.simplifyExpression(conjunct))));
  }

  /** Pushes the conjuncts that keep or remove whole groups of equal {@code keys}. */
  private LogicalNode pushOnKeys(
      LogicalNode plan, List<Expression> conjuncts, List<ColumnReference> keys) {
    return pushOnColumns(
        plan, conjuncts, keys, Lists.filter(conjuncts, Predicates::agreesOnEqualValues));
  }

  private LogicalNode pushOnColumns(
      LogicalNode plan, List<Expression> conjuncts, List<ColumnReference> columns) {
    return pushOnColumns(plan, conjuncts, columns, conjuncts);
  }

  private LogicalNode pushOnColumns(
      LogicalNode plan,
      List<Expression> conjuncts,
      List<ColumnReference> columns,
      List<Expression> candidates) {
    FilterSplit split =
        FilterSplit.create(
            conjuncts,
            plan,
            plan instanceof Explode explode && !explode.outer(),
            conjunct ->
                !columns.isEmpty()
                    && Expressions.usesOnly(conjunct, columns)
                    && candidates.contains(conjunct));
    return Plans.addFilter(
        plan.mapInputs(input -> pushFilters(input, split.pushed())), split.kept());
  }

  private LogicalNode pushIntoProject(Project project, List<Expression> conjuncts) {
    Map<ColumnReference, Expression> definitions = project.getDefinitions();
    FilterSplit split =
        FilterSplit.create(
            conjuncts,
            project.input(),
            false,
            conjunct -> {
              Expression substituted = Expressions.substituteColumns(conjunct, definitions);
              return !Expressions.isVolatile(substituted)
                  && Expressions.countNodes(substituted)
                      <= Math.max(MAX_SUBSTITUTION_GROWTH, Expressions.countNodes(conjunct));
            });
    List<Expression> pushed =
        Lists.map(split.pushed(), conjunct -> Expressions.substituteColumns(conjunct, definitions));
    return Plans.addFilter(
        new Project(
            pushFilters(project.input(), normalizeConjuncts(pushed)), project.assignments()),
        split.kept());
  }

  private LogicalNode pushIntoUnion(Union union, List<Expression> conjuncts) {
    List<LogicalNode> inputs = new ArrayList<>();
    for (int i = 0; i < union.inputs().size(); i++) {
      Map<ColumnReference, ColumnReference> sources =
          Lists.zipToMap(union.columns(), union.inputColumns().get(i));
      inputs.add(
          pushFilters(
              union.inputs().get(i),
              Lists.map(conjuncts, conjunct -> Expressions.substituteColumns(conjunct, sources))));
    }
    return union.withInputs(inputs);
  }

  /** A bound on ROW_NUMBER turns its window into a top-N, which needs no sort. */
  private LogicalNode pushIntoWindow(Window window, List<Expression> conjuncts) {
    List<ColumnReference> keys = addAliases(window.partitionKeys(), window.input());
    WindowFunction function = window.functions().getFirst();
    long limit =
        conjuncts.stream()
            .mapToLong(conjunct -> findUpperBound(conjunct, function.column()))
            .min()
            .orElse(Long.MAX_VALUE);
    boolean convertible =
        window.functions().size() == 1
            && function.name().equals("row_number")
            && limit <= SortRules.MAX_TOP_N_LIMIT;
    if (!convertible || limit < 1) {
      return pushOnKeys(window, conjuncts, keys);
    }
    TopN top =
        new TopN(
            window.input(),
            window.partitionKeys(),
            window.orderings(),
            (int) limit,
            function.column());
    List<Expression> remaining =
        Lists.filter(
            conjuncts,
            conjunct ->
                findUpperBound(conjunct, function.column()) != limit
                    || (limit > 1 && Expressions.isCall(conjunct, "=")));
    return pushOnKeys(top, remaining, keys);
  }

  /**
   * Returns {@code columns} and their copies in the projections at the top of {@code plan}. A
   * window of QUALIFY reads an input column, but a filter above it reads the select item.
   */
  static List<ColumnReference> addAliases(List<ColumnReference> columns, LogicalNode plan) {
    if (!(plan instanceof Project project)) {
      return columns;
    }
    List<ColumnReference> sources = addAliases(columns, project.input());
    List<Assignment> copies =
        Lists.filter(
            project.assignments(),
            item -> !item.isIdentity() && sources.contains(item.expression()));
    return Lists.concat(sources, Lists.map(copies, Assignment::column));
  }

  static long findUpperBound(Expression conjunct, ColumnReference column) {
    if (conjunct instanceof Call call && call.arguments().size() == 2) {
      int index = call.arguments().indexOf(column);
      if (index >= 0
          && call.arguments().get(1 - index) instanceof Literal bound
          && bound.type().isIntegral()
          && bound.value() != null) {
        String strict = index == 0 ? "<" : ">";
        if (Set.of("=", strict, strict + "=").contains(call.function())) {
          return Long.parseLong(bound.value()) - (call.function().equals(strict) ? 1 : 0);
        }
      }
    }
    return Long.MAX_VALUE;
  }
}
