package io.lineal.execution.streaming;

import com.sun.management.ThreadMXBean;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Expression;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.functions.PageProjector;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;

/**
 * Evaluates expressions. If a result can be far larger than its arguments, it starts with one row
 * at a time, and takes more while the results stay small.
 */
public final class ProjectOperator implements Operator {
  /** The functions whose second argument sets the size of the result. */
  private static final Set<String> EXPANDING_FUNCTIONS =
      Set.of("repeat", "lpad", "rpad", "array_repeat", "sequence");

  private static final int MAX_SMALL_SIZE_ARGUMENT = 64;
  private static final int GROWTH_FACTOR = 8;

  private final Operator input;
  private final PageProjector projection;
  private final boolean isExpanding;
  private int sliceRowCount = 1;

  public ProjectOperator(BatchResources resources, Operator input, List<Expression> expressions) {
    this.input = input;
    projection = resources.compileProjection(expressions);
    isExpanding = expressions.stream().anyMatch(ProjectOperator::mayExpand);
  }

  @Override
  public PageSource openTask(int taskIndex) {
    PageSource pages = input.openTask(taskIndex);
    return isExpanding
        ? pages.expandPages(this::projectSlices)
        : pages.transformPages(projection::projectPage);
  }

  private PageSource projectSlices(Page page) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return PageSource.slice(
        page.rowCount(),
        _ -> sliceRowCount,
        (start, count) -> {
          long startBytes = threads.getCurrentThreadAllocatedBytes();
          Page result =
              projection.projectPage(
                  count == page.rowCount() ? page : page.copyRange(start, count));
          // Only the allocations show an intermediate result, as in MD5(REPEAT(...)).
          long byteCount =
              Math.max(
                  RowSizes.sumBytes(result), threads.getCurrentThreadAllocatedBytes() - startBytes);
          sliceRowCount =
              Math.clamp(
                  RowSizes.MAX_PAGE_BYTES / 2 * count / (byteCount + 1),
                  1,
                  Math.min(GROWTH_FACTOR * sliceRowCount, Page.TARGET_ROW_COUNT));
          return result;
        });
  }

  private static boolean mayExpand(Expression expression) {
    return expression instanceof Expression.Call call
        && ((EXPANDING_FUNCTIONS.contains(call.function()) && !isSmallSize(call.arguments().get(1)))
            || call.arguments().stream().anyMatch(ProjectOperator::mayExpand));
  }

  private static boolean isSmallSize(Expression argument) {
    return argument instanceof Expression.Literal literal
        && literal.value() != null
        && Long.parseLong(literal.value()) <= MAX_SMALL_SIZE_ARGUMENT;
  }
}
