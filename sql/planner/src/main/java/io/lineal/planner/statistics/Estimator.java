package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** Derives and caches the estimate of each plan node from the catalog's statistics. */
public final class Estimator {
  private static final double ARRAY_LENGTH = 4;
  private static final double OUTLIER_SELECTIVITY = 0.1;
  private static final double ANTI_JOIN_SELECTIVITY = 0.75;

  private static final double MAX_ARRAY_LENGTH = 1 << 20;
  private static final double MIN_JOIN_KEY_COUNT = 4;
  private static final double MAX_COMPUTED_VALUE_BYTES = 1024;

  /** Footers count the distinct values of each row group, which has at least about these rows. */
  private static final double MIN_ROW_GROUP_ROW_COUNT = 65_536;

  /** Each returns one of its first argument's values. */
  private static final Set<String> SELECTING_AGGREGATES =
      Set.of("min", "max", "first", "last", "any_value", "min_by", "max_by");

  private final boolean isUpperBound;
  private final Measurements measurements = Measurements.getCurrent();
  private final Signatures signatures = new Signatures();
  private final IdentityHashMap<Estimate, LogicalNode> nodesByEstimate = new IdentityHashMap<>();
  private final IdentityHashMap<LogicalNode, Estimate> estimates = new IdentityHashMap<>();

  public Estimator() {
    this(false);
  }

  private Estimator(boolean isUpperBound) {
    this.isUpperBound = isUpperBound;
  }

  /**
   * Returns an estimator that takes each guess at its worst: filters keep all rows, joins have few
   * keys, arrays are long, computed values are wide, and row groups share no value.
   */
  public static Estimator createForUpperBounds() {
    return new Estimator(true);
  }

  public Estimate estimateSize(LogicalNode node) {
    Estimate estimate = estimates.get(node);
    if (estimate == null) {
      estimate = isUpperBound ? computeUpperBound(node) : computeEstimate(node);
      Long rowCount = isUpperBound ? null : measurements.findRowCount(node, signatures);
      estimate = rowCount == null ? estimate : estimate.withRowCount(rowCount.doubleValue());
      estimates.put(node, estimate);
      nodesByEstimate.putIfAbsent(estimate, node);
    }
    return estimate;
  }

  /**
   * Identifies the rows of a result of {@link #estimateSize} in any plan; 0 for another estimate.
   */
  public long findSignature(Estimate estimate) {
    LogicalNode node = nodesByEstimate.get(estimate);
    return node == null ? 0 : signatures.getSignature(node);
  }

  private Estimate computeUpperBound(LogicalNode plan) {
    return switch (plan) {
      case Scan scan -> raiseDistinctCounts(estimateScan(scan));
      case Filter filter -> estimateSize(filter.input()).withRowCount(boundGroups(filter));
      case Join join -> withOutputs(boundJoin(join), join);
      case Explode node -> resizeEstimate(node, input -> input.rowCount() * MAX_ARRAY_LENGTH);
      case Project project ->
          widenValues(
              computeEstimate(plan),
              Lists.select(
                  project.getColumns(),
                  Lists.findIndexes(project.getExpressions(), Expression.Call.class::isInstance)),
              MAX_COMPUTED_VALUE_BYTES);
      case Aggregate aggregate -> {
        Estimate groups = computeEstimate(plan);
        double groupBytes =
            aggregate.aggregations().stream().anyMatch(Aggregation::retainsValues)
                ? estimateSize(aggregate.input()).getByteCount() / groups.rowCount()
                : 0;
        yield widenValues(
            groups, plan.getDefinedColumns(), Math.max(groupBytes, MAX_COMPUTED_VALUE_BYTES));
      }
      case LogicalNode.PythonMap map ->
          resizeEstimate(map, input -> input.rowCount() * MAX_ARRAY_LENGTH);
      default -> computeEstimate(plan);
    };
  }

  private static Estimate raiseDistinctCounts(Estimate scan) {
    double rowGroupCount = Math.ceil(scan.rowCount() / MIN_ROW_GROUP_ROW_COUNT);
    Map<ColumnReference, ColumnEstimate> columns = new HashMap<>(scan.columns());
    columns.replaceAll(
        (reference, column) ->
            column.withDomainSize(
                Math.min(
                    column.domainSize() * rowGroupCount,
                    ColumnEstimate.countPossibleValues(
                        reference.type(), scan.rowCount(), column.minimum(), column.maximum()))));
    return new Estimate(scan.rowCount(), columns);
  }

  private static Estimate widenValues(
      Estimate estimate, List<ColumnReference> computed, double byteWidth) {
    Map<ColumnReference, ColumnEstimate> columns = new HashMap<>(estimate.columns());
    for (ColumnReference column : computed) {
      Layout layout = column.type().getLayout();
      if (layout != Layout.LONG && layout != Layout.INT128) {
        columns.put(column, estimate.getColumn(column).withMinByteWidth(byteWidth));
      }
    }
    return new Estimate(estimate.rowCount(), columns);
  }

  private Estimate boundJoin(Join join) {
    Estimate left = estimateSize(join.left());
    Estimate right = estimateSize(join.right());
    Map<ColumnReference, ColumnEstimate> columns = new HashMap<>(left.columns());
    columns.putAll(right.columns());
    List<EquiCondition> keys = EquiCondition.findAll(join);
    // Joins of small tables would reach any size if each multiplied the worst case of the last.
    double pairCount =
        countKeyRows(left, Lists.map(keys, EquiCondition::left))
            * countKeyRows(right, Lists.map(keys, EquiCondition::right))
            / (keys.isEmpty() ? 1 : MIN_JOIN_KEY_COUNT);
    return new Estimate(
        switch (join.kind()) {
          case INNER, LEFT, FULL ->
              Math.max(pairCount, Math.max(left.rowCount(), right.rowCount()));
          case SEMI, ANTI, SINGLE, MARK -> left.rowCount();
        },
        columns);
  }

  /** Returns the rows of the smallest relation in which one of {@code keys} originates. */
  private static double countKeyRows(Estimate input, List<Expression> keys) {
    return keys.stream()
        .mapToDouble(key -> input.getColumn(key).tableRowCount())
        .reduce(input.rowCount(), Math::min);
  }

  private Estimate computeEstimate(LogicalNode plan) {
    return switch (plan) {
      case Scan scan -> SampledEstimates.markScan(estimateScan(scan), scan);
      case Values values -> withOutputs(new Estimate(values.rows().size(), Map.of()), values);
      case Range range -> estimateRange(range);
      case SharedRead read ->
          estimateSize(read.source().getPlan())
              .projectColumns(read.columns(), read.sourceColumns());
      case LogicalNode.SourceRead read ->
          estimateSize(read.source().getPlan())
              .projectColumns(read.columns(), read.sourceColumns());
      case Filter filter -> estimateFilter(filter);
      case Project project ->
          estimateSize(project.input())
              .projectColumns(project.getColumns(), project.getExpressions());
      case Join join -> withOutputs(estimateJoin(join), join);
      case LogicalNode.RowLookup lookup -> estimateLookup(lookup);
      case LogicalNode.ActiveRows activeRows -> estimateActiveRows(activeRows);
      case Union union -> estimateUnion(union);
      case Expand expand -> estimateExpand(expand);
      case Aggregate node -> estimateAggregate(node);
      case TopN node ->
          removeGroupedSamples(
              resizeEstimate(
                  node,
                  input ->
                      Math.min(
                          input.rowCount(),
                          input.countGroups(node.partitionKeys()) * node.limit())),
              node.partitionKeys());
      case Limit node ->
          resizeEstimate(node, input -> Math.min(input.rowCount(), (double) node.limit()));
      case Explode node -> resizeEstimate(node, input -> input.rowCount() * ARRAY_LENGTH);
      case LogicalNode.PythonMap node -> resizeEstimate(node, Estimate::rowCount);
      case Window _, Sort _, Repartition _, BroadcastHint _ ->
          resizeEstimate(plan, Estimate::rowCount);
    };
  }

  private Estimate estimateAggregate(Aggregate aggregate) {
    Estimate input = estimateSize(aggregate.input());
    Estimate result = resizeEstimate(aggregate, _ -> input.countGroups(aggregate.keys()));
    for (Aggregation call : aggregate.aggregations()) {
      if (SELECTING_AGGREGATES.contains(call.signature().name())) {
        result = result.withColumn(call.column(), input.getColumn(call.arguments().getFirst()));
      }
    }
    return removeGroupedSamples(result, aggregate.keys());
  }

  /**
   * A deduplication by a row's id or by all its columns keeps the frequencies of other columns, and
   * no statistic tells it from an aggregation. A single key, however, is unique afterwards.
   */
  private static Estimate removeGroupedSamples(Estimate groups, List<ColumnReference> keys) {
    return keys.size() == 1
        ? groups.withColumn(keys.getFirst(), groups.getColumn(keys.getFirst()).withSampled(null))
        : groups;
  }

  private Estimate estimateFilter(Filter filter) {
    Estimate input = estimateSize(filter.input());
    Estimate result = SampledEstimates.applyFilter(input, filter.conjuncts());
    // HAVING with a threshold usually looks for outliers.
    boolean threshold =
        filter.input() instanceof Aggregate aggregate
            && filter.conjuncts().stream()
                .anyMatch(conjunct -> findThreshold(conjunct, aggregate.getDefinedColumns()) > 1);
    return threshold
        ? result.withRowCount(
            Math.min(result.rowCount(), boundGroups(filter) * OUTLIER_SELECTIVITY))
        : result;
  }

  /** Of n rows, at most n / k groups pass {@code HAVING count(*) >= k}. */
  private double boundGroups(Filter filter) {
    double rowCount = estimateSize(filter.input()).rowCount();
    if (filter.input() instanceof Aggregate aggregate) {
      List<ColumnReference> counts =
          Lists.map(
              Lists.filter(
                  aggregate.aggregations(), call -> call.signature().name().equals("count")),
              Aggregation::column);
      for (Expression conjunct : filter.conjuncts()) {
        double threshold = findThreshold(conjunct, counts);
        if (threshold > 1
            && Expressions.getArguments(conjunct).getFirst() instanceof ColumnReference) {
          rowCount = Math.min(rowCount, estimateSize(aggregate.input()).rowCount() / threshold);
        }
      }
    }
    return rowCount;
  }

  /** Returns k if {@code predicate} is {@code column > k} or {@code column >= k}, or else NaN. */
  private static double findThreshold(Expression predicate, List<ColumnReference> columns) {
    List<Expression> operands = Expressions.getArguments(predicate);
    return (Expressions.isCall(predicate, ">") || Expressions.isCall(predicate, ">="))
            && Expressions.usesOnly(predicate, columns)
        ? ColumnEstimate.toNumber(operands.getLast())
        : Double.NaN;
  }

  private Estimate resizeEstimate(LogicalNode node, ToDoubleFunction<Estimate> rowCount) {
    Estimate input = estimateSize(node.getInputs().getFirst());
    return withOutputs(input.withRowCount(rowCount.applyAsDouble(input)), node);
  }

  private static Estimate withOutputs(Estimate estimate, LogicalNode node) {
    List<ColumnReference> columns = node.getColumns();
    return estimate.projectColumns(columns, columns);
  }

  private static Estimate estimateScan(Scan scan) {
    double rowCount = (double) Math.max(scan.table().estimateRowCount(), 1);
    Map<ColumnReference, ColumnEstimate> columns = new HashMap<>();
    for (int i = 0; i < scan.columns().size(); i++) {
      ColumnReference column = scan.columns().get(i);
      int field = scan.fields().get(i);
      columns.put(
          column,
          ColumnEstimate.create(column.type(), rowCount, scan.table().estimateStatistics(field)));
    }
    return new Estimate(rowCount, columns);
  }

  private Estimate estimateLookup(LogicalNode.RowLookup lookup) {
    Estimate input = estimateSize(lookup.input());
    Map<ColumnReference, ColumnEstimate> columns = new HashMap<>(input.columns());
    Estimate source = estimateSize(lookup.read());
    columns.putAll(source.columns());
    double rowCount = input.rowCount();
    for (LogicalNode node :
        lookup.restoresRows()
            ? Plans.listAllNodes(List.of(lookup.input()))
            : List.<LogicalNode>of()) {
      if (node instanceof LogicalNode.ActiveRows activeRows
          && activeRows.input().source().equals(lookup.read().source())) {
        rowCount += source.rowCount() * (1 - activeRows.criteria().estimatedShare());
      }
    }
    return withOutputs(new Estimate(rowCount, columns), lookup);
  }

  private Estimate estimateActiveRows(LogicalNode.ActiveRows node) {
    Estimate input = estimateSize(node.input());
    double rowCount = input.rowCount() * node.criteria().estimatedShare();
    return withOutputs(input.withRowCount(rowCount), node);
  }

  private static Estimate estimateRange(Range range) {
    double rowCount = (double) Math.max(range.rowCount(), 1);
    double first = (double) range.start();
    double last = first + (rowCount - 1) * range.step();
    return new Estimate(
        rowCount,
        Map.of(
            range.column(),
            new ColumnEstimate(
                rowCount,
                true,
                rowCount,
                Long.BYTES,
                Math.min(first, last),
                Math.max(first, last))));
  }

  private Estimate estimateUnion(Union union) {
    List<Estimate> inputs = Lists.map(union.inputs(), this::estimateSize);
    double rowCount = inputs.stream().mapToDouble(Estimate::rowCount).sum();
    Map<ColumnReference, ColumnEstimate> columns = new HashMap<>();
    for (int column = 0; column < union.columns().size(); column++) {
      double domainSize = 0;
      double width = 0;
      for (int i = 0; i < inputs.size(); i++) {
        ColumnEstimate source = inputs.get(i).getColumn(union.inputColumns().get(i).get(column));
        domainSize += Math.min(source.domainSize(), inputs.get(i).rowCount());
        width = Math.max(width, source.byteWidth());
      }
      columns.put(
          union.columns().get(column),
          new ColumnEstimate(domainSize, false, rowCount, width, Double.NaN, Double.NaN));
    }
    return new Estimate(rowCount, columns);
  }

  private Estimate estimateExpand(Expand expand) {
    Estimate input = estimateSize(expand.input());
    int factor = expand.projections().size();
    Estimate result = input.withRowCount(input.rowCount() * factor);
    for (int i = 0; i < expand.columns().size(); i++) {
      int index = i;
      List<Expression> sources =
          Lists.removeDuplicates(Lists.map(expand.projections(), row -> row.get(index)));
      double domainSize =
          sources.stream().mapToDouble(source -> input.countGroups(List.of(source))).sum();
      double width =
          sources.stream()
              .mapToDouble(source -> input.getColumn(source).byteWidth())
              .min()
              .orElseThrow();
      result =
          result.withColumn(
              expand.columns().get(i),
              new ColumnEstimate(
                  domainSize, false, result.rowCount(), width, Double.NaN, Double.NaN));
    }
    return result;
  }

  /** Assumes a foreign key: the values of both sides come from the smaller of the two domains. */
  private Estimate estimateJoin(Join join) {
    Estimate left = estimateSize(join.left());
    Estimate right = estimateSize(join.right());
    List<EquiCondition> keys = EquiCondition.findAll(join);
    List<Expression> leftKeys = Lists.map(keys, EquiCondition::left);
    List<Expression> rightKeys = Lists.map(keys, EquiCondition::right);
    double domainSize =
        Math.min(left.getJoinDomainSize(leftKeys), right.getJoinDomainSize(rightKeys));
    double pairCount = left.rowCount() * right.rowCount() / domainSize;
    if (keys.stream()
        .anyMatch(
            key ->
                mayBeUnique(left.getColumn(key.left()))
                    && mayBeUnique(right.getColumn(key.right())))) {
      pairCount = Math.min(pairCount, Math.max(left.rowCount(), right.rowCount()));
    }
    Map<ColumnReference, ColumnEstimate> columns = new HashMap<>(left.columns());
    columns.putAll(right.columns());
    List<Expression> residual =
        Lists.filter(
            join.conditions(),
            condition ->
                EquiCondition.matchCondition(
                        condition, left.columns().keySet(), right.columns().keySet())
                    == null);
    Estimate inner = FilterEstimator.applyConjuncts(new Estimate(pairCount, columns), residual);
    return switch (join.kind()) {
      case INNER -> inner;
      case LEFT -> inner.withRowCount(Math.max(inner.rowCount(), left.rowCount()));
      case FULL ->
          inner.withRowCount(Math.max(inner.rowCount(), left.rowCount() + right.rowCount()));
      case SEMI ->
          narrowKeys(left, leftKeys, right.countGroups(rightKeys))
              .withRowCount(
                  Math.min(
                      inner.rowCount(),
                      left.rowCount() * Math.min(1, right.countGroups(rightKeys) / domainSize)));
      case ANTI -> left.withRowCount(left.rowCount() * ANTI_JOIN_SELECTIVITY);
      case SINGLE, MARK -> inner.withRowCount(left.rowCount());
    };
  }

  /** Keeps a later join on the same keys from applying a semi join's selectivity again. */
  private static Estimate narrowKeys(Estimate input, List<Expression> keys, double keyCount) {
    Estimate result = input;
    for (Expression key : keys) {
      if (key instanceof ColumnReference reference && keyCount < input.getJoinDomainSize(keys)) {
        ColumnEstimate column = input.getColumn(key);
        result =
            result.withColumn(
                reference,
                new ColumnEstimate(
                    Math.min(column.domainSize(), keyCount),
                    false,
                    keyCount,
                    column.byteWidth(),
                    column.minimum(),
                    column.maximum()));
      }
    }
    return result;
  }

  private static boolean mayBeUnique(ColumnEstimate column) {
    return column.domainSize() > column.tableRowCount() / 2;
  }
}
