package io.lineal.scheduler.effects;

import io.lineal.core.task.ExecutionId;

/** The identifiers that one leader gives to executions, requests and timers. */
public final class IdAllocator {
  private static final long EXECUTIONS_PER_MILLI = 1000;

  private final long epoch;
  private long nextSequence = 1;
  private long lastExecutionSequence;

  public IdAllocator(long epoch) {
    this.epoch = epoch;
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns a positive number that this leader has not used. */
  public long allocateSequence() {
    return nextSequence++;
  }

  /** The id contains its time, because the leaders of a restored log repeat earlier epochs. */
  public ExecutionId allocateExecutionId(long nowMillis) {
    lastExecutionSequence = Math.max(lastExecutionSequence + 1, nowMillis * EXECUTIONS_PER_MILLI);
    return new ExecutionId(epoch, lastExecutionSequence);
  }

  public static boolean wasAllocatedBefore(ExecutionId id, long timeMillis) {
    return id.sequence() < timeMillis * EXECUTIONS_PER_MILLI;
  }
}
