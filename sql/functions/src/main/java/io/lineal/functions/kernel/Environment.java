package io.lineal.functions.kernel;

import java.time.ZoneId;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The context of one batch's expressions.
 *
 * @param nextRowId the next value of {@code monotonically_increasing_id}
 * @param taskIndex of the task that the batch is running
 */
public record Environment(
    ZoneId timeZone,
    long submitTimeMicros,
    long stageAttemptId,
    AtomicLong nextRowId,
    AtomicInteger taskIndex,
    PythonEvaluator python) {
  /** A batch may draw 2^36 row ids before it reaches those of another. */
  private static final int ROW_ID_BITS = 36;

  public Environment(ZoneId timeZone, long submitTimeMicros, long stageAttemptId) {
    this(
        timeZone,
        submitTimeMicros,
        stageAttemptId,
        new AtomicLong(),
        new AtomicInteger(),
        PythonEvaluator.NONE);
  }

  /** Returns the environment of the batch that {@code batchIndex} identifies in its stage. */
  public Environment withBatchIndex(int batchIndex) {
    return new Environment(
        timeZone,
        submitTimeMicros,
        stageAttemptId,
        new AtomicLong((long) batchIndex << ROW_ID_BITS),
        new AtomicInteger(),
        python);
  }

  public Environment withTimeZone(ZoneId zone) {
    return new Environment(zone, submitTimeMicros, stageAttemptId, nextRowId, taskIndex, python);
  }

  public Environment withPython(PythonEvaluator evaluator) {
    return new Environment(
        timeZone, submitTimeMicros, stageAttemptId, nextRowId, taskIndex, evaluator);
  }
}
