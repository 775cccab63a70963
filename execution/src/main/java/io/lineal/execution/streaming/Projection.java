package io.lineal.execution.streaming;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Expression;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.functions.ScalarEvaluator;
import java.util.List;

/** Evaluates a list of expressions on pages. */
public final class Projection {
  private final ScalarEvaluator[] evaluators;

  public Projection(BatchResources resources, List<Expression> expressions) {
    evaluators =
        expressions.stream().map(resources::compileExpression).toArray(ScalarEvaluator[]::new);
  }

  public Page projectPage(Page page) {
    Column[] columns = new Column[evaluators.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = evaluators[i].evaluate(page);
    }
    return new Page(page.rowCount(), columns);
  }
}
