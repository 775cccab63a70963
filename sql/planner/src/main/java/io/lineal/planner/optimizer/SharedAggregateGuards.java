package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.WindowFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An aggregation or window that depends on the row order cannot be copied for its readers. Instead,
 * a column below it that can fail is computed only in the groups that a reader of its result
 * selects.
 */
final class SharedAggregateGuards {
  private static final int MAX_CONJUNCT_NODE_COUNT = 256;

  /** A read that uses {@code values} in the rows that satisfy {@code filter}. */
  record Reader(Expression filter, List<Expression> values) {
    private Reader substituteColumns(Map<ColumnReference, Expression> definitions) {
      return new Reader(
          Expressions.substituteColumns(filter, definitions),
          Lists.map(values, value -> Expressions.substituteColumns(value, definitions)));
    }
  }

  /** Says that {@code columns} need their values in the rows that satisfy {@code filter}. */
  private record ColumnUse(Expression filter, Set<ColumnReference> columns) {
    static ColumnUse createUnfiltered(List<? extends Expression> values) {
      return new ColumnUse(Expressions.TRUE, Expressions.getColumns(values));
    }
  }

  private SharedAggregateGuards() {}

  static boolean needsGuards(LogicalNode node) {
    return (node instanceof Aggregate || node instanceof Window) && !Plans.isRepeatable(node);
  }

  static LogicalNode addGuards(LogicalNode plan, List<Reader> readers) {
    if (plan instanceof Project project) {
      Map<ColumnReference, Expression> definitions = project.getDefinitions();
      return project.mapInputs(
          input ->
              addGuards(input, Lists.map(readers, each -> each.substituteColumns(definitions))));
    }
    if (plan instanceof Filter || plan instanceof Join) {
      // The inputs have further rows, on which no guard may fail.
      List<Reader> inputReaders =
          Lists.append(
              Lists.map(
                  readers,
                  reader ->
                      new Reader(
                          deriveCondition(
                              reader.filter(), SharedAggregateGuards::canEvaluateAnywhere),
                          Lists.append(reader.values(), reader.filter()))),
              new Reader(Expressions.TRUE, plan.getExpressions()));
      return plan.mapInputs(input -> addGuards(input, inputReaders));
    }
    if (!needsGuards(plan)) {
      return plan;
    }
    // An expression that could fail on the changed result of a group needs all groups.
    List<Expression> fallible =
        Lists.filter(
            Lists.flatMap(readers, reader -> Lists.append(reader.values(), reader.filter())),
            value -> !canEvaluateAnywhere(value));
    List<ColumnUse> uses =
        Lists.map(
            readers,
            reader -> new ColumnUse(reader.filter(), Expressions.getColumns(reader.values())));
    return guardColumns(plan, Lists.append(uses, ColumnUse.createUnfiltered(fallible)));
  }

  /** {@code uses} must be all uses of the columns of {@code node}. */
  private static LogicalNode guardColumns(LogicalNode node, List<ColumnUse> uses) {
    return switch (node) {
      case Project project -> guardProject(project, uses);
      case Aggregate aggregate -> {
        List<ColumnUse> inputUses = Lists.map(uses, use -> deriveArgumentUse(use, aggregate));
        inputUses.add(ColumnUse.createUnfiltered(aggregate.keys()));
        yield aggregate.mapInputs(input -> guardColumns(input, inputUses));
      }
      case Window window -> guardWindow(window, uses);
      case Union union ->
          union.withInputs(
              IntStream.range(0, union.inputs().size())
                  .mapToObj(
                      i -> {
                        Map<ColumnReference, Expression> sources =
                            Lists.zipToMap(union.columns(), union.inputColumns().get(i));
                        return guardColumns(
                            union.inputs().get(i),
                            Lists.map(uses, use -> deriveSourceUse(use, sources)));
                      })
                  .toList());
      case Filter _, Join _, BroadcastHint _, Explode _, Sort _ ->
          node.mapInputs(
              input -> {
                List<ColumnUse> inputUses = Lists.map(uses, use -> deriveInputUse(use, input));
                inputUses.add(ColumnUse.createUnfiltered(node.getExpressions()));
                return guardColumns(input, inputUses);
              });
      default -> node;
    };
  }

  /** Any column can break ties, so it keeps its values in whole partitions. */
  private static LogicalNode guardWindow(Window node, List<ColumnUse> uses) {
    List<ColumnReference> keys = FilterPushdown.addAliases(node.partitionKeys(), node.input());
    List<ColumnUse> inputUses =
        Lists.map(
            uses,
            use -> {
              List<ColumnReference> arguments =
                  Lists.flatMap(
                      Lists.filter(node.functions(), call -> use.columns().contains(call.column())),
                      WindowFunction::arguments);
              return new ColumnUse(
                  deriveGroupCondition(use, keys),
                  Set.copyOf(Lists.concat(use.columns(), arguments)));
            });
    Window withoutArguments =
        new Window(
            node.input(),
            node.partitionKeys(),
            node.orderings(),
            Lists.map(
                node.functions(), call -> call.withCall(call.column(), call.name(), List.of())));
    inputUses.add(ColumnUse.createUnfiltered(withoutArguments.getExpressions()));
    return node.mapInputs(input -> guardColumns(input, inputUses));
  }

  /** The {@code input} of a filter or join has further rows, on which no guard may fail. */
  private static ColumnUse deriveInputUse(ColumnUse use, LogicalNode input) {
    Set<ColumnReference> columns = Set.copyOf(input.getColumns());
    return new ColumnUse(
        deriveCondition(
            use.filter(),
            conjunct -> Expressions.usesOnly(conjunct, columns) && canEvaluateAnywhere(conjunct)),
        use.columns());
  }

  /** Returns what {@code use} requires of whole groups of equal {@code keys}. */
  private static Expression deriveGroupCondition(ColumnUse use, List<ColumnReference> keys) {
    return deriveCondition(
        use.filter(),
        conjunct ->
            Expressions.usesOnly(conjunct, keys) && Predicates.agreesOnEqualValues(conjunct));
  }

  private static ColumnUse deriveArgumentUse(ColumnUse use, Aggregate aggregate) {
    return new ColumnUse(
        deriveGroupCondition(use, aggregate.keys()),
        Set.copyOf(
            Lists.flatMap(
                Lists.filter(
                    aggregate.aggregations(), call -> use.columns().contains(call.column())),
                Aggregation::getInputColumns)));
  }

  private static ColumnUse deriveSourceUse(
      ColumnUse use, Map<ColumnReference, Expression> definitions) {
    return new ColumnUse(
        deriveCondition(
            Expressions.substituteColumns(use.filter(), definitions),
            conjunct -> !Expressions.isVolatile(conjunct)),
        Expressions.getColumns(
            use.columns().stream().map(definitions::get).filter(Objects::nonNull).toList()));
  }

  private static Project guardProject(Project project, List<ColumnUse> uses) {
    Map<ColumnReference, Expression> definitions = project.getDefinitions();
    List<ColumnUse> inputUses = Lists.map(uses, use -> deriveSourceUse(use, definitions));
    List<Assignment> assignments = new ArrayList<>();
    for (Assignment item : project.assignments()) {
      List<Expression> conditions =
          Lists.removeDuplicates(
              Lists.map(
                  Lists.findIndexes(uses, use -> use.columns().contains(item.column())),
                  i -> inputUses.get(i).filter()));
      Expression value = item.expression();
      if (Expressions.isVolatile(value)) {
        inputUses.add(ColumnUse.createUnfiltered(List.of(value)));
      } else if (Fallibility.canFail(value)
          && !conditions.isEmpty()
          && !conditions.contains(Expressions.TRUE)) {
        value = Expressions.createIf(Expressions.combineDisjuncts(conditions), value);
      }
      assignments.add(new Assignment(item.column(), value));
    }
    // Repeated substitution could otherwise grow a filter exponentially.
    inputUses.replaceAll(
        use ->
            new ColumnUse(
                deriveCondition(
                    use.filter(),
                    conjunct -> Expressions.countNodes(conjunct) <= MAX_CONJUNCT_NODE_COUNT),
                use.columns()));
    return new Project(guardColumns(project.input(), inputUses), assignments);
  }

  private static boolean canEvaluateAnywhere(Expression expression) {
    return !Fallibility.canFail(expression) && !Expressions.isVolatile(expression);
  }

  private static Expression deriveCondition(Expression filter, Predicate<Expression> isUsable) {
    return Expressions.combineConjuncts(Lists.filter(Expressions.splitConjuncts(filter), isUsable));
  }
}
