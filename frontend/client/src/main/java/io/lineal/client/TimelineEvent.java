package io.lineal.client;

import org.jspecify.annotations.Nullable;

/**
 * A loss, recomputation, checkpoint decision, rollback or commit.
 *
 * @param seconds since submit
 * @param kind an upper-case name, such as ROLLBACK
 * @param message the cause, and the discarded work
 */
public record TimelineEvent(
    double seconds, String kind, @Nullable Integer stageId, String message) {}
