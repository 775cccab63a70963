package io.lineal.execution;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.RowCounts;
import io.lineal.core.task.TaskInput;
import io.lineal.execution.aggregate.AggregateOperator;
import io.lineal.execution.aggregate.AggregateTable;
import io.lineal.execution.aggregate.DistinctOperator;
import io.lineal.execution.aggregate.FirstRowMarkOperator;
import io.lineal.execution.fusion.TaskGroups;
import io.lineal.execution.join.BroadcastTables;
import io.lineal.execution.join.JoinOperator;
import io.lineal.execution.join.ProbeScanPruning;
import io.lineal.execution.join.RowLookupOperator;
import io.lineal.execution.lookup.AssignRowIdsOperator;
import io.lineal.execution.lookup.DefaultRowOperator;
import io.lineal.execution.lookup.DuplicateCheckOperator;
import io.lineal.execution.lookup.ExceptionMergeOperator;
import io.lineal.execution.lookup.ReadToEndOperator;
import io.lineal.execution.lookup.RestoreOrderOperator;
import io.lineal.execution.lookup.RowIdFilterOperator;
import io.lineal.execution.partial.BypassPolicy;
import io.lineal.execution.partial.PartialOperator;
import io.lineal.execution.partial.Reducer;
import io.lineal.execution.python.PythonBatch;
import io.lineal.execution.python.PythonMapOperator;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.sort.ExternalSorter;
import io.lineal.execution.streaming.DrawKeyOperator;
import io.lineal.execution.streaming.ExpandOperator;
import io.lineal.execution.streaming.ExplodeOperator;
import io.lineal.execution.streaming.FilterOperator;
import io.lineal.execution.streaming.LimitOperator;
import io.lineal.execution.streaming.PageSplitOperator;
import io.lineal.execution.streaming.ProjectOperator;
import io.lineal.execution.streaming.RangeOperator;
import io.lineal.execution.streaming.RouteOperator;
import io.lineal.execution.streaming.TaskBuffer;
import io.lineal.execution.streaming.TaskIndexOperator;
import io.lineal.execution.streaming.ValuesOperator;
import io.lineal.execution.subpartition.SubpartitionKeys;
import io.lineal.execution.subpartition.SubpartitionOperator;
import io.lineal.execution.topn.TopNOperator;
import io.lineal.execution.topn.TopNTable;
import io.lineal.execution.window.EncodedWindowOperator;
import io.lineal.execution.window.WindowEvaluator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the operator tree of one batch. */
final class OperatorFactory {
  private final BatchResources resources;
  private final PythonBatch python;
  private final JobPlan job;
  private final int taskCount;
  private final BroadcastTables broadcastTables;
  private final BypassPolicy bypassPolicy;
  private final TransientColumns transientColumns;
  private final @Nullable TaskGroups groups;
  private final ProbeScanPruning scanPruning = new ProbeScanPruning();
  private final List<ReadToEndOperator> completeReads = new ArrayList<>();
  private final Deque<TaskBuffer> enclosingBuffers = new ArrayDeque<>();

  /** Not null while the tree of a {@link SubpartitionOperator} is built. */
  private @Nullable SubpartitionScope subpartitionScope;

  private record SubpartitionScope(
      SubpartitionOperator.LeafFactory leafFactory, List<JoinOperator> joins) {}

  OperatorFactory(
      BatchResources resources,
      PythonBatch python,
      JobPlan job,
      int taskCount,
      BroadcastTables broadcastTables,
      BypassPolicy bypassPolicy,
      TransientColumns transientColumns,
      @Nullable TaskGroups groups) {
    this.groups = groups;
    this.transientColumns = transientColumns;
    this.resources = resources;
    this.python = python;
    this.job = job;
    this.taskCount = taskCount;
    this.broadcastTables = broadcastTables;
    this.bypassPolicy = bypassPolicy;
  }

  Operator createOperator(PlanNode plan) {
    if (subpartitionScope == null && materializesInput(plan)) {
      Map<PlanNode.ShuffleRead, List<Integer>> keyColumns = SubpartitionKeys.findKeyColumns(plan);
      if (!keyColumns.isEmpty()) {
        return createSubpartitioned(plan, keyColumns);
      }
    }
    Operator operator = createUnsplitOperator(plan);
    return mayRepeatValues(plan)
        ? new PageSplitOperator(operator, plan.outputTypes().size())
        : operator;
  }

  /** Other trees stream their largest input, which a division would copy or spill needlessly. */
  private static boolean materializesInput(PlanNode plan) {
    return plan instanceof PlanNode.FirstRowMark
        || plan instanceof PlanNode.Buffer
        || plan.getInputs().stream().anyMatch(OperatorFactory::materializesInput);
  }

  private Operator createSubpartitioned(
      PlanNode plan, Map<PlanNode.ShuffleRead, List<Integer>> keyColumns) {
    List<JoinOperator> joins = new ArrayList<>();
    return new SubpartitionOperator(
        resources,
        keyColumns,
        leafFactory -> {
          subpartitionScope = new SubpartitionScope(leafFactory, joins);
          Operator tree = createOperator(plan);
          subpartitionScope = null;
          return tree;
        },
        () -> joins.stream().noneMatch(JoinOperator::streamsBroadcast));
  }

  /** Returns whether many rows of an output page may share one stored value of any size. */
  private static boolean mayRepeatValues(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Scan _,
          PlanNode.Project _,
          PlanNode.Join _,
          PlanNode.RowLookup _,
          PlanNode.ExceptionMerge _,
          PlanNode.Explode _,
          PlanNode.Window _ ->
          plan.outputTypes().stream().anyMatch(RowSizes::hasVariableWidth);
      default -> false;
    };
  }

  private Operator createUnsplitOperator(PlanNode plan) {
    if (PlanNode.isPartial(plan)) {
      return createPartial(plan, createInput(plan));
    }
    return switch (plan) {
      case PlanNode.Scan node -> resources.createLeaf(context -> openScan(context, node));
      case PlanNode.ShuffleRead node -> createShuffleRead(node);
      case PlanNode.BroadcastRead node -> _ -> resources.readBroadcast(node);
      case PlanNode.Values node -> new ValuesOperator(resources, node);
      case PlanNode.Range node -> new RangeOperator(resources, node, taskCount);
      case PlanNode.Filter node ->
          createFilter(node, Columns.createIndexes(0, node.outputTypes().size()));
      case PlanNode.Project node -> createProject(node);
      case PlanNode.Aggregate node when node.calls().isEmpty() && !node.groupColumns().isEmpty() ->
          new DistinctOperator(resources, createInput(node), node);
      case PlanNode.Aggregate node -> new AggregateOperator(resources, createInput(node), node);
      case PlanNode.Join node -> createJoin(node);
      case PlanNode.RowLookup node ->
          new RowLookupOperator(
              resources,
              createInput(node),
              createOperator(node.scan()),
              node,
              transientColumns.getColumns(node));
      case PlanNode.ExceptionMerge node ->
          new ExceptionMergeOperator(
              resources,
              createInput(node),
              createOperator(node.exceptionIds()),
              countRows(
                  createOperator(node.rows()), node.firstScanStageId(), RowCounts.Kind.RESCAN),
              node);
      case PlanNode.RowIdFilter node ->
          new RowIdFilterOperator(
              resources,
              countRows(createInput(node), node.firstScanStageId(), RowCounts.Kind.RESCAN),
              createOperator(node.rowIds()),
              node,
              transientColumns.getColumns(node).size() == node.outputTypes().size());
      case PlanNode.AssignRowIds node -> new AssignRowIdsOperator(createInput(node));
      case PlanNode.RestoreOrder(PlanNode.Join join, var _) -> createOrderedJoin(join);
      case PlanNode.RestoreOrder node ->
          new RestoreOrderOperator(resources, createInput(node), node);
      case PlanNode.ReadToEnd node -> {
        completeReads.add(new ReadToEndOperator(createInput(node)));
        yield completeReads.getLast();
      }
      case PlanNode.FirstRowMark node ->
          new FirstRowMarkOperator(resources, createInput(node), node);
      case PlanNode.Speculation node ->
          createOperator(node.selectInput(resources.getAttemptNumber()));
      case PlanNode.DuplicateCheck node ->
          new DuplicateCheckOperator(
              resources, createInput(node), createOperator(node.pairs()), node);
      case PlanNode.DefaultRow node ->
          new DefaultRowOperator(
              resources,
              node,
              node.scanStageId() == 0 ? taskCount : job.getStage(node.scanStageId()).taskCount(),
              taskCount);
      case PlanNode.OncePerPartition node -> createOncePerPartition(node);
      case PlanNode.Route node ->
          new RouteOperator(
              resources, createInput(node), createOperator(node.routes()), node, taskCount);
      case PlanNode.Buffer node -> createBuffer(node);
      case PlanNode.BufferRead _ -> {
        TaskBuffer buffer = enclosingBuffers.getLast();
        yield _ -> buffer.readPages();
      }
      case PlanNode.Window node -> createWindow(node);
      case PlanNode.TopN node when node.limit() == 0 -> _ -> PageSource.EMPTY;
      case PlanNode.TopN node -> new TopNOperator(resources, createInput(node), node);
      case PlanNode.DrawKey node -> new DrawKeyOperator(createInput(node));
      case PlanNode.Sort node -> createSort(node);
      case PlanNode.Limit node -> new LimitOperator(createInput(node), node);
      case PlanNode.Union node -> createUnion(node);
      case PlanNode.Expand node -> new ExpandOperator(resources, createInput(node), node);
      case PlanNode.Explode node -> new ExplodeOperator(createInput(node), node);
      case PlanNode.PythonMap node -> new PythonMapOperator(python, createInput(node), node);
      case PlanNode.TaskIndex node -> new TaskIndexOperator(createInput(node));
    };
  }

  /** Called after the last page of each task. */
  void finishTask(int taskIndex) {
    completeReads.reversed().forEach(read -> read.finishTask(taskIndex));
  }

  Operator createInput(PlanNode node) {
    return createOperator(node.getInputs().getFirst());
  }

  Operator createPartial(PlanNode node, Operator input) {
    Reducer reducer =
        node instanceof PlanNode.Aggregate aggregate
            ? new AggregateTable(resources, aggregate)
            : new TopNTable((PlanNode.TopN) node);
    return new PartialOperator(resources, input, reducer, bypassPolicy);
  }

  private Operator createShuffleRead(PlanNode.ShuffleRead node) {
    Operator leaf =
        resources.createLeaf(
            context ->
                groups == null ? context.openShuffle(node) : groups.openShuffle(context, node));
    Operator input = countRows(leaf, node.stageId(), RowCounts.Kind.PARTITIONS);
    return subpartitionScope == null
        ? input
        : subpartitionScope.leafFactory().createLeaf(node, input);
  }

  private Operator countRows(Operator input, int stageId, RowCounts.Kind kind) {
    return stageId == 0
        ? input
        : resources
            .getRowCounter()
            .countTasks(input, stageId, kind, groups == null ? 1 : groups.size());
  }

  /** A join with a hash table of its broadcast keeps the order of its probe rows. */
  private Operator createOrderedJoin(PlanNode.Join node) {
    JoinOperator join = createJoin(node);
    SortKey rowId = new SortKey(node.outputTypes().size() - 1, false, true);
    ExternalSorter sorter = new ExternalSorter(resources, node.outputTypes(), List.of(rowId));
    return taskIndex -> {
      PageSource pages = join.openTask(taskIndex);
      return join.hasUsedSharedTable() ? pages : sorter.sortPages(pages);
    };
  }

  private JoinOperator createJoin(PlanNode.Join node) {
    JoinOperator join =
        new JoinOperator(
            resources,
            createOperator(node.probe()),
            createOperator(node.build()),
            node,
            broadcastTables,
            scanPruning);
    if (subpartitionScope != null) {
      subpartitionScope.joins().add(join);
    }
    return join;
  }

  private TaskInput openScan(BatchContext context, PlanNode.Scan node) {
    TaskInput input = scanPruning.openScan(context, node);
    input.setTransientColumns(transientColumns.getColumns(node));
    if (transientColumns.isClustered(node)) {
      input.enlargePages();
    }
    return input;
  }

  private Operator createFilter(PlanNode.Filter node, List<Integer> outputColumns) {
    return new FilterOperator(
        createInput(node),
        resources.compilePredicate(node.predicate()),
        outputColumns,
        transientColumns.getColumns(node).containsAll(outputColumns));
  }

  /** A filter below a projection copies only the columns that the projection reads. */
  private Operator createProject(PlanNode.Project node) {
    if (node.input() instanceof PlanNode.Filter filter) {
      PrunedExpressions pruned = PrunedExpressions.pruneColumns(node.expressions());
      return new ProjectOperator(
          resources, createFilter(filter, pruned.columns()), pruned.expressions());
    }
    return new ProjectOperator(resources, createInput(node), node.expressions());
  }

  private Operator createBuffer(PlanNode.Buffer node) {
    Operator input = createInput(node);
    TaskBuffer buffer = new TaskBuffer(resources);
    enclosingBuffers.addLast(buffer);
    Operator body = createOperator(node.body());
    enclosingBuffers.removeLast();
    return taskIndex -> {
      buffer.storePages(input.openTask(taskIndex));
      return body.openTask(taskIndex).runAtEnd(buffer::releasePages);
    };
  }

  private Operator createWindow(PlanNode.Window node) {
    Operator input = createInput(node);
    if (EncodedWindowOperator.canEncode(node)) {
      return new EncodedWindowOperator(resources, input, node);
    }
    WindowEvaluator evaluator =
        new WindowEvaluator(
            resources,
            node.input().outputTypes(),
            node.partitionColumns(),
            node.orderKeys(),
            node.calls());
    return taskIndex -> evaluator.evaluatePages(input.openTask(taskIndex));
  }

  private Operator createSort(PlanNode.Sort node) {
    Operator input = createInput(node);
    ExternalSorter sorter = new ExternalSorter(resources, node.outputTypes(), node.keys());
    return taskIndex -> sorter.sortPages(input.openTask(taskIndex));
  }

  /** A further part still reads the input, whose row count is checked only if all batches do. */
  private Operator createOncePerPartition(PlanNode.OncePerPartition node) {
    Operator input = createInput(node);
    if (!resources.isFurtherSplitPart()) {
      return input;
    }
    return taskIndex -> {
      input.openTask(taskIndex).forEachPage(_ -> {});
      return PageSource.EMPTY;
    };
  }

  private Operator createUnion(PlanNode.Union node) {
    List<Operator> inputs = node.inputs().stream().map(this::createOperator).toList();
    return taskIndex ->
        PageSource.concatenate(inputs.size(), i -> inputs.get(i).openTask(taskIndex));
  }
}
