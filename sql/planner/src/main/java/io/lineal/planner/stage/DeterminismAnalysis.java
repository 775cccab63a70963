package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.Origin;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.plan.StagePlan;
import io.lineal.functions.Functions;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.parser.SourceText;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Finds what makes a stage's output vary between runs. A stage inherits every origin of every
 * ancestor: even an origin whose column it does not read can decide which rows it gets.
 */
record DeterminismAnalysis(SourceText source, ColumnRegistry registry, Functions functions) {
  static Determinism findWorstClass(List<Origin> origins) {
    return origins.stream()
        .map(Origin::determinism)
        .reduce(Determinism.DETERMINISTIC, Determinism::getWorst);
  }

  /** Returns the volatile calls and order-sensitive operators that the stage itself evaluates. */
  List<Origin> findOrigins(int stageId, Fragment fragment) {
    List<Call> calls = Expressions.findVolatileCalls(collectExpressions(fragment.root()));
    if (fragment.traits().orderSensitivities().isEmpty() && areReplayable(calls)) {
      return List.of();
    }
    List<Origin> origins = new ArrayList<>();
    for (Call call : calls) {
      SourcePosition position = Objects.requireNonNull(call.callId()).position();
      Determinism determinism =
          functions.resolveFunction(call.function(), call.arguments()).determinism();
      PythonFunction python = PythonFunction.findFunction(call);
      origins.add(
          new Origin(
              python != null
                  ? python.name() + "(...)"
                  : position.equals(SourcePosition.NONE)
                      ? call.function()
                      : source.getText(position),
              position,
              determinism,
              stageId,
              registry.findPath(fragment.columns(), position)));
    }
    for (StageTraits.OrderSensitivity operator : fragment.traits().orderSensitivities()) {
      SourcePosition position = operator.position();
      origins.add(
          new Origin(
              operator.prefix() + source.getText(position),
              position,
              Determinism.ORDER_SENSITIVE,
              stageId,
              registry.findPath(fragment.columns(), position)));
    }
    return Lists.removeDuplicates(origins);
  }

  /**
   * A recomputed task repeats its seeded draws and its attempt's id. Without such a draw the id
   * stays an origin, since its purpose is then to observe rollbacks.
   */
  private static boolean areReplayable(List<Call> calls) {
    return calls.stream().anyMatch(SeededCalls::isSeeded)
        && calls.stream()
            .allMatch(
                call -> SeededCalls.isSeeded(call) || Expressions.isCall(call, "stage_attempt_id"));
  }

  List<Origin> findInheritedOrigins(Fragment fragment, List<StagePlan> producers) {
    List<Origin> upstream =
        Lists.flatMap(
            producers, producer -> Lists.concat(producer.origins(), producer.inheritedOrigins()));
    return Lists.removeDuplicates(
        Lists.map(
            upstream,
            origin ->
                new Origin(
                    origin.expression(),
                    origin.position(),
                    origin.determinism(),
                    origin.stageId(),
                    registry.findPath(fragment.traits().inputColumns(), origin.position()))));
  }

  static List<Expression> collectExpressions(PlanNode node) {
    return Lists.concat(
        Lists.flatMap(node.getInputs(), DeterminismAnalysis::collectExpressions),
        getExpressions(node));
  }

  /** Returns the expressions that an operator evaluates. A new operator must be classified here. */
  static List<Expression> getExpressions(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Filter node -> List.of(node.predicate());
      case PlanNode.Route node -> List.of(node.key());
      case PlanNode.PythonMap node -> List.of(node.call());
      case PlanNode.Project node -> node.expressions();
      case PlanNode.Values node -> Lists.flatMap(node.rows(), row -> row);
      case PlanNode.Expand node -> Lists.flatMap(node.projections(), row -> row);
      case PlanNode.Join node -> Stream.ofNullable(node.residual()).toList();
      // Deterministic.
      case PlanNode.Scan _,
          PlanNode.Range _,
          PlanNode.ShuffleRead _,
          PlanNode.BroadcastRead _,
          PlanNode.RowLookup _,
          PlanNode.RowIdFilter _,
          PlanNode.ReadToEnd _,
          PlanNode.AssignRowIds _,
          PlanNode.RestoreOrder _,
          PlanNode.ExceptionMerge _,
          PlanNode.DefaultRow _,
          PlanNode.OncePerPartition _,
          PlanNode.FirstRowMark _,
          PlanNode.Speculation _,
          PlanNode.DuplicateCheck _,
          PlanNode.Buffer _,
          PlanNode.BufferRead _,
          PlanNode.DrawKey _,
          PlanNode.Union _,
          PlanNode.Explode _,
          PlanNode.TaskIndex _,
          PlanNode.Sort _ ->
          List.of();
      // Their planners break ties or record an order sensitivity.
      case PlanNode.Aggregate _, PlanNode.Window _, PlanNode.TopN _, PlanNode.Limit _ -> List.of();
    };
  }
}
