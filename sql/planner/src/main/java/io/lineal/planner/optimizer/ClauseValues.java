package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Lets the columns that UPDATE and MERGE only copy pass through the changed rows, so that they can
 * be deferred. The analyzer selects each value with a CASE on the clause's index, and reads it only
 * in rows that a clause adds.
 *
 * <pre>{@code
 * WHEN MATCHED THEN UPDATE SET a = s.a WHEN NOT MATCHED THEN INSERT *
 * before: SELECT CASE clause WHEN 0 THEN s.a WHEN 1 THEN s.a END,
 *                CASE clause WHEN 0 THEN t.url WHEN 1 THEN s.url END
 * after:  SELECT s.a, t.url WHERE clause = 0 UNION ALL SELECT s.a, s.url WHERE clause = 1
 * }</pre>
 */
record ClauseValues(ColumnRegistry registry) {
  List<QueryOutput> rewriteOutputs(List<QueryOutput> outputs) {
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
    Map<SharedPlan, Map<ColumnReference, Map<Expression, Expression>>> divided = new HashMap<>();
    for (SharedPlan shared : sharedPlans) {
      SharedPlan.Clauses clauses = shared.getWrite() == null ? null : shared.getWrite().clauses();
      if (clauses == null) {
        continue;
      }
      shared.setPlan(passCommonValues(shared.getPlan(), clauses.index()));
      Map<ColumnReference, Map<Expression, Expression>> choices = new LinkedHashMap<>();
      if (shared.getPlan() instanceof Project project) {
        for (Assignment item : project.assignments()) {
          Map<Expression, Expression> values = findCopiedValues(item.expression(), clauses.index());
          if (!values.isEmpty() && item.column().type().getLayout() != Layout.LONG) {
            choices.put(item.column(), values);
          }
        }
        List<Expression> copied = Lists.flatMap(choices.values(), map -> List.copyOf(map.values()));
        if (!choices.isEmpty()
            && project.getColumns().containsAll(Expressions.getColumns(copied))) {
          divided.put(shared, choices);
        }
      }
    }
    if (divided.isEmpty()) {
      return outputs;
    }
    PlanRule rule =
        PlanRule.applyBottomUp(
            node ->
                node instanceof SharedRead read && divided.containsKey(read.source())
                    ? divideByClause(read, divided.get(read.source()))
                    : node);
    // The removed rows include those of clauses that add none.
    Lists.filter(sharedPlans, shared -> !shared.holdsRemovedRows())
        .forEach(shared -> shared.setPlan(rule.rewritePlan(shared.getPlan())));
    return Lists.map(outputs, output -> output.withPlan(rule.rewritePlan(output.plan())));
  }

  private static LogicalNode passCommonValues(LogicalNode plan, ColumnReference clauseIndex) {
    if (!(plan instanceof Project project)) {
      return plan;
    }
    return new Project(
        passCommonValues(project.input(), clauseIndex),
        Lists.map(
            project.assignments(),
            item -> {
              List<Expression> values =
                  Lists.removeDuplicates(findCopiedValues(item.expression(), clauseIndex).values());
              return values.size() == 1 ? new Assignment(item.column(), values.getFirst()) : item;
            }));
  }

  /** Returns the column or constant by each clause's test; none if some clause computes a value. */
  private static Map<Expression, Expression> findCopiedValues(
      Expression expression, ColumnReference clauseIndex) {
    Map<Expression, Expression> values = new LinkedHashMap<>();
    List<Expression> arguments = Expressions.getArguments(expression);
    for (int i = 0; Expressions.isCall(expression, "case") && i + 1 < arguments.size(); i += 2) {
      if (!Expressions.getArguments(arguments.get(i)).contains(clauseIndex)
          || arguments.get(i + 1) instanceof Call) {
        return Map.of();
      }
      values.put(arguments.get(i), arguments.get(i + 1));
    }
    return values;
  }

  private LogicalNode divideByClause(
      SharedRead read, Map<ColumnReference, Map<Expression, Expression>> choices) {
    List<LogicalNode> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (Expression test : choices.values().iterator().next().keySet()) {
      List<Expression> values =
          Lists.map(
              read.sourceColumns(),
              column ->
                  choices.containsKey(column)
                      ? Objects.requireNonNull(choices.get(column).get(test))
                      : column);
      List<ColumnReference> sources =
          List.copyOf(Expressions.getColumns(Lists.append(values, test)));
      List<ColumnReference> aliases = Lists.map(sources, registry::createAlias);
      Map<ColumnReference, ColumnReference> renames = Lists.zipToMap(sources, aliases);
      List<ColumnReference> columns = Lists.map(read.columns(), registry::createAlias);
      inputs.add(
          Plans.renameColumns(
              Plans.addFilter(
                  new SharedRead(read.source(), sources, aliases),
                  List.of(Expressions.substituteColumns(test, renames))),
              Lists.map(values, value -> Expressions.substituteColumns(value, renames)),
              columns));
      inputColumns.add(columns);
    }
    return new Union(inputs, inputColumns, read.columns());
  }
}
