package io.lineal.simulator.timed;

/**
 * A cluster and its store.
 *
 * @param linkBytesPerSecond of one worker, in each direction
 */
public record Hardware(
    int workerCount,
    int slotCount,
    double linkBytesPerSecond,
    double storeBytesPerSecond,
    double storeRequestsPerSecond) {}
