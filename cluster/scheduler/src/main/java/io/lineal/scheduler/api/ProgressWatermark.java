package io.lineal.scheduler.api;

import io.lineal.core.message.StageAttempt;
import java.util.Map;

/**
 * The furthest that the new tasks or the repair of an attempt have advanced.
 *
 * @param maxStepCounts by the first task of a batch
 */
public record ProgressWatermark(
    StageAttempt stage,
    boolean repair,
    Map<Integer, Long> maxStepCounts,
    int minMissingTaskCount) {}
