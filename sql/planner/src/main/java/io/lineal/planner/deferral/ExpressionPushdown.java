package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.ColumnEstimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the expressions over a source's columns into columns of the source, so that they can be
 * deferred, or shuffled in place of their arguments.
 *
 * <pre>
 * SELECT parse_url(c.url, 'HOST'), ... FROM clicks c LEFT JOIN hot h ON lower(c.k) = h.k
 *
 * Project (host, ...)
 *   Join LEFT on key = h.k
 *     Project (parse_url(url, 'HOST') AS host, lower(k) AS key, ...)
 *       Scan clicks
 * </pre>
 *
 * An expression that can fail passes only operators that keep all rows.
 */
final class ExpressionPushdown {
  private final DeferralContext context;
  private final boolean hasLimit;
  private final boolean readsAllRowsBeforeCommit;
  private final Set<LogicalNode> sourcePlans = OutputPlans.createNodeSet();

  ExpressionPushdown(DeferralContext context) {
    this.context = context;
    hasLimit = OutputPlans.hasLimit(context.outputs());
    readsAllRowsBeforeCommit = OutputPlans.readsAllRowsBeforeCommit(context.outputs());
    sourcePlans.add(context.source().getPlan());
  }

  /** Returns the rewritten outputs, and changes their shared plans. */
  List<QueryOutput> rewriteOutputs() {
    for (SharedPlan shared : Plans.listSharedPlans(context.listRoots()).reversed()) {
      shared.setPlan(rewritePlan(shared.getPlan(), false));
    }
    return Lists.map(
        context.outputs(), output -> output.withPlan(rewritePlan(output.plan(), true)));
  }

  /** {@code followsLookups} says that no row id is useful above {@code plan}. */
  private LogicalNode rewritePlan(LogicalNode plan, boolean followsLookups) {
    if (sourcePlans.contains(plan)) {
      return plan;
    }
    boolean inputsFollowLookups =
        followsLookups
            && !(plan instanceof Join
                || plan instanceof Window
                || (plan instanceof TopN top && !top.partitionKeys().isEmpty()));
    LogicalNode node = plan.mapInputs(input -> rewritePlan(input, inputsFollowLookups));
    if (inputsFollowLookups) {
      return node;
    }
    List<LogicalNode> inputs = new ArrayList<>(node.getInputs());
    return switch (node) {
      case Project project -> {
        List<Expression> values =
            Lists.map(project.getExpressions(), value -> pushExpression(value, inputs));
        yield Plans.renameColumns(inputs.getFirst(), values, project.getColumns());
      }
      case Filter filter -> {
        List<Expression> conjuncts =
            Lists.map(filter.conjuncts(), conjunct -> pushWideParts(conjunct, inputs));
        yield new Filter(inputs.getFirst(), conjuncts);
      }
      case Join join -> {
        List<Expression> conditions =
            Lists.map(join.conditions(), condition -> pushCondition(condition, join, inputs));
        yield join.with(inputs.getFirst(), inputs.getLast(), conditions);
      }
      default -> node;
    };
  }

  /** A join computes its keys for all rows, and its other conditions only for some pairs. */
  private Expression pushCondition(Expression condition, Join join, List<LogicalNode> inputs) {
    return EquiCondition.matchCondition(
                condition, join.left().getColumns(), join.right().getColumns())
            == null
        ? pushWideParts(condition, inputs)
        : Expressions.mapArguments(condition, key -> pushExpression(key, inputs));
  }

  /**
   * Returns what replaces {@code value}, which every input row evaluates; updates {@code inputs}.
   */
  private Expression pushExpression(Expression value, List<LogicalNode> inputs) {
    Expression column = tryPushCall(value, inputs);
    return column == null ? pushWideParts(value, inputs) : column;
  }

  private Expression pushWideParts(Expression value, List<LogicalNode> inputs) {
    if (Lambdas.isLambda(value) || Expressions.isCall(value, Fallibility.PREFILTER)) {
      return value;
    }
    Expression column =
        Fallibility.canFail(value) || !readsWideColumn(value, inputs)
            ? null
            : tryPushCall(value, inputs);
    return column == null
        ? Expressions.mapArguments(value, argument -> pushWideParts(argument, inputs))
        : column;
  }

  private boolean readsWideColumn(Expression value, List<LogicalNode> inputs) {
    for (ColumnReference column : Expressions.getColumns(value)) {
      for (LogicalNode input : inputs) {
        if (column.type().getLayout() != Layout.LONG
            && input.getColumns().contains(column)
            && context.estimateSize(input).getColumn(column).byteWidth()
                >= ColumnEstimate.WIDE_BYTE_COUNT) {
          return true;
        }
      }
    }
    return false;
  }

  /** The key of a seeded draw stays, since only the rows that draw need it. */
  private @Nullable ColumnReference tryPushCall(Expression value, List<LogicalNode> inputs) {
    if (!(value instanceof Call)
        || Expressions.isVolatile(value)
        || Expressions.getColumns(value).isEmpty()
        || Expressions.getColumns(value).stream().anyMatch(context.registry()::isRowKey)
        || (hasLimit && Fallibility.canFail(value))) {
      return null;
    }
    for (int i = 0; i < inputs.size(); i++) {
      if (Expressions.usesOnly(value, inputs.get(i).getColumns())) {
        ColumnReference column = context.registry().createColumn("", value);
        LogicalNode extended = tryAddColumn(inputs.get(i), column, value);
        if (extended != null) {
          inputs.set(i, extended);
          return column;
        }
      }
    }
    return null;
  }

  /** Returns {@code node} with a further column that the source computes, or null. */
  private @Nullable LogicalNode tryAddColumn(
      LogicalNode node, ColumnReference column, Expression value) {
    if (sourcePlans.contains(node)) {
      LogicalNode extended = extendSource(node, new Assignment(column, value));
      sourcePlans.add(extended);
      return extended;
    }
    List<LogicalNode> inputs = new ArrayList<>(ColumnNeeds.listProducers(node));
    for (int i = 0; i < inputs.size(); i++) {
      Map<ColumnReference, ColumnReference> passed = ColumnNeeds.findPassedColumns(node, i);
      if (Expressions.usesOnly(value, passed.keySet()) && canPass(node, i, value)) {
        ColumnReference inputColumn =
            node instanceof SharedRead ? context.registry().createAlias(column) : column;
        LogicalNode extended =
            tryAddColumn(inputs.get(i), inputColumn, Expressions.substituteColumns(value, passed));
        if (extended == null) {
          return null;
        }
        if (node instanceof SharedRead read) {
          read.source().setPlan(extended);
          return new SharedRead(
              read.source(),
              Lists.append(read.sourceColumns(), inputColumn),
              Lists.append(read.columns(), column));
        }
        inputs.set(i, extended);
        return node instanceof Project project
            ? new Project(
                extended, Lists.append(project.assignments(), new Assignment(column, column)))
            : node.withInputs(inputs);
      }
    }
    return null;
  }

  /** Keeps the source shallow if many expressions reach it. */
  private LogicalNode extendSource(LogicalNode source, Assignment added) {
    return !context.isSource(source)
            && source instanceof Project project
            && Expressions.usesOnly(added.expression(), project.input().getColumns())
        ? new Project(project.input(), Lists.append(project.assignments(), added))
        : Plans.addColumns(source, List.of(added));
  }

  /** A further column below a window would take part in breaking its ties. */
  private boolean canPass(LogicalNode node, int inputIndex, Expression value) {
    boolean isRowWise =
        switch (node) {
          case Project _, Filter _, Explode _, SharedRead _, Repartition _, BroadcastHint _ -> true;
          case Join _ -> !ColumnNeeds.padsRows(node, inputIndex);
          case Window window -> !window.breaksTies();
          default -> false;
        };
    return isRowWise
        && (!Fallibility.canFail(value)
            || (ColumnNeeds.keepsAllRows(node, inputIndex)
                && (readsAllRowsBeforeCommit || !(node instanceof SharedRead))));
  }
}
