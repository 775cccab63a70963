package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets a further stage evaluate a fragment that streams the rows of Parquet files, in place of
 * storing its rows. That stage decodes only the columns that it needs.
 */
final class Rescans {
  /** {@code columns} has, for each output of {@code node}, its index in the original node. */
  private record Pruned(PlanNode node, List<Integer> columns) {
    Expression bindExpression(Expression expression) {
      return expression instanceof ColumnReference column
          ? new ColumnReference(columns.indexOf(column.index()), column.type())
          : Expressions.mapArguments(expression, this::bindExpression);
    }

    List<Integer> appendColumns(Pruned other, int offset) {
      return Lists.concat(columns, Lists.map(other.columns, column -> column + offset));
    }
  }

  private Rescans() {}

  /** Returns whether each evaluation gives a task the same rows, and only streams them. */
  static boolean canRescan(Fragment rows) {
    return streamsFiles(rows.root())
        && rows.traits().orderSensitivities().isEmpty()
        && !rows.root().containsSpeculation()
        && DeterminismAnalysis.collectExpressions(rows.root()).stream()
            .noneMatch(Expressions::isVolatile);
  }

  private static boolean streamsFiles(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Scan node -> node.scan().format() == FileFormat.PARQUET;
      case PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.DuplicateCheck _,
          PlanNode.ReadToEnd _,
          PlanNode.RestoreOrder _,
          PlanNode.RowIdFilter _ ->
          streamsFiles(plan.getInputs().getFirst());
      case PlanNode.RowLookup _, PlanNode.ExceptionMerge _ ->
          streamsFiles(plan.getInputs().getLast());
      case PlanNode.Union _ -> plan.getInputs().stream().allMatch(Rescans::streamsFiles);
      case PlanNode.Join join -> isStreaming(join) && streamsFiles(join.probe());
      default -> false;
    };
  }

  private static boolean isStreaming(PlanNode.Join join) {
    return join.build() instanceof PlanNode.BroadcastRead
        && join.nearest() == null
        && join.type().isPerProbeRow();
  }

  /**
   * Returns {@code columns} of the same rows. It verifies no speculation and skips the errors of
   * other columns, so some stage must evaluate {@code rows} itself.
   */
  static Fragment selectColumns(Fragment rows, List<ColumnReference> columns) {
    PlanNode root = selectColumns(rows.root(), rows.getIndexes(columns));
    double omittedShare =
        1 - (1.0 + countScannedColumns(root)) / (1 + countScannedColumns(rows.root()));
    return rows.withRoot(root, columns)
        .addTraits(
            StageTraits.createForInput(List.of(), -omittedShare * rows.traits().inputBytes()));
  }

  static int countScannedColumns(PlanNode plan) {
    return listScans(plan).stream().mapToInt(scan -> scan.columns().size()).sum();
  }

  private static PlanNode selectColumns(PlanNode plan, List<Integer> columns) {
    Pruned pruned = pruneNode(plan, columns);
    return pruned.columns.equals(columns)
        ? pruned.node
        : new PlanNode.Project(
            pruned.node,
            Lists.map(
                columns,
                column ->
                    pruned.bindExpression(
                        new ColumnReference(column, plan.outputTypes().get(column)))),
            Lists.select(plan.outputTypes(), columns));
  }

  private static Pruned pruneNode(PlanNode plan, Collection<Integer> requiredColumns) {
    List<Integer> required = List.copyOf(new TreeSet<>(requiredColumns));
    List<DataType> types = Lists.select(plan.outputTypes(), required);
    return switch (plan) {
      case PlanNode.Scan node -> pruneScan(node, required);
      case PlanNode.DuplicateCheck node -> pruneNode(node.input(), required);
      case PlanNode.ReadToEnd node -> pruneNode(node.input(), required);
      case PlanNode.RestoreOrder(PlanNode.Join join, var _) when isStreaming(join) -> {
        Pruned input =
            pruneJoin(join, Lists.removeDuplicates(Lists.append(required, getWidth(join) - 1)));
        yield new Pruned(
            new PlanNode.RestoreOrder(input.node, input.node.outputTypes()), input.columns);
      }
      case PlanNode.RowIdFilter node -> {
        Pruned input = pruneNode(node.input(), Lists.append(required, getWidth(node) - 1));
        yield new Pruned(
            new PlanNode.RowIdFilter(
                input.node,
                node.rowIds(),
                node.keepsListedRows(),
                node.firstScanStageId(),
                input.node.outputTypes()),
            input.columns);
      }
      case PlanNode.Filter node -> {
        Pruned input =
            pruneNode(node.input(), Lists.concat(required, listColumns(List.of(node.predicate()))));
        yield new Pruned(
            new PlanNode.Filter(
                input.node, input.bindExpression(node.predicate()), input.node.outputTypes()),
            input.columns);
      }
      case PlanNode.Project node -> {
        List<Expression> expressions = Lists.select(node.expressions(), required);
        Pruned input = pruneNode(node.input(), listColumns(expressions));
        yield new Pruned(
            new PlanNode.Project(input.node, Lists.map(expressions, input::bindExpression), types),
            required);
      }
      case PlanNode.Union node ->
          new Pruned(
              new PlanNode.Union(
                  Lists.map(node.inputs(), input -> selectColumns(input, required)), types),
              required);
      case PlanNode.DrawKey node -> {
        int width = getWidth(node.input());
        Pruned input = pruneNode(node.input(), selectRange(required, 0, width));
        List<Integer> columns = Lists.append(input.columns, width);
        yield new Pruned(new PlanNode.DrawKey(input.node, selectTypes(node, columns)), columns);
      }
      case PlanNode.TaskIndex node -> {
        int width = getWidth(node.input());
        Pruned input = pruneNode(node.input(), selectRange(required, 0, width));
        List<Integer> columns = Lists.append(input.columns, width);
        yield new Pruned(new PlanNode.TaskIndex(input.node, selectTypes(node, columns)), columns);
      }
      case PlanNode.RowLookup node -> pruneLookup(node, node.rowIdColumn(), required);
      case PlanNode.ExceptionMerge node -> pruneLookup(node, node.rowIdColumn(), required);
      case PlanNode.Join node when isStreaming(node) -> pruneJoin(node, required);
      default -> new Pruned(plan, Lists.findIndexes(plan.outputTypes(), _ -> true));
    };
  }

  private static Pruned pruneScan(PlanNode.Scan node, List<Integer> required) {
    TableScan scan = node.scan();
    List<Integer> stored = selectRange(required, 0, scan.columns().size());
    List<Integer> columns = scan.hasRowIds() ? Lists.append(stored, scan.columns().size()) : stored;
    return new Pruned(
        new PlanNode.Scan(
            scan.withSchema(
                scan.schema(), Lists.select(scan.columns(), stored), scan.pruningPredicate()),
            selectTypes(node, columns)),
        columns);
  }

  /** The lookup's first input has the row ids, and its last one the rows, which end with theirs. */
  private static Pruned pruneLookup(PlanNode lookup, int rowIdColumn, List<Integer> required) {
    PlanNode source = lookup.getInputs().getLast();
    int width = getWidth(lookup.getInputs().getFirst());
    Pruned input =
        pruneNode(
            lookup.getInputs().getFirst(),
            Lists.append(selectRange(required, 0, width), rowIdColumn));
    Pruned rows =
        pruneNode(
            source,
            Lists.append(selectRange(required, width, getWidth(source)), getWidth(source) - 1));
    List<Integer> columns = input.appendColumns(rows, width);
    int rowIdIndex = input.columns.indexOf(rowIdColumn);
    List<DataType> types = selectTypes(lookup, columns);
    return new Pruned(
        lookup instanceof PlanNode.ExceptionMerge merge
            ? new PlanNode.ExceptionMerge(
                input.node,
                rowIdIndex,
                merge.exceptionIds(),
                rows.node,
                merge.firstScanStageId(),
                types)
            : new PlanNode.RowLookup(input.node, rowIdIndex, rows.node, types),
        columns);
  }

  private static Pruned pruneJoin(PlanNode.Join join, List<Integer> required) {
    List<Integer> outputs = Lists.select(join.outputColumns(), required);
    int width = getWidth(join.probe());
    List<Integer> used =
        Lists.concat(
            Lists.concat(outputs, Lists.map(join.keys(), PlanNode.JoinKey::probeColumn)),
            listColumns(Stream.ofNullable(join.residual()).toList()));
    Pruned probe = pruneNode(join.probe(), selectRange(used, 0, width));
    // The build columns and the mark follow the probe columns.
    Pruned pair =
        new Pruned(
            join,
            Lists.concat(
                probe.columns,
                IntStream.rangeClosed(width, width + getWidth(join.build())).boxed().toList()));
    return new Pruned(
        new PlanNode.Join(
            probe.node,
            join.build(),
            join.type(),
            Lists.map(
                join.keys(),
                key ->
                    new PlanNode.JoinKey(
                        probe.columns.indexOf(key.probeColumn()),
                        key.buildColumn(),
                        key.nullSafe())),
            join.residual() == null ? null : pair.bindExpression(join.residual()),
            Lists.map(outputs, pair.columns::indexOf),
            selectTypes(join, required)),
        required);
  }

  /** Returns the columns among the {@code count} from {@code start}, relative to {@code start}. */
  private static List<Integer> selectRange(List<Integer> columns, int start, int count) {
    return columns.stream()
        .filter(column -> column >= start && column < start + count)
        .map(column -> column - start)
        .toList();
  }

  private static List<Integer> listColumns(List<Expression> expressions) {
    return Lists.map(Expressions.getColumns(expressions), ColumnReference::index);
  }

  private static List<DataType> selectTypes(PlanNode plan, List<Integer> columns) {
    return Lists.select(plan.outputTypes(), columns);
  }

  private static int getWidth(PlanNode plan) {
    return plan.outputTypes().size();
  }

  static List<TableScan> listScans(PlanNode plan) {
    return plan instanceof PlanNode.Scan node
        ? List.of(node.scan())
        : Lists.flatMap(plan.getInputs(), Rescans::listScans);
  }
}
