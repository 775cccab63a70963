package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.table.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator before distribution. The index of a {@link ColumnReference} is the column's
 * id in the {@link ColumnRegistry}, so a rewrite may add, remove or reorder columns freely.
 */
public sealed interface LogicalNode {
  /**
   * A read of a table.
   *
   * @param fields the index in the table's schema of each column
   */
  record Scan(String name, Catalog.Table table, List<Integer> fields, List<ColumnReference> columns)
      implements LogicalNode {}

  /**
   * Emits {@code sourceColumns} of a row source, which may include its row id, as {@code columns}.
   */
  record SourceRead(
      RowSource source, List<ColumnReference> sourceColumns, List<ColumnReference> columns)
      implements LogicalNode {
    /** Returns a read of only the columns that satisfy {@code isRetained}. */
    public SourceRead retainColumns(Predicate<ColumnReference> isRetained) {
      List<Integer> indexes = Lists.findIndexes(columns, isRetained);
      return new SourceRead(
          source, Lists.select(sourceColumns, indexes), Lists.select(columns, indexes));
    }
  }

  /**
   * Adds the columns of {@code read} to each row, from the source row that {@code rowId} names.
   * They are NULL where {@code rowId} is.
   *
   * @param columns the output, which consists of columns of the input and of the read
   * @param restoresRows whether the input has the default rows of the source's {@link ActiveRows},
   *     each of which is repeated for all rows of its task that are inactive
   */
  record RowLookup(
      LogicalNode input,
      ColumnReference rowId,
      SourceRead read,
      List<ColumnReference> columns,
      boolean restoresRows)
      implements LogicalNode {}

  /**
   * Emits the rows of a source that {@code criteria} selects. In place of all others it emits one
   * default row of NULLs per scan task, from which a {@link RowLookup} restores them.
   *
   * @param input does not rename the source's columns
   * @param others the input of each of the criteria's matches
   * @param columns the output, which consists of columns of {@code input}
   */
  record ActiveRows(
      SourceRead input,
      List<LogicalNode> others,
      ActiveRowCriteria criteria,
      List<ColumnReference> columns)
      implements LogicalNode {}

  record Values(List<List<Expression>> rows, List<ColumnReference> columns)
      implements LogicalNode {}

  /**
   * The {@code range} table function.
   *
   * @param taskCount 0 if the planner chooses it
   */
  record Range(long start, long step, long rowCount, int taskCount, ColumnReference column)
      implements LogicalNode {}

  /** Emits {@code sourceColumns} of a shared plan as {@code columns}. */
  record SharedRead(
      SharedPlan source, List<ColumnReference> sourceColumns, List<ColumnReference> columns)
      implements LogicalNode {}

  record Filter(LogicalNode input, List<Expression> conjuncts) implements LogicalNode {}

  record Project(LogicalNode input, List<Assignment> assignments) implements LogicalNode {
    public Map<ColumnReference, Expression> getDefinitions() {
      return Lists.zipToMap(getColumns(), Lists.map(assignments, Assignment::expression));
    }
  }

  record Aggregate(LogicalNode input, List<ColumnReference> keys, List<Aggregation> aggregations)
      implements LogicalNode {}

  /**
   * Permits a join to keep, for each row of one side, only the matches whose RANK by {@code
   * orderings}, which are columns of the other side, is at most {@code limit}. A rewrite may drop
   * it.
   */
  record Nearest(List<Ordering> orderings, int limit) {}

  /**
   * A join on the conjunction of {@code conditions}.
   *
   * @param mark the result column of a MARK join
   * @param membership the equality of IN, left operand first, which makes the mark three-valued
   */
  record Join(
      JoinKind kind,
      LogicalNode left,
      LogicalNode right,
      List<Expression> conditions,
      @Nullable ColumnReference mark,
      @Nullable Call membership,
      @Nullable Nearest nearest)
      implements LogicalNode {
    public Join(
        JoinKind kind,
        LogicalNode left,
        LogicalNode right,
        List<Expression> conditions,
        @Nullable ColumnReference mark,
        @Nullable Call membership) {
      this(kind, left, right, conditions, mark, membership, null);
    }

    public Join(JoinKind kind, LogicalNode left, LogicalNode right, List<Expression> conditions) {
      this(kind, left, right, conditions, null, null);
    }

    public Join with(LogicalNode newLeft, LogicalNode newRight, List<Expression> newConditions) {
      return new Join(kind, newLeft, newRight, newConditions, mark, membership, nearest);
    }

    public Join withNearest(Nearest newNearest) {
      return new Join(kind, left, right, conditions, mark, membership, newNearest);
    }
  }

  record Window(
      LogicalNode input,
      List<ColumnReference> partitionKeys,
      List<Ordering> orderings,
      List<WindowFunction> functions)
      implements LogicalNode {
    /**
     * Returns whether further sort keys decide the result without changing which rows are peers.
     */
    public boolean breaksTies() {
      return functions.stream().anyMatch(WindowFunction::dependsOnTieOrder)
          && functions.stream().noneMatch(WindowFunction::dependsOnPeers);
    }
  }

  /** Keeps the first {@code limit} rows of each partition, and appends their row number. */
  record TopN(
      LogicalNode input,
      List<ColumnReference> partitionKeys,
      List<Ordering> orderings,
      int limit,
      ColumnReference rowNumber)
      implements LogicalNode {}

  /**
   * ORDER BY if {@code global}; otherwise SORT BY, which orders each task's rows.
   *
   * @param splitsTies whether rows with equal keys may be in several consecutive tasks
   */
  record Sort(LogicalNode input, List<Ordering> orderings, boolean global, boolean splitsTies)
      implements LogicalNode {
    public Sort(LogicalNode input, List<Ordering> orderings, boolean global) {
      this(input, orderings, global, false);
    }
  }

  record Limit(LogicalNode input, long offset, long limit, SourcePosition position)
      implements LogicalNode {}

  /** UNION ALL. {@code inputColumns} has, for each input, the sources of {@code columns}. */
  record Union(
      List<LogicalNode> inputs,
      List<List<ColumnReference>> inputColumns,
      List<ColumnReference> columns)
      implements LogicalNode {}

  /** Emits each input row once per projection, followed by the projection's values. */
  record Expand(
      LogicalNode input, List<List<Expression>> projections, List<ColumnReference> columns)
      implements LogicalNode {}

  record Explode(
      LogicalNode input,
      ColumnReference array,
      boolean outer,
      ColumnReference index,
      ColumnReference element)
      implements LogicalNode {}

  /**
   * A shuffle that the query requests: by hash, or round-robin if there is no key.
   *
   * @param partitionCount 0 if the planner chooses it
   */
  record Repartition(
      LogicalNode input, List<ColumnReference> keys, int partitionCount, SourcePosition position)
      implements LogicalNode {
    public static final int MAX_PARTITION_COUNT = 1_000_000;
  }

  /**
   * Emits the rows that the Python function of {@code call} returns for whole rows.
   *
   * @param groupOrderings the order in each group; null if the function gets each task's rows
   */
  record PythonMap(
      LogicalNode input,
      List<ColumnReference> keys,
      @Nullable List<Ordering> groupOrderings,
      Call call,
      List<ColumnReference> columns)
      implements LogicalNode {}

  /** {@code isEstimated} says that the optimizer has added the hint because of an estimate. */
  record BroadcastHint(LogicalNode input, boolean isEstimated) implements LogicalNode {
    public BroadcastHint(LogicalNode input) {
      this(input, false);
    }
  }

  default List<LogicalNode> getInputs() {
    return switch (this) {
      case Scan _, Values _, Range _, SharedRead _, SourceRead _ -> List.of();
      case Join node -> List.of(node.left(), node.right());
      case Union node -> node.inputs();
      case Filter node -> List.of(node.input());
      case Project node -> List.of(node.input());
      case Aggregate node -> List.of(node.input());
      case Window node -> List.of(node.input());
      case TopN node -> List.of(node.input());
      case Sort node -> List.of(node.input());
      case Limit node -> List.of(node.input());
      case Expand node -> List.of(node.input());
      case Explode node -> List.of(node.input());
      case PythonMap node -> List.of(node.input());
      case Repartition node -> List.of(node.input());
      case BroadcastHint node -> List.of(node.input());
      case RowLookup node -> List.of(node.input());
      case ActiveRows node -> Lists.concat(List.of(node.input()), node.others());
    };
  }

  /** Returns the output columns. */
  default List<ColumnReference> getColumns() {
    return switch (this) {
      case Project node -> Lists.map(node.assignments(), Assignment::column);
      case Aggregate node -> Lists.concat(node.keys(), getDefinedColumns());
      case Union _, PythonMap _ -> getDefinedColumns();
      case RowLookup node -> node.columns();
      case ActiveRows node -> node.columns();
      case Join node when !node.kind().emitsRightColumns() ->
          Lists.concat(node.left().getColumns(), getDefinedColumns());
      default ->
          Lists.concat(Lists.flatMap(getInputs(), LogicalNode::getColumns), getDefinedColumns());
    };
  }

  /** Returns the output columns that this node creates. */
  default List<ColumnReference> getDefinedColumns() {
    return switch (this) {
      case Scan node -> node.columns();
      case SourceRead node -> node.columns();
      case RowLookup node -> node.read().columns();
      case Values node -> node.columns();
      case Range node -> List.of(node.column());
      case SharedRead node -> node.columns();
      case Project node ->
          Lists.map(
              Lists.filter(node.assignments(), item -> !item.isIdentity()), Assignment::column);
      case Aggregate node -> Lists.map(node.aggregations(), Aggregation::column);
      case Join node -> Stream.ofNullable(node.mark()).toList();
      case Window node -> Lists.map(node.functions(), WindowFunction::column);
      case TopN node -> List.of(node.rowNumber());
      case Union node -> node.columns();
      case Expand node -> node.columns();
      case PythonMap node -> node.columns();
      case Explode node -> List.of(node.index(), node.element());
      case Filter _, Sort _, Limit _, Repartition _, BroadcastHint _, ActiveRows _ -> List.of();
    };
  }

  /** Returns the expressions that this node evaluates, and the input columns that it examines. */
  default List<Expression> getExpressions() {
    return switch (this) {
      case Scan _, Range _, SharedRead _, SourceRead _, Limit _, BroadcastHint _ -> List.of();
      case Values node -> Lists.flatMap(node.rows(), row -> row);
      case Filter node -> node.conjuncts();
      case Project node -> Lists.map(node.assignments(), Assignment::expression);
      case Aggregate node ->
          Lists.concat(
              node.keys(), Lists.flatMap(node.aggregations(), Aggregation::getInputColumns));
      case Join node ->
          Lists.concat(node.conditions(), Stream.ofNullable(node.membership()).toList());
      case Window node ->
          Lists.concat(
              Lists.concat(node.partitionKeys(), Ordering.getColumns(node.orderings())),
              Lists.flatMap(node.functions(), WindowFunction::getInputColumns));
      case TopN node -> Lists.concat(node.partitionKeys(), Ordering.getColumns(node.orderings()));
      case Sort node -> List.copyOf(Ordering.getColumns(node.orderings()));
      case Union node -> Lists.flatMap(node.inputColumns(), columns -> columns);
      case Expand node -> Lists.flatMap(node.projections(), row -> row);
      case Explode node -> List.of(node.array());
      case PythonMap node ->
          Lists.concat(
              Lists.<Expression>append(List.copyOf(node.keys()), node.call()),
              Ordering.getColumns(Objects.requireNonNullElse(node.groupOrderings(), List.of())));
      case RowLookup node -> List.of(node.rowId());
      case ActiveRows node -> node.criteria().getExpressions();
      case Repartition node -> List.copyOf(node.keys());
    };
  }

  default LogicalNode withInputs(List<LogicalNode> inputs) {
    if (inputs.isEmpty()) {
      return this;
    }
    LogicalNode input = inputs.getFirst();
    return switch (this) {
      case Scan _, Values _, Range _, SharedRead _, SourceRead _ -> this;
      case Join node -> node.with(input, inputs.get(1), node.conditions());
      case Union node -> new Union(inputs, node.inputColumns(), node.columns());
      case Filter node -> new Filter(input, node.conjuncts());
      case Project node -> new Project(input, node.assignments());
      case Aggregate node -> new Aggregate(input, node.keys(), node.aggregations());
      case Window node ->
          new Window(input, node.partitionKeys(), node.orderings(), node.functions());
      case TopN node ->
          new TopN(input, node.partitionKeys(), node.orderings(), node.limit(), node.rowNumber());
      case Sort node -> new Sort(input, node.orderings(), node.global(), node.splitsTies());
      case Limit node -> new Limit(input, node.offset(), node.limit(), node.position());
      case Expand node -> new Expand(input, node.projections(), node.columns());
      case Explode node ->
          new Explode(input, node.array(), node.outer(), node.index(), node.element());
      case Repartition node ->
          new Repartition(input, node.keys(), node.partitionCount(), node.position());
      case ActiveRows node ->
          new ActiveRows(
              (SourceRead) input,
              inputs.subList(1, inputs.size()),
              node.criteria(),
              node.columns());
      case PythonMap node ->
          new PythonMap(input, node.keys(), node.groupOrderings(), node.call(), node.columns());
      case BroadcastHint hint -> new BroadcastHint(input, hint.isEstimated());
      case RowLookup node ->
          new RowLookup(input, node.rowId(), node.read(), node.columns(), node.restoresRows());
    };
  }

  default LogicalNode mapInputs(UnaryOperator<LogicalNode> mapping) {
    return withInputs(Lists.map(getInputs(), mapping));
  }
}
