package io.lineal.core.task;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What a worker supplies to the operators of one batch, which runs on one thread. */
public interface BatchContext {
  TaskRange getTasks();

  /**
   * Returns the index of the batch's first task, which differs even among the parts of a skew
   * split.
   */
  default int getBatchIndex() {
    return getTasks().start();
  }

  /** Returns whether the batch is a part of a skew split other than the first. */
  default boolean isFurtherSplitPart() {
    return getBatchIndex() != getTasks().start();
  }

  /** Returns the value of STAGE_ATTEMPT_ID(). */
  long getStageAttemptId();

  /** Counts the attempts of the stage from 1. */
  int getAttemptNumber();

  TaskInput openScan(TableScan scan);

  TaskInput openShuffle(PlanNode.ShuffleRead read);

  /**
   * Waits for all shuffle inputs, none of which may be open, and returns their total size. Returns
   * null if they do not support {@link TaskInput#readTasks}.
   */
  default @Nullable ShuffleSize awaitShuffleSize() {
    return null;
  }

  /** Returns all rows of the producer as task 0. */
  TaskInput openBroadcast(PlanNode.BroadcastRead read);

  PageSink getSink();

  /** Returns the budget that this batch's operators share. */
  MemoryBudget getMemoryBudget();

  /** Returns a directory that the worker deletes when the batch ends. */
  Path getSpillDirectory();

  /** Adds rows that no input has delivered to the input rows in the batch's progress. */
  default void recordGeneratedRows(int rowCount) {}

  /** Returns a local copy of a function's code, which exists until the job ends. */
  default Path downloadCode(String uri) {
    throw new UnsupportedOperationException("This context has no store");
  }

  /** Adds to the spilled bytes in the batch's metrics. */
  default void recordSpilledBytes(long byteCount) {}

  /** Records that the batch deletes a spill file of {@code byteCount} bytes. */
  default void recordDeletedSpill(long byteCount) {}

  /** Throws CANCELLED if the batch was cancelled. Call it once per page: it counts as progress. */
  void checkCancelled();
}
