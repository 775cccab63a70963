package io.lineal.planner.deferral;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.PlannerSettings.LateMaterialization;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.deferral.Placement.Choice;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.SourceSelection;
import io.lineal.planner.optimizer.ColumnPruner;
import io.lineal.planner.statistics.ColumnEstimate;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which columns are deferred, and where their lookups go. For each large source it starts
 * from a sparse and from a dense default placement, and keeps each single change that lowers the
 * cost of the resulting stages. See journal/deferred-columns.md.
 */
public final class PlacementSearch {
  private static final System.Logger LOG = System.getLogger(PlacementSearch.class.getName());

  /** Bounds the planning time of the statements that share plans. */
  private static final int MAX_ESTIMATE_COUNT = 24;

  private static final int MAX_SOURCE_COUNT = 8;

  /** A shuffled byte costs about this much, so a smaller source cannot repay a further stage. */
  private static final double MAX_SAVING_PER_BYTE = 16;

  /** A further source is worth its planning time if it can save this share of the cost. */
  private static final double MIN_SAVED_SHARE = 0.05;

  /** A selection lists the dropped rows, and has no partial step. */
  private static final double MIN_SELECTED_SHARE = 0.2;

  /** Moving a lookup gains less than this, unless it defers another wide column. */
  private static final double MAX_IMPROVEMENT = 1.3;

  /**
   * Short, regular rows are shuffled far more cheaply than their size suggests. On rows of 111
   * bytes a sparse placement had 0.52 of the estimated cost, and took 1.18 times the CPU time.
   */
  private static final double NARROW_ROW_MARGIN = 2.5;

  /** The margin falls from its maximum to 1 between these widths, and a wide column removes it. */
  private static final double NARROW_ROW_BYTE_COUNT = 128;

  private static final double WIDE_ROW_BYTE_COUNT = 192;

  /** {@code propagation} is null for the outputs that the search started from. */
  private record Candidate(
      List<QueryOutput> outputs, double cost, @Nullable Propagation propagation) {}

  /**
   * Outputs with shared plans of their own, and the lines that describe them in {@code explain}.
   */
  public record DeferredOutputs(List<QueryOutput> outputs, List<String> notes) {}

  private static final Candidate INFEASIBLE =
      new Candidate(List.of(), Double.POSITIVE_INFINITY, null);

  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final LateMaterialization mode;
  private final long broadcastThreshold;
  private final double stageCost;
  private final ToDoubleFunction<List<QueryOutput>> costModel;
  private final boolean trustsEstimates;
  private final List<String> notes = new ArrayList<>();
  private int estimateCount;

  /**
   * @param stageCost the fixed cost of a stage, in the bytes that {@code costModel} counts
   * @param trustsEstimates whether a source may be sparse, which broadcasts inputs by their
   *     estimate
   * @param costModel may change the shared plans of its argument
   */
  public PlacementSearch(
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings,
      double stageCost,
      boolean trustsEstimates,
      ToDoubleFunction<List<QueryOutput>> costModel) {
    this.registry = registry;
    this.factory = factory;
    mode = settings.getValue(PlannerSettings.LATE_MATERIALIZATION);
    broadcastThreshold = settings.getValue(PlannerSettings.BROADCAST_THRESHOLD);
    this.stageCost = stageCost;
    this.trustsEstimates = trustsEstimates;
    this.costModel = costModel;
  }

  /** The columns of {@code outputs} must be pruned. */
  public DeferredOutputs rewriteOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result = new ArrayList<>(OutputPlans.copySharedPlans(outputs));
    if (mode != LateMaterialization.NEVER) {
      for (List<Integer> indexes : OutputPlans.findComponents(result)) {
        List<QueryOutput> rewritten = rewriteComponent(Lists.select(result, indexes));
        for (int i = 0; i < indexes.size(); i++) {
          result.set(indexes.get(i), rewritten.get(i));
        }
      }
    }
    return new DeferredOutputs(result, Lists.removeDuplicates(notes));
  }

  private List<QueryOutput> rewriteComponent(List<QueryOutput> outputs) {
    Estimator estimator = new Estimator();
    ToDoubleFunction<RowSource> byteCount =
        source -> estimator.estimateSize(source.getPlan()).getByteCount();
    List<RowSource> sources =
        listSources(outputs, estimator).stream()
            .sorted(Comparator.comparingDouble(byteCount).reversed())
            .limit(MAX_SOURCE_COUNT)
            .toList();
    estimateCount = 0;
    Candidate best = new Candidate(outputs, Double.NaN, null);
    boolean hasPlacement = false;
    for (RowSource source : sources) {
      double minSaving =
          stageCost + (Double.isNaN(best.cost()) ? 0 : best.cost() * MIN_SAVED_SHARE);
      if (!hasBudget()
          || (!isForced() && byteCount.applyAsDouble(source) * MAX_SAVING_PER_BYTE < minSaving)) {
        break;
      }
      try {
        DeferralContext context = prepareSource(best.outputs(), source);
        if (context == null || (isForced() && hasPlacement && !context.hasWideColumn())) {
          continue;
        }
        Candidate start = new Candidate(best.outputs(), best.cost(), null);
        best = isForced() ? forcePlacement(context, start) : searchPlacements(context, start);
        hasPlacement |= best.propagation() != null;
        notes.addAll(new DeferralReport(context).describePlacement(best.propagation()));
      } catch (RuntimeException | StackOverflowError e) {
        if (isForced()) {
          throw e;
        }
        logSkippedPlan(e);
      }
    }
    return best.outputs();
  }

  /** Each candidate takes column ids, of which the final plan needs some too. */
  private boolean hasBudget() {
    return estimateCount < MAX_ESTIMATE_COUNT && !registry.isHalfFull();
  }

  private boolean isForced() {
    return mode != LateMaterialization.AUTO;
  }

  /**
   * Returns the largest subplans that are sources, except for whole statements without a shuffle.
   */
  private List<RowSource> listSources(List<QueryOutput> outputs, Estimator estimator) {
    List<LogicalNode> roots = Lists.map(outputs, QueryOutput::plan);
    List<LogicalNode> pending =
        Lists.concat(roots, Lists.map(Plans.listSharedPlans(roots), SharedPlan::getPlan));
    List<RowSource> sources = new ArrayList<>();
    for (int i = 0; i < pending.size(); i++) {
      RowSource source = matchSource(pending.get(i), estimator);
      if (source == null) {
        pending.addAll(pending.get(i).getInputs());
      } else if (!source.getColumns().isEmpty() && (i >= roots.size() || source.hasSelection())) {
        sources.add(source);
      }
    }
    return sources;
  }

  private @Nullable RowSource matchSource(LogicalNode plan, Estimator estimator) {
    RowSource source = RowSource.matchPlan(plan, registry, factory);
    return source != null
            && !(source.hasSelection() && computesDrawKey(plan))
            && source.listJoinedPlans().stream()
                .allMatch(
                    joined -> estimator.estimateSize(joined).getByteCount() <= broadcastThreshold)
            && RowSource.listOperators(plan).stream()
                .allMatch(node -> acceptsSelection(node, source.findSelection(node), estimator))
        ? source
        : null;
  }

  /** Only the rows that draw need that key, and in the source it would cost DISTINCT a shuffle. */
  private boolean computesDrawKey(LogicalNode plan) {
    return plan instanceof Project project
        && (ColumnNeeds.findExaminedColumns(project).stream().anyMatch(registry::isRowKey)
            || computesDrawKey(project.input()));
  }

  private boolean acceptsSelection(
      LogicalNode node, @Nullable SourceSelection selection, Estimator estimator) {
    if (selection == null || isForced()) {
      return selection == null || mode != LateMaterialization.OUTPUT;
    }
    Estimate input = estimator.estimateSize(selection.input());
    // A DISTINCT spreads its frequent keys.
    return estimator.estimateSize(node).rowCount() >= MIN_SELECTED_SHARE * input.rowCount()
        && (selection.kind() == SourceSelection.Kind.DISTINCT
            || !DeferralContext.hasFrequentKey(input, selection.keys()));
  }

  /** Finds {@code source} in a copy of {@code outputs}, and moves operators into it. */
  private @Nullable DeferralContext prepareSource(List<QueryOutput> outputs, RowSource source) {
    List<Function<DeferralContext, List<QueryOutput>>> rules = new ArrayList<>();
    rules.add(context -> new ExpressionPushdown(context).rewriteOutputs());
    if (mode != LateMaterialization.OUTPUT) {
      rules.add(context -> new DistinctPushdown(context).rewriteOutputs());
    }
    rules.add(
        context ->
            new UnionSources(context, plan -> canMerge(matchSource(plan, context.estimator())))
                .rewriteOutputs());
    DeferralContext result = findSource(OutputPlans.copySharedPlans(outputs), source);
    for (int i = 0; i < rules.size() && result != null; i++) {
      result = findSource(ColumnPruner.pruneOutputs(rules.get(i).apply(result)), source);
    }
    return result;
  }

  /** A join can prune a source of its own at run time, which hides the errors of those rows. */
  private static boolean canMerge(@Nullable RowSource source) {
    return source != null && !source.hasFallibleColumn();
  }

  /** A rewrite replaces all operators, but no two scans have the same columns. */
  private @Nullable DeferralContext findSource(List<QueryOutput> outputs, RowSource original) {
    Estimator estimator = new Estimator();
    List<Scan> scans = RowSource.listScans(original.getPlan());
    List<RowSource> matches =
        Lists.filter(
            listSources(outputs, estimator),
            source -> RowSource.listScans(source.getPlan()).containsAll(scans));
    return matches.size() == 1
        ? new DeferralContext(
            outputs, matches.getFirst(), registry, factory, estimator, broadcastThreshold)
        : null;
  }

  private Candidate forcePlacement(DeferralContext context, Candidate original) {
    Placement placement =
        new Placement(mode == LateMaterialization.EXCEPTIONS && trustsEstimates, List.of());
    Propagation propagation = Propagation.propagate(context, placement);
    if (propagation == null) {
      placement = new Placement(false, List.of());
      propagation = Propagation.propagate(context, placement);
    }
    if (propagation != null && mode == LateMaterialization.ALWAYS) {
      LookupPositions positions = new LookupPositions(propagation);
      List<Choice> choices =
          Lists.concat(positions.listKeyLookups(), positions.listWideColumnLookups());
      propagation = Propagation.propagate(context, new Placement(false, choices));
    }
    List<QueryOutput> outputs =
        propagation == null ? null : new DeferredPlanBuilder(propagation).buildOutputs();
    return outputs == null ? original : new Candidate(outputs, Double.NaN, propagation);
  }

  private Candidate searchPlacements(DeferralContext context, Candidate original) {
    Candidate sparse =
        trustsEstimates
            ? improvePlacement(context, new Placement(true, List.of()), Double.MAX_VALUE)
            : INFEASIBLE;
    Candidate dense = improvePlacement(context, new Placement(false, List.of()), sparse.cost());
    if (Double.isInfinite(Math.min(sparse.cost(), dense.cost()))) {
      return original;
    }
    Candidate early =
        Double.isNaN(original.cost()) ? estimateCandidate(original.outputs(), null) : original;
    Candidate cheapest = sparse.cost() < dense.cost() ? sparse : dense;
    return cheapest.cost() * computeMargin(context) < early.cost() ? cheapest : early;
  }

  /**
   * Measures the scanned columns behind the source's columns and the keys of its DISTINCT, since
   * the width of a computed column can be a guess.
   */
  private static double computeMargin(DeferralContext context) {
    RowSource source = context.source();
    List<ColumnReference> shuffled = new ArrayList<>(source.getColumns());
    for (LogicalNode node : RowSource.listOperators(source.getPlan())) {
      if (source.findSelection(node) != null) {
        shuffled.addAll(node.getColumns());
      }
    }
    Set<ColumnReference> scanned = source.findSourceColumns(shuffled);
    double rowWidth = 0;
    for (Scan scan : RowSource.listScans(source.getPlan())) {
      Estimate size = context.estimateSize(scan);
      List<ColumnReference> columns = Lists.filter(scan.columns(), scanned::contains);
      if (columns.stream()
          .anyMatch(
              column -> size.getColumn(column).byteWidth() >= ColumnEstimate.WIDE_BYTE_COUNT)) {
        return 1;
      }
      rowWidth = Math.max(rowWidth, size.getRowWidth(columns));
    }
    double narrowness =
        Math.clamp(
            (WIDE_ROW_BYTE_COUNT - rowWidth) / (WIDE_ROW_BYTE_COUNT - NARROW_ROW_BYTE_COUNT), 0, 1);
    return context.hasWideColumn() ? 1 : 1 + (NARROW_ROW_MARGIN - 1) * narrowness;
  }

  /** Returns the cheapest candidate near {@code start}. Its cost is infinite if none exists. */
  private Candidate improvePlacement(DeferralContext context, Placement start, double rivalCost) {
    Propagation propagation = Propagation.propagate(context, start);
    Candidate best = buildCandidate(propagation);
    if (propagation == null) {
      return best;
    }
    LookupPositions positions = new LookupPositions(propagation);
    List<Choice> wideLookups = positions.listWideColumnLookups();
    List<Choice> choices = Lists.concat(wideLookups, positions.listAlternatives());
    Placement placement = start;
    for (int i = 0; i < choices.size() && hasBudget(); i++) {
      if (i >= wideLookups.size() && best.cost() / MAX_IMPROVEMENT > rivalCost) {
        break;
      }
      Placement changed = placement.addChoice(choices.get(i));
      Candidate candidate = buildCandidate(Propagation.propagate(context, changed));
      if (candidate.cost() < best.cost()) {
        best = candidate;
        placement = changed;
      }
    }
    return best;
  }

  private Candidate buildCandidate(@Nullable Propagation propagation) {
    List<QueryOutput> outputs =
        propagation == null ? null : new DeferredPlanBuilder(propagation).buildOutputs();
    return outputs == null ? INFEASIBLE : estimateCandidate(outputs, propagation);
  }

  private Candidate estimateCandidate(
      List<QueryOutput> outputs, @Nullable Propagation propagation) {
    estimateCount++;
    double cost = Double.POSITIVE_INFINITY;
    try {
      cost = costModel.applyAsDouble(OutputPlans.copySharedPlans(outputs));
    } catch (LinealException e) {
      logSkippedPlan(e);
    }
    return new Candidate(outputs, cost, propagation);
  }

  /** A plan with lookups has more stages and operators, so it alone can exceed a limit. */
  public static void logSkippedPlan(Throwable failure) {
    Cancellation.checkCancelled();
    LOG.log(
        failure instanceof LinealException ? Level.DEBUG : Level.WARNING,
        "Skipping a plan with deferred columns",
        failure);
  }
}
