package io.lineal.core.message;

import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;

/**
 * One execution of a range of tasks, and the segment that it writes. {@code executionId} alone is
 * unique within a job.
 */
public record BatchId(StageAttempt stage, ExecutionId executionId, TaskRange tasks) {}
