package io.lineal.execution.fusion;

import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.ShuffleSize;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import org.jspecify.annotations.Nullable;

/**
 * The division of a batch into groups of {@code size} tasks, each of which is one run of {@code
 * plan}. A group has the index of its first task.
 */
public record TaskGroups(FusedPlan plan, TaskRange tasks, int size) {
  /** In a larger task, the operators' fixed costs are less than those of one more key. */
  private static final long MAX_TASK_BYTES = 128 << 10;

  /** The same for the reader, which has a fixed cost for each slice and task. */
  private static final long MAX_TASK_BYTES_PER_SLICE = 1 << 10;

  /** Keeps a group's hash tables in the CPU cache. */
  private static final long GROUP_BYTES = 1 << 20;

  private static final long GROUP_BYTES_PER_SLICE = 4 * MAX_TASK_BYTES_PER_SLICE;

  /** Decoded rows and their hash tables take several times their size in a shuffle. */
  private static final int MEMORY_DIVISOR = 16;

  /** Waits for the batch's shuffle inputs, and returns null unless its tasks are small. */
  public static @Nullable TaskGroups createGroups(FusedPlan plan, BatchContext context) {
    TaskRange tasks = context.getTasks();
    ShuffleSize input = tasks.getTaskCount() > 1 ? context.awaitShuffleSize() : null;
    if (input == null) {
      return null;
    }
    long taskBytes = input.byteCount() / tasks.getTaskCount() + 1;
    long groupBytes =
        Math.min(
            Math.max(GROUP_BYTES, GROUP_BYTES_PER_SLICE * input.sliceCount()),
            context.getMemoryBudget().getLimitBytes() / MEMORY_DIVISOR);
    int size = Math.clamp(groupBytes / taskBytes, 1, tasks.getTaskCount());
    return size > 1
            && taskBytes <= Math.max(MAX_TASK_BYTES, MAX_TASK_BYTES_PER_SLICE * input.sliceCount())
        ? new TaskGroups(plan, tasks, size)
        : null;
  }

  public TaskRange getGroup(int firstTask) {
    return new TaskRange(firstTask, Math.min(firstTask + size, tasks.end()));
  }

  /** Returns the input of {@code read}, a leaf of the fused plan, whose tasks are the groups. */
  public TaskInput openShuffle(BatchContext context, PlanNode.ShuffleRead read) {
    TaskInput input = context.openShuffle(plan.getOriginalRead(read));
    return new TaskInput() {
      @Override
      public @Nullable Page readPage(int taskIndex) {
        return input.readTasks(getGroup(taskIndex));
      }

      @Override
      public long getRetainedBytes() {
        return input.getRetainedBytes();
      }

      @Override
      public void close() {
        input.close();
      }
    };
  }
}
