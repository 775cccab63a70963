package io.lineal.execution.runtime;

import io.lineal.core.column.Page;
import io.lineal.core.task.RowCounts;
import io.lineal.core.task.TaskRange;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the {@link RowCounts} of one batch. */
public final class RowCounter {
  private final TaskRange tasks;
  private final List<InputCount> inputs = new ArrayList<>();
  private final Set<RowCounts.Read> broadcastReads = new LinkedHashSet<>();
  private long writtenRowCount;

  RowCounter(TaskRange tasks) {
    this.tasks = tasks;
  }

  /**
   * Counts the rows of {@code input}, which repeats or reads those of stage {@code stageId}.
   *
   * @param groupSize the number of tasks whose rows each task of {@code input} has
   */
  public Operator countTasks(Operator input, int stageId, RowCounts.Kind kind, int groupSize) {
    InputCount count = new InputCount(stageId, kind, tasks);
    inputs.add(count);
    return taskIndex -> count.countPages(input.openTask(taskIndex), taskIndex, groupSize);
  }

  PageSource countBroadcast(PageSource pages, int stageId) {
    InputCount count = new InputCount(stageId, RowCounts.Kind.BROADCAST, new TaskRange(0, 1));
    return count.countPages(pages, 0, 1).runAtEnd(() -> broadcastReads.add(count.getRead()));
  }

  public void addWrittenPage(Page page) {
    writtenRowCount += page.rowCount();
  }

  public RowCounts getCounts() {
    Set<RowCounts.Read> reads = new LinkedHashSet<>(broadcastReads);
    inputs.stream()
        .filter(count -> count.nextTask >= count.endTask)
        .forEach(count -> reads.add(count.getRead()));
    return new RowCounts(writtenRowCount, List.copyOf(reads));
  }

  private static final class InputCount {
    private final int stageId;
    private final RowCounts.Kind kind;
    private final int endTask;

    /** The tasks before this one were read to their end. */
    private int nextTask;

    private long rowCount;

    InputCount(int stageId, RowCounts.Kind kind, TaskRange tasks) {
      this.stageId = stageId;
      this.kind = kind;
      nextTask = tasks.start();
      endTask = tasks.end();
    }

    PageSource countPages(PageSource pages, int taskIndex, int groupSize) {
      return () -> {
        Page page = pages.nextPage();
        if (page != null) {
          rowCount += page.rowCount();
        } else if (taskIndex == nextTask) {
          nextTask += groupSize;
        }
        return page;
      };
    }

    RowCounts.Read getRead() {
      return new RowCounts.Read(stageId, kind, rowCount);
    }
  }
}
