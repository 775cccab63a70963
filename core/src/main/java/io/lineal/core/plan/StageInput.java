package io.lineal.core.plan;

/**
 * A lineage edge.
 *
 * @param broadcast whether every task reads all partitions, not only its own
 * @param splittable whether the stage's result is unchanged if one partition of this input is
 *     divided among several tasks, each of which reads that partition of the other inputs whole
 */
public record StageInput(int stageId, boolean broadcast, boolean splittable) {}
