package io.lineal.benchmarks.kernels;

import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch that reads pages from memory and discards its output. */
final class InMemoryBatch implements BatchContext {
  private final List<List<List<Page>>> inputs;
  private final MemoryBudget budget = new MemoryBudget(1L << 30);

  /**
   * @param inputs the pages of each task, for the producer stages 0, 1, ...
   */
  InMemoryBatch(List<List<List<Page>>> inputs) {
    this.inputs = inputs;
  }

  @Override
  public TaskRange getTasks() {
    return new TaskRange(0, inputs.getFirst().size());
  }

  @Override
  public int getAttemptNumber() {
    return 1;
  }

  @Override
  public long getStageAttemptId() {
    return 1;
  }

  @Override
  public TaskInput openScan(TableScan scan) {
    throw new UnsupportedOperationException("An in-memory batch has no table " + scan.tableName());
  }

  @Override
  public TaskInput openShuffle(PlanNode.ShuffleRead read) {
    return openInput(read.stageId(), read.columns());
  }

  @Override
  public TaskInput openBroadcast(PlanNode.BroadcastRead read) {
    return openInput(read.stageId(), read.columns());
  }

  @Override
  public PageSink getSink() {
    return (_, _) -> {};
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return budget;
  }

  @Override
  public Path getSpillDirectory() {
    throw new IllegalStateException(
        "The benchmark exceeded its budget of " + budget.getLimitBytes() + " bytes");
  }

  @Override
  public void checkCancelled() {}

  private TaskInput openInput(int stageId, List<Integer> columns) {
    List<Iterator<Page>> tasks = inputs.get(stageId).stream().map(List::iterator).toList();
    return new TaskInput() {
      @Override
      public @Nullable Page readPage(int taskIndex) {
        Iterator<Page> pages = tasks.get(taskIndex);
        return pages.hasNext() ? pages.next().selectColumns(columns) : null;
      }

      @Override
      public void close() {}
    };
  }
}
