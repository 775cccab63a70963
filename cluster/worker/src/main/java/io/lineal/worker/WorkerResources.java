package io.lineal.worker;

import io.lineal.shuffle.api.Exchange;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;

/** The services of a worker that its jobs and batches share. */
record WorkerResources(
    Store store,
    Exchange exchange,
    MemoryPlan memory,
    CpuClock cpuClock,
    DataDirectory directory,
    VolumeGuard volumeGuard) {}
