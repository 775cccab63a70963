package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of ties in a window whose input defers columns. The other columns break those
 * ties, so in {@code lag(ts) OVER (PARTITION BY visitor ORDER BY ts)}, the rows whose {@code
 * (visitor, ts)} occurs twice, and only those, are ordered by their {@link TiedValues}.
 */
final class TieOrder {
  /** With this many possible values per row, independent columns leave 1% of the rows tied. */
  private static final double MIN_VALUES_PER_ROW = 100;

  private final DeferralContext context;
  private final LogicalNode node;
  private final Trace trace;
  private final List<ColumnReference> partitionKeys;
  private final List<Ordering> orderings;

  private TieOrder(
      DeferralContext context,
      LogicalNode node,
      Trace trace,
      List<ColumnReference> partitionKeys,
      List<Ordering> orderings) {
    this.context = context;
    this.node = node;
    this.trace = trace;
    this.partitionKeys = partitionKeys;
    this.orderings = orderings;
  }

  /** Returns null unless {@code node}, whose input has {@code trace}, breaks ties. */
  static @Nullable TieOrder matchOperator(DeferralContext context, LogicalNode node, Trace trace) {
    return switch (node) {
      case Window window when window.breaksTies() ->
          new TieOrder(context, node, trace, window.partitionKeys(), window.orderings());
      case TopN top -> new TieOrder(context, node, trace, top.partitionKeys(), top.orderings());
      default -> null;
    };
  }

  /** Returns the operator above {@code input}, with the order of its ties spelled out. */
  LogicalNode addOperator(IdentifiedPlan input) {
    LogicalNode original = node.getInputs().getFirst();
    List<ColumnReference> keys =
        Lists.removeDuplicates(Lists.concat(partitionKeys, Ordering.getColumns(orderings)));
    List<ColumnReference> tieColumns =
        Ordering.listTieColumns(original.getColumns(), keys, context.registry());
    List<ColumnReference> compared = new ArrayList<>(keys);
    // A narrow prefix that identifies the source's row spares the lookup, so it is worth more
    // bytes.
    List<ColumnReference> narrowPrefix = tieColumns.stream().takeWhile(this::isNarrow).toList();
    boolean canIdentifyRow = identifiesRow(Lists.concat(keys, narrowPrefix));
    for (ColumnReference column : narrowPrefix) {
      if (canIdentifyRow ? identifiesRow(compared) : hasFewTies(original, compared)) {
        break;
      }
      compared.add(column);
    }
    List<ColumnReference> deferred =
        Lists.filter(
            tieColumns,
            column -> !compared.contains(column) && trace.sourceColumns().containsKey(column));
    if (canIdentifyRow || deferred.isEmpty()) {
      Predicate<ColumnReference> isRead = column -> !deferred.contains(column);
      return createOperator(
          input.plan(),
          Lists.filter(tieColumns, isRead),
          Lists.filter(original.getColumns(), isRead));
    }
    List<ColumnReference> values = Lists.map(deferred, context.registry()::createAlias);
    Map<ColumnReference, ColumnReference> replacements = Lists.zipToMap(deferred, values);
    return createOperator(
        new TiedValues(context, partitionKeys, compared)
            .addColumns(input, trace.findSourceColumns(deferred), values),
        Lists.map(tieColumns, column -> replacements.getOrDefault(column, column)),
        Lists.map(original.getColumns(), column -> replacements.getOrDefault(column, column)));
  }

  private boolean isNarrow(ColumnReference column) {
    return column.type().children().isEmpty()
        && trace.findSourceColumns(List.of(column)).stream().noneMatch(context::isWide);
  }

  private boolean identifiesRow(List<ColumnReference> columns) {
    return !trace.isPadded()
        && UniqueKeys.isUnique(context.source().getPlan(), trace.findSourceColumns(columns));
  }

  private boolean hasFewTies(LogicalNode input, List<ColumnReference> columns) {
    Estimate size = context.estimateSize(input);
    double valueCount = 1;
    for (ColumnReference column : columns) {
      valueCount *= size.getColumn(column).domainSize();
    }
    return valueCount >= size.rowCount() * MIN_VALUES_PER_ROW;
  }

  private LogicalNode createOperator(
      LogicalNode rows, List<ColumnReference> tieColumns, List<ColumnReference> allColumns) {
    List<Assignment> signs =
        Ordering.assignZeroSigns(allColumns, context.registry(), context.factory());
    LogicalNode input = Plans.addColumns(rows, signs);
    List<ColumnReference> keys = Lists.concat(tieColumns, Lists.map(signs, Assignment::column));
    List<Ordering> extended = Lists.concat(orderings, Lists.map(keys, Ordering::createAscending));
    return node instanceof TopN top
        ? new TopN(input, partitionKeys, extended, top.limit(), top.rowNumber())
        : new Window(input, partitionKeys, extended, ((Window) node).functions());
  }
}
