package io.lineal.simulator.timed;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.StageAttempt;
import io.lineal.simulator.timed.SharedSegmentLists.Part;
import io.lineal.simulator.timed.SharedSegmentLists.Sources;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fetch of some partitions of one shuffle. One transfer stands for all healthy workers. Each
 * impaired source has its own transfer, which moves when the leader lists another source.
 */
final class TimedInput {
  private static final int MAX_REPORTED_WAIT_COUNT = 8;

  /** A fetch from one impaired worker, or else from the healthy ones or the store. */
  private final class Transfer {
    final @Nullable TimedWorker source;
    final Part part;
    final long startMillis = cluster.loop.getNowMillis();
    final ResourceOperation operation =
        new ResourceOperation(cluster.loop, () -> finishTransfer(this));

    Transfer(@Nullable TimedWorker source, Part part) {
      this.source = source;
      this.part = part;
      transfers.add(this);
    }
  }

  private final TimedCluster cluster;
  private final Machine reader;
  private final StageAttempt attempt;
  private final Supplier<Sources> sourceList;
  private final double byteCount;
  private final TimedRoutes.Cost cost;
  private final Runnable listener;
  private final List<Transfer> transfers = new ArrayList<>();
  private final Transfer firstTransfer;
  private Sources sources;

  TimedInput(
      TimedCluster cluster,
      Machine reader,
      StageAttempt attempt,
      Supplier<Sources> sourceList,
      double byteCount,
      TimedRoutes.Cost cost,
      Runnable listener) {
    this.cluster = cluster;
    this.reader = reader;
    this.attempt = attempt;
    this.sourceList = sourceList;
    this.byteCount = byteCount;
    this.cost = cost;
    this.listener = listener;
    this.sources = sourceList.get();
    cluster.newReaderRequestCount += TimedStore.REQUESTS_PER_SLICE * sources.store().segmentCount();
    this.firstTransfer = startTransfer(sources.healthy(), sources.store());
    cluster.peerRequestCount += cost.requestCount();
    firstTransfer.operation.addRequest(
        reader.processor,
        cost.requestCount() * cluster.hardware.overheads().secondsPerPeerRequest());
    sources.impaired().forEach(this::startTransfer);
    if (cluster.hasPartitionedWorkers()) {
      // A real reader starts in random order, so the waits that it reports are a sample.
      Collections.shuffle(transfers, cluster.random);
    }
  }

  boolean isComplete() {
    return transfers.isEmpty();
  }

  /** Returns the share of the stage's output that this fetch has yet to read. */
  double getUnreadShare() {
    return transfers.stream()
        .mapToDouble(transfer -> transfer.part.share() * transfer.operation.getRemainingShare())
        .sum();
  }

  boolean isReadingHealthyWorkers() {
    return transfers.contains(firstTransfer);
  }

  /** Follows the leader's list, and returns false if an unread segment is lost. */
  boolean updateSources() {
    if (isComplete() || sourceList.get().hasLoss()) {
      return isComplete();
    }
    Sources previous = sources;
    sources = sourceList.get();
    if (!sources.equals(previous)) {
      moveTransfers(previous);
      double unreadShare = firstTransfer.operation.getRemainingShare();
      sources
          .impaired()
          .forEach(
              (workerId, part) -> {
                if (unreadShare > 0 && !previous.impaired().containsKey(workerId)) {
                  startTransfer(workerId, part.multiply(unreadShare));
                }
              });
    }
    return true;
  }

  /**
   * Segments that left a source go to the store and to peers, in the ratio of the list's change.
   */
  private void moveTransfers(Sources previous) {
    double storeGain = sources.store().subtract(previous.store()).share();
    double healthyGain = sources.healthy().subtract(previous.healthy()).share();
    double storeShare = storeGain == 0 ? 0 : storeGain / (storeGain + healthyGain);
    for (Transfer transfer : List.copyOf(transfers)) {
      if (transfer.source != null) {
        String workerId = transfer.source.getId();
        double keptShare =
            sources.impaired().getOrDefault(workerId, Part.EMPTY).share()
                / previous.impaired().getOrDefault(workerId, transfer.part).share();
        if (keptShare < 1) {
          Part unread = transfer.part.multiply(transfer.operation.getRemainingShare());
          Part moved = unread.multiply(1 - keptShare);
          transfer.operation.cancelOperation();
          transfers.remove(transfer);
          startTransfer(moved.multiply(1 - storeShare), moved.multiply(storeShare));
          if (keptShare > 0) {
            startTransfer(workerId, unread.multiply(keptShare));
          }
        }
      }
    }
  }

  private Transfer startTransfer(Part fromPeers, Part fromStore) {
    Transfer transfer = new Transfer(null, fromPeers.add(fromStore));
    ResourceOperation operation = transfer.operation;
    reader.addTransferFromPeers(
        operation, cost.hopCount() * byteCount * fromPeers.share(), countDiskReads(fromPeers));
    reader.addStoreRead(operation, byteCount * fromStore.share());
    cluster.store.addSliceReads(operation, byteCount * fromStore.share(), fromStore.segmentCount());
    return transfer;
  }

  private void startTransfer(String workerId, Part part) {
    TimedWorker source = cluster.getWorker(workerId);
    source.machine.addTransfer(
        new Transfer(source, part).operation,
        reader,
        byteCount * part.share(),
        countDiskReads(part));
  }

  private double countDiskReads(Part part) {
    return cost.sharesBlocks()
        ? Math.min(part.segmentCount(), byteCount * part.share() / PageCaches.BLOCK_BYTES)
        : part.segmentCount();
  }

  private void finishTransfer(Transfer transfer) {
    transfers.remove(transfer);
    if (isComplete()) {
      listener.run();
    }
  }

  void cancelTransfers() {
    transfers.forEach(transfer -> transfer.operation.cancelOperation());
  }

  /** Reports the transfers that have lasted for the interval, as a real reader does. */
  void reportWaits(long intervalMillis, Consumer<BatchProgress.SourceWait> consumer) {
    if (transfers.stream().allMatch(transfer -> transfer.source == null)
        && reader.canReachPeers()) {
      return;
    }
    int peerCount = cluster.hardware.workerCount();
    int sourceCount =
        transfers.stream()
            .mapToInt(
                transfer ->
                    transfer.source != null
                        ? 1
                        : (int) (peerCount * transfer.operation.getRemainingShare()) + 1)
            .sum();
    transfers.stream()
        .filter(transfer -> cluster.loop.getNowMillis() - transfer.startMillis >= intervalMillis)
        .flatMap(this::listAwaitedWorkers)
        .limit(MAX_REPORTED_WAIT_COUNT)
        .forEach(
            source ->
                consumer.accept(
                    new BatchProgress.SourceWait(
                        attempt.stageId(),
                        source.getId(),
                        sourceCount,
                        source.machine.isSilent(reader))));
  }

  private Stream<TimedWorker> listAwaitedWorkers(Transfer transfer) {
    if (transfer.source != null) {
      return Stream.of(transfer.source);
    }
    return IntStream.range(0, reader.canReachPeers() ? 0 : cluster.hardware.workerCount())
        .mapToObj(index -> cluster.getWorker(Integer.toString(index)))
        .filter(worker -> !worker.machine.isImpaired());
  }
}
