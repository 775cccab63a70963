package io.lineal.worker;

import io.lineal.shuffle.network.ShuffleClient;
import io.lineal.shuffle.segment.LocalSegments;
import io.lineal.storage.Store;

/** The services of a worker that its jobs and batches share. */
record WorkerResources(
    Store store,
    LocalSegments segments,
    ShuffleClient client,
    MemoryPlan memory,
    CpuClock cpuClock) {}
