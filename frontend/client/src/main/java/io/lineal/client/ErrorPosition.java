package io.lineal.client;

import org.jspecify.annotations.Nullable;

/**
 * The span of its script in which a job has failed: an expression, or the first token of a
 * statement. All numbers start at 1, and the end is inclusive.
 *
 * @param stageId the stage of the failed task, or null if no task has failed
 */
public record ErrorPosition(
    int statement, int line, int column, int endLine, int endColumn, @Nullable Integer stageId) {}
