package io.lineal.scheduler.dispatch;

import io.lineal.core.message.RelayGrid;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.TaskOwners.OwnedRange;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a stage's output passes through relays, which move each byte twice in far fewer
 * requests, and arranges them. See journal/one-exchange.md.
 */
final class RelayPlanner {
  /** Sending this much once more costs about as much as the requests that it saves. */
  private static final long AUTO_THRESHOLD_BYTES = 64 << 10;

  /** The second level adds its latency, so a smaller saving of requests gains nothing. */
  private static final int MIN_REQUEST_RATIO = 3;

  private static final int MIN_RELAY_COUNT = 36;

  /**
   * All readers of a row wait for its slowest relay, so on a large cluster the slowest workers are
   * no relays.
   */
  private static final double RELAY_SHARE = 0.85;

  private static final int MIN_SELECTIVE_COUNT = 64;

  private final WorkerPool workers;
  private final JobRuntime job;
  private final long thresholdBytes;

  RelayPlanner(WorkerPool workers, JobRuntime job) {
    this.workers = workers;
    this.job = job;
    thresholdBytes =
        job.state.getSetting(ShuffleSettings.SHUFFLE_PREFETCH) == ShuffleSettings.PrefetchMode.NEVER
            ? 0
            : job.state.getSetting(ShuffleSettings.RELAY_THRESHOLD);
  }

  /**
   * Returns null if readers should ask the sources. No row ends within a range of {@code plan}.
   *
   * @param plan the owners of the partitions; if it is empty, every slot reads a part of them
   * @param otherReaderCount the batches of later consumers that will fetch by themselves
   */
  @Nullable RelayGrid planShuffle(
      StageState producer, long[] bytes, List<OwnedRange> plan, int otherReaderCount) {
    int readerCount =
        otherReaderCount
            + (plan.isEmpty() ? Math.min(bytes.length, workers.getSlotCount()) : plan.size());
    long totalBytes = Arrays.stream(bytes).sum();
    return planGrid(
        producer, readerCount, totalBytes, rowCount -> dividePartitions(bytes, plan, rowCount));
  }

  /** Returns null if readers should copy the segments, which spread along a tree each. */
  @Nullable RelayGrid planBroadcast(StageState producer, long[] bytes, StagePlan consumer) {
    int readerCount = Math.min(consumer.taskCount(), workers.getConnectedWorkerCount());
    RelayGrid.Row row =
        new RelayGrid.Row(new TaskRange(0, Integer.MAX_VALUE), Arrays.stream(bytes).sum());
    return planGrid(
        producer,
        readerCount,
        readerCount * row.estimatedBytes(),
        rowCount -> Collections.nCopies(rowCount, row));
  }

  /** Square roots of the sources and of the readers minimize the requests of both levels. */
  private @Nullable RelayGrid planGrid(
      StageState producer,
      long readerCount,
      long readBytes,
      IntFunction<List<RelayGrid.Row>> rowFactory) {
    List<RegisteredWorker> members = listMembers();
    long candidateCount = members.stream().filter(this::mayRelay).count();
    long relayCount =
        Math.max(
            Math.min(candidateCount, MIN_SELECTIVE_COUNT),
            (long) (RELAY_SHARE * (double) candidateCount));
    long sourceCount = Math.min(members.size(), producer.getPlan().taskCount());
    int columnCount = (int) Math.sqrt((double) Math.min(sourceCount, relayCount));
    int rowCount = (int) Math.sqrt((double) Math.min(readerCount, relayCount));
    if (rowCount * columnCount == 0
        || (thresholdBytes == ShuffleSettings.AUTO_THRESHOLD && relayCount < MIN_RELAY_COUNT)) {
      return null;
    }
    // The busiest worker's requests set the time, so a gather and a broadcast gain too.
    long directRequestCount = Math.max(sourceCount, readerCount);
    long relayedRequestCount = sourceCount / columnCount + readerCount / rowCount;
    long pairBytes = readBytes / (sourceCount * readerCount);
    boolean isCheaper =
        thresholdBytes == ShuffleSettings.AUTO_THRESHOLD
            ? pairBytes < AUTO_THRESHOLD_BYTES
                && directRequestCount
                    >= Math.max(MIN_RELAY_COUNT, MIN_REQUEST_RATIO * relayedRequestCount)
            : pairBytes < thresholdBytes;
    if (!isCheaper) {
      return null;
    }
    List<RelayGrid.Row> rows = rowFactory.apply(rowCount);
    // A relay serves many small reads, for which a file is too coarse.
    double memoryBytes =
        (double) workers.getSlotMemoryBytes() * workers.getSlotCount() / members.size();
    double maxRowBytes = columnCount * memoryBytes * ShuffleSettings.PrefetchMode.MEMORY_SHARE / 4;
    return rows.stream().anyMatch(row -> (double) row.estimatedBytes() > maxRowBytes)
        ? null
        : new RelayGrid(moveFastestToFront(members, columnCount * rows.size()), columnCount, rows);
  }

  /**
   * Exchanges the slower of the first {@code count} members for faster ones. The others keep their
   * index, and so most of the peers to which they have connections.
   */
  private List<WorkerAddress> moveFastestToFront(List<RegisteredWorker> members, int count) {
    Set<RegisteredWorker> relays =
        members.stream()
            .filter(this::mayRelay)
            .sorted(Comparator.comparingDouble(worker -> -workers.getSpeed(worker)))
            .limit(count)
            .collect(Collectors.toSet());
    List<RegisteredWorker> order = new ArrayList<>(members);
    int spareIndex = count;
    for (int index = 0; index < count; index++) {
      while (!relays.contains(order.get(index))) {
        Collections.swap(order, index, spareIndex++);
      }
    }
    return order.stream().map(RegisteredWorker::getAddress).toList();
  }

  /** Returns the workers of a grid, of which the first may be its relays. */
  List<RegisteredWorker> listMembers() {
    return workers.getWorkers().stream()
        .filter(worker -> worker.isEligible() && job.fitsWorker(worker))
        .sorted(Comparator.comparing(worker -> !mayRelay(worker)))
        .toList();
  }

  private boolean mayRelay(RegisteredWorker worker) {
    return !workers.isSlow(worker) && !job.exclusions.isExcluded(worker);
  }

  /** Returns up to {@code rowCount} rows of about equal size. */
  private static List<RelayGrid.Row> dividePartitions(
      long[] bytes, List<OwnedRange> plan, int rowCount) {
    BitSet innerPartitions = new BitSet();
    plan.forEach(range -> innerPartitions.set(range.tasks().start() + 1, range.tasks().end()));
    double totalWeight = (double) Arrays.stream(bytes).sum() + bytes.length;
    List<RelayGrid.Row> rows = new ArrayList<>();
    int start = 0;
    long rowBytes = 0;
    double weight = 0;
    for (int end = 1; end <= bytes.length; end++) {
      rowBytes += bytes[end - 1];
      weight += (double) bytes[end - 1] + 1;
      if (end == bytes.length
          || (!innerPartitions.get(end) && weight * rowCount >= totalWeight * (rows.size() + 1))) {
        rows.add(new RelayGrid.Row(new TaskRange(start, end), rowBytes));
        start = end;
        rowBytes = 0;
      }
    }
    return rows;
  }
}
