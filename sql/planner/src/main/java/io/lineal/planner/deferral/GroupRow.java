package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The row of each group whose id an aggregation emits. Any row has the group's keys, and {@code
 * max_by(url, ts)} is a column of the row {@code max_by(id, ts)}.
 *
 * @param picker the call that selects the row; null if any row serves
 * @param passedColumns for each output column that the row provides, its input column
 */
record GroupRow(
    Aggregate aggregate,
    @Nullable Aggregation picker,
    Map<ColumnReference, ColumnReference> passedColumns) {
  /** MIN and MAX look up every row of a larger group, so most groups must have one row. */
  private static final double MIN_GROUPS_PER_ROW = 0.5;

  /** Returns the row that provides the most bytes of the columns in {@code trace}. */
  static GroupRow chooseRow(Aggregate aggregate, Trace trace, DeferralContext context) {
    List<GroupRow> rows = new ArrayList<>();
    rows.add(new GroupRow(aggregate, null, ColumnNeeds.findPassedColumns(aggregate, 0)));
    for (Aggregation call : aggregate.aggregations()) {
      if (canPickRow(aggregate, call, context)
          && trace.findSourceColumns(call.arguments().subList(0, 1)).stream()
              .anyMatch(context::isWide)) {
        rows.add(new GroupRow(aggregate, call, findPickedColumns(aggregate, call)));
      }
    }
    return Collections.max(
        rows,
        Comparator.comparingDouble(
            row -> context.estimateWidth(trace.findSourceColumns(row.passedColumns.values()))));
  }

  private static boolean canPickRow(
      Aggregate aggregate, Aggregation call, DeferralContext context) {
    return !aggregate.keys().isEmpty()
        && !call.distinct()
        && switch (call.signature().name()) {
          case "first", "last" -> call.arguments().size() == 1;
          case "min_by", "max_by" -> call.arguments().size() == 2;
          case "min", "max" ->
              call.column().type().getLayout() == Layout.BYTES
                  && !DeferralContext.hasFrequentKey(
                      context.estimateSize(aggregate.input()), aggregate.keys())
                  && context.estimateSize(aggregate).rowCount()
                      >= MIN_GROUPS_PER_ROW * context.estimateSize(aggregate.input()).rowCount();
          default -> false;
        };
  }

  private static boolean comparesValues(Aggregation call) {
    return Set.of("min", "max").contains(call.signature().name());
  }

  private static Map<ColumnReference, ColumnReference> findPickedColumns(
      Aggregate aggregate, Aggregation picker) {
    Map<ColumnReference, ColumnReference> picked = new LinkedHashMap<>();
    for (Aggregation call : comparesValues(picker) ? List.of(picker) : aggregate.aggregations()) {
      if (call.signature().name().equals(picker.signature().name())
          && !call.distinct()
          && Objects.equals(call.filter(), picker.filter())
          && listCriteria(call).equals(listCriteria(picker))) {
        picked.put(call.column(), call.arguments().getFirst());
      }
    }
    return picked;
  }

  private static List<ColumnReference> listCriteria(Aggregation call) {
    return call.arguments().subList(1, call.arguments().size());
  }

  /** Returns the input columns whose values the aggregation needs in all rows. */
  Set<ColumnReference> findExaminedColumns() {
    Set<ColumnReference> columns = new HashSet<>(picker == null ? List.of() : aggregate.keys());
    for (Aggregation call : aggregate.aggregations()) {
      List<ColumnReference> inputs = call.getInputColumns();
      columns.addAll(
          inputs.subList(passedColumns.containsKey(call.column()) ? 1 : 0, inputs.size()));
    }
    return columns;
  }

  /** Returns the aggregation of {@code input}, whose columns have {@code trace}, with the id. */
  IdentifiedPlan addAggregate(IdentifiedPlan input, Trace trace, DeferralContext context) {
    if (picker != null && comparesValues(picker)) {
      return addExtremum(picker, input, trace, context);
    }
    // The least id is repeatable.
    Aggregation id =
        picker == null
            ? createCall("min", List.of(input.getRowId()), context)
            : createCall(
                picker.signature().name(),
                Lists.concat(List.of(input.getRowId()), listCriteria(picker)),
                context);
    return new IdentifiedPlan(addCall(input.plan(), id), id.column());
  }

  /** The row of {@code max(url)} is the last by {@code (url, id)}. A NULL never beats a value. */
  private IdentifiedPlan addExtremum(
      Aggregation call, IdentifiedPlan input, Trace trace, DeferralContext context) {
    ColumnRegistry registry = context.registry();
    ColumnReference value = registry.createAlias(call.column());
    LogicalNode rows =
        new TiedValues(context, aggregate.keys(), aggregate.keys())
            .addColumns(input, trace.findSourceColumns(call.arguments()), List.of(value));
    String name = call.signature().name();
    Expression rank =
        Expressions.createStruct(
            List.of(
                Expressions.createPredicate(name.equals("min") ? "is_null" : "is_not_null", value),
                value,
                input.getRowId()));
    List<Assignment> ranks = new ArrayList<>();
    Aggregation best = createCall(name, List.of(registry.assignColumn(rank, ranks)), context);
    List<Assignment> ids = new ArrayList<>();
    ColumnReference id =
        registry.assignColumn(Expressions.createFieldAccess(best.column(), 2), ids);
    return new IdentifiedPlan(
        Plans.addColumns(addCall(Plans.addColumns(rows, ranks), best), ids), id);
  }

  private Aggregation createCall(
      String name, List<ColumnReference> arguments, DeferralContext context) {
    return context
        .factory()
        .createAggregation(
            context.registry(),
            name,
            arguments,
            picker == null ? null : picker.filter(),
            picker == null ? SourcePosition.NONE : picker.position());
  }

  private Aggregate addCall(LogicalNode input, Aggregation call) {
    return new Aggregate(input, aggregate.keys(), Lists.append(aggregate.aggregations(), call));
  }
}
