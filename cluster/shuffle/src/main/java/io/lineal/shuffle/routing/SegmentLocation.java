package io.lineal.shuffle.routing;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import org.jspecify.annotations.Nullable;

/** Where the copies of one accepted segment are. With neither worker nor checkpoint, it is lost. */
public record SegmentLocation(BatchId id, @Nullable WorkerAddress worker, boolean checkpointed) {}
