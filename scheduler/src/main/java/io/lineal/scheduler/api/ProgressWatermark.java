package io.lineal.scheduler.api;

import io.lineal.core.message.StageAttempt;
import java.util.Map;

/**
 * The furthest that some work of a stage has advanced, as the log stores it.
 *
 * @param maxStepCounts the most steps that any execution of a batch has reported, by its first task
 * @param minMissingTaskCount {@link Integer#MAX_VALUE} until a recomputed batch is accepted
 */
public record ProgressWatermark(
    StageAttempt stage, Map<Integer, Long> maxStepCounts, int minMissingTaskCount) {}
