package io.lineal.planner.guess;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.SchemaGuesses.LayoutGuess;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.ExtendedTable;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import java.util.List;
import java.util.Map;

/**
 * Refuses a script that reads a table with an unconfirmed {@link LayoutGuess}. For example, {@code
 * count(*)} would be one too low if the assumed header were data.
 */
public final class LayoutCheck {
  private LayoutCheck() {}

  /** Call it after the analysis of the whole script, whose column names confirm layouts. */
  public static void checkOutputs(List<QueryOutput> outputs) {
    boolean displaysTable = outputs.size() == 1 && displaysTable(outputs.getFirst());
    for (LogicalNode node : Plans.listAllNodes(Lists.map(outputs, QueryOutput::plan))) {
      LayoutGuess guess =
          node instanceof LogicalNode.Scan scan ? scan.table().getGuesses().layout() : null;
      if (guess != null && !(displaysTable && guess.isDisplayable())) {
        throw guess.error();
      }
    }
  }

  /** Returns whether {@code output} is a result with all columns of one table, by their names. */
  private static boolean displaysTable(QueryOutput output) {
    return output.destination() instanceof StageOutput.Result result
        && returnsAllColumns(output.plan(), output.columns())
        && Plans.listAllNodes(List.of(output.plan())).getLast() instanceof LogicalNode.Scan scan
        && Lists.map(result.fields(), Field::name)
            .contains(scan.table().getSchema().getFirst().name());
  }

  private static boolean returnsAllColumns(LogicalNode plan, List<? extends Expression> columns) {
    return switch (plan) {
      case LogicalNode.Scan scan -> {
        Catalog.Table table = ExtendedTable.unwrapTable(scan.table());
        yield columns.containsAll(scan.columns().subList(0, table.getSchema().size()));
      }
      case LogicalNode.Project project ->
          returnsAllColumns(project.input(), replaceColumns(columns, project.getDefinitions()));
      case LogicalNode.SharedRead read ->
          returnsAllColumns(
              read.source().getPlan(),
              replaceColumns(columns, Lists.zipToMap(read.columns(), read.sourceColumns())));
      case LogicalNode.Filter _, LogicalNode.Sort _, LogicalNode.Limit _ ->
          returnsAllColumns(plan.getInputs().getFirst(), columns);
      default -> false;
    };
  }

  private static List<Expression> replaceColumns(
      List<? extends Expression> columns, Map<? extends Expression, Expression> definitions) {
    return Lists.map(columns, column -> definitions.getOrDefault(column, column));
  }
}
