package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.routing.TransferCost;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * The resources that all reads of one worker share.
 *
 * @param budget bounds the fetched pages in memory; the rest go to disk
 * @param largeCheckpointReads has a permit for each read of a checkpoint with a large buffer
 * @param failureListener receives each copy that a reader gives up on, from any thread
 */
public record ReadEnvironment(
    WorkerAddress self,
    LocalSegments segments,
    ShuffleClient client,
    BlockPool pool,
    MemoryBudget budget,
    Semaphore largeCheckpointReads,
    TransferCost transferCost,
    Consumer<WorkerMessage.FetchFailed> failureListener) {}
