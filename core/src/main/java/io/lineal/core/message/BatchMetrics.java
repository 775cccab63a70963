package io.lineal.core.message;

/**
 * The counters of one execution, or their sums.
 *
 * @param wallNanos from the start of the execution, without its time in the queue
 * @param cpuNanos of the thread that ran the batch
 * @param processCpuNanos its share of the whole worker process's time, which includes compilation,
 *     garbage collection and serving
 * @param outputBytes the stored size of the segment or of the data files
 * @param checkpointReadCount the segments that were read from their copy in the store
 */
public record BatchMetrics(
    long wallNanos,
    long cpuNanos,
    long processCpuNanos,
    long inputRowCount,
    long scanBytes,
    long shuffleReadBytes,
    long outputBytes,
    long spilledBytes,
    long checkpointReadCount) {
  public static final BatchMetrics ZERO = new BatchMetrics(0, 0, 0, 0, 0, 0, 0, 0, 0);

  public BatchMetrics add(BatchMetrics other) {
    return new BatchMetrics(
        wallNanos + other.wallNanos,
        cpuNanos + other.cpuNanos,
        processCpuNanos + other.processCpuNanos,
        inputRowCount + other.inputRowCount,
        scanBytes + other.scanBytes,
        shuffleReadBytes + other.shuffleReadBytes,
        outputBytes + other.outputBytes,
        spilledBytes + other.spilledBytes,
        checkpointReadCount + other.checkpointReadCount);
  }
}
