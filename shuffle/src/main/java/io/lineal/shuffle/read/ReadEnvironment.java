package io.lineal.shuffle.read;

import io.lineal.shuffle.memory.BlockPool;
import java.util.function.Consumer;
import io.lineal.shuffle.segment.LocalSegments;
import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.network.ShuffleClient;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
/**
 * The resources that all reads of one worker share.
 *
 * @param budget bounds the fetched pages in memory; the rest go to disk
 * @param failureListener receives each copy that a reader gives up on, from any thread
 */
public record ReadEnvironment(
    WorkerAddress self,
    LocalSegments segments,
    ShuffleClient client,
    BlockPool pool,
    MemoryBudget budget,
    Consumer<WorkerMessage.FetchFailed> failureListener) {}
