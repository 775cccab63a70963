package io.lineal.scheduler.policy;

import io.lineal.core.message.PartitionSizes;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.state.StageState;
import java.util.Arrays;

/** Predicts the partitions of a running shuffle stage from its accepted segments. */
public final class OutputForecast {
  private static final int SAMPLE_SEGMENT_COUNT = 64;

  private OutputForecast() {}

  /**
   * Only a hash sends the rows of the remaining tasks where it sent those of the first ones, and
   * even then not the {@linkplain #estimateLocalShare local} rows.
   */
  public static long[] estimatePartitionBytes(StageState producer) {
    AttemptState attempt = producer.getAttempt();
    long[] bytes = attempt.getPartitionStatistics().estimatePartitionBytes();
    double remainder =
        (double) attempt.getTaskCount() / Math.max(1, attempt.getAcceptedTaskCount()) - 1;
    double meanBytes = (double) Arrays.stream(bytes).sum() / bytes.length;
    boolean hashed =
        producer.getPlan().output() instanceof StageOutput.Shuffle shuffle
            && (shuffle.partitioning() instanceof Partitioning.Hash
                || shuffle.partitioning() instanceof Partitioning.LaterHash);
    if (!hashed) {
      Arrays.setAll(bytes, index -> bytes[index] + (long) (remainder * meanBytes));
      return bytes;
    }
    double localBytes = estimateLocalShare(producer, bytes.length) * meanBytes * (1 + remainder);
    int taskCount = producer.getPlan().taskCount();
    for (int index = 0; index < bytes.length; index++) {
      boolean hasLocalBytes =
          attempt.findSegment((int) ((long) index * taskCount / bytes.length)) != null;
      double remoteBytes = Math.max(0, (double) bytes[index] - (hasLocalBytes ? localBytes : 0));
      bytes[index] += (long) (remainder * remoteBytes + (hasLocalBytes ? 0 : localBytes));
    }
    return bytes;
  }

  /**
   * Returns the share of the bytes, beyond that of a uniform hash, that stay in partitions at the
   * relative position of their tasks.
   */
  public static double estimateLocalShare(StageState producer, int partitionCount) {
    int taskCount = producer.getPlan().taskCount();
    double excessBytes = 0;
    double totalBytes = 0;
    for (Segment segment :
        producer.getAttempt().getSegments().stream().limit(SAMPLE_SEGMENT_COUNT).toList()) {
      long[] bucketBytes = segment.sizes().bucketBytes();
      TaskRange tasks = segment.getTasks();
      if (bucketBytes.length > 0 && tasks.end() <= taskCount) {
        long firstPartition = (long) tasks.start() * partitionCount / taskCount;
        long lastPartition = Math.ceilDiv((long) tasks.end() * partitionCount, taskCount) - 1;
        int start = PartitionSizes.getBucket((int) firstPartition, partitionCount);
        int end = PartitionSizes.getBucket((int) lastPartition, partitionCount) + 1;
        double segmentBytes = (double) segment.sizes().sumBytes();
        excessBytes +=
            (double) Arrays.stream(bucketBytes, start, end).sum()
                - segmentBytes * (end - start) / bucketBytes.length;
        totalBytes += segmentBytes;
      }
    }
    return Math.max(0, excessBytes / Math.max(1, totalBytes));
  }
}
