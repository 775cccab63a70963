package io.lineal.shuffle.format.write;

import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.encoding.ColumnEncoder;
import io.lineal.shuffle.format.encoding.LastPattern;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.routing.TransferCost;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The shape of the rows that a stage writes, and what their transfer costs. Thread-safe. */
public final class ShuffleOutput {
  private final List<DataType> types;
  private final int partitionCount;
  private final int taskCount;
  private final long maxReaderBytes;
  private final TransferCost transferCost;
  private final LastPattern[] lastPatterns;
  private final AtomicInteger maxBatchTaskCount = new AtomicInteger();

  /**
   * @param maxReaderBytes about the most input that one reading batch has
   */
  public ShuffleOutput(
      List<DataType> types,
      int partitionCount,
      int taskCount,
      long maxReaderBytes,
      TransferCost transferCost) {
    this.types = types;
    this.partitionCount = partitionCount;
    this.taskCount = taskCount;
    this.maxReaderBytes = maxReaderBytes;
    this.transferCost = transferCost;
    lastPatterns = new LastPattern[types.size()];
    Arrays.setAll(lastPatterns, _ -> new LastPattern());
  }

  int getPartitionCount() {
    return partitionCount;
  }

  TransferCost getTransferCost() {
    return transferCost;
  }

  List<DataType> getTypes() {
    return types;
  }

  int getColumnCount() {
    return types.size();
  }

  /**
   * Predicts the number of reading batches. The scheduler divides every stage into a similar number
   * of batches, but into more if their input would not fit in memory. A stage's last batches are
   * shortened for balance, which says nothing about its readers, so the largest so far counts.
   *
   * @param bytesPerTask the output of this batch's tasks so far, or 0 if it is unknown
   */
  RunGeometry createGeometry(TaskRange batchTasks, long bytesPerTask) {
    int batchTaskCount = maxBatchTaskCount.accumulateAndGet(batchTasks.getTaskCount(), Math::max);
    long readerCount =
        Math.max(taskCount / batchTaskCount, bytesPerTask * taskCount / maxReaderBytes);
    return new RunGeometry(
        (int) Math.min(partitionCount, Math.max(readerCount, RunGeometry.MIN_READER_COUNT)),
        partitionCount);
  }

  ColumnEncoder[] createEncoders(BlockArena arena, int bucketCount) {
    boolean mayCompress = transferCost.isCompressionFaster();
    ColumnEncoder[] encoders = new ColumnEncoder[types.size()];
    Arrays.setAll(
        encoders,
        column ->
            ColumnEncoder.createEncoder(
                types.get(column), arena, bucketCount, mayCompress, lastPatterns[column]));
    return encoders;
  }
}
