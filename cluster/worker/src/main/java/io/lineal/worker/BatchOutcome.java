package io.lineal.worker;

import io.lineal.core.message.WorkerMessage;
import io.lineal.shuffle.api.ExchangeSink;
import org.jspecify.annotations.Nullable;

/**
 * The end of one execution.
 *
 * @param report a BatchSucceeded or a BatchFailed
 * @param segment the output of a successful shuffle batch
 */
record BatchOutcome(WorkerMessage report, ExchangeSink.@Nullable FinishedSegment segment) {}
