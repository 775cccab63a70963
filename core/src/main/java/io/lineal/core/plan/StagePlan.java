package io.lineal.core.plan;

import java.util.List;

/**
 * One stage. Ids start at 1, and a stage reads only stages with smaller ids.
 *
 * @param taskCount equals the partition count of every input that is not broadcast
 * @param inputs one entry per producer stage and kind of read
 * @param commitGroup the number of COMMIT statements before the first use of the stage; it starts
 *     only after all earlier groups are published
 * @param estimatedBytes the estimated uncompressed size of all rows that the stage reads
 */
public record StagePlan(
    int id,
    String description,
    PlanNode root,
    int taskCount,
    List<StageInput> inputs,
    StageOutput output,
    int commitGroup,
    Determinism determinism,
    Determinism effectiveDeterminism,
    List<Origin> origins,
    List<Origin> inheritedOrigins,
    long estimatedBytes) {}
