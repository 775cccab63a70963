package io.lineal.planner.deferral;

import io.lineal.planner.deferral.FlowAnalysis.JoinedInput;
import io.lineal.planner.deferral.Placement.Choice;
import io.lineal.planner.deferral.Placement.Kind;
import io.lineal.planner.deferral.RowFlow.Carried;
import io.lineal.planner.deferral.RowFlow.Step;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds where lookups go by default, and the alternatives that are worth a cost estimate. */
final class LookupPositions {
  /** Restoring the rows before a join can only pay if at least this share of them matches. */
  private static final double MIN_COSTLY_MATCH_SHARE = 0.25;

  private final Propagation propagation;
  private final DeferralContext context;

  LookupPositions(Propagation propagation) {
    this.propagation = propagation;
    context = propagation.getContext();
  }

  /** Returns a position for each place where an id ends, and its columns are still deferred. */
  List<LogicalNode> findMissingLookups() {
    List<LogicalNode> ends = new ArrayList<>(context.listRoots());
    for (LogicalNode node : propagation.listConsumers()) {
      Trace trace = propagation.getEdge(node).below().trace();
      List<LogicalNode> inputs = ColumnNeeds.listProducers(node);
      for (int i = 0; i < inputs.size(); i++) {
        if (trace == null || !trace.inputIndexes().contains(i)) {
          ends.add(inputs.get(i));
        }
      }
    }
    // A join drops the default rows of such an input, which has only its keys.
    ends.removeIf(end -> findTrace(end) == null || isCarried(end));
    return Lists.filter(Lists.map(ends, this::findLowestPosition), this::isWorthDeferring);
  }

  /**
   * Descends to the last shuffle. An operator that drops rows stays below the lookup, unless it or
   * one below it needs a wide column.
   */
  private LogicalNode findLowestPosition(LogicalNode end) {
    LogicalNode position = end;
    LogicalNode node = end;
    boolean hasPassedFilter = false;
    while (true) {
      Propagation.Edge edge = propagation.getEdge(node);
      Trace trace = Objects.requireNonNull(edge.below().trace());
      if (edge.hasLookup() || trace.inputIndexes().size() != 1) {
        return position;
      }
      int inputIndex = trace.inputIndexes().getFirst();
      boolean isArranged = ColumnNeeds.isArranged(position);
      if (context.movesRows(node, inputIndex) && !isArranged) {
        return position;
      }
      LogicalNode input = ColumnNeeds.listProducers(node).get(inputIndex);
      hasPassedFilter |= !(ColumnNeeds.keepsAllRows(node, inputIndex) || node instanceof Explode);
      if (isArranged
          || !hasPassedFilter
          || Objects.requireNonNull(findTrace(input)).losesWideColumn(node, context)) {
        position = input;
        hasPassedFilter = false;
      }
      node = input;
    }
  }

  /** Returns the lookups that would keep a wide column out of the shuffles before its first use. */
  List<Choice> listWideColumnLookups() {
    List<Choice> choices = new ArrayList<>();
    for (LogicalNode node : propagation.listConsumers()) {
      for (LogicalNode input : ColumnNeeds.listProducers(node)) {
        Trace trace = findTrace(input);
        if (trace != null && isWorthDeferring(input) && trace.losesWideColumn(node, context)) {
          choices.add(new Choice(Kind.LOOKUP, input));
        }
      }
    }
    return choices;
  }

  /** Returns a lookup after each aggregation, which can then group by a digest of all its keys. */
  List<Choice> listKeyLookups() {
    return Lists.map(
        Lists.filter(
            propagation.listConsumers(),
            node -> node instanceof Aggregate && isWorthDeferring(node)),
        node -> new Choice(Kind.LOOKUP, node));
  }

  /** Returns the other changes to the placement, the highest first. */
  List<Choice> listAlternatives() {
    List<Choice> choices = new ArrayList<>();
    for (JoinedInput input : propagation.getFlows().getJoinedInputs().reversed()) {
      if (propagation.estimateMatchShare(input) >= MIN_COSTLY_MATCH_SHARE) {
        choices.add(new Choice(Kind.RESTORATION, input.join().getInputs().get(input.inputIndex())));
      }
    }
    for (Step step : propagation.getFlows().getSteps()) {
      if (step.node() instanceof Join) {
        choices.add(new Choice(Kind.MATCH, step.node()));
      }
    }
    for (LogicalNode node : propagation.listConsumers()) {
      Propagation.Edge edge = propagation.getEdge(node);
      if (edge.hasLookup() && !edge.restoresRows()) {
        Trace trace = Objects.requireNonNull(edge.below().trace());
        if (trace.listDeferredColumns().stream().noneMatch(context::isWide)) {
          choices.add(new Choice(Kind.NO_LOOKUP, node));
        }
      }
      if (!(node instanceof Project || node instanceof Filter)) {
        ColumnNeeds.listProducers(node).stream()
            .filter(input -> isWorthDeferring(input) && !isActive(input))
            .forEach(input -> choices.add(new Choice(Kind.LAST_LOOKUP, input)));
      }
    }
    return choices;
  }

  private boolean isWorthDeferring(LogicalNode node) {
    Trace trace = findTrace(node);
    return trace != null && trace.isWorthDeferring(context) && !ColumnNeeds.isArranged(node);
  }

  private boolean isActive(LogicalNode node) {
    Trace trace = findTrace(node);
    return trace != null && trace.isActive();
  }

  private boolean isCarried(LogicalNode node) {
    return propagation.getEdge(node).above().flow() instanceof Carried;
  }

  private @Nullable Trace findTrace(LogicalNode node) {
    return propagation.getEdge(node).above().trace();
  }
}
