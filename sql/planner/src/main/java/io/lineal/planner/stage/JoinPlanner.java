package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one join: its build side, and whether to broadcast it or to partition both sides. */
final class JoinPlanner {
  /** Below this size a broadcast is cheaper than a shuffle, even if the other side needs none. */
  private static final long TINY_BYTE_COUNT = 256 << 10;

  /** No worker holds a larger join table, so every task would read the whole broadcast again. */
  private static final long MAX_HINTED_BYTE_COUNT = 2L << 30;

  private static final int MAX_ROWS_PER_KEY = 16;

  /** An input with a column for each join key. */
  private record Side(
      boolean left, LogicalNode plan, List<ColumnReference> keys, List<Assignment> computedKeys) {}

  private final StageContext context;
  private final Join join;
  private final List<EquiCondition> equalities;

  JoinPlanner(StageContext context, Join join) {
    this.context = context;
    this.join = join;
    equalities = EquiCondition.findAll(join);
  }

  /**
   * Returns whether an input that is shuffled anyway should be partitioned by the join's keys. The
   * keys of a small dimension are too few for that, and often skewed.
   */
  boolean prefersPartitionedInputs() {
    boolean leftIsBuilt = isLeftBuilt();
    Estimate probe = context.estimateSize(leftIsBuilt ? join.right() : join.left());
    List<Expression> keys =
        Lists.map(equalities, leftIsBuilt ? EquiCondition::right : EquiCondition::left);
    return !hasSmallBuild()
        || (!hasTinyBuild() && probe.rowCount() <= MAX_ROWS_PER_KEY * probe.countGroups(keys));
  }

  /** Returns whether the join needs no shuffle of its larger input. */
  boolean hasSmallBuild() {
    boolean leftIsBuilt = isLeftBuilt();
    return hasTinyBuild()
        || (canBroadcast(leftIsBuilt)
            && context.broadcasts().isSmall(leftIsBuilt ? join.left() : join.right()));
  }

  /** Returns whether one input is broadcast however the other one is partitioned. */
  private boolean hasTinyBuild() {
    boolean leftIsBuilt = isLeftBuilt();
    LogicalNode build = leftIsBuilt ? join.left() : join.right();
    boolean tiny = getByteCount(build) <= TINY_BYTE_COUNT && context.broadcasts().isSmall(build);
    return canBroadcast(leftIsBuilt) && (tiny || hasHint(build) || equalities.isEmpty());
  }

  Fragment planJoin(List<ColumnReference> preferredKeys) {
    boolean leftIsBuilt = isLeftBuilt();
    List<EquiCondition> keys = listKeys();
    Side left = createSide(true, Lists.map(keys, EquiCondition::left));
    Side right = createSide(false, Lists.map(keys, EquiCondition::right));
    Side build = leftIsBuilt ? left : right;
    Side probe = leftIsBuilt ? right : left;
    boolean small = hasSmallBuild();
    if (!small) {
      context
          .laterKeys()
          .announceShuffle(join.left(), Lists.map(equalities, EquiCondition::left), context);
      context
          .laterKeys()
          .announceShuffle(join.right(), Lists.map(equalities, EquiCondition::right), context);
    }
    Fragment probeInput = planSide(probe, small ? preferredKeys : getHashKeys(probe));
    Fragment buildInput;
    if (hasTinyBuild()
        || (small && (probeInput.isSingleTask() || !probeInput.isGroupedBy(getHashKeys(probe))))) {
      buildInput = broadcastSide(build);
    } else {
      List<Fragment> inputs = partitionSides(probe, probeInput, build);
      buildInput =
          canBroadcast(leftIsBuilt) && !inputs.getFirst().equals(probeInput)
              ? context
                  .broadcasts()
                  .checkShuffledBuild(
                      inputs.getLast(), build.plan(), inputs.getFirst(), probe.plan())
              : inputs.getLast();
      probeInput = inputs.getFirst();
    }
    double pairCount =
        equalities.isEmpty()
            ? context.estimateSize(probe.plan()).rowCount()
                * context.estimateSize(build.plan()).rowCount()
            : 0;
    probeInput
        .taskCount()
        .raiseEstimate(
            context.sizing().countForParallelism(Math.max(pairCount, getByteCount(join))));
    List<PlanNode.JoinKey> joinKeys = bindKeys(keys, probe, probeInput, build, buildInput);
    return createJoin(probeInput, buildInput, joinKeys, leftIsBuilt)
        .withDistribution(deriveDistribution(probe, probeInput, build, buildInput, leftIsBuilt));
  }

  private List<EquiCondition> listKeys() {
    return Lists.concat(
        equalities,
        Stream.ofNullable(join.membership()).map(JoinPlanner::convertMembership).toList());
  }

  /** Broadcasts the right input once, and returns what joins it with any read of the left one. */
  UnaryOperator<Fragment> broadcastRight() {
    List<EquiCondition> keys = listKeys();
    Side left = createSide(true, Lists.map(keys, EquiCondition::left));
    Side right = createSide(false, Lists.map(keys, EquiCondition::right));
    Fragment build = broadcastSide(right);
    return rows -> {
      Fragment probe = rows.addColumns(left.computedKeys());
      return new JoinPlanner(
              context, join.with(rows.toPlaceholder(), join.right(), join.conditions()))
          .createJoin(probe, build, bindKeys(keys, left, probe, right, build), false);
    };
  }

  /** A revision would repeat the broadcast of a hinted input, and of one without a key. */
  private Fragment broadcastSide(Side build) {
    // A broadcast can read the partitions of a finished shuffle, whose stage a revision then keeps.
    Fragment rows =
        !equalities.isEmpty()
                && !(build.plan() instanceof SharedRead)
                && context.broadcasts().wasShuffled(build.plan())
            ? partitionSide(
                build,
                planSide(build, getHashKeys(build)),
                Lists.findIndexes(equalities, _ -> true),
                TaskCount.createForShuffle(0))
            : planSide(build, List.of());
    boolean canShuffle =
        !equalities.isEmpty() || (join.membership() != null && join.conditions().isEmpty());
    BroadcastHint hint = findHint(build.plan());
    return canShuffle && (hint == null || hint.isEstimated())
        ? context.broadcasts().broadcastBuild(rows, build.plan())
        : context.graph().broadcastRows(rows, context.estimateSize(build.plan()));
  }

  /** Joins planned inputs whose matching rows already share a task. The right one is built. */
  Fragment joinFragments(Fragment leftInput, Fragment rightInput) {
    Side left = createSide(true, Lists.map(equalities, EquiCondition::left));
    Side right = createSide(false, Lists.map(equalities, EquiCondition::right));
    Fragment probe = leftInput.addColumns(left.computedKeys());
    Fragment build = rightInput.addColumns(right.computedKeys());
    return createJoin(probe, build, bindKeys(equalities, left, probe, right, build), false);
  }

  /** Appends {@code mark}, which says whether {@code values} has a row equal to {@code keys}. */
  static Fragment markEqualRows(
      StageContext context,
      Fragment rows,
      List<ColumnReference> keys,
      Fragment values,
      ColumnReference mark) {
    Join join =
        new Join(
            JoinKind.MARK,
            rows.toPlaceholder(),
            values.toPlaceholder(),
            Expressions.matchNullSafely(keys, values.columns()),
            mark,
            null);
    return new JoinPlanner(context, join).joinFragments(rows, values);
  }

  private static List<PlanNode.JoinKey> bindKeys(
      List<EquiCondition> keys, Side probe, Fragment probeInput, Side build, Fragment buildInput) {
    List<PlanNode.JoinKey> joinKeys = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      joinKeys.add(
          new PlanNode.JoinKey(
              Fragment.getIndex(probe.keys().get(i), probeInput.columns()),
              Fragment.getIndex(build.keys().get(i), buildInput.columns()),
              keys.get(i).nullSafe()));
    }
    return joinKeys;
  }

  private static EquiCondition convertMembership(Call membership) {
    return new EquiCondition(
        membership.arguments().getFirst(), membership.arguments().getLast(), false);
  }

  private boolean isLeftBuilt() {
    if (join.kind() == JoinKind.SINGLE || join.kind() == JoinKind.MARK) {
      return false;
    }
    if (join.kind() == JoinKind.INNER && hasHint(join.left()) != hasHint(join.right())) {
      return hasHint(join.left());
    }
    boolean onlyRightCanBeBroadcast = canBroadcast(false) && !canBroadcast(true);
    if (onlyRightCanBeBroadcast
        && (equalities.isEmpty()
            || hasHint(join.right())
            || context.broadcasts().isSmall(join.right()))) {
      return false;
    }
    return getByteCount(join.left()) < getByteCount(join.right());
  }

  /** A broadcast side is seen by every task, so its unmatched rows cannot be part of the result. */
  private boolean canBroadcast(boolean left) {
    return left ? join.kind() == JoinKind.INNER : join.kind() != JoinKind.FULL;
  }

  private boolean hasHint(LogicalNode plan) {
    BroadcastHint hint = findHint(plan);
    return hint != null && (!hint.isEstimated() || context.broadcasts().trustsEstimate(plan));
  }

  private @Nullable BroadcastHint findHint(LogicalNode plan) {
    if (plan instanceof Project || plan instanceof Filter) {
      return findHint(plan.getInputs().getFirst());
    }
    return plan instanceof BroadcastHint hint && !isOversizedTable(hint.input()) ? hint : null;
  }

  /** A hint overrides estimates, so only the size of a whole table counts against it. */
  private boolean isOversizedTable(LogicalNode plan) {
    return getByteCount(plan) > MAX_HINTED_BYTE_COUNT
        && (plan instanceof Scan
            || (plan instanceof Project project && isOversizedTable(project.input())));
  }

  private double getByteCount(LogicalNode plan) {
    return context.estimateSize(plan).getByteCount();
  }

  private Side createSide(boolean left, List<Expression> keys) {
    List<Assignment> computedKeys = new ArrayList<>();
    return new Side(
        left,
        left ? join.left() : join.right(),
        Lists.map(keys, key -> context.registry().assignColumn(key, computedKeys)),
        computedKeys);
  }

  /** Omits the key of IN, because a NULL in it concerns all partitions. */
  private List<ColumnReference> getHashKeys(Side side) {
    return side.keys().subList(0, equalities.size());
  }

  private Fragment planSide(Side side, List<ColumnReference> preferredKeys) {
    return context.planInput(side.plan(), preferredKeys).addColumns(side.computedKeys());
  }

  /** Returns the probe and the build input, partitioned alike. An existing partitioning is kept. */
  private List<Fragment> partitionSides(Side probe, Fragment probeInput, Side build) {
    List<Integer> keyIndexes = findUsableKeys(probe, probeInput);
    Fragment buildInput =
        planSide(
            build,
            keyIndexes.isEmpty() ? getHashKeys(build) : Lists.select(build.keys(), keyIndexes));
    if (probeInput.isSingleTask() && buildInput.isSingleTask()) {
      return List.of(probeInput, buildInput);
    }
    if (keyIndexes.isEmpty()) {
      keyIndexes = findUsableKeys(build, buildInput);
    }
    if (keyIndexes.isEmpty()) {
      keyIndexes = Lists.findIndexes(equalities, _ -> true);
    }
    TaskCount taskCount = TaskCount.createForShuffle(equalities.isEmpty() ? 1 : 0);
    List<Fragment> inputs =
        List.of(
            partitionSide(probe, probeInput, keyIndexes, taskCount),
            partitionSide(build, buildInput, keyIndexes, taskCount));
    taskCount.raiseEstimate(context.sizing().countForState(getByteCount(build.plan())));
    return inputs;
  }

  private List<Integer> findUsableKeys(Side side, Fragment input) {
    List<Integer> indexes = input.distribution().matchKeys(getHashKeys(side));
    boolean usable =
        !input.isSingleTask()
            && input.distribution().isPlainHash()
            && context.hasEnoughValues(
                Lists.select(side.keys(), indexes),
                getHashKeys(side),
                context.estimateSize(side.plan()));
    return usable ? indexes : List.of();
  }

  private Fragment partitionSide(
      Side side, Fragment input, List<Integer> keyIndexes, TaskCount taskCount) {
    List<ColumnReference> keys = Lists.select(side.keys(), keyIndexes);
    boolean partitioned =
        keys.isEmpty()
            ? input.isSingleTask()
            : !input.isSingleTask() && input.distribution().isHashedBy(keys);
    if (partitioned && taskCount.canMerge(input.taskCount())) {
      taskCount.merge(input.taskCount());
      return input;
    }
    return context
        .graph()
        .shuffleByHash(
            removeNullKeys(side, input),
            keys,
            findSpreadKey(side.plan(), keys),
            taskCount,
            context.estimateSize(side.plan()),
            "");
  }

  /** Translates {@link SharedPlan#findSpreadKey} to the columns of a read. */
  private static @Nullable ColumnReference findSpreadKey(
      LogicalNode input, List<ColumnReference> keys) {
    if (!(input instanceof SharedRead read)) {
      return null;
    }
    ColumnReference key =
        read.source()
            .findSpreadKey(
                Lists.select(
                    read.sourceColumns(), Lists.findIndexes(read.columns(), keys::contains)));
    return key == null ? null : read.columns().get(read.sourceColumns().indexOf(key));
  }

  /** Rows with a NULL key match nothing, and would all go to one task. */
  private Fragment removeNullKeys(Side side, Fragment input) {
    boolean keepsUnmatchedRows =
        switch (join.kind()) {
          case INNER, SEMI -> false;
          case FULL -> true;
          case LEFT, ANTI, SINGLE, MARK -> side.left();
        };
    List<ColumnReference> keys =
        Lists.select(side.keys(), Lists.findIndexes(equalities, key -> !key.nullSafe()));
    return keepsUnmatchedRows || keys.isEmpty()
        ? input
        : input.addFilter(
            Expressions.combineConjuncts(
                Lists.map(keys, key -> Expressions.createPredicate("is_not_null", key))));
  }

  private Fragment createJoin(
      Fragment probe, Fragment build, List<PlanNode.JoinKey> keys, boolean leftIsBuilt) {
    List<ColumnReference> layout =
        Lists.concat(Lists.concat(probe.columns(), build.columns()), join.getDefinedColumns());
    List<ColumnReference> leftColumns = join.left().getColumns();
    List<ColumnReference> rightColumns = join.right().getColumns();
    List<Expression> residual =
        Lists.filter(
            join.conditions(),
            condition ->
                EquiCondition.matchCondition(condition, leftColumns, rightColumns) == null);
    List<ColumnReference> columns = join.getColumns();
    PlanNode node =
        new PlanNode.Join(
            probe.root(),
            build.root(),
            getJoinType(leftIsBuilt),
            keys,
            residual.isEmpty()
                ? null
                : Fragment.bindExpression(Expressions.combineConjuncts(residual), layout),
            bindNearest(layout),
            Lists.map(columns, column -> Fragment.getIndex(column, layout)),
            Fragment.getTypes(columns));
    return probe
        .addTraits(build.traits())
        .withRoot(node, columns)
        .addStep(
            join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL ? "outer join" : "join");
  }

  private PlanNode.@Nullable Nearest bindNearest(List<ColumnReference> layout) {
    LogicalNode.Nearest nearest = join.nearest();
    if (nearest == null || !layout.containsAll(Ordering.getColumns(nearest.orderings()))) {
      return null;
    }
    return new PlanNode.Nearest(
        Lists.map(
            nearest.orderings(),
            key ->
                new SortKey(
                    Fragment.getIndex(key.column(), layout), key.descending(), key.nullsFirst())),
        nearest.limit());
  }

  private JoinType getJoinType(boolean leftIsBuilt) {
    return switch (join.kind()) {
      case INNER -> JoinType.INNER;
      case LEFT -> leftIsBuilt ? JoinType.BUILD_OUTER : JoinType.PROBE_OUTER;
      case FULL -> JoinType.FULL_OUTER;
      case SEMI -> leftIsBuilt ? JoinType.BUILD_SEMI : JoinType.PROBE_SEMI;
      case ANTI -> leftIsBuilt ? JoinType.BUILD_ANTI : JoinType.PROBE_ANTI;
      case SINGLE -> JoinType.SINGLE;
      case MARK -> join.membership() == null ? JoinType.MARK : JoinType.NULL_AWARE_MARK;
    };
  }

  /** Columns that an outer join pads with NULL no longer say where a row is. */
  private Distribution deriveDistribution(
      Side probe, Fragment probeInput, Side build, Fragment buildInput, boolean leftIsBuilt) {
    return switch (join.kind()) {
      case INNER -> probeInput.distribution().addAliases(build.keys(), probe.keys());
      case FULL -> Distribution.ARBITRARY;
      default -> (leftIsBuilt ? buildInput : probeInput).distribution();
    };
  }
}
