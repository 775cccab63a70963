package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.Layout;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.CastProperties;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Inferences on filter predicates. */
final class Predicates {

  private Predicates() {}

  /** Returns whether the predicate cannot be true when all of {@code columns} are NULL. */
  static boolean rejectsNulls(Expression predicate, Set<ColumnReference> columns) {
    List<Expression> arguments = Expressions.getArguments(predicate);
    return switch (predicate instanceof Call call ? call.function() : "") {
      case "and", Fallibility.PREFILTER ->
          arguments.stream().anyMatch(argument -> rejectsNulls(argument, columns));
      case "or" -> arguments.stream().allMatch(argument -> rejectsNulls(argument, columns));
      case "is_not_null" -> propagatesNull(arguments.getFirst(), columns);
      default -> propagatesNull(predicate, columns);
    };
  }

  private static boolean propagatesNull(Expression expression, Set<ColumnReference> columns) {
    return switch (expression) {
      case ColumnReference column -> columns.contains(column);
      case Literal _ -> false;
      case Call call
          when Expressions.isCall(call, "cast")
              || Expressions.hasTrait(call, Trait.PROPAGATES_FIRST_NULL) ->
          propagatesNull(call.arguments().getFirst(), columns);
      case Call call ->
          Expressions.hasTrait(call, Trait.PROPAGATES_NULL)
              && call.arguments().stream().anyMatch(argument -> propagatesNull(argument, columns));
    };
  }

  /**
   * Returns whether the predicate only compares values: it is cheap, cannot fail, and agrees on
   * equal values.
   */
  static boolean isComparison(Expression expression) {
    return !(expression instanceof Call call)
        || (((Expressions.hasTrait(call, Trait.COMPARES_VALUES) && Fallibility.isTotal(call))
                || CastProperties.isLossless(call))
            && call.arguments().stream().allMatch(Predicates::isComparison));
  }

  /** Returns false for a predicate that may tell -0.0 from 0.0, as a cast to STRING does. */
  static boolean agreesOnEqualValues(Expression predicate) {
    return isComparison(predicate)
        || Expressions.getColumns(predicate).stream()
            .noneMatch(column -> column.type().containsFloatingPoint());
  }

  /** Moves the cheap comparisons to the front, so that the other conjuncts see fewer rows. */
  static List<Expression> orderByCost(List<Expression> conjuncts) {
    List<Expression> cheap =
        Lists.filter(
            conjuncts,
            conjunct ->
                isComparison(conjunct)
                    && Expressions.getColumns(conjunct).stream()
                        .allMatch(column -> column.type().getLayout() == Layout.LONG));
    return Lists.removeDuplicates(Lists.concat(cheap, conjuncts));
  }

  /** Splits a predicate, and factors {@code (a AND b) OR (a AND c)} into {@code a, b OR c}. */
  static List<Expression> factorConjuncts(Expression predicate) {
    return Lists.flatMap(Expressions.splitConjuncts(predicate), Predicates::factorDisjunction);
  }

  private static List<Expression> factorDisjunction(Expression conjunct) {
    List<List<Expression>> branches =
        Lists.map(Expressions.splitDisjuncts(conjunct), Expressions::splitConjuncts);
    List<Expression> common =
        Lists.filter(
            branches.getFirst(),
            term ->
                isComparison(term) && branches.stream().allMatch(branch -> branch.contains(term)));
    if (branches.size() == 1 || common.isEmpty()) {
      return List.of(conjunct);
    }
    List<Expression> rest =
        Lists.map(
            branches,
            branch ->
                Expressions.combineConjuncts(Lists.filter(branch, term -> !common.contains(term))));
    return rest.contains(Expressions.TRUE)
        ? common
        : Lists.append(common, Expressions.combineDisjuncts(rest));
  }

  /** Returns what the disjunctions among {@code conjuncts} imply for {@code columns} alone. */
  static List<Expression> deriveFromDisjunctions(
      List<Expression> conjuncts, Set<ColumnReference> columns) {
    List<Expression> derived = new ArrayList<>();
    for (Expression conjunct : Lists.map(conjuncts, Fallibility::unwrapPrefilter)) {
      if (Expressions.isCall(conjunct, "or") && !Expressions.usesOnly(conjunct, columns)) {
        List<Expression> branches =
            Lists.map(
                Expressions.splitDisjuncts(conjunct),
                branch ->
                    Expressions.combineConjuncts(
                        Lists.filter(
                            Expressions.splitConjuncts(branch),
                            term -> Expressions.usesOnly(term, columns) && isComparison(term))));
        if (!branches.contains(Expressions.TRUE)) {
          derived.add(Expressions.combineDisjuncts(Lists.removeDuplicates(branches)));
        }
      }
    }
    return derived;
  }

  /**
   * Returns the single-column predicates that follow from {@code facts} through their equalities.
   */
  static List<Expression> inferTransitively(List<Expression> facts) {
    List<Expression> inferred = new ArrayList<>();
    List<Expression> constraints = Lists.filter(facts, Predicates::isColumnConstraint);
    for (Set<ColumnReference> equalColumns : findEqualColumns(facts)) {
      for (Expression constraint : constraints) {
        ColumnReference source = Expressions.getColumns(constraint).iterator().next();
        if (equalColumns.contains(source)) {
          equalColumns.forEach(
              target ->
                  inferred.add(Expressions.substituteColumns(constraint, Map.of(source, target))));
        }
      }
    }
    return Lists.filter(Lists.removeDuplicates(inferred), predicate -> !facts.contains(predicate));
  }

  private static boolean isColumnConstraint(Expression predicate) {
    return isComparison(predicate) && Expressions.getColumns(predicate).size() == 1;
  }

  static boolean isColumnEquality(Expression predicate) {
    List<Expression> operands = Expressions.getArguments(predicate);
    return Expressions.isCall(predicate, "=")
        && operands.getFirst() instanceof ColumnReference left
        && operands.getLast() instanceof ColumnReference right
        && !left.equals(right)
        && left.type().equals(right.type());
  }

  /** Returns the classes of columns that {@code conjuncts} make equal. */
  static List<Set<ColumnReference>> findEqualColumns(List<Expression> conjuncts) {
    List<Set<ColumnReference>> classes = new ArrayList<>();
    for (Expression equality : Lists.filter(conjuncts, Predicates::isColumnEquality)) {
      Set<ColumnReference> operands = Expressions.getColumns(equality);
      List<Set<ColumnReference>> overlapping =
          Lists.filter(classes, members -> !Collections.disjoint(members, operands));
      classes.removeAll(overlapping);
      classes.add(
          new LinkedHashSet<>(
              Lists.flatMap(Lists.append(overlapping, operands), members -> members)));
    }
    return classes;
  }

  /** Returns single-column predicates that hold for every row of {@code plan}. */
  static List<Expression> findConstraints(LogicalNode plan) {
    return switch (plan) {
      case Filter filter ->
          Lists.concat(
              findConstraints(filter.input()),
              Lists.filter(filter.conjuncts(), Predicates::isColumnConstraint));
      case Join join when join.kind() == JoinKind.INNER ->
          Lists.flatMap(join.getInputs(), Predicates::findConstraints);
      case Join join when join.kind() != JoinKind.FULL -> findConstraints(join.left());
      case Project project -> renameConstraints(project);
      case Aggregate aggregate ->
          Lists.filter(
              findConstraints(aggregate.input()),
              constraint -> Expressions.usesOnly(constraint, aggregate.keys()));
      default -> List.of();
    };
  }

  private static List<Expression> renameConstraints(Project project) {
    List<Expression> constraints = new ArrayList<>();
    for (Expression constraint : findConstraints(project.input())) {
      ColumnReference source = Expressions.getColumns(constraint).iterator().next();
      for (Assignment assignment : project.assignments()) {
        if (assignment.expression().equals(source)) {
          constraints.add(
              Expressions.substituteColumns(constraint, Map.of(source, assignment.column())));
        }
      }
    }
    return Lists.removeDuplicates(constraints);
  }
}
