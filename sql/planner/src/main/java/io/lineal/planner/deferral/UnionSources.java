package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes one source of the sources below the inputs of a union, so that one row id can pass it.
 *
 * <pre>
 * SELECT url, name FROM web JOIN campaigns USING (k) UNION ALL SELECT url, 'app' FROM app
 *
 * Union
 *   Join campaigns
 *     Filter index = 0
 *       shared: SELECT url, k, 0 AS index FROM web UNION ALL SELECT url, NULL, 1 FROM app
 *   Filter index = 1
 *     shared
 * </pre>
 *
 * Each input then scans the narrow columns of all, so that pays only if a shuffle follows.
 *
 * @param isSource says whether a plan is a row source
 */
record UnionSources(DeferralContext context, Predicate<LogicalNode> isSource) {
  private static final int MAX_INPUT_COUNT = 4;

  /** A column of the largest subplan that is a source. */
  private record Origin(LogicalNode source, ColumnReference column) {}

  /** Returns the rewritten outputs, and changes their shared plans. */
  List<QueryOutput> rewriteOutputs() {
    Plans.listSharedPlans(context.listRoots())
        .forEach(shared -> shared.setPlan(rewritePlan(shared.getPlan(), true)));
    return Lists.map(
        context.outputs(), output -> output.withPlan(rewritePlan(output.plan(), false)));
  }

  /** {@code isShuffled} says that a shuffle, which a row id can pass, follows {@code plan}. */
  private LogicalNode rewritePlan(LogicalNode plan, boolean isShuffled) {
    if (context.isSource(plan)) {
      return plan;
    }
    LogicalNode merged = isShuffled && plan instanceof Union union ? tryMergeSources(union) : null;
    if (merged != null) {
      return merged;
    }
    List<LogicalNode> inputs = new ArrayList<>(plan.getInputs());
    for (int i = 0; i < inputs.size(); i++) {
      boolean passesId = !ColumnNeeds.findPassedColumns(plan, i).isEmpty();
      inputs.set(
          i, rewritePlan(inputs.get(i), passesId && (isShuffled || context.movesRows(plan, i))));
    }
    return plan.withInputs(inputs);
  }

  private @Nullable LogicalNode tryMergeSources(Union union) {
    List<List<Origin>> commonColumns = new ArrayList<>();
    for (int column = 0; column < union.columns().size(); column++) {
      List<Origin> origins = new ArrayList<>();
      for (int input = 0; input < Math.min(union.inputs().size(), MAX_INPUT_COUNT); input++) {
        Optional.ofNullable(
                findOrigin(union.inputs().get(input), union.inputColumns().get(input).get(column)))
            .ifPresent(origins::add);
      }
      if (origins.size() == union.inputs().size()) {
        commonColumns.add(origins);
      }
    }
    List<LogicalNode> sources =
        commonColumns.stream()
            .filter(origins -> origins.stream().anyMatch(this::isWideColumn))
            .map(origins -> Lists.map(origins, Origin::source))
            .findFirst()
            .orElse(null);
    if (sources == null) {
      return null;
    }
    commonColumns.removeIf(origins -> !Lists.map(origins, Origin::source).equals(sources));
    return mergeSources(union, sources, commonColumns);
  }

  private boolean isWideColumn(Origin origin) {
    return context.isSource(origin.source()) && context.isWide(origin.column());
  }

  private @Nullable Origin findOrigin(LogicalNode plan, ColumnReference column) {
    if (isSource.test(plan)) {
      return new Origin(plan, column);
    }
    for (int i = 0; i < plan.getInputs().size() && !(plan instanceof Union); i++) {
      ColumnReference inputColumn = ColumnNeeds.findPassedColumns(plan, i).get(column);
      if (inputColumn != null) {
        return findOrigin(plan.getInputs().get(i), inputColumn);
      }
    }
    return null;
  }

  private LogicalNode mergeSources(
      Union union, List<LogicalNode> sources, List<List<Origin>> commonColumns) {
    ColumnRegistry registry = context.registry();
    // Each further column of the merged source has values from one source, and NULL from the
    // others.
    List<List<Origin>> layout = new ArrayList<>(commonColumns);
    for (LogicalNode source : sources) {
      for (ColumnReference column : source.getColumns()) {
        if (findIndex(layout, column) < 0) {
          layout.add(List.of(new Origin(source, column)));
        }
      }
    }
    List<ColumnReference> columns =
        Lists.append(
            Lists.map(layout, origins -> registry.createAlias(origins.getFirst().column())),
            registry.createColumn("", DataType.INT, List.of()));
    List<LogicalNode> parts = new ArrayList<>();
    for (LogicalNode source : sources) {
      List<Expression> values =
          Lists.append(
              Lists.map(layout, origins -> findValue(origins, source)),
              Expressions.createInt(parts.size()));
      parts.add(Plans.renameColumns(source, values, Lists.map(columns, registry::createAlias)));
    }
    SharedPlan shared =
        new SharedPlan("", new Union(parts, Lists.map(parts, LogicalNode::getColumns), columns));
    List<LogicalNode> inputs = new ArrayList<>();
    for (LogicalNode source : sources) {
      List<ColumnReference> aliases = Lists.map(columns, registry::createAlias);
      Expression isOwnRow =
          Expressions.createPredicate("=", aliases.getLast(), Expressions.createInt(inputs.size()));
      LogicalNode rows =
          Plans.renameColumns(
              new Filter(new SharedRead(shared, columns, aliases), List.of(isOwnRow)),
              Lists.map(source.getColumns(), column -> aliases.get(findIndex(layout, column))),
              source.getColumns());
      inputs.add(Plans.replaceNode(union.inputs().get(inputs.size()), source, rows));
    }
    return union.withInputs(inputs);
  }

  private static int findIndex(List<List<Origin>> layout, ColumnReference column) {
    return Lists.map(layout, origins -> Lists.map(origins, Origin::column).contains(column))
        .indexOf(true);
  }

  private static Expression findValue(List<Origin> origins, LogicalNode source) {
    return origins.stream()
        .<Expression>map(Origin::column)
        .filter(source.getColumns()::contains)
        .findFirst()
        .orElse(Expressions.createNull(origins.getFirst().column().type()));
  }
}
