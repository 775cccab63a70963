package io.lineal.planner.explain;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.plan.AggregateCall;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.plan.SortKey;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Lists;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Formats operators, one per line. {@code $2} is the third column of an operator's input. */
final class OperatorFormatter {
  private static final int MAX_LIST_LENGTH = 40;
  private static final Set<String> WORD_OPERATORS = Set.of("and", "or", "div", "like");

  private OperatorFormatter() {}

  static List<String> formatTree(PlanNode node) {
    List<String> inputLines = Lists.flatMap(node.getInputs(), OperatorFormatter::formatTree);
    return Lists.concat(List.of(formatOperator(node)), Lists.map(inputLines, line -> "  " + line));
  }

  static String formatOutput(StageOutput output) {
    return switch (output) {
      case StageOutput.Discard _ -> "discarded";
      case StageOutput.Result result -> "result " + formatList(result.fields(), Field::name);
      case StageOutput.TableWrite(TableTarget target) -> target.mode() + " table " + target.name();
      case StageOutput.Shuffle(Partitioning partitioning)
          when partitioning.partitionCount() == 1
              && !(partitioning instanceof Partitioning.Hash hash && !hash.columns().isEmpty()) ->
          "one partition";
      case StageOutput.Shuffle(Partitioning partitioning) ->
          formatPartitioning(partitioning) + ", partition count " + partitioning.partitionCount();
    };
  }

  private static String formatPartitioning(Partitioning partitioning) {
    return switch (partitioning) {
      case Partitioning.Hash hash -> "hash of " + formatColumns(hash.columns());
      case Partitioning.HashOrTask hash ->
          "hash of %s, or by task where $%d is NULL"
              .formatted(formatColumns(hash.columns()), hash.nullColumn());
      case Partitioning.HashOrSpread hash ->
          "hash of %s, or of %s where $%d"
              .formatted(
                  formatColumns(hash.columns()),
                  formatColumns(hash.spreadColumns()),
                  hash.flagColumn());
      case Partitioning.LaterHash hash ->
          "hash of %s, or of %s for the frequent keys of stage %d"
              .formatted(
                  formatExpressions(hash.laterKeys()),
                  formatColumns(hash.columns()),
                  hash.frequentKeys().stageId());
      case Partitioning.ByTask _ -> "by task";
      case Partitioning.ByRowId byRowId -> "by row id $" + byRowId.column();
      case Partitioning.RoundRobin _ -> "round-robin";
      case Partitioning.KeyRange range ->
          "range of "
              + formatSortKeys(range.keys())
              + " sampled by stage "
              + range.sample().stageId();
    };
  }

  private static String formatOperator(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Scan(TableScan scan, var _) ->
          "Scan %s %s%s, file count %d%s"
              .formatted(
                  scan.tableName(),
                  formatList(Lists.select(scan.schema(), scan.columns()), Field::name),
                  scan.hasRowIds() ? " with row ids" : "",
                  scan.splits().fileCount(),
                  scan.csvLayout() == null ? "" : ", CSV " + scan.csvLayout());
      case PlanNode.Values node ->
          "Values " + formatList(node.rows(), OperatorFormatter::formatExpressions);
      case PlanNode.Range node ->
          "Range from %d, step %d, row count %d"
              .formatted(node.start(), node.step(), node.rowCount());
      case PlanNode.ShuffleRead node ->
          "ShuffleRead stage " + node.stageId() + " " + formatColumns(node.columns());
      case PlanNode.BroadcastRead node ->
          "BroadcastRead stage " + node.stageId() + " " + formatColumns(node.columns());
      case PlanNode.Filter node -> "Filter " + formatExpression(node.predicate());
      case PlanNode.Project node -> "Project " + formatExpressions(node.expressions());
      case PlanNode.Aggregate node ->
          "Aggregate %s by %s %s"
              .formatted(
                  node.mode(),
                  formatColumns(node.groupColumns()),
                  formatList(node.calls(), OperatorFormatter::formatAggregate));
      case PlanNode.Join node -> formatJoin(node);
      case PlanNode.RowLookup node -> "RowLookup by $" + node.rowIdColumn();
      case PlanNode.RowIdFilter node ->
          "RowIdFilter " + (node.keepsListedRows() ? "keeps" : "drops") + " the listed rows";
      case PlanNode.AssignRowIds _ -> "AssignRowIds";
      case PlanNode.RestoreOrder _ -> "RestoreOrder by row id";
      case PlanNode.ReadToEnd _ -> "ReadToEnd";
      case PlanNode.ExceptionMerge node -> "ExceptionMerge by $" + node.rowIdColumn();
      case PlanNode.FirstRowMark node ->
          "FirstRowMark by %s and %s order $%d"
              .formatted(
                  formatColumns(node.keyColumns()),
                  formatColumns(node.dependentColumns()),
                  node.orderColumn());
      case PlanNode.Speculation _ ->
          "Speculation: the first input, or the second once that is refuted";
      case PlanNode.DuplicateCheck _ -> "DuplicateCheck";
      case PlanNode.DefaultRow node -> "DefaultRow with row id $" + node.rowIdColumn();
      case PlanNode.OncePerPartition _ -> "OncePerPartition";
      case PlanNode.Buffer _ -> "Buffer the first input for the second";
      case PlanNode.Route node ->
          "Route by %s: rows that %s"
              .formatted(formatExpression(node.key()), node.emitsMovedRows() ? "move" : "stay");
      case PlanNode.BufferRead _ -> "BufferRead";
      case PlanNode.Window node ->
          "Window by %s order %s %s"
              .formatted(
                  formatColumns(node.partitionColumns()),
                  formatSortKeys(node.orderKeys()),
                  formatList(
                      node.calls(), call -> call.function() + formatColumns(call.arguments())));
      case PlanNode.TopN node ->
          "TopN %s %d by %s order %s"
              .formatted(
                  node.mode(),
                  node.limit(),
                  formatColumns(node.partitionColumns()),
                  formatSortKeys(node.orderKeys()));
      case PlanNode.DrawKey _ -> "DrawKey position per task";
      case PlanNode.Sort node -> "Sort " + formatSortKeys(node.keys());
      case PlanNode.Limit node ->
          "Limit " + node.limit() + (node.offset() == 0 ? "" : " offset " + node.offset());
      case PlanNode.Union _ -> "Union";
      case PlanNode.TaskIndex _ -> "TaskIndex";
      case PlanNode.Expand node ->
          "Expand " + formatList(node.projections(), OperatorFormatter::formatExpressions);
      case PlanNode.PythonMap node ->
          "PythonMap "
              + formatExpression(node.call())
              + (node.keyColumns().isEmpty()
                  ? ""
                  : " by " + formatList(node.keyColumns(), index -> "$" + index));
      case PlanNode.Explode node ->
          "Explode $" + node.arrayColumn() + (node.outer() ? " outer" : "");
    };
  }

  private static String formatJoin(PlanNode.Join join) {
    int buildOffset = join.probe().outputTypes().size();
    return "Join %s on %s%s%s, output %s"
        .formatted(
            join.type(),
            formatList(
                join.keys(),
                key ->
                    "$"
                        + key.probeColumn()
                        + (key.nullSafe() ? " <=> $" : " = $")
                        + (buildOffset + key.buildColumn())),
            join.residual() == null ? "" : " where " + formatExpression(join.residual()),
            join.nearest() == null
                ? ""
                : ", nearest "
                    + join.nearest().limit()
                    + " by "
                    + formatSortKeys(join.nearest().keys()),
            formatColumns(join.outputColumns()));
  }

  private static String formatAggregate(AggregateCall call) {
    return call.function()
        + formatColumns(call.arguments())
        + (call.filterColumn() == null ? "" : " filter $" + call.filterColumn());
  }

  private static String formatExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> "$" + column.index();
      case Literal literal -> formatLiteral(literal);
      case Call call when call.function().equals(PythonFunction.CALL_NAME) ->
          "python "
              + PythonFunction.parseArguments(call.arguments()).name()
              + formatExpressions(call.arguments().subList(1, call.arguments().size()));
      case Call call when call.function().endsWith("cast") ->
          call.function()
              + "("
              + formatExpression(call.arguments().getFirst())
              + " as "
              + call.type()
              + ")";
      case Call call
          when call.arguments().size() == 2
              && (!Character.isLetter(call.function().charAt(0))
                  || WORD_OPERATORS.contains(call.function())) ->
          "("
              + formatExpression(call.arguments().getFirst())
              + " "
              + call.function()
              + " "
              + formatExpression(call.arguments().getLast())
              + ")";
      case Call call -> call.function() + formatExpressions(call.arguments());
    };
  }

  private static String formatLiteral(Literal literal) {
    if (literal.value() == null) {
      return "NULL";
    }
    return switch (literal.type().kind()) {
      case STRING -> "'" + literal.value().replace("\n", "\\n") + "'";
      case BINARY -> "X'" + literal.value() + "'";
      case INTERVAL_DAY_TIME ->
          Duration.of(Long.parseLong(literal.value()), ChronoUnit.MICROS).toString();
      case INTERVAL_YEAR_MONTH -> "P" + literal.value() + "M";
      default -> String.valueOf(JavaValues.getValue(literal));
    };
  }

  private static String formatExpressions(List<Expression> expressions) {
    return formatList(expressions, OperatorFormatter::formatExpression);
  }

  private static String formatColumns(List<Integer> columns) {
    return formatList(columns, column -> "$" + column);
  }

  private static String formatSortKeys(List<SortKey> keys) {
    return formatList(
        keys,
        key ->
            "$"
                + key.column()
                + (key.descending() ? " desc" : "")
                + (key.descending() != key.nullsFirst()
                    ? ""
                    : key.nullsFirst() ? " nulls first" : " nulls last"));
  }

  private static <T> String formatList(List<T> values, Function<T, String> formatter) {
    String omitted =
        values.size() > MAX_LIST_LENGTH
            ? ", and " + (values.size() - MAX_LIST_LENGTH) + " more"
            : "";
    return values.stream()
        .limit(MAX_LIST_LENGTH)
        .map(formatter)
        .collect(Collectors.joining(", ", "(", omitted + ")"));
  }
}
