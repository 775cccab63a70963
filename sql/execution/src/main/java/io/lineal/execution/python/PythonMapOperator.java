package io.lineal.execution.python;

import io.lineal.core.Heap;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.sort.ChangeDetector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams each task's rows through a Python function. The process waits for an answer to each of
 * its messages, so it is idle whenever this operator has returned a page.
 */
public final class PythonMapOperator implements Operator {
  private final PythonBatch batch;
  private final Operator input;
  private final PlanNode.PythonMap node;
  private final PythonFunction function;
  private final List<Integer> sentColumns;
  private @Nullable PythonCall call;

  /** Whether the function has results of an earlier task that were never read. */
  private boolean isRunning;

  public PythonMapOperator(PythonBatch batch, Operator input, PlanNode.PythonMap node) {
    this.batch = batch;
    this.input = input;
    this.node = node;
    function = PythonFunction.parseArguments(node.call().arguments());
    sentColumns =
        Stream.concat(
                node.keyColumns().stream(),
                node.call().arguments().stream()
                    .skip(1)
                    .map(column -> ((Expression.ColumnReference) column).index()))
            .toList();
  }

  @Override
  public PageSource openTask(int taskIndex) {
    abortFunction();
    ChangeDetector groups = new ChangeDetector(node.input().outputTypes(), node.keyColumns());
    PageSource pages = input.openTask(taskIndex).transformPages(page -> selectInput(page, groups));
    Page firstPage = pages.nextPage();
    if (firstPage == null) {
      return PageSource.EMPTY;
    }
    PeekingSource remaining = new PeekingSource(PageSource.of(firstPage).appendSource(() -> pages));
    return () -> readPage(remaining);
  }

  /** Returns the keys, the arguments, and a flag for each row that starts a group. */
  private Page selectInput(Page page, ChangeDetector groups) {
    boolean[] startsGroup = Heap.allocateBooleans(page.rowCount());
    groups.markChanges(node.keyColumns().isEmpty() ? page : page.flatten(), startsGroup);
    long[] flags = Heap.allocateLongs(page.rowCount());
    Arrays.setAll(flags, row -> startsGroup[row] ? 1 : 0);
    return page.selectColumns(sentColumns)
        .appendColumns(new LongColumn(page.rowCount(), flags, null));
  }

  private @Nullable Page readPage(PageSource pages) {
    PythonCall running = getCall();
    PythonProcess.Message message =
        running.sendCommand(isRunning ? PythonProcess.CONTINUE : PythonProcess.START);
    while (message.kind() == PythonProcess.NEED_INPUT) {
      Page page = pages.nextPage();
      message = page == null ? running.sendCommand(PythonProcess.END) : running.sendPage(page);
    }
    isRunning = message.kind() == PythonProcess.RESULT;
    return isRunning ? running.decodeResult(message) : null;
  }

  private void abortFunction() {
    while (isRunning) {
      isRunning = getCall().sendCommand(PythonProcess.ABORT).kind() != PythonProcess.END;
    }
  }

  private PythonCall getCall() {
    if (call == null) {
      List<DataType> types = new ArrayList<>();
      sentColumns.forEach(index -> types.add(node.input().outputTypes().get(index)));
      types.add(DataType.BOOLEAN);
      call =
          batch.defineOperatorCall(
              function, node.keyColumns().size(), types, node.outputTypes(), this::abortFunction);
    }
    return call;
  }
}
