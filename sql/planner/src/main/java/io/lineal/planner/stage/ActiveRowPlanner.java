package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ActiveRowCriteria;
import io.lineal.planner.logical.ActiveRowCriteria.Match;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the one shuffle of a table's keys, and the stage that finds the active rows among them. */
final class ActiveRowPlanner {
  /** One task merges the listed keys with the frequent ones, and the scan waits for it. */
  private static final long MAX_LISTED_KEY_BYTES = 1 << 20;

  private final StageContext context;
  private final LogicalNode.ActiveRows node;
  private final ActiveRowCriteria criteria;
  private final SourceReader reader;
  private final @Nullable DistinctPlanner distinct;
  private final ColumnReference rowId;

  /** Predicates that are never NULL. A row is active if one of them is true. */
  private final List<Expression> marks = new ArrayList<>();

  /** The marks that can differ between rows with equal closure keys. */
  private final List<Expression> unclosedMarks = new ArrayList<>();

  private int keyStageId;

  /** With {@code distinct}, the same shuffle finds the duplicates. */
  ActiveRowPlanner(
      StageContext context,
      LogicalNode.ActiveRows node,
      SourceReader reader,
      @Nullable DistinctPlanner distinct) {
    this.context = context;
    this.node = node;
    this.reader = reader;
    this.distinct = distinct;
    criteria = node.criteria();
    rowId = criteria.rowId();
  }

  /**
   * Returns the active rows, in which {@code duplicateId} is NULL, and the dropped duplicates, in
   * which it is their row id.
   */
  Fragment findActiveRows(Fragment keys, ColumnReference duplicateId) {
    Fragment rows = shuffleKeys(keys);
    ColumnReference isKept = createMark();
    if (distinct != null) {
      rows = distinct.markSurvivors(rows, isKept);
      marks.add(Expressions.createPredicate("not", isKept));
    }
    for (Expression condition : criteria.conditions()) {
      addMark(Expressions.createPredicate("<=>", condition, Expressions.TRUE), List.of(condition));
    }
    for (int i : Lists.findIndexes(criteria.matches(), match -> match.nearest() == null)) {
      if (listsPartitionKeys(i)) {
        continue;
      }
      ColumnReference mark = createMark();
      rows = joinOther(rows, i, mark);
      addMark(mark, criteria.matches().get(i).getExpressions());
    }
    if (!listNearestMatches().isEmpty() || !unclosedMarks.isEmpty()) {
      rows = rows.bufferRows(this::markClosure);
    }
    Fragment found = rows.addFilter(Expressions.combineDisjuncts(marks)).addStep("find exceptions");
    return distinct != null
        ? distinct.listDuplicates(found, node.columns(), isKept, duplicateId)
        : found.addProject(
            Lists.append(
                Assignment.createIdentities(node.columns()),
                new Assignment(duplicateId, Expressions.createNull(rowId.type()))));
  }

  /** Returns the stage that {@link #findActiveRows} has planned to shuffle the keys, or 0. */
  int getKeyStageId() {
    return keyStageId;
  }

  private Fragment shuffleKeys(Fragment input) {
    Estimate size = context.estimateSize(node.input());
    Fragment shuffled;
    if (!criteria.partitionKeys().isEmpty()) {
      shuffled = shuffleByPartitionKeys(input, size);
    } else if (distinct != null) {
      shuffled = context.graph().shuffleByHash(input, distinct.getKeys(), size);
    } else {
      return input;
    }
    shuffled
        .taskCount()
        .raiseEstimate(
            context.sizing().countForState(size.rowCount() * size.getRowWidth(input.columns())));
    keyStageId = shuffled.getStageId();
    return shuffled;
  }

  /** Spread rows cannot meet their matches, so they are active unless a key is NULL. */
  private Fragment shuffleByPartitionKeys(Fragment input, Estimate size) {
    List<ColumnReference> columns = getPartitionColumns();
    ColumnReference isSpread = createMark();
    List<Assignment> literals = new ArrayList<>();
    List<ColumnReference> keys = assignColumns(criteria.partitionKeys(), literals);
    Fragment producer =
        JoinPlanner.markEqualRows(
                context, input, columns, planFrequentKeys(columns, size), isSpread)
            .addColumns(literals);
    marks.add(
        Expressions.combineConjuncts(
            Lists.concat(
                List.of(isSpread),
                Lists.map(columns, column -> Expressions.createPredicate("is_not_null", column)))));
    List<ColumnReference> spreadKeys = distinct == null ? List.of(rowId) : distinct.getKeys();
    return context
        .graph()
        .shuffleRows(
            producer,
            count ->
                new Partitioning.HashOrSpread(
                    producer.getIndexes(keys),
                    Fragment.getIndex(isSpread, producer.columns()),
                    producer.getIndexes(spreadKeys),
                    count),
            TaskCount.createForShuffle(0),
            size,
            "");
  }

  private Fragment planFrequentKeys(List<ColumnReference> keys, Estimate size) {
    return reader.planFrequentKeys(
        reader.getSource().getPlan(),
        keys,
        size,
        IntStream.range(0, criteria.matches().size())
            .filter(this::listsPartitionKeys)
            .mapToObj(this::planListedKeys)
            .toList());
  }

  private List<ColumnReference> getPartitionColumns() {
    return List.copyOf(Expressions.getColumns(criteria.partitionKeys()));
  }

  /**
   * Returns whether the partition keys alone decide a match with a small input, such as a table of
   * hot visitors. All rows with such a key are active, so they are spread like those of a frequent
   * key. That evens out the active rows per partition, and saves the join.
   */
  private boolean listsPartitionKeys(int matchIndex) {
    Match match = criteria.matches().get(matchIndex);
    LogicalNode other = node.others().get(matchIndex);
    List<ColumnReference> columns = getPartitionColumns();
    return !columns.isEmpty()
        && match.nearest() == null
        && match.residual().isEmpty()
        && match.otherKeys().isEmpty()
        && match.keys().size() == columns.size()
        && match.keys().stream().noneMatch(EquiCondition::nullSafe)
        && Lists.map(match.keys(), EquiCondition::left).containsAll(columns)
        && Plans.listAllNodes(List.of(other)).stream().allMatch(this::isSmallAndRepeatable);
  }

  /** The scan would otherwise wait for the operator, or be rolled back with it. */
  private boolean isSmallAndRepeatable(LogicalNode operator) {
    return Plans.isRepeatable(operator)
        && context.estimateSize(operator).getByteCount() <= MAX_LISTED_KEY_BYTES;
  }

  /** Returns a broadcast of the other input's value of each partition column. */
  private Fragment planListedKeys(int matchIndex) {
    List<EquiCondition> keys = criteria.matches().get(matchIndex).keys();
    Map<Expression, Expression> otherKeys =
        Lists.zipToMap(Lists.map(keys, EquiCondition::left), Lists.map(keys, EquiCondition::right));
    List<Assignment> values =
        Lists.map(
            getPartitionColumns(),
            column ->
                new Assignment(
                    context.registry().createAlias(column),
                    Objects.requireNonNull(otherKeys.get(column))));
    LogicalNode other = node.others().get(matchIndex);
    return context
        .graph()
        .broadcastRows(
            context.planInput(other, List.of()).addProject(values), context.estimateSize(other));
  }

  /** Appends {@code mark}, or without one returns the nearest pairs. */
  private Fragment joinOther(Fragment rows, int matchIndex, @Nullable ColumnReference mark) {
    Match match = criteria.matches().get(matchIndex);
    List<Assignment> computedKeys = new ArrayList<>();
    List<Expression> conditions =
        Lists.map(
            match.keys(),
            key ->
                new EquiCondition(
                        context.registry().assignColumn(key.left(), computedKeys),
                        key.right(),
                        key.nullSafe())
                    .toExpression());
    // An active row has other values in the real join, so here it must neither fail nor win.
    if (mark == null || match.residual().stream().anyMatch(Fallibility::canFail)) {
      conditions.add(Expressions.createPredicate("not", Expressions.combineDisjuncts(marks)));
    }
    // With default values, an equality can read one input on each side. As a hash key it would be
    // computed before the conditions that guard it.
    conditions.addAll(
        Lists.map(
            match.residual(),
            condition ->
                EquiCondition.isKeyEquality(condition) && Fallibility.canFail(condition)
                    ? Fallibility.createRecheck(condition)
                    : condition));
    Fragment probe = rows.addColumns(computedKeys);
    Fragment build = planOther(node.others().get(matchIndex), match, rows.taskCount());
    Join join =
        new Join(
            mark == null ? JoinKind.INNER : JoinKind.MARK,
            probe.toPlaceholder(),
            build.toPlaceholder(),
            conditions,
            mark,
            null,
            match.nearest());
    return new JoinPlanner(context, join).joinFragments(probe, build);
  }

  private Fragment planOther(LogicalNode other, Match match, TaskCount taskCount) {
    List<Assignment> computedKeys = new ArrayList<>();
    List<ColumnReference> keys = assignColumns(match.otherKeys(), computedKeys);
    Fragment input = context.planInput(other, keys).addColumns(computedKeys);
    if (keys.isEmpty()) {
      return context.broadcasts().broadcastBuild(input, other);
    }
    if (!input.isSingleTask()
        && input.distribution().isHashedBy(keys)
        && taskCount.canMerge(input.taskCount())) {
      taskCount.merge(input.taskCount());
      return input;
    }
    return context.graph().shuffleByHash(input, keys, taskCount, context.estimateSize(other), "");
  }

  private List<Integer> listNearestMatches() {
    return Lists.findIndexes(criteria.matches(), match -> match.nearest() != null);
  }

  /** Marks the rows whose closure keys occur in a nearest match or in a marked row. */
  private Fragment markClosure(Fragment rows) {
    List<ColumnReference> keys =
        criteria.closureKeys().isEmpty() ? List.of(rowId) : criteria.closureKeys();
    List<Assignment> aliases =
        Lists.map(keys, key -> new Assignment(context.registry().createAlias(key), key));
    List<Fragment> sources =
        Lists.map(listNearestMatches(), i -> joinOther(rows, i, null).addProject(aliases));
    if (!unclosedMarks.isEmpty()) {
      sources.add(rows.addFilter(Expressions.combineDisjuncts(unclosedMarks)).addProject(aliases));
    }
    Fragment seeds =
        sources.stream()
            .reduce(
                (first, second) ->
                    first
                        .addTraits(second.traits())
                        .withRoot(
                            new PlanNode.Union(
                                List.of(first.root(), second.root()), Fragment.getTypes(keys)),
                            first.columns()))
            .orElseThrow();
    ColumnReference mark = createMark();
    marks.add(mark);
    return JoinPlanner.markEqualRows(context, rows, keys, seeds, mark);
  }

  private void addMark(Expression mark, List<Expression> sources) {
    marks.add(mark);
    if (!criteria.closureKeys().isEmpty()
        && !criteria
            .closureKeys()
            .containsAll(
                Lists.filter(
                    Expressions.getColumns(sources), node.input().getColumns()::contains))) {
      unclosedMarks.add(mark);
    }
  }

  private ColumnReference createMark() {
    return context.registry().createColumn("", DataType.BOOLEAN, List.of());
  }

  private List<ColumnReference> assignColumns(
      List<Expression> values, List<Assignment> assignments) {
    return Lists.map(values, value -> context.registry().assignColumn(value, assignments));
  }
}
