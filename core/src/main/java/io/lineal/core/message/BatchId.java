package io.lineal.core.message;

import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a range of tasks, and the segment that it writes. {@code executionId} alone is
 * unique within a job.
 */
public record BatchId(StageAttempt stage, ExecutionId executionId, TaskRange tasks) {
  /**
   * A reader looks up each segment of a stage several times, and the generated methods are chains
   * of method handles that only C2 makes fast.
   */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BatchId that
        && executionId.epoch() == that.executionId.epoch()
        && executionId.sequence() == that.executionId.sequence()
        && tasks.equals(that.tasks)
        && stage.equals(that.stage);
  }

  @Override
  public int hashCode() {
    return 31
            * (31 * stage.hashCode()
                + 31 * Long.hashCode(executionId.epoch())
                + Long.hashCode(executionId.sequence()))
        + tasks.hashCode();
  }
}
