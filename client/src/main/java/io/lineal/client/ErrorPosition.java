package io.lineal.client;

import org.jspecify.annotations.Nullable;

/**
 * Where in its script a job has failed. All numbers start at 1.
 *
 * @param stageId the stage of the failed task, or null if no task has failed
 */
public record ErrorPosition(int statement, int line, int column, @Nullable Integer stageId) {}
