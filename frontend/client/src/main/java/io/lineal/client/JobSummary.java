package io.lineal.client;

import io.lineal.core.error.ErrorCode;
import org.jspecify.annotations.Nullable;

/** One row of the job list. Its {@code progress} lists no batches. */
public record JobSummary(
    String jobId,
    JobState state,
    @Nullable ErrorCode errorCode,
    String description,
    long submitTimeMillis,
    double wallSeconds,
    long taskCount,
    long completedTaskCount,
    int rollbackCount,
    double cpuSeconds,
    JobMetadata metadata,
    @Nullable JobProgress progress) {}
