package io.lineal.execution;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskResults;
import io.lineal.functions.Functions;

/** Runs the batches of one stage attempt on one worker. Thread-safe. */
public final class StageExecutor implements AutoCloseable {
  private final StagePlan stage;

  /**
   * @param broadcastBudget bounds the broadcast hash tables, which outlive a batch
   */
  public StageExecutor(
      JobPlan job, int stageId, Functions functions, MemoryBudget broadcastBudget) {
    this.stage = job.getStage(stageId);
  }

  /** Runs the batch's tasks on the calling thread, and closes every input that it opened. */
  public TaskResults executeBatch(BatchContext context) {
    throw new LinealException(ErrorCode.SQL_UNSUPPORTED, "No operator for stage " + stage.id());
  }

  /** Releases the broadcast hash tables. */
  @Override
  public void close() {}
}
