package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.parser.HintNames;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** The hints of a SELECT. As in Spark, an unknown hint only causes a notice. */
final class Hints {
  private final List<SqlNode> hints;

  Hints(List<SqlNode> hints) {
    this.hints = hints;
  }

  Set<String> getBroadcastNames() {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (SqlNode hint : hints) {
      if (Syntax.unwrap(hint) instanceof Syntax.FunctionCall call
          && HintNames.BROADCAST.contains(call.name())) {
        for (SqlNode argument : call.arguments()) {
          if (!(argument instanceof SqlIdentifier name)) {
            throw SqlErrors.createInvalid(argument, "A broadcast hint takes names of relations");
          }
          names.add(name.names.getLast());
        }
      }
    }
    return names;
  }

  void applyRepartition(ExpressionAnalyzer analyzer) {
    for (SqlNode hint : hints) {
      if (Syntax.unwrap(hint) instanceof Syntax.FunctionCall call
          && HintNames.PARTITIONING.contains(call.name())) {
        if (call.name().equals("repartition_by_range")) {
          throw SqlErrors.createUnsupported(
              hint, "REPARTITION_BY_RANGE, unlike REPARTITION(n, column) and ORDER BY,");
        }
        List<SqlNode> keys = new ArrayList<>(call.arguments());
        long partitionCount = 0;
        if (!keys.isEmpty() && Syntax.unwrap(keys.getFirst()) instanceof Syntax.Constant) {
          partitionCount =
              analyzer.context().evaluateCount(keys.removeFirst(), "The partition count");
          if (partitionCount == 0 || partitionCount > Repartition.MAX_PARTITION_COUNT) {
            throw SqlErrors.createInvalid(
                hint,
                "The partition count must be 1 to %d, not %d"
                    .formatted(Repartition.MAX_PARTITION_COUNT, partitionCount));
          }
        }
        PlanBuilder builder = analyzer.builder();
        // Spark's COALESCE never adds partitions, which a shuffle may.
        if (call.name().equals("coalesce") && (partitionCount != 1 || !keys.isEmpty())) {
          throw SqlErrors.createUnsupported(
              hint, "COALESCE, unlike REPARTITION(n) and COALESCE(1),");
        }
        builder.restoreInputOrder();
        List<ColumnReference> columns =
            builder.computeColumns(Lists.map(keys, analyzer::analyzeExpression), hint);
        builder.setPlan(
            SourceOrder.keepOrder(
                new Repartition(
                    builder.getPlan(), columns, (int) partitionCount, SqlErrors.getPosition(hint)),
                analyzer.context()));
      }
    }
  }
}
