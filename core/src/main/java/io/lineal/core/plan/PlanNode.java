package io.lineal.core.plan;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An operator tree that each task of a stage evaluates. Columns are referenced by index. */
public sealed interface PlanNode {
  List<DataType> outputTypes();

  static boolean isPartial(PlanNode node) {
    return (node instanceof Aggregate aggregate && aggregate.mode() == Mode.PARTIAL)
        || (node instanceof TopN topN && topN.mode() == Mode.PARTIAL);
  }

  /** Task {@code i} of {@code n} reads the i-th of n disjoint parts of the scan, for any n. */
  record Scan(TableScan scan, List<DataType> outputTypes) implements PlanNode {}

  /** Constant expressions, emitted by task 0 alone. */
  record Values(List<List<Expression>> rows, List<DataType> outputTypes) implements PlanNode {}

  /** The BIGINTs {@code start + k * step} for k below {@code rowCount}, divided among the tasks. */
  record Range(long start, long step, long rowCount, List<DataType> outputTypes)
      implements PlanNode {}

  /** The given columns of the task's partition of another stage's output, in any row order. */
  record ShuffleRead(int stageId, List<Integer> columns, List<DataType> outputTypes)
      implements PlanNode {}

  /** The given columns of all partitions of another stage's output. */
  record BroadcastRead(int stageId, List<Integer> columns, List<DataType> outputTypes)
      implements PlanNode {}

  record Filter(PlanNode input, Expression predicate, List<DataType> outputTypes)
      implements PlanNode {}

  record Project(PlanNode input, List<Expression> expressions, List<DataType> outputTypes)
      implements PlanNode {}

  /** A PARTIAL operator may emit a group several times, and is the root of its stage. */
  enum Mode {
    PARTIAL,
    FINAL,
    COMPLETE
  }

  /**
   * Emits the group columns, then one result per call (PARTIAL: each call's state columns). With no
   * group column, FINAL and COMPLETE emit exactly one row.
   */
  record Aggregate(
      PlanNode input,
      Mode mode,
      List<Integer> groupColumns,
      List<AggregateCall> calls,
      List<DataType> outputTypes)
      implements PlanNode {}

  /** An equality between columns of one type; {@code nullSafe} makes NULL match NULL. */
  record JoinKey(int probeColumn, int buildColumn, boolean nullSafe) {}

  /**
   * Makes an as-of join. {@code keys} are columns of one side, which the join must not preserve,
   * indexed like the residual's. Each row of the other side keeps exactly those of its matches in
   * the task whose RANK by {@code keys} is at most {@code limit}.
   */
  record Nearest(List<SortKey> keys, int limit) {
    public Nearest mapColumns(IntUnaryOperator mapping) {
      return new Nearest(
          keys.stream()
              .map(
                  key ->
                      new SortKey(
                          mapping.applyAsInt(key.column()), key.descending(), key.nullsFirst()))
              .toList(),
          limit);
    }
  }

  /**
   * A hash join, or a nested loop join if {@code keys} is empty. {@code residual} and {@code
   * outputColumns} index the probe columns, followed by the build columns, followed by the mark. A
   * build side that is a {@code BroadcastRead} is hashed once per worker.
   */
  record Join(
      PlanNode probe,
      PlanNode build,
      JoinType type,
      List<JoinKey> keys,
      @Nullable Expression residual,
      @Nullable Nearest nearest,
      List<Integer> outputColumns,
      List<DataType> outputTypes)
      implements PlanNode {
    public Join(
        PlanNode probe,
        PlanNode build,
        JoinType type,
        List<JoinKey> keys,
        @Nullable Expression residual,
        List<Integer> outputColumns,
        List<DataType> outputTypes) {
      this(probe, build, type, keys, residual, null, outputColumns, outputTypes);
    }
  }

  /**
   * Emits the input columns, followed by the row of {@code scan} whose last column equals the row
   * id, or by NULLs if that is NULL. The ids of each task come from the same task of a scan of the
   * same files.
   *
   * @param scan ends with its row id, in ascending order
   */
  record RowLookup(PlanNode input, int rowIdColumn, PlanNode scan, List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Emits the rows whose id is listed in {@code rowIds}, or all other rows. A listed id without a
   * row is an error.
   *
   * @param input ends with its row id, in ascending order
   * @param rowIds one column, which may repeat an id
   * @param firstScanStageId the stage that has shuffled one row for each of {@code input}, or 0
   */
  record RowIdFilter(
      PlanNode input,
      PlanNode rowIds,
      boolean keepsListedRows,
      int firstScanStageId,
      List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Emits its input. Each task evaluates all of it, even if the consumer stops early, so that no
   * row escapes the input's checks and errors.
   */
  record ReadToEnd(PlanNode input, List<DataType> outputTypes) implements PlanNode {}

  /** Appends consecutive row ids, so the input needs the same order in every run. */
  record AssignRowIds(PlanNode input, List<DataType> outputTypes) implements PlanNode {}

  /**
   * Sorts its input by row id, the last column. The input has all rows of the same task of an
   * {@link AssignRowIds}, or is a broadcast {@link Join} of sorted rows, and so is usually sorted
   * already.
   */
  record RestoreOrder(PlanNode input, List<DataType> outputTypes) implements PlanNode {}

  /**
   * Like {@link RowLookup}, but each row of {@code rows} whose id is neither in the input nor in
   * {@code exceptionIds} is emitted too, with the values that the input has for the task's {@link
   * DefaultRow}.
   *
   * @param exceptionIds one column, with the ids of dropped rows, and optionally those of the input
   * @param rows ends with its row id, in ascending order
   * @param firstScanStageId the stage that has shuffled one row for each of {@code rows}, or 0
   */
  record ExceptionMerge(
      PlanNode input,
      int rowIdColumn,
      PlanNode exceptionIds,
      PlanNode rows,
      int firstScanStageId,
      List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Two inputs with equal columns. A stage's first attempt reads {@code optimistic}, which omits
   * the values that a {@link DuplicateCheck} compares later. All other attempts read {@code exact}.
   */
  record Speculation(PlanNode optimistic, PlanNode exact, List<DataType> outputTypes)
      implements PlanNode {
    public static final int OPTIMISTIC_ATTEMPT = 1;

    public PlanNode selectInput(int attemptNumber) {
      return attemptNumber == OPTIMISTIC_ATTEMPT ? optimistic : exact;
    }
  }

  /**
   * Emits its input, and checks that each dropped duplicate equals its survivor in {@code digest}.
   * The two may be in different tasks, so one adds a hash to the stage's sum, and the other
   * subtracts it. If the sum of a sealed attempt is not zero, the {@link Speculation} was wrong.
   *
   * @param input ends with its row id, in ascending order
   * @param pairs a row id of the input and the id of the duplicate; one row for each of the two
   * @param digest BIGINT expressions over the input
   */
  record DuplicateCheck(
      PlanNode input, PlanNode pairs, List<Expression> digest, List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Appends a BIGINT: among the rows with equal keys, the id of the least by order and then id.
   *
   * @param keyColumns alone decide which rows may have a duplicate, so they should be cheap and
   *     selective
   * @param dependentColumns further keys that rarely tell those rows apart, like the source of a
   *     digest
   */
  record FirstRowMark(
      PlanNode input,
      List<Integer> keyColumns,
      List<Integer> dependentColumns,
      int orderColumn,
      int rowIdColumn,
      List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * One row per task of a scan, which is NULL except for that task's default row id. The rows are
   * divided among this stage's tasks like a {@link Range}.
   *
   * @param scanStageId the stage of the scan, or 0 if this stage has the same tasks
   */
  record DefaultRow(int rowIdColumn, int scanStageId, List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Emits its input, except in the further parts of a skew split. Each part reads the undivided
   * inputs whole, so a union with one of them would otherwise repeat its rows.
   */
  record OncePerPartition(PlanNode input, List<DataType> outputTypes) implements PlanNode {}

  /**
   * Emits either the rows that stay in their task, or those that move, followed by a row id of
   * their destination. It fails unless the input has exactly the rows that {@code routes} counts.
   *
   * @param key a BIGINT over the input that is never NULL
   * @param routes for each key of the task, in ascending order: the key, its row count, and NULL if
   *     its rows stay, or else their destination modulo the task count
   * @param readsEveryTask whether the input is read even if {@code routes} selects no row
   */
  record Route(
      PlanNode input,
      Expression key,
      PlanNode routes,
      boolean emitsMovedRows,
      boolean readsEveryTask,
      List<DataType> outputTypes)
      implements PlanNode {}

  /** Stores the task's rows of {@code input}, and then emits those of {@code body}. */
  record Buffer(PlanNode input, PlanNode body, List<DataType> outputTypes) implements PlanNode {}

  /** The rows of the innermost {@link Buffer} whose body contains this node. */
  record BufferRead(List<DataType> outputTypes) implements PlanNode {}

  /** Sorts its input itself, and emits the input columns followed by one column per call. */
  record Window(
      PlanNode input,
      List<Integer> partitionColumns,
      List<SortKey> orderKeys,
      List<WindowCall> calls,
      List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Keeps the first {@code limit} rows of each group by ROW_NUMBER. COMPLETE appends the INT row
   * number, and emits in order if there is no partition column. PARTIAL appends nothing and may
   * keep more rows.
   */
  record TopN(
      PlanNode input,
      Mode mode,
      List<Integer> partitionColumns,
      List<SortKey> orderKeys,
      int limit,
      List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Emits the input columns, followed by a BIGINT by which the planner samples rows. It is a hash
   * of the task's index and the row's position, so the input needs the same order in every run.
   */
  record DrawKey(PlanNode input, List<DataType> outputTypes) implements PlanNode {}

  record Sort(PlanNode input, List<SortKey> keys, List<DataType> outputTypes) implements PlanNode {}

  /** Skips {@code offset} rows of the task, then emits at most {@code limit} rows. */
  record Limit(PlanNode input, long offset, long limit, List<DataType> outputTypes)
      implements PlanNode {}

  record Union(List<PlanNode> inputs, List<DataType> outputTypes) implements PlanNode {}

  /** Emits each input row once per projection, for grouping sets. */
  record Expand(PlanNode input, List<List<Expression>> projections, List<DataType> outputTypes)
      implements PlanNode {}

  /** Emits the input columns, the INT index from 0 and the element, for each array element. */
  record Explode(PlanNode input, int arrayColumn, boolean outer, List<DataType> outputTypes)
      implements PlanNode {}

  /**
   * Emits the rows that a Python function returns for those of the task, or for each run of equal
   * {@code keyColumns}. After its {@link PythonFunction}, the call has only columns as arguments.
   */
  record PythonMap(
      PlanNode input, List<Integer> keyColumns, Expression.Call call, List<DataType> outputTypes)
      implements PlanNode {}

  /** Emits the input columns, followed by the INT index of the task. */
  record TaskIndex(PlanNode input, List<DataType> outputTypes) implements PlanNode {}

  default boolean containsSpeculation() {
    return this instanceof Speculation
        || getInputs().stream().anyMatch(PlanNode::containsSpeculation);
  }

  default List<PlanNode> getInputs() {
    return switch (this) {
      case Scan _, Values _, Range _, ShuffleRead _, BroadcastRead _, DefaultRow _, BufferRead _ ->
          List.of();
      case OncePerPartition node -> List.of(node.input());
      case FirstRowMark node -> List.of(node.input());
      case Speculation node -> List.of(node.optimistic(), node.exact());
      case DuplicateCheck node -> List.of(node.input(), node.pairs());
      case Route node -> List.of(node.input(), node.routes());
      case Buffer node -> List.of(node.input(), node.body());
      case ExceptionMerge node -> List.of(node.input(), node.exceptionIds(), node.rows());
      case Filter node -> List.of(node.input());
      case Project node -> List.of(node.input());
      case Aggregate node -> List.of(node.input());
      case Join node -> List.of(node.probe(), node.build());
      case RowLookup node -> List.of(node.input(), node.scan());
      case RowIdFilter node -> List.of(node.input(), node.rowIds());
      case ReadToEnd node -> List.of(node.input());
      case AssignRowIds node -> List.of(node.input());
      case RestoreOrder node -> List.of(node.input());
      case Window node -> List.of(node.input());
      case TopN node -> List.of(node.input());
      case DrawKey node -> List.of(node.input());
      case Sort node -> List.of(node.input());
      case Limit node -> List.of(node.input());
      case Union node -> node.inputs();
      case Expand node -> List.of(node.input());
      case Explode node -> List.of(node.input());
      case PythonMap node -> List.of(node.input());
      case TaskIndex node -> List.of(node.input());
    };
  }
}
