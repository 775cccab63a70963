package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.deferral.FlowAnalysis.JoinedInput;
import io.lineal.planner.deferral.Placement.Kind;
import io.lineal.planner.deferral.RowFlow.Carried;
import io.lineal.planner.deferral.RowFlow.Independent;
import io.lineal.planner.deferral.RowFlow.Reduced;
import io.lineal.planner.deferral.RowFlow.Step;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link Trace} and the {@link RowFlow} of every operator under a {@link Placement}.
 * Where an operator cannot take its input in that form, it adds a lookup and starts again.
 */
final class Propagation {
  /** Each pass settles one conflict, and visits every operator. */
  private static final int MAX_PASS_COUNT = 64;

  /** A join in which more rows match is repeated by the lookup, if it can be. */
  private static final double MAX_MATCH_SHARE = 0.5;

  /** The representation of an operator's output. */
  record Properties(RowFlow flow, @Nullable Trace trace) {}

  /** The properties below and above the lookup, if any, that follows an operator. */
  record Edge(Properties below, boolean hasLookup, boolean restoresRows, Properties above) {}

  private final DeferralContext context;
  private final boolean isSparse;
  private final Map<Kind, Set<LogicalNode>> nodesByKind = new HashMap<>();

  /** The reads of a shared sparse source that scan all its rows themselves. */
  private final Set<LogicalNode> denseReads = OutputPlans.createNodeSet();

  /** The joins whose columns decide a draw, so that their other input lists special keys. */
  private final Set<LogicalNode> decisiveJoins = OutputPlans.createNodeSet();

  private final IdentityHashMap<LogicalNode, Edge> edges = new IdentityHashMap<>();
  private FlowAnalysis flows;
  private @Nullable LogicalNode obstacle;
  private boolean hasConflict;
  private boolean isFeasible = true;

  private Propagation(DeferralContext context, Placement placement) {
    this.context = context;
    isSparse = placement.isSparse();
    flows = new FlowAnalysis(context, this::prefersRepetition);
    placement.choices().forEach(choice -> getNodes(choice.kind()).add(choice.node()));
  }

  /** Returns null if the source cannot be sparse as {@code placement} demands. */
  static @Nullable Propagation propagate(DeferralContext context, Placement placement) {
    Propagation result = new Propagation(context, placement);
    for (int pass = 0; pass < MAX_PASS_COUNT && result.isFeasible; pass++) {
      if (result.runPass()) {
        return !placement.isSparse() || result.edges.values().stream().anyMatch(Edge::restoresRows)
            ? result
            : result.retryWithRepetition(placement);
      }
    }
    return null;
  }

  /** An inner join with a list of keys can drop all default rows, yet keep most real ones. */
  private @Nullable Propagation retryWithRepetition(Placement placement) {
    for (JoinedInput input : flows.getJoinedInputs()) {
      Join join = input.join();
      if ((join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
          && context.broadcastsOtherInput(join, input.inputIndex())
          && !getNodes(Kind.REPETITION).contains(join)) {
        return propagate(context, placement.addChoice(new Placement.Choice(Kind.REPETITION, join)));
      }
    }
    return null;
  }

  /** Returns the first operator that cannot take the default rows, or null. */
  static @Nullable LogicalNode findSparseObstacle(DeferralContext context) {
    Propagation result = new Propagation(context, new Placement(true, List.of()));
    for (int pass = 0;
        pass < MAX_PASS_COUNT && result.obstacle == null && result.isFeasible;
        pass++) {
      if (result.runPass()) {
        break;
      }
    }
    return result.obstacle;
  }

  DeferralContext getContext() {
    return context;
  }

  boolean isSparse() {
    return isSparse;
  }

  FlowAnalysis getFlows() {
    return flows;
  }

  Edge getEdge(LogicalNode node) {
    return Objects.requireNonNull(edges.get(node));
  }

  /** Returns the operators from the source upward, and those beside them. */
  List<LogicalNode> listNodes() {
    return Lists.filter(OutputPlans.listNodes(context.outputs()), edges::containsKey);
  }

  /** Omits the reads of the source, below which there is nothing to derive. */
  List<LogicalNode> listConsumers() {
    return Lists.filter(listNodes(), node -> !context.isSource(node) && !isDenseRead(node));
  }

  /** Returns whether {@code node} is a read of the source that has all its rows. */
  boolean isDenseRead(LogicalNode node) {
    return context.isSharedSource(node)
        ? !isSparse || denseReads.contains(node)
        : context.isSource(node) && !isSparse;
  }

  double estimateMatchShare(JoinedInput input) {
    return ActiveRowSelection.estimateShare(context, input, decisiveJoins.contains(input.join()));
  }

  private Set<LogicalNode> getNodes(Kind kind) {
    return nodesByKind.computeIfAbsent(kind, _ -> OutputPlans.createNodeSet());
  }

  private boolean prefersRepetition(JoinedInput input) {
    // Without a match, the result of IN is still unknown.
    return !getNodes(Kind.MATCH).contains(input.join())
        && (input.join().membership() != null
            || getNodes(Kind.REPETITION).contains(input.join())
            || estimateMatchShare(input) > MAX_MATCH_SHARE);
  }

  /** Returns whether the properties are final. */
  private boolean runPass() {
    edges.clear();
    hasConflict = false;
    flows = new FlowAnalysis(context, this::prefersRepetition);
    for (LogicalNode root : context.listRoots()) {
      if (visitNode(root).flow() instanceof Carried && !hasConflict) {
        restoreRows(root);
      }
    }
    if (!hasConflict && isSparse) {
      checkSteps();
    }
    if (!hasConflict && isSparse) {
      checkPartitioning();
    }
    if (hasConflict) {
      return false;
    }
    List<LogicalNode> lookups = new LookupPositions(this).findMissingLookups();
    getNodes(Kind.LAST_LOOKUP).addAll(lookups);
    return lookups.isEmpty();
  }

  private Properties visitNode(LogicalNode node) {
    Edge edge = edges.get(node);
    if (edge == null) {
      edge = createEdge(node, deriveProperties(node));
      edges.put(node, edge);
    }
    if (edge.below().flow() instanceof Carried carried && !hasConflict) {
      boolean needsRestoration = getNodes(Kind.RESTORATION).contains(node) || endsTrace(node);
      if (needsRestoration && !(edge.restoresRows() && isRestorable(node, carried))) {
        getNodes(Kind.RESTORATION).remove(node);
        restoreRows(node);
      }
    }
    return edge.above();
  }

  private boolean endsTrace(LogicalNode node) {
    return getNodes(Kind.LAST_LOOKUP).contains(node) || getNodes(Kind.NO_LOOKUP).contains(node);
  }

  private Edge createEdge(LogicalNode node, Properties below) {
    Trace trace = below.trace();
    if (trace == null) {
      return new Edge(below, false, false, below);
    }
    boolean restoresRows =
        below.flow() instanceof Carried && getNodes(Kind.RESTORATION).contains(node);
    boolean hasLookup =
        restoresRows
            || (trace.hasMoved()
                && (getNodes(Kind.LOOKUP).contains(node)
                    || getNodes(Kind.LAST_LOOKUP).contains(node)));
    return new Edge(
        below,
        hasLookup,
        restoresRows,
        new Properties(
            restoresRows ? Reduced.RESTORED : below.flow(),
            endsTrace(node) ? null : hasLookup ? trace.passLookup(restoresRows) : trace));
  }

  private Properties deriveProperties(LogicalNode node) {
    if (context.isSource(node) || isDenseRead(node)) {
      boolean isActive = !isDenseRead(node);
      List<ColumnReference> columns = node.getColumns();
      return new Properties(
          isActive ? flows.createSourceFlow() : Independent.INSTANCE,
          Trace.createForRead(
              columns, node instanceof SharedRead read ? read.sourceColumns() : columns, isActive));
    }
    List<Properties> inputs = Lists.map(ColumnNeeds.listProducers(node), this::visitNode);
    if (hasConflict) {
      return new Properties(Independent.INSTANCE, null);
    }
    RowFlow flow = flows.findFlow(node, Lists.map(inputs, Properties::flow));
    Trace trace = deriveTrace(node, inputs, flow instanceof Carried);
    if (flow == null || (flow instanceof Carried && (trace == null || !trace.isActive()))) {
      resolveConflict(node, inputs);
      return new Properties(Independent.INSTANCE, null);
    }
    return new Properties(flow, trace);
  }

  /** A join passes the id of one input: that with the default rows, or else the widest. */
  private @Nullable Trace deriveTrace(
      LogicalNode node, List<Properties> inputs, boolean isCarried) {
    List<Trace> traces = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      Trace input = inputs.get(i).trace();
      Trace passed = input == null ? null : input.passOperator(node, i, context);
      if (passed != null
          && (node instanceof Union || !isCarried || inputs.get(i).flow() instanceof Carried)) {
        traces.add(passed);
      }
    }
    if (node instanceof Union) {
      return traces.size() == inputs.size()
          ? traces.stream().reduce(Trace::unite).orElseThrow()
          : null;
    }
    return traces.stream()
        .max(
            Comparator.comparingDouble(trace -> context.estimateWidth(trace.listDeferredColumns())))
        .orElse(null);
  }

  /** Removes the default rows from one input of {@code node}, or makes their values known. */
  private void resolveConflict(LogicalNode node, List<Properties> inputs) {
    int inputIndex = Lists.findIndexes(inputs, input -> input.flow() instanceof Carried).getLast();
    if (!tryMatchDecisiveJoin((Carried) inputs.get(inputIndex).flow(), node.getExpressions())) {
      obstacle = node;
      restoreRows(ColumnNeeds.listProducers(node).get(inputIndex));
    }
  }

  /** In {@code if(h.k IS NULL, 0, rand())}, the join with {@code h} must not be repeated. */
  private boolean tryMatchDecisiveJoin(Carried flow, List<? extends Expression> values) {
    Set<ColumnReference> decisiveColumns =
        Expressions.getColumns(
            Lists.filter(
                Lists.map(values, value -> Expressions.substituteColumns(value, flow.defaults())),
                DefaultValues::hasRowCall));
    for (Step step : flow.steps().reversed()) {
      if (step.node() instanceof Join join
          && !Collections.disjoint(
              decisiveColumns,
              Lists.concat(
                  join.getInputs().get(1 - step.inputIndex()).getColumns(),
                  join.getDefinedColumns()))
          && decisiveJoins.add(join)) {
        getNodes(Kind.MATCH).add(join);
        hasConflict = true;
        return true;
      }
    }
    return false;
  }

  /** Adds a restoring lookup at {@code edge}, or below operators that it would have to repeat. */
  private void restoreRows(LogicalNode edge) {
    hasConflict = true;
    LogicalNode node = edge;
    while (!context.isSource(node) && !context.isSharedSource(node)) {
      Carried flow = (Carried) getEdge(node).below().flow();
      if (tryMatchDecisiveJoin(flow, node.getColumns())) {
        return;
      }
      if (isRestorable(node, flow) && !canFollowLookup(node, flow)) {
        getNodes(Kind.RESTORATION).add(node);
        return;
      }
      node =
          Lists.filter(
                  ColumnNeeds.listProducers(node),
                  input -> getEdge(input).above().flow() instanceof Carried)
              .getFirst();
    }
    isFeasible &= context.isSharedSource(node);
    denseReads.add(node);
  }

  private boolean isRestorable(LogicalNode node, Carried flow) {
    return !context.isSource(node)
        && !context.isSharedSource(node)
        && !ColumnNeeds.isArranged(node)
        && flows.isRestorable(flow, node.getColumns());
  }

  /** A draw stays below the lookup, where its stage has few rows. */
  private static boolean canFollowLookup(LogicalNode node, Carried flow) {
    return (node instanceof Project || node instanceof Filter)
        ? !Plans.hasVolatileCall(node)
        : (node instanceof Join
            && !flow.steps().isEmpty()
            && flow.steps().getLast().node().equals(node));
  }

  /** A step that can fail must be repeated for all inactive rows before anything is committed. */
  private void checkSteps() {
    Set<LogicalNode> repeatedNodes = OutputPlans.createNodeSet();
    if (OutputPlans.readsAllRowsBeforeCommit(context.outputs())) {
      for (Edge edge : edges.values()) {
        if (edge.restoresRows() && edge.below().flow() instanceof Carried flow) {
          flow.steps().forEach(step -> repeatedNodes.add(step.node()));
        }
      }
    }
    flows.getSteps().stream()
        .filter(step -> step.canFail() && !repeatedNodes.contains(step.node()))
        .findFirst()
        .ifPresent(step -> restoreRows(step.node().getInputs().get(step.inputIndex())));
  }

  /** One shuffle of the source's keys must serve the closure and all large inputs. */
  private void checkPartitioning() {
    JoinedInput misfit = new ActiveRowSelection(this).findUnpartitionedInput();
    if (misfit != null) {
      Join join = flows.getClosureKeys().isEmpty() ? misfit.join() : flows.getJoinBacks().getLast();
      restoreRows(
          Lists.filter(join.getInputs(), input -> getEdge(input).above().flow() instanceof Carried)
              .getFirst());
    }
  }
}
