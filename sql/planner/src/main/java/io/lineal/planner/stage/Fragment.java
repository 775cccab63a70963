package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/**
 * The operators of a stage whose output is not decided yet.
 *
 * @param columns the logical column at each index of the root's output
 */
record Fragment(
    PlanNode root,
    List<ColumnReference> columns,
    Distribution distribution,
    TaskCount taskCount,
    StageTraits traits) {
  static List<DataType> getTypes(List<? extends Expression> expressions) {
    return Lists.map(expressions, Expression::type);
  }

  /** Replaces the column ids in {@code expression} by their indexes in {@code layout}. */
  static Expression bindExpression(Expression expression, List<ColumnReference> layout) {
    return bindColumns(expression, column -> getIndex(column, layout));
  }

  private static Expression bindColumns(
      Expression expression, ToIntFunction<ColumnReference> indexes) {
    return expression instanceof ColumnReference column
        ? new ColumnReference(indexes.applyAsInt(column), column.type())
        : Expressions.mapArguments(expression, argument -> bindColumns(argument, indexes));
  }

  static int getIndex(ColumnReference column, List<ColumnReference> layout) {
    int index = layout.indexOf(column);
    if (index < 0) {
      throw new IllegalStateException("Column " + column + " is missing from the input " + layout);
    }
    return index;
  }

  List<Integer> getIndexes(List<ColumnReference> selected) {
    return Lists.map(selected, column -> getIndex(column, columns));
  }

  List<SortKey> getSortKeys(List<Ordering> orderings) {
    return Lists.map(
        orderings,
        key -> new SortKey(getIndex(key.column(), columns), key.descending(), key.nullsFirst()));
  }

  /** Returns a logical input with these columns, for an operator that stage planning adds. */
  LogicalNode toPlaceholder() {
    return new LogicalNode.Values(List.of(), columns);
  }

  /** Returns the result of {@code body}, which may use its argument, these rows, several times. */
  Fragment bufferRows(UnaryOperator<Fragment> body) {
    StageTraits noTraits = StageTraits.createForInput(List.of(), 0);
    Fragment result =
        body.apply(
            new Fragment(
                new PlanNode.BufferRead(root.outputTypes()),
                columns,
                distribution,
                taskCount,
                noTraits));
    return addTraits(result.traits)
        .withRoot(
            new PlanNode.Buffer(root, result.root, result.root.outputTypes()), result.columns);
  }

  boolean isSingleTask() {
    return taskCount.getPinnedCount() == 1;
  }

  /** Returns whether rows with equal {@code keys} are in the same task. */
  boolean isGroupedBy(List<ColumnReference> keys) {
    return isSingleTask() || !distribution.matchKeys(keys).isEmpty();
  }

  Fragment withRoot(PlanNode newRoot, List<ColumnReference> newColumns) {
    return new Fragment(newRoot, newColumns, distribution, taskCount, traits);
  }

  Fragment withDistribution(Distribution newDistribution) {
    return new Fragment(root, columns, newDistribution, taskCount, traits);
  }

  Fragment withTraits(StageTraits newTraits) {
    return new Fragment(root, columns, distribution, taskCount, newTraits);
  }

  /** Returns the stage whose output this fragment reads, and does nothing else with. */
  int getStageId() {
    return ((PlanNode.ShuffleRead) root).stageId();
  }

  /** Emits each row once per projection, whose values become {@code outputs}. */
  Fragment addExpand(List<List<Expression>> projections, List<ColumnReference> outputs) {
    List<List<Expression>> bound =
        Lists.map(projections, row -> Lists.map(row, value -> bindExpression(value, columns)));
    return withRoot(new PlanNode.Expand(root, bound, getTypes(outputs)), outputs)
        .withDistribution(Distribution.ARBITRARY);
  }

  /** Appends {@code firstId}; see {@link PlanNode.FirstRowMark}. */
  Fragment addFirstRowMark(
      List<ColumnReference> keys,
      List<ColumnReference> dependentKeys,
      ColumnReference order,
      ColumnReference rowId,
      ColumnReference firstId) {
    List<ColumnReference> extended = Lists.append(columns, firstId);
    return withRoot(
        new PlanNode.FirstRowMark(
            root,
            getIndexes(keys),
            getIndexes(dependentKeys),
            getIndex(order, columns),
            getIndex(rowId, columns),
            getTypes(extended)),
        extended);
  }

  /** Keeps or drops the rows whose id, the last column, is among {@code ids}. */
  Fragment addRowIdFilter(Fragment ids, boolean keepsListedRows, int firstScanStageId) {
    return withRoot(
        new PlanNode.RowIdFilter(
            root, ids.root, keepsListedRows, firstScanStageId, root.outputTypes()),
        columns);
  }

  /** Checks that the two rows of each of {@code pairs} have equal {@code values}. */
  Fragment addDuplicateCheck(Fragment pairs, List<? extends Expression> values) {
    List<Expression> digest =
        Expressions.createDigest(Lists.map(values, value -> bindExpression(value, columns)));
    return withRoot(
        new PlanNode.DuplicateCheck(root, pairs.root, digest, root.outputTypes()), columns);
  }

  Fragment addTraits(StageTraits added) {
    return new Fragment(root, columns, distribution, taskCount, traits.combine(added));
  }

  Fragment addStep(String step) {
    return addTraits(new StageTraits(List.of(step), List.of(), List.of(), 0, 0));
  }

  /** Records that the operator at {@code position} depends on the arrival order of its rows. */
  Fragment addOrderSensitivity(SourcePosition position, String prefix) {
    return addTraits(
        new StageTraits(
            List.of(),
            List.of(new StageTraits.OrderSensitivity(position, prefix)),
            List.of(),
            0,
            0));
  }

  Fragment addFilter(Expression predicate) {
    Expression bound = bindExpression(predicate, columns);
    return withRoot(
        root instanceof PlanNode.Filter filter
            ? new PlanNode.Filter(
                filter.input(),
                Expressions.createPredicate("and", filter.predicate(), bound),
                root.outputTypes())
            : new PlanNode.Filter(root, bound, root.outputTypes()),
        columns);
  }

  Fragment addColumns(List<Assignment> assignments) {
    return addProject(Lists.concat(Assignment.createIdentities(columns), assignments));
  }

  Fragment addTaskIndex(ColumnReference column) {
    List<ColumnReference> extended = Lists.append(columns, column);
    return withRoot(new PlanNode.TaskIndex(root, getTypes(extended)), extended);
  }

  Fragment selectColumns(List<ColumnReference> selected) {
    return addProject(Assignment.createIdentities(selected));
  }

  Fragment addProject(List<Assignment> assignments) {
    List<ColumnReference> outputs = Lists.map(assignments, Assignment::column);
    List<Expression> sources = Lists.map(assignments, Assignment::expression);
    Map<ColumnReference, Integer> indexes =
        Lists.zipToMap(columns, Lists.findIndexes(columns, _ -> true));
    ToIntFunction<ColumnReference> findIndex =
        column -> Objects.requireNonNull(indexes.get(column), column::toString);
    return withRoot(
            createProjection(Lists.map(sources, source -> bindColumns(source, findIndex))), outputs)
        .withDistribution(distribution.addAliases(outputs, sources));
  }

  /** A projection that only selects distinct columns becomes part of the operator below it. */
  private PlanNode createProjection(List<Expression> expressions) {
    List<DataType> types = getTypes(expressions);
    List<Integer> indexes =
        Lists.map(
            expressions,
            expression -> expression instanceof ColumnReference column ? column.index() : -1);
    if (indexes.contains(-1) || Set.copyOf(indexes).size() < indexes.size()) {
      return new PlanNode.Project(root, expressions, types);
    }
    if (isIdentity(expressions, root)) {
      return root;
    }
    return switch (root) {
      case PlanNode.ShuffleRead read ->
          new PlanNode.ShuffleRead(read.stageId(), Lists.select(read.columns(), indexes), types);
      case PlanNode.Project project -> {
        List<Expression> selected = Lists.select(project.expressions(), indexes);
        yield isIdentity(selected, project.input())
            ? project.input()
            : new PlanNode.Project(project.input(), selected, types);
      }
      case PlanNode.Join join ->
          new PlanNode.Join(
              join.probe(),
              join.build(),
              join.type(),
              join.keys(),
              join.residual(),
              join.nearest(),
              Lists.select(join.outputColumns(), indexes),
              types);
      default -> new PlanNode.Project(root, expressions, types);
    };
  }

  private static boolean isIdentity(List<Expression> expressions, PlanNode input) {
    List<DataType> types = input.outputTypes();
    return expressions.equals(
        Lists.map(Lists.findIndexes(types, _ -> true), i -> new ColumnReference(i, types.get(i))));
  }
}
