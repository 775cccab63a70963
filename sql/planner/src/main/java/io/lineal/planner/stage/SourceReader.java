package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.settings.PlannerSettings.SpeculationMode;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.RowDigests;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SourceSelection;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plans the reads of one {@link RowSource}, each with only the operators that its columns need.
 * They share the stages that compute the source's selections.
 */
final class SourceReader {
  /** No statistics count duplicates, and a selection is chosen where they are likely to be few. */
  private static final double DROPPED_SHARE = 0.05;

  enum Purpose {
    /** The source's rows. */
    ROWS,
    /** Likewise, and evaluates every column that can fail. */
    EVALUATION,
    /** Likewise, and verifies the selections. */
    CHECK,
    /** Any superset of the rows, for a consumer that has their ids. */
    LOOKUP,
    /** Likewise, where most tasks are likely to have no id. */
    RARE_LOOKUP,
    /** Some of the files, with row ids of their own and without selections. */
    SAMPLE;

    boolean isLookup() {
      return this == LOOKUP || this == RARE_LOOKUP;
    }
  }

  /**
   * The rows that a selection drops, in the tasks of their scan.
   *
   * @param ids one column; null if the consumer of the read drops those rows
   * @param pairs see {@link PlanNode.DuplicateCheck}; null unless the selection speculates
   * @param assumedValues the values that it assumes to be equal in each pair, over its input
   * @param keyStageId the stage that has shuffled one row for each row of its input
   */
  record DroppedRows(
      @Nullable Fragment ids,
      @Nullable Fragment pairs,
      List<Expression> assumedValues,
      int keyStageId) {
    static final DroppedRows NONE = new DroppedRows(null, null, List.of(), 0);
  }

  /**
   * The parameters of one read.
   *
   * @param requestedIds for a lookup, the only rows that may be evaluated; null to allow any
   * @param overrides replace the planned result of these selections
   */
  private record Pass(
      Purpose purpose,
      TaskCount taskCount,
      @Nullable Fragment requestedIds,
      Map<SourceSelection, DroppedRows> overrides) {}

  private final StageContext context;
  private final RowSource source;
  private final ColumnReference rowId;
  private final boolean hasCompleteRead;
  private final SpeculationMode speculationMode;
  private final SourceScans scans;
  private final TaskCount taskCount;
  private final IdentityHashMap<SourceSelection, DroppedRows> selections = new IdentityHashMap<>();

  private final IdentityHashMap<Join, UnaryOperator<Fragment>> joins = new IdentityHashMap<>();

  SourceReader(
      StageContext context,
      RowSource source,
      boolean hasCompleteRead,
      SpeculationMode speculationMode) {
    this.context = context;
    this.source = source;
    this.hasCompleteRead = hasCompleteRead;
    this.speculationMode = hasCompleteRead ? speculationMode : SpeculationMode.NEVER;
    rowId = source.getRowId();
    scans = new SourceScans(context, source);
    taskCount = scans.getTaskCount();
  }

  RowSource getSource() {
    return source;
  }

  TaskCount getTaskCount() {
    return taskCount;
  }

  SpeculationMode getSpeculationMode() {
    return speculationMode;
  }

  /**
   * Returns the purpose of a selection's own read, which sees all rows of the selection's input.
   */
  Purpose getKeyPurpose() {
    return hasCompleteRead ? Purpose.ROWS : Purpose.EVALUATION;
  }

  /**
   * Returns at least {@code columns} of {@code plan}, which is part of the source's plan. The last
   * column is the row id.
   */
  Fragment readRows(
      LogicalNode plan,
      Collection<ColumnReference> columns,
      Purpose purpose,
      Map<SourceSelection, DroppedRows> overrides) {
    return readNode(plan, columns, new Pass(purpose, taskCount, null, overrides));
  }

  /** Returns {@code rows}, a read that starts a stage. */
  Fragment finishScan(Fragment rows) {
    scans.finishStage();
    return rows.addStep("scan " + source.getName());
  }

  double countScannedRows(LogicalNode plan) {
    return RowSource.listScans(plan).stream()
        .mapToDouble(scan -> context.estimateSize(scan).rowCount())
        .sum();
  }

  /** Returns the words of a digest of a selection's keys; none if the keys are narrow. */
  List<Assignment> createDigest(SourceSelection selection) {
    List<ColumnReference> keys = selection.keys();
    int hashCount = RowDigests.countHashes(countScannedRows(selection.input()));
    double width = context.estimateSize(selection.input()).getRowWidth(keys);
    // Only a DISTINCT normalizes the zeros in its keys.
    boolean isHashed =
        width > hashCount * Long.BYTES
            && (selection.kind() == SourceSelection.Kind.DISTINCT
                || keys.stream().noneMatch(key -> key.type().containsFloatingPoint()));
    return isHashed ? RowDigests.assignHashes(keys, hashCount, context.registry()) : List.of();
  }

  /** Shuffles {@code rows}, one for each row of the selection's input. */
  Fragment shuffleKeys(
      Fragment rows, IntFunction<Partitioning> partitioning, SourceSelection selection) {
    Estimate size = context.estimateSize(selection.input());
    double rowWidth = size.getRowWidth(rows.columns());
    double maxRowCount = context.estimateMaxSize(selection.input()).rowCount();
    Fragment shuffled =
        context
            .graph()
            .shuffleRows(
                context.raiseWorstCase(rows, maxRowCount * rowWidth),
                partitioning,
                TaskCount.createForShuffle(0),
                size,
                "");
    shuffled.taskCount().raiseEstimate(context.sizing().countForState(size.rowCount() * rowWidth));
    return shuffled;
  }

  /** Sends {@code ids}, which name some dropped rows of a selection, to the tasks of their scan. */
  Fragment returnIds(Fragment ids, SourceSelection selection) {
    double rowCount = DROPPED_SHARE * context.estimateSize(selection.input()).rowCount();
    return context.graph().shuffleByRowId(ids, rowId, taskCount, new Estimate(rowCount, Map.of()));
  }

  /**
   * Adds {@code columns} of {@code plan} to each row of {@code input}, which is in its scan's task.
   */
  Fragment lookUpRows(
      Fragment input,
      ColumnReference inputId,
      LogicalNode plan,
      List<Assignment> columns,
      boolean isRare) {
    Purpose purpose = isRare ? Purpose.RARE_LOOKUP : Purpose.LOOKUP;
    Set<ColumnReference> needed =
        Expressions.getColumns(Lists.map(columns, Assignment::expression));
    // A row that a filter or selection has dropped must not raise an error.
    if (source.canFail(needed)) {
      return input.bufferRows(
          rows -> {
            Fragment ids = rows.addProject(List.of(new Assignment(rowId, inputId)));
            Pass pass = new Pass(purpose, taskCount, ids, Map.of());
            return mergeRows(rows, inputId, readNode(plan, needed, pass), columns);
          });
    }
    return mergeRows(input, inputId, readRows(plan, needed, purpose, Map.of()), columns);
  }

  /** Adds {@code columns} of the row of {@code rows} that each row of {@code input} names. */
  Fragment mergeRows(
      Fragment input, ColumnReference inputId, Fragment rows, List<Assignment> columns) {
    int idIndex = Fragment.getIndex(inputId, input.columns());
    return appendRows(
        input,
        rows,
        columns,
        types -> new PlanNode.RowLookup(input.root(), idIndex, rows.root(), types));
  }

  /** Adds an operator that emits the columns of both fragments, which may have the same ids. */
  Fragment appendRows(
      Fragment input,
      Fragment rows,
      List<Assignment> columns,
      Function<List<DataType>, PlanNode> createNode) {
    scans.finishStage();
    List<ColumnReference> aliases = Lists.map(rows.columns(), context.registry()::createAlias);
    Map<ColumnReference, ColumnReference> mapping = Lists.zipToMap(rows.columns(), aliases);
    List<ColumnReference> layout = Lists.concat(input.columns(), aliases);
    List<ColumnReference> added = Lists.map(columns, Assignment::column);
    return input
        .withRoot(createNode.apply(Fragment.getTypes(layout)), layout)
        .withDistribution(Distribution.ARBITRARY)
        .addTraits(rows.traits())
        .addStep("look up " + source.getName())
        .addProject(
            Lists.concat(
                Assignment.createIdentities(
                    Lists.filter(input.columns(), column -> !added.contains(column))),
                Lists.map(
                    columns,
                    item ->
                        new Assignment(
                            item.column(),
                            Expressions.substituteColumns(item.expression(), mapping)))));
  }

  /**
   * Returns a broadcast of the frequent {@code values} in {@code plan}, and of {@code listedKeys}.
   */
  Fragment planFrequentKeys(
      LogicalNode plan,
      List<? extends Expression> values,
      Estimate size,
      List<Fragment> listedKeys) {
    Set<ColumnReference> keys = Expressions.getColumns(values);
    List<Assignment> aliases =
        Lists.map(
            values, value -> new Assignment(context.registry().createColumn("", value), value));
    FrequentKeyPlanner planner = new FrequentKeyPlanner(context);
    if (hasFallibleUseOfSelection(plan, keys)) {
      Fragment rows = readRows(plan, keys, Purpose.ROWS, Map.of());
      return planner.planFrequentKeys(
          rows, sample -> sample.addProject(aliases), 1, size, listedKeys);
    }
    List<TableScan> tables = scans.listTableScans(plan);
    // A stored copy has no files to choose from.
    TaskCount sampleTasks = source.isStored() ? taskCount : planner.createTaskCount(tables);
    Pass pass = new Pass(Purpose.SAMPLE, sampleTasks, null, Map.of());
    Fragment rows = readNode(plan, keys, pass).addStep("sample " + source.getName());
    return planner.planFrequentKeys(
        rows,
        sample -> sample.addProject(aliases),
        source.isStored() ? 1 : planner.findSampledShare(tables),
        size,
        listedKeys);
  }

  /** A sample has rows that a selection drops, and these must not raise an error. */
  private boolean hasFallibleUseOfSelection(LogicalNode plan, Set<ColumnReference> keys) {
    List<LogicalNode> nodes = RowSource.listOperators(plan);
    List<Expression> conjuncts =
        Lists.flatMap(Lists.filter(nodes, Filter.class::isInstance), LogicalNode::getExpressions);
    return nodes.stream()
            .map(source::findSelection)
            .anyMatch(
                selection -> selection != null && selection.kind() != SourceSelection.Kind.DISTINCT)
        && (source.canFail(Lists.concat(keys, Expressions.getColumns(conjuncts)))
            || nodes.stream()
                .filter(node -> node instanceof Filter filter && !(filter.input() instanceof Scan))
                .anyMatch(node -> node.getExpressions().stream().anyMatch(Fallibility::canFail)));
  }

  private Fragment readNode(LogicalNode plan, Collection<ColumnReference> requested, Pass pass) {
    List<ColumnReference> columns =
        Lists.filter(Lists.removeDuplicates(requested), column -> !column.equals(rowId));
    if (scans.isLeaf(plan)) {
      return pass.purpose() == Purpose.SAMPLE
          ? scans.readSample(plan, columns, pass.taskCount())
          : scans.readLeaf(plan, columns, pass.purpose(), pass.requestedIds());
    }
    SourceSelection selection = source.findSelection(plan);
    if (selection != null) {
      return readProjection(
          selection.outputs(), columns, pass, used -> readSelected(plan, selection, used, pass));
    }
    return switch (plan) {
      case Filter filter when pass.purpose().isLookup() -> readNode(filter.input(), columns, pass);
      case Filter filter ->
          readNode(
                  filter.input(),
                  Lists.concat(columns, Expressions.getColumns(filter.conjuncts())),
                  pass)
              .addFilter(Expressions.combineConjuncts(filter.conjuncts()));
      case Project project ->
          readProjection(
              project.assignments(), columns, pass, used -> readNode(project.input(), used, pass));
      case Join join -> readJoin(join, columns, pass);
      case Union union -> readUnion(union, columns, pass);
      default -> throw new IllegalStateException("A row source has the operator " + plan);
    };
  }

  /** A column without a definition is one of the input, such as a key of a selection below. */
  private Fragment readProjection(
      List<Assignment> definitions,
      List<ColumnReference> columns,
      Pass pass,
      Function<Set<ColumnReference>, Fragment> readInput) {
    Map<ColumnReference, Assignment> byColumn =
        Lists.zipToMap(Lists.map(definitions, Assignment::column), definitions);
    List<ColumnReference> outputs = Lists.append(columns, rowId);
    List<Assignment> assignments =
        Lists.map(outputs, column -> byColumn.getOrDefault(column, new Assignment(column, column)));
    if (pass.purpose() == Purpose.EVALUATION || pass.purpose() == Purpose.CHECK) {
      assignments.addAll(
          Lists.filter(
              definitions,
              item -> !columns.contains(item.column()) && Fallibility.canFail(item.expression())));
    }
    Fragment rows =
        readInput
            .apply(Expressions.getColumns(Lists.map(assignments, Assignment::expression)))
            .addProject(assignments);
    // Fragment.selectColumns would remove the unused expressions.
    return assignments.size() == outputs.size()
        ? rows
        : rows.withRoot(
            new PlanNode.Project(
                rows.root(),
                Lists.map(outputs, column -> Fragment.bindExpression(column, rows.columns())),
                Fragment.getTypes(outputs)),
            outputs);
  }

  private Fragment readJoin(Join join, List<ColumnReference> columns, Pass pass) {
    if (join.mark() == null ? pass.purpose().isLookup() : !columns.contains(join.mark())) {
      return readNode(join.left(), columns, pass);
    }
    UnaryOperator<Fragment> addJoin =
        joins.computeIfAbsent(join, _ -> new JoinPlanner(context, join).broadcastRight());
    Set<ColumnReference> used =
        Expressions.getColumns(Lists.concat(columns, join.getExpressions()));
    used.removeAll(Lists.concat(join.right().getColumns(), join.getDefinedColumns()));
    Fragment joined =
        addJoin
            .apply(readNode(join.left(), used, pass))
            .selectColumns(Lists.append(columns, rowId));
    return joined.withRoot(
        new PlanNode.RestoreOrder(joined.root(), joined.root().outputTypes()), joined.columns());
  }

  /** Each task reads its part of each input. */
  private Fragment readUnion(Union union, List<ColumnReference> columns, Pass pass) {
    List<Integer> indexes = Lists.map(columns, union.columns()::indexOf);
    List<Fragment> inputs = new ArrayList<>();
    for (int i = 0; i < union.inputs().size(); i++) {
      List<ColumnReference> sources = Lists.select(union.inputColumns().get(i), indexes);
      inputs.add(
          readNode(union.inputs().get(i), sources, pass)
              .selectColumns(Lists.append(sources, rowId)));
    }
    List<ColumnReference> outputs = Lists.append(columns, rowId);
    return new Fragment(
        new PlanNode.Union(Lists.map(inputs, Fragment::root), Fragment.getTypes(outputs)),
        outputs,
        Distribution.ARBITRARY,
        pass.taskCount(),
        inputs.stream().map(Fragment::traits).reduce(StageTraits::combine).orElseThrow());
  }

  private Fragment readSelected(
      LogicalNode node, SourceSelection selection, Set<ColumnReference> columns, Pass pass) {
    DroppedRows dropped =
        pass.purpose().isLookup() || pass.purpose() == Purpose.SAMPLE
            ? DroppedRows.NONE
            : pass.overrides().get(selection);
    if (dropped == null) {
      dropped = planSelection(node, selection);
    }
    Fragment pairs = pass.purpose() == Purpose.CHECK ? dropped.pairs() : null;
    List<Expression> values = pairs == null ? List.of() : dropped.assumedValues();
    Fragment rows =
        readNode(selection.input(), Lists.concat(columns, Expressions.getColumns(values)), pass);
    if (pairs != null) {
      rows = rows.addDuplicateCheck(pairs, values);
    }
    Fragment ids = dropped.ids();
    if (ids == null) {
      return rows;
    }
    List<ColumnReference> used =
        Lists.append(Lists.filter(columns, column -> !column.equals(rowId)), rowId);
    return rows.selectColumns(used).addRowIdFilter(ids, false, dropped.keyStageId());
  }

  private DroppedRows planSelection(LogicalNode node, SourceSelection selection) {
    DroppedRows dropped = selections.get(selection);
    if (dropped == null) {
      dropped =
          selection.kind() == SourceSelection.Kind.DISTINCT
              ? new DistinctPlanner(context, this, selection, node, List.of(), List.of())
                  .planDroppedRows()
              : new RankingPlanner(context, this, selection).planDroppedRows();
      selections.put(selection, dropped);
    }
    return dropped;
  }
}
