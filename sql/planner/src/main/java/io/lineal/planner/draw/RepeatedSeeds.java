package io.lineal.planner.draw;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.CallId;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Refuses the calls of one sequence that are not shown to be equal where Spark's would be. */
final class RepeatedSeeds {
  /** A call, and the expressions that decide for which rows it is evaluated. */
  private record Use(Call call, List<Object> guards) {}

  private static final Set<String> CONDITIONALS =
      Set.of("and", "or", "case", "if", "coalesce", "nvl", "ifnull", "nvl2", "nanvl");

  private static final String ADVICE =
      ". For equal values, select one call as a column of a subquery or view; for independent ones, use different seeds";

  private final Map<KeyOrigins, List<CallId>> callsByOrigins = new LinkedHashMap<>();

  /**
   * Registers a call over the rows of {@code input}, and compares their keys with other calls'. A
   * generated seed promises no equality with those, and its draws must not depend on them.
   */
  void addCall(Call call, KeyedPlan input, boolean isGenerated) {
    CallId callId = Objects.requireNonNull(call.callId());
    if (input.matchesSample()) {
      throw DrawSequence.createError(
          call,
          callsByOrigins.values().stream().anyMatch(callIds -> callIds.contains(callId))
              ? "is evaluated again because the script has written rows that it selected to a table that its view reads, so it is ambiguous whether the draws are equal or independent. Let the later statement read a second view, without the call or with another seed"
              : "is repeated above a join, subquery or MERGE whose other input draws from the same table with this seed, so it is ambiguous whether the calls are equal or independent"
                  + ADVICE);
    }
    callsByOrigins.forEach(
        (origins, callIds) -> {
          for (CallId other : origins.agreesWith(input.origins()) ? List.<CallId>of() : callIds) {
            if (!isGenerated && !other.equals(callId) && !input.earlierCalls().contains(other)) {
              throw DrawSequence.createError(
                  call,
                  "is repeated at line %d, column %d over rows of the same table, but after other joins, unions, generators or aggregations, so the calls would not be equal%s"
                      .formatted(other.position().line(), other.position().column(), ADVICE));
            }
          }
          boolean repeatsView = callIds.contains(callId) && !input.earlierCalls().contains(callId);
          if (repeatsView && !origins.agreesAcrossWrites(input.origins())) {
            throw createChangedKeysError(call);
          }
        });
    callsByOrigins.computeIfAbsent(input.origins(), _ -> new ArrayList<>()).add(callId);
  }

  static LinealException createChangedKeysError(Call call) {
    return DrawSequence.createError(
        call,
        "is evaluated before and after writes that can replace rows by their copies, or change the rows that form a group or a match of a join, so the calls would not be equal. For equal values, move those writes before or after both calls, or store one call in a table; for independent ones, use different seeds or no seed");
  }

  /** Returns the origins of the keys by which the registered ones of {@code calls} draw. */
  List<KeyOrigins> findOrigins(List<Call> calls) {
    return Lists.filter(
        List.copyOf(callsByOrigins.keySet()),
        origins ->
            calls.stream()
                .map(Call::callId)
                .anyMatch(Objects.requireNonNull(callsByOrigins.get(origins))::contains));
  }

  /** Refuses calls in {@code node} and the projections below it that have different guards. */
  static void checkGuards(LogicalNode node, DrawSequence sequence) {
    List<Use> uses = new ArrayList<>();
    LogicalNode input = node.getInputs().getFirst();
    List<Expression> expressions = node.getExpressions();
    if (node instanceof Filter) {
      int first =
          Lists.findIndexes(expressions, item -> !sequence.findCalls(List.of(item)).isEmpty())
              .getFirst();
      expressions =
          List.of(Expressions.combineConjuncts(expressions.subList(first, expressions.size())));
      if (first == 0) {
        collectProjectedUses(input, sequence, uses);
      }
    } else if (node instanceof Project) {
      collectProjectedUses(input, sequence, uses);
    }
    expressions.forEach(expression -> collectUses(expression, List.of(), sequence, uses));
    for (Use use : uses) {
      if (!use.guards().equals(uses.getFirst().guards())) {
        throw DrawSequence.createError(
            use.call(),
            "is repeated under another condition. Spark advances a call only for the rows that evaluate it, so the calls would not be equal"
                + ADVICE);
      }
    }
  }

  private static void collectProjectedUses(
      LogicalNode plan, DrawSequence sequence, List<Use> uses) {
    if (plan instanceof SharedRead read) {
      collectProjectedUses(read.source().getPlan(), sequence, uses);
    } else if (plan instanceof Project || plan instanceof BroadcastHint) {
      collectProjectedUses(plan.getInputs().getFirst(), sequence, uses);
      plan.getExpressions().forEach(item -> collectUses(item, List.of(), sequence, uses));
    }
  }

  private static void collectUses(
      Expression expression, List<Object> guards, DrawSequence sequence, List<Use> uses) {
    if (!(expression instanceof Call call) || !Expressions.isVolatile(call)) {
      return;
    }
    if (sequence.containsCall(call)) {
      uses.add(new Use(call, guards));
    }
    List<Expression> arguments = call.arguments();
    for (int i = 0; i < arguments.size(); i++) {
      boolean isGuarded = i > 0 && CONDITIONALS.contains(call.function());
      collectUses(
          arguments.get(i),
          isGuarded
              ? Lists.append(guards, List.of(call.function(), arguments.subList(0, i)))
              : guards,
          sequence,
          uses);
    }
  }
}
