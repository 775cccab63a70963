package io.lineal.planner.stage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.Call;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ensures that a job's calls with one seed over the same rows draw equal values, as in Spark, and
 * refuses the calls for which that is impossible.
 */
final class DrawSequences {
  /** Identifies the calls that Spark serves from generators with equal states. */
  record Sequence(String function, long seed) {
    /** As in Spark, a NULL seed is 0. */
    static Sequence create(Call call) {
      String seed = ((Literal) call.arguments().getFirst()).value();
      return new Sequence(call.function(), seed == null ? 0 : Long.parseLong(seed));
    }
  }

  /** A call, and the expressions that decide for which rows it is evaluated. */
  private record Use(Call call, List<Object> guards) {}

  private record SourceKey(Sequence sequence, Object source) {}

  private static final Set<String> CONDITIONALS =
      Set.of("and", "or", "case", "if", "coalesce", "nvl", "ifnull", "nvl2", "nanvl");

  private final Map<SourceKey, TaskCount> scanTaskCounts = new HashMap<>();
  private final Map<SourceKey, PlanNode> sharedDrawKeys = new HashMap<>();

  /** Returns {@code plan} and the operators below it that have the same rows, from the top. */
  static List<LogicalNode> listEqualRowNodes(LogicalNode plan) {
    List<LogicalNode> nodes = new ArrayList<>(List.of(plan));
    while (nodes.getLast() instanceof Project
        || nodes.getLast() instanceof BroadcastHint
        || nodes.getLast() instanceof SharedRead) {
      nodes.add(
          nodes.getLast() instanceof SharedRead read
              ? read.source().getPlan()
              : nodes.getLast().getInputs().getFirst());
    }
    return nodes;
  }

  /** Registers the calls in {@code expressions}, which read the rows of {@code input}. */
  void addCalls(
      List<Expression> expressions,
      LogicalNode input,
      PlanNode.DrawKey key,
      TaskCount taskCount,
      boolean isOrdered) {
    List<Use> uses = findUses(expressions);
    List<Use> inputUses =
        findUses(
            Lists.flatMap(
                Lists.filter(listEqualRowNodes(input), node -> node instanceof Project),
                LogicalNode::getExpressions));
    Map<Sequence, List<Object>> guardsBySequence = new HashMap<>();
    inputUses.forEach(use -> guardsBySequence.put(Sequence.create(use.call()), use.guards()));
    Set<Sequence> inputSequences = Set.copyOf(guardsBySequence.keySet());
    SharedRead read = findSharedRead(input);
    for (Use use : uses) {
      Sequence sequence = Sequence.create(use.call());
      if (!guardsBySequence.computeIfAbsent(sequence, _ -> use.guards()).equals(use.guards())) {
        throw createError(
            use.call(),
            "is repeated under another condition. Spark advances a call only for the rows that evaluate it, so the calls would not be equal");
      }
      if (isOrdered) {
        // A position depends on the task count, which a union or a broadcast can change.
        TaskCount first =
            scanTaskCounts.computeIfAbsent(
                new SourceKey(sequence, listSources(key)), _ -> taskCount);
        if (first.canMerge(taskCount)) {
          first.merge(taskCount);
        }
      } else if (inputSequences.contains(sequence)
          || (read != null
              && !sharedDrawKeys
                  .computeIfAbsent(new SourceKey(sequence, read.source()), _ -> key)
                  .equals(key))) {
        throw createError(
            use.call(),
            "is repeated over the same shuffled rows with other columns or filters, so the calls would not be equal");
      }
    }
  }

  private static List<Use> findUses(List<Expression> expressions) {
    List<Use> uses = new ArrayList<>();
    expressions.forEach(expression -> collectUses(expression, List.of(), uses));
    return uses;
  }

  private static void collectUses(Expression expression, List<Object> guards, List<Use> uses) {
    if (!(expression instanceof Call call) || !Expressions.isVolatile(call)) {
      return;
    }
    if (SeededCalls.isSeeded(call)) {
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
          uses);
    }
  }

  private static @Nullable SharedRead findSharedRead(LogicalNode plan) {
    return switch (plan) {
      case SharedRead read -> read;
      case Project _, Filter _, BroadcastHint _ -> findSharedRead(plan.getInputs().getFirst());
      default -> null;
    };
  }

  /** Returns the leaves of {@code plan}, with a scan's files in place of the scan. */
  private static List<Object> listSources(PlanNode plan) {
    return plan.getInputs().isEmpty()
        ? List.of(plan instanceof PlanNode.Scan scan ? scan.scan().files() : plan)
        : Lists.flatMap(plan.getInputs(), DrawSequences::listSources);
  }

  private static LinealException createError(Call call, String problem) {
    return SqlErrors.create(
        ErrorCode.SQL_UNSUPPORTED,
        Objects.requireNonNull(call.volatilePosition()),
        "%s(%d) %s. For equal values, select one call as a column of a subquery or view; for independent ones, use different seeds"
            .formatted(call.function(), Sequence.create(call).seed(), problem));
  }
}
