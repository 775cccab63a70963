package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.deferral.FlowAnalysis.JoinedInput;
import io.lineal.planner.deferral.RowFlow.Carried;
import io.lineal.planner.deferral.RowFlow.Step;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.optimizer.ColumnPruner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes the plan of a {@link Propagation}. Each operator keeps all its columns and gains the row
 * id, and each lookup defines the traced columns again. Pruning then removes every column from the
 * operators between its uses.
 */
final class DeferredPlanBuilder {
  private final Propagation propagation;
  private final DeferralContext context;
  private final ColumnRegistry registry;
  private final RowSource source;
  private final IdentityHashMap<LogicalNode, JoinedInput> joinedInputs = new IdentityHashMap<>();
  private final IdentityHashMap<LogicalNode, Step> steps = new IdentityHashMap<>();

  /** By join, its other input in a form that can be copied. */
  private final IdentityHashMap<LogicalNode, LogicalNode> repeatableInputs =
      new IdentityHashMap<>();

  private final Map<SharedPlan, IdentifiedPlan> sharedReads = new HashMap<>();

  /** The operators whose row id a lookup reads. */
  private final Set<LogicalNode> deferringNodes = OutputPlans.createNodeSet();

  private final Set<ColumnReference> groupRowIds = new HashSet<>();

  DeferredPlanBuilder(Propagation propagation) {
    this.propagation = propagation;
    context = propagation.getContext();
    registry = context.registry();
    source = context.source();
    FlowAnalysis flows = propagation.getFlows();
    flows.getJoinedInputs().forEach(input -> joinedInputs.put(input.join(), input));
    flows.getSteps().forEach(step -> steps.put(step.node(), step));
    Lists.filter(propagation.listNodes(), node -> propagation.getEdge(node).hasLookup())
        .forEach(this::markDeferringNodes);
  }

  /** Returns the outputs with shared plans of their own, or null if nothing would change. */
  @Nullable List<QueryOutput> buildOutputs() {
    if (deferringNodes.isEmpty() && !source.hasSelection()) {
      return null;
    }
    return ColumnPruner.pruneOutputs(
        Lists.map(context.outputs(), output -> output.withPlan(buildEdge(output.plan()).plan())),
        new KeyDigests(context, groupRowIds));
  }

  private void markDeferringNodes(LogicalNode node) {
    if (deferringNodes.add(node)) {
      Trace trace = Objects.requireNonNull(propagation.getEdge(node).below().trace());
      Lists.select(ColumnNeeds.listProducers(node), trace.inputIndexes())
          .forEach(this::markDeferringNodes);
    }
  }

  private IdentifiedPlan buildEdge(LogicalNode node) {
    Propagation.Edge edge = propagation.getEdge(node);
    IdentifiedPlan rows = buildOperator(node, edge.below().trace());
    if (!edge.hasLookup()) {
      return rows;
    }
    List<ColumnReference> sourceColumns = Lists.append(source.getColumns(), source.getRowId());
    SourceRead read =
        new SourceRead(source, sourceColumns, Lists.map(sourceColumns, registry::createAlias));
    Map<ColumnReference, ColumnReference> aliases = Lists.zipToMap(sourceColumns, read.columns());
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    Objects.requireNonNull(edge.below().trace())
        .sourceColumns()
        .forEach((column, value) -> definitions.put(column, aliases.getOrDefault(value, value)));
    IdentifiedPlan result;
    if (edge.below().flow() instanceof Carried flow) {
      result =
          edge.restoresRows()
              ? restoreRows(rows, read, flow, definitions)
              : lookUpActiveRows(rows, read);
    } else {
      result = rows.withPlan(createLookup(rows.plan(), rows.getRowId(), read, false));
    }
    // The columns keep their order, which decides the order of ties.
    List<ColumnReference> columns = Lists.append(node.getColumns(), result.getRowId());
    return result.withPlan(
        Plans.renameColumns(
            result.plan(),
            Lists.map(columns, column -> definitions.getOrDefault(column, column)),
            columns));
  }

  private static RowLookup createLookup(
      LogicalNode input, ColumnReference rowId, SourceRead read, boolean restoresRows) {
    return new RowLookup(
        input, rowId, read, Lists.concat(input.getColumns(), read.columns()), restoresRows);
  }

  /** No row of the source has a default id. */
  private IdentifiedPlan lookUpActiveRows(IdentifiedPlan rows, SourceRead read) {
    Expression activeId =
        Expressions.createIf(
            Expressions.createPredicate("not", rows.createInactiveTest()), rows.getRowId());
    Assignment id = new Assignment(registry.createColumn("", activeId), activeId);
    return rows.withPlan(
        createLookup(Plans.addColumns(rows.plan(), List.of(id)), id.column(), read, false));
  }

  /** Adds to {@code definitions} the columns in which the inactive rows differ from each other. */
  private IdentifiedPlan restoreRows(
      IdentifiedPlan rows,
      SourceRead read,
      Carried flow,
      Map<ColumnReference, Expression> definitions) {
    Map<ColumnReference, ColumnReference> aliases =
        Lists.zipToMap(read.sourceColumns(), read.columns());
    UnaryOperator<Expression> bind = value -> Expressions.substituteColumns(value, aliases);
    Expression isInactive = rows.createInactiveTest();
    StepRepetition repetition = new StepRepetition(registry, isInactive);
    LogicalNode plan = createLookup(rows.plan(), rows.getRowId(), read, true);
    for (Step step : flow.steps()) {
      if (step.node() instanceof Join join) {
        PlanCopy other = PlanCopy.create(getRepeatableInput(join), registry);
        aliases.putAll(other.columnMapping());
        join.getDefinedColumns().forEach(mark -> aliases.put(mark, registry.createAlias(mark)));
        plan =
            repetition.addJoin(
                plan,
                join,
                other.plan(),
                Lists.map(step.expressions(), bind),
                aliases.get(join.mark()));
      } else if (step.node() instanceof Filter) {
        plan = repetition.addFilter(plan, Lists.map(step.expressions(), bind));
      } else {
        plan = repetition.addEvaluation(plan, Lists.map(step.expressions(), bind));
      }
    }
    flow.defaults()
        .forEach(
            (column, value) -> {
              if (!Expressions.getColumns(value).isEmpty()) {
                definitions.putIfAbsent(
                    column,
                    Expressions.createCall(
                        "case", column.type(), isInactive, bind.apply(value), column));
              }
            });
    return new IdentifiedPlan(plan, read.columns().getLast());
  }

  private IdentifiedPlan buildOperator(LogicalNode node, @Nullable Trace trace) {
    if (propagation.isDenseRead(node)) {
      ColumnReference rowId = registry.createAlias(source.getRowId());
      List<ColumnReference> sourceColumns =
          node instanceof SharedRead read ? read.sourceColumns() : node.getColumns();
      return new IdentifiedPlan(
          new SourceRead(
              source,
              Lists.append(sourceColumns, source.getRowId()),
              Lists.append(node.getColumns(), rowId)),
          rowId);
    }
    if (context.isSource(node)) {
      return new IdentifiedPlan(
          new ActiveRowSelection(propagation)
              .createOperator(input -> getRepeatableInput(input.join())),
          source.getRowId());
    }
    if (node instanceof SharedRead read) {
      return buildSharedRead(read, trace != null);
    }
    if (node instanceof Join join && (steps.containsKey(join) || joinedInputs.containsKey(join))) {
      return buildSparseJoin(join, trace);
    }
    List<IdentifiedPlan> inputs = Lists.map(node.getInputs(), this::buildEdge);
    LogicalNode operator = node.withInputs(Lists.map(inputs, IdentifiedPlan::plan));
    if (trace == null) {
      return new IdentifiedPlan(operator, null);
    }
    IdentifiedPlan input = inputs.get(trace.inputIndexes().getFirst());
    ColumnReference rowId = input.getRowId();
    Trace inputTrace =
        Objects.requireNonNull(
            propagation
                .getEdge(node.getInputs().get(trace.inputIndexes().getFirst()))
                .above()
                .trace());
    return switch (operator) {
      case Project project ->
          input.withPlan(
              new Project(
                  project.input(),
                  Lists.append(project.assignments(), new Assignment(rowId, rowId))));
      case Filter filter when steps.containsKey(node) ->
          input.withPlan(createActiveRepetition(input).addFilter(input.plan(), filter.conjuncts()));
      case Aggregate _ -> addGroupRowId((Aggregate) node, input, inputTrace);
      case Union union -> addUnionRowId(union, inputs);
      case RowLookup lookup ->
          input.withPlan(
              new RowLookup(
                  lookup.input(),
                  lookup.rowId(),
                  lookup.read(),
                  Lists.append(lookup.columns(), rowId),
                  lookup.restoresRows()));
      default -> {
        TieOrder ties =
            deferringNodes.contains(node)
                ? TieOrder.matchOperator(context, node, inputTrace)
                : null;
        yield input.withPlan(ties == null ? operator : ties.addOperator(input));
      }
    };
  }

  private StepRepetition createActiveRepetition(IdentifiedPlan rows) {
    return new StepRepetition(
        registry, Expressions.createPredicate("not", rows.createInactiveTest()));
  }

  /** Builds a join of the default rows with an input that the plan reads more than once. */
  private IdentifiedPlan buildSparseJoin(Join join, @Nullable Trace trace) {
    int inputIndex = getSourceInputIndex(join);
    IdentifiedPlan rows = buildEdge(join.getInputs().get(inputIndex));
    LogicalNode other = getRepeatableInput(join);
    if (joinedInputs.containsKey(join)) {
      return new IdentifiedPlan(
          join.withInputs(
              inputIndex == 0 ? List.of(rows.plan(), other) : List.of(other, rows.plan())),
          trace == null ? null : rows.rowId());
    }
    // The inputs may be exchanged, and only a projection that renames columns keeps their order.
    PlanCopy copy = PlanCopy.create(other, registry);
    LogicalNode joined =
        createActiveRepetition(rows)
            .addJoin(
                rows.plan(),
                join,
                copy.plan(),
                Lists.map(
                    join.getExpressions(),
                    value -> Expressions.substituteColumns(value, copy.columnMapping())),
                join.mark());
    List<ColumnReference> columns = Lists.append(join.getColumns(), rows.getRowId());
    return rows.withPlan(Plans.renameColumns(joined, copy.mapColumns(columns), columns));
  }

  private int getSourceInputIndex(Join join) {
    JoinedInput input = joinedInputs.get(join);
    return input == null
        ? Objects.requireNonNull(steps.get(join)).inputIndex()
        : input.inputIndex();
  }

  private LogicalNode getRepeatableInput(Join join) {
    LogicalNode repeatable = repeatableInputs.get(join);
    if (repeatable == null) {
      LogicalNode other = buildEdge(join.getInputs().get(1 - getSourceInputIndex(join))).plan();
      JoinedInput input = joinedInputs.get(join);
      repeatable =
          input != null
              ? new ActiveRowSelection(propagation).makeRepeatable(input, other)
              : Plans.isCheapToRepeat(other) ? other : ActiveRowSelection.shareRows(other);
      repeatableInputs.put(join, repeatable);
    }
    return repeatable;
  }

  private IdentifiedPlan buildSharedRead(SharedRead read, boolean hasRowId) {
    SharedPlan original = read.source();
    IdentifiedPlan shared = sharedReads.get(original);
    if (shared == null) {
      IdentifiedPlan built = buildEdge(original.getPlan());
      shared =
          isOnlyRead(read)
              ? built
              : built.withPlan(
                  new SharedRead(original.withPlan(built.plan()), List.of(), List.of()));
      sharedReads.put(original, shared);
    }
    ColumnReference rowId = hasRowId ? registry.createAlias(shared.getRowId()) : null;
    List<ColumnReference> sourceColumns =
        rowId == null
            ? read.sourceColumns()
            : Lists.append(read.sourceColumns(), shared.getRowId());
    List<ColumnReference> columns =
        rowId == null ? read.columns() : Lists.append(read.columns(), rowId);
    return new IdentifiedPlan(
        shared.plan() instanceof SharedRead stored
            ? new SharedRead(stored.source(), sourceColumns, columns)
            : Plans.renameColumns(shared.plan(), sourceColumns, columns),
        rowId);
  }

  /** Returns whether all other reads of a shared source are dense, so that nothing is shared. */
  private boolean isOnlyRead(SharedRead read) {
    return context.isSharedSource(read)
        && propagation.listNodes().stream()
                .filter(node -> context.isSharedSource(node) && !propagation.isDenseRead(node))
                .count()
            == 1;
  }

  /** An unused id needs no particular row. */
  private IdentifiedPlan addGroupRowId(Aggregate aggregate, IdentifiedPlan input, Trace trace) {
    GroupRow row =
        deferringNodes.contains(aggregate)
            ? GroupRow.chooseRow(aggregate, trace, context)
            : new GroupRow(aggregate, null, Map.of());
    IdentifiedPlan result = row.addAggregate(input, trace, context);
    if (row.picker() == null) {
      groupRowIds.add(result.getRowId());
    }
    return result;
  }

  private IdentifiedPlan addUnionRowId(Union union, List<IdentifiedPlan> inputs) {
    ColumnReference rowId = registry.createAlias(source.getRowId());
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      inputColumns.add(Lists.append(union.inputColumns().get(i), inputs.get(i).getRowId()));
    }
    return new IdentifiedPlan(
        new Union(union.inputs(), inputColumns, Lists.append(union.columns(), rowId)), rowId);
  }
}
