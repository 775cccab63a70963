package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ExceptionCriteria;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.TableRows;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A deduplication that first assumes rows to be equal if they are equal in their narrow columns.
 * The first scan then need not read the wide ones, and the lookup, which reads them anyway,
 * compares each dropped row with its survivor. See journal/distinct-speculation.md.
 *
 * @param omittedColumns of the scan in {@code rows}
 */
record DistinctSpeculation(
    TableRows rows, List<ColumnReference> omittedColumns, ShortDigest digest) {
  /** A UUID has 36 bytes, and is likely to be what tells rows apart. */
  private static final int MIN_OMITTED_WIDTH = 64;

  /** Returns null if nothing can be omitted, or if the other columns are unlikely to suffice. */
  static @Nullable DistinctSpeculation create(
      StageContext context, LogicalNode.Exceptions node, PlannerSettings.SpeculationMode mode) {
    ExceptionCriteria criteria = node.criteria();
    TableRows rows = criteria.rows();
    List<Expression> uses = new ArrayList<>(rows.conjuncts());
    Lists.concat(criteria.getSelectionExpressions(), node.columns())
        .forEach(expression -> uses.add(rows.expandColumns(expression)));
    List<Expression> keys = Lists.map(criteria.speculableKeys(), rows::expandColumns);
    // A computed key could fail on the empty string that replaces its argument.
    uses.addAll(Lists.filter(keys, key -> !(key instanceof ColumnReference)));
    Set<ColumnReference> usedColumns = Expressions.getColumns(uses);
    Estimate table = context.estimateSize(rows.scan());
    boolean isForced = mode == PlannerSettings.SpeculationMode.ALWAYS;
    List<ColumnReference> omitted =
        Lists.filter(
            rows.scan().columns(),
            column ->
                keys.contains(column)
                    && !usedColumns.contains(column)
                    && column.type().equals(DataType.STRING)
                    && (isForced || table.getColumn(column).byteWidth() >= MIN_OMITTED_WIDTH));
    // With n rows and n^2 possible keys, independent values give less than one equal pair.
    double keyCount =
        keys.stream()
            .filter(key -> !omitted.contains(key))
            .mapToDouble(key -> table.getColumn(key).domainSize())
            .reduce(1, (first, second) -> first * second);
    return mode != PlannerSettings.SpeculationMode.NEVER
            && !omitted.isEmpty()
            && (isForced || keyCount >= table.rowCount() * table.rowCount())
        ? new DistinctSpeculation(rows, omitted, ShortDigest.create(node, table))
        : null;
  }

  /**
   * Returns {@code exact}, the read of {@code scan}, with an alternative that omits the columns.
   */
  PlanNode addOptimisticScan(Scan scan, PlanNode.Scan exact) {
    List<Integer> readIndexes =
        Lists.findIndexes(scan.columns(), column -> !omittedColumns.contains(column));
    List<ColumnReference> readColumns = Lists.select(scan.columns(), readIndexes);
    List<Integer> fields =
        Lists.filter(Lists.select(scan.fields(), readIndexes), field -> field != Scan.ROW_ID_FIELD);
    PlanNode optimistic =
        new PlanNode.Project(
            new PlanNode.Scan(
                exact.scan().withRowIds(fields, List.of()), Fragment.getTypes(readColumns)),
            Lists.map(
                scan.columns(),
                column ->
                    omittedColumns.contains(column)
                        ? new Expression.Literal("", DataType.STRING)
                        : Fragment.bindExpression(column, readColumns)),
            exact.outputTypes());
    return new PlanNode.Speculation(optimistic, exact, exact.outputTypes());
  }

  /** Returns {@code keys}, the input of the shuffle, with a short digest in the first attempt. */
  Fragment shortenDigest(Fragment keys) {
    PlanNode exact = selectScan(keys.root(), PlanNode.Speculation::exact);
    PlanNode optimistic =
        digest.shortenWords(
            selectScan(keys.root(), PlanNode.Speculation::optimistic), keys.columns());
    return keys.withRoot(
        new PlanNode.Speculation(optimistic, exact, exact.outputTypes()), keys.columns());
  }

  /**
   * Returns the values, over the columns of the first scan, in which two merged rows can differ.
   */
  List<Expression> listUncomparedValues() {
    return Lists.removeDuplicates(
        Lists.concat(omittedColumns, Lists.map(digest.hiddenKeys(), rows::expandColumns)));
  }

  /** The scan of a very long chain of operators is in an earlier stage. */
  private static PlanNode selectScan(
      PlanNode plan, Function<PlanNode.Speculation, PlanNode> selector) {
    return switch (plan) {
      case PlanNode.Speculation node -> selector.apply(node);
      case PlanNode.Filter node ->
          new PlanNode.Filter(
              selectScan(node.input(), selector), node.predicate(), node.outputTypes());
      case PlanNode.Project node ->
          new PlanNode.Project(
              selectScan(node.input(), selector), node.expressions(), node.outputTypes());
      default -> plan;
    };
  }

  /** Checks {@code input}, which are rows of {@code second}, another scan of the table. */
  PlanNode addCheck(Scan second, PlanNode input, PlanNode pairs) {
    List<Expression> values =
        Lists.map(
            listUncomparedValues(),
            value -> Fragment.bindExpression(rows.bindToScan(value, second), second.columns()));
    return new PlanNode.DuplicateCheck(
        input, pairs, Expressions.createDigest(values), input.outputTypes());
  }
}
