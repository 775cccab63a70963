package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.PlannerSettings.SpeculationMode;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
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
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.SourceUsage;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts logical plans into stages, with as few shuffles as the operators' keys allow. */
public final class StagePlanner {
  /**
   * @param cost the estimated cost in bytes
   */
  public record PlannedStages(List<StagePlan> stages, double cost, List<SizeCheck> sizeChecks) {}

  private final SourceText source;
  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final TaskSizing sizing;
  private final StageCollector graph;
  private final BroadcastPolicy broadcasts;
  private final DownstreamKeys laterKeys;
  private final Estimator estimator = new Estimator();
  private final Estimator upperBounds = Estimator.createForUpperBounds();
  private final Map<SharedPlan, Fragment> sharedStages = new HashMap<>();
  private final SharedKeys sharedKeys = new SharedKeys();
  private final ScanPlanner scans = new ScanPlanner();
  private final Map<RowSource, SourcePlanner> sources = new LinkedHashMap<>();
  private final SpeculationMode speculationMode;
  private final @Nullable RevisionRequest revision;

  /**
   * @param firstBoundedGroup the commit group from which an estimate alone permits no broadcast
   */
  public StagePlanner(
      SourceText source,
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings,
      PlanningContext planningContext,
      int firstStageId,
      int firstBoundedGroup) {
    this.source = source;
    this.registry = registry;
    this.factory = factory;
    revision = planningContext.revision();
    speculationMode = settings.getValue(PlannerSettings.DISTINCT_SPECULATION);
    sizing = new TaskSizing(Math.max(planningContext.slotCount(), 1));
    laterKeys = new DownstreamKeys(settings, planningContext.hasRemoteWorkers());
    graph = new StageCollector(settings, sizing, firstStageId);
    broadcasts =
        new BroadcastPolicy(
            settings, planningContext, estimator, upperBounds, graph, firstBoundedGroup);
  }

  /** Returns what each further stage adds to the cost of a plan. */
  public static double estimateStageCost(PlanningContext context) {
    return (double) StageCollector.STAGE_COST_PER_SLOT * Math.max(context.slotCount(), 1);
  }

  public PlannedStages planStages(List<QueryOutput> outputs) {
    List<LogicalNode> roots = Lists.map(outputs, QueryOutput::plan);
    Lists.concat(roots, Lists.map(Plans.listSharedPlans(roots), SharedPlan::getPlan))
        .forEach(plan -> sharedKeys.collectKeys(plan, createContext()));
    SourceUsage.analyzeOutputs(
            outputs, read -> estimator.estimateSize(read).getRowWidth(read.columns()))
        .forEach(
            (rows, usage) ->
                sources.put(
                    rows, new SourcePlanner(createContext(), rows, usage, speculationMode)));
    for (QueryOutput output : outputs) {
      graph.startOutput(output.commitGroup(), source.findStatementSite(output.position()));
      graph.addOutputStage(
          new OutputPlanner(createContext()).planOutput(output), output.destination());
    }
    if (revision != null) {
      graph.keepTaskCounts(
          Lists.filter(
              revision.stages(), stage -> revision.startedStageIds().contains(stage.id())));
    }
    List<StagePlan> stages =
        graph.createStages(new DeterminismAnalysis(source, registry, factory.getFunctions()));
    sources.values().forEach(SourcePlanner::finishPlanning);
    return new PlannedStages(stages, graph.estimateCost(stages), broadcasts.listChecks(stages));
  }

  private StageContext createContext() {
    return new StageContext(
        source,
        registry,
        factory,
        estimator,
        upperBounds,
        sizing,
        graph,
        laterKeys,
        broadcasts,
        this::planFragment);
  }

  private Fragment planFragment(LogicalNode plan, List<ColumnReference> preferredKeys) {
    StageContext context = createContext();
    return context.raiseWorstCase(
        planOperator(plan, preferredKeys, context), context.estimateMaxSize(plan).getByteCount());
  }

  private Fragment planOperator(
      LogicalNode plan, List<ColumnReference> preferredKeys, StageContext context) {
    return switch (plan) {
      case Scan scan -> scans.planScan(context, scan, List.of());
      case SourceRead read -> getSource(read).planRead(read);
      case LogicalNode.RowLookup lookup -> getSource(lookup.read()).planLookup(lookup);
      case LogicalNode.ActiveRows node -> getSource(node.input()).planActiveRows(node);
      case Values values -> planValues(values);
      case Range range -> planRange(range);
      case SharedRead read -> planSharedRead(read);
      case Filter filter ->
          (filter.input() instanceof Scan scan
                  ? scans.planScan(context, scan, filter.conjuncts())
                  : planChainInput(filter.input(), preferredKeys))
              .addFilter(Expressions.combineConjuncts(filter.conjuncts()));
      case Project project ->
          planChainInput(project.input(), SharedKeys.translateKeys(preferredKeys, project))
              .addProject(project.assignments());
      case Aggregate aggregate -> {
        scans.interleavePrunableScans(aggregate);
        yield new AggregatePlanner(context).planAggregate(aggregate, preferredKeys);
      }
      case Join join when new RemovalPlanner(context, join).hasLargeBitmap() ->
          new RemovalPlanner(context, join).planJoin();
      case Join join -> new JoinPlanner(context, join).planJoin(preferredKeys);
      case Window window -> new WindowPlanner(context).planWindow(window, preferredKeys);
      case TopN top -> new WindowPlanner(context).planTopN(top, preferredKeys);
      case Sort sort -> new SortPlanner(context).planSort(sort);
      case Limit limit -> new SortPlanner(context).planLimit(limit);
      case Union union -> planUnion(union);
      case Expand expand -> planExpand(expand, planFragment(expand.input(), preferredKeys));
      case Explode explode -> planExplode(explode, planFragment(explode.input(), preferredKeys));
      case LogicalNode.PythonMap map -> new PythonMapPlanner(context).planMap(map);
      case Repartition repartition -> planRepartition(repartition);
      case BroadcastHint hint -> planFragment(hint.input(), preferredKeys);
    };
  }

  private SourcePlanner getSource(SourceRead read) {
    return Objects.requireNonNull(sources.get(read.source()));
  }

  /**
   * Ends the stage in a long chain of filters and projections. Each task keeps its rows, and sorts
   * them again if they had an order.
   */
  private Fragment planChainInput(LogicalNode plan, List<ColumnReference> preferredKeys) {
    if (!PlanLimits.endsChain(plan)) {
      return planFragment(plan, preferredKeys);
    }
    LogicalNode keyed = RowOrder.exposeKeys(plan, registry);
    Fragment input = planFragment(keyed, preferredKeys);
    Fragment stored =
        graph
            .shuffleRows(
                input,
                Partitioning.ByTask::new,
                input.taskCount(),
                estimator.estimateSize(plan),
                "")
            .withDistribution(input.distribution());
    return SortPlanner.addSort(stored, RowOrder.findOrder(keyed).keys())
        .selectColumns(plan.getColumns());
  }

  private Fragment planValues(Values values) {
    return createContext()
        .createSource(
            new PlanNode.Values(values.rows(), Fragment.getTypes(values.columns())),
            values,
            TaskCount.createForScan(1))
        .addStep("values");
  }

  private Fragment planRange(Range range) {
    TaskCount taskCount = TaskCount.createForScan(range.taskCount());
    taskCount.raiseEstimate(sizing.countForInput(estimator.estimateSize(range).getByteCount()));
    PlanNode node =
        new PlanNode.Range(range.start(), range.step(), range.rowCount(), List.of(DataType.BIGINT));
    return createContext().createSource(node, range, taskCount).addStep("range");
  }

  /**
   * Shuffles a shared plan once, by keys that suit its readers. Each reader fetches its own
   * columns.
   */
  private Fragment planSharedRead(SharedRead read) {
    SharedPlan shared = read.source();
    Fragment stored = sharedStages.get(shared);
    if (stored == null) {
      Estimate size = estimator.estimateSize(shared.getPlan());
      List<ColumnReference> keys = sharedKeys.chooseKeys(shared, createContext());
      laterKeys.announceShuffle(shared.getPlan(), keys, createContext());
      Fragment producer = planFragment(shared.getPlan(), List.of());
      if (producer.root() instanceof PlanNode.ShuffleRead) {
        stored = producer;
      } else if (keys.isEmpty()) {
        stored = graph.materializeFragment(producer, size, shared.getName());
      } else {
        stored =
            graph.shuffleByHash(
                producer,
                keys,
                shared.findSpreadKey(keys),
                TaskCount.createForShuffle(0),
                size,
                shared.getName());
      }
      sharedStages.put(shared, stored);
    }
    Fragment renamed =
        stored.addProject(
            Plans.renameColumns(read, read.sourceColumns(), read.columns()).assignments());
    Distribution distribution = renamed.distribution().retainColumns(read.columns());
    StageTraits traits =
        StageTraits.createForInput(read.columns(), estimator.estimateSize(read).getByteCount());
    return new Fragment(
        renamed.root(), renamed.columns(), distribution, renamed.taskCount(), traits);
  }

  private Fragment planUnion(Union union) {
    List<Fragment> inputs = new ArrayList<>();
    for (int i = 0; i < union.inputs().size(); i++) {
      inputs.add(
          planFragment(union.inputs().get(i), List.of())
              .selectColumns(union.inputColumns().get(i)));
    }
    return combineInputs(createContext(), union, inputs);
  }

  /** {@code plannedInputs} have the union's input columns. */
  static Fragment combineInputs(StageContext context, Union union, List<Fragment> plannedInputs) {
    List<Fragment> inputs = new ArrayList<>(plannedInputs);
    if (!inputs.stream().allMatch(Fragment::isSingleTask)) {
      for (int i : Lists.findIndexes(inputs, input -> input.taskCount().getPinnedCount() > 0)) {
        inputs.set(
            i,
            context
                .graph()
                .materializeFragment(
                    inputs.get(i), context.estimateSize(union.inputs().get(i)), ""));
      }
    }
    TaskCount taskCount = inputs.getFirst().taskCount();
    inputs.forEach(input -> taskCount.merge(input.taskCount()));
    taskCount.raiseEstimate(
        context.sizing().countForInput(context.estimateSize(union).getByteCount()));
    StageTraits traits =
        inputs.stream().map(Fragment::traits).reduce(StageTraits::combine).orElseThrow();
    // Each INSERT INTO of a script nests another union, which must not count toward the depth.
    List<PlanNode> roots =
        Lists.flatMap(
            inputs,
            input ->
                input.root() instanceof PlanNode.Union nested
                    ? nested.getInputs()
                    : List.of(input.root()));
    PlanNode node = new PlanNode.Union(roots, Fragment.getTypes(union.columns()));
    return new Fragment(node, union.columns(), Distribution.ARBITRARY, taskCount, traits)
        .addStep("union");
  }

  private static Fragment planExpand(Expand expand, Fragment input) {
    List<ColumnReference> columns = Lists.concat(input.columns(), expand.columns());
    List<List<Expression>> projections =
        Lists.map(
            expand.projections(),
            row ->
                Lists.map(
                    Lists.concat(input.columns(), row),
                    value -> Fragment.bindExpression(value, input.columns())));
    return input.withRoot(
        new PlanNode.Expand(input.root(), projections, Fragment.getTypes(columns)), columns);
  }

  private static Fragment planExplode(Explode explode, Fragment input) {
    List<ColumnReference> columns = Lists.concat(input.columns(), explode.getDefinedColumns());
    int arrayIndex = Fragment.getIndex(explode.array(), input.columns());
    return input
        .withRoot(
            new PlanNode.Explode(
                input.root(), arrayIndex, explode.outer(), Fragment.getTypes(columns)),
            columns)
        .addStep("explode");
  }

  private Fragment planRepartition(Repartition repartition) {
    Fragment input = planFragment(repartition.input(), List.of());
    Estimate size = estimator.estimateSize(repartition);
    TaskCount taskCount = TaskCount.createForShuffle(repartition.partitionCount());
    return repartition.keys().isEmpty() && repartition.partitionCount() != 1
        ? graph.shuffleRows(
            input.addOrderSensitivity(repartition.position(), ""),
            Partitioning.RoundRobin::new,
            taskCount,
            size,
            "")
        : graph.shuffleByHash(input, repartition.keys(), taskCount, size, "");
  }
}
