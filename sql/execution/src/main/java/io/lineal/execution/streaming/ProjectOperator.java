package io.lineal.execution.streaming;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PythonFunction;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.runtime.SlicedEvaluation;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.expression.PageProjector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions, in slices of a page if they are many or can multiply the input's size. */
public final class ProjectOperator implements Operator {

  private static final int MAX_SMALL_SIZE_ARGUMENT = 64;

  private final Operator input;
  private final PageProjector projection;
  private final @Nullable SlicedEvaluation slices;

  public ProjectOperator(BatchResources resources, Operator input, List<Expression> expressions) {
    this.input = input;
    projection = resources.compileProjection(expressions);
    slices =
        expressions.stream().anyMatch(ProjectOperator::mayExpand)
                || SlicedEvaluation.isWide(expressions)
            ? new SlicedEvaluation(expressions)
            : null;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    PageSource pages = input.openTask(taskIndex);
    SlicedEvaluation evaluation = slices;
    return evaluation != null
        ? pages.expandPages(page -> evaluation.projectPage(projection, page))
        : pages.transformPages(projection::projectPage);
  }

  private static boolean mayExpand(Expression expression) {
    PythonFunction python = PythonFunction.findFunction(expression);
    if (python != null
        && python.takesSingleRows()
        && RowSizes.hasVariableWidth(expression.type())) {
      return true;
    }
    return expression instanceof Expression.Call call
        && ((FunctionRegistry.getProperties(call).hasTrait(Trait.EXPANDS_INPUT)
                && !isSmallSize(call.arguments().get(1)))
            || call.arguments().stream().anyMatch(ProjectOperator::mayExpand));
  }

  private static boolean isSmallSize(Expression argument) {
    return argument instanceof Expression.Literal literal
        && literal.value() != null
        && Long.parseLong(literal.value()) <= MAX_SMALL_SIZE_ARGUMENT;
  }
}
