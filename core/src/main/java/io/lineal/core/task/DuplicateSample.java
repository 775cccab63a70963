package io.lineal.core.task;

/**
 * One side of a pair of rows in a {@code PlanNode.DuplicateCheck}. If two batches report the same
 * {@code pairKey} with different hashes, the speculation is refuted before the stage has ended.
 */
public record DuplicateSample(long pairKey, long hash) {}
