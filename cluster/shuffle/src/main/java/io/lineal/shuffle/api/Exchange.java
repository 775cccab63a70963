package io.lineal.shuffle.api;

import io.lineal.core.DiskSpace;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.MemoryBudget;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.TransportSecurity;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.routing.SlotLoad;
import io.lineal.shuffle.routing.TransferCost;
import io.lineal.shuffle.transport.fetch.PrefetchThrottle;
import io.lineal.shuffle.transport.fetch.ReadEnvironment;
import io.lineal.shuffle.transport.fetch.SegmentDownloads;
import io.lineal.shuffle.transport.network.LargePageReceiver;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.network.ShuffleServer;
import io.lineal.shuffle.transport.store.CheckpointQueue;
import io.lineal.shuffle.transport.store.Checkpoints;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.shuffle.transport.store.LocalSegments;
import io.lineal.shuffle.transport.store.MemoryCopies;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One worker's segments, the server that sends them and the client that fetches. Thread-safe. */
public final class Exchange implements AutoCloseable {
  /**
   * @param directory holds the segments and the worker's temporary files
   * @param fetchBudget bounds the fetched pages in memory; the rest go to disk
   * @param prefetchBudget bounds the pages that are fetched before their batches start
   * @param indexCacheBytes bounds the parts of segment indexes that stay in memory
   */
  public record Config(
      String workerId,
      InetSocketAddress bindAddress,
      TransportSecurity security,
      Path directory,
      int slotCount,
      MemoryBudget fetchBudget,
      MemoryBudget prefetchBudget,
      long indexCacheBytes) {}

  private static final int MIN_UPLOAD_COUNT = 3;

  /** A read of a checkpoint buffers up to 2 MiB, and as much for the selected columns. */
  private static final long BYTES_PER_LARGE_READ = 8 << 20;

  final LocalSegments segments;
  final ShuffleClient client;
  final BlockPool pool = new BlockPool();
  final TransferCost transferCost;
  final PrefetchThrottle prefetchThrottle;
  final CheckpointQueue uploads;
  final MemoryCopies memoryCopies;
  final SegmentDownloads downloads;
  private final Semaphore largeCheckpointReads;
  private final Config config;
  private final Store store;
  final ShuffleServer server;

  /** Starts the server. The caller owns {@code store}. */
  public Exchange(Config config, Store store) {
    this.config = config;
    this.store = store;
    segments = new LocalSegments(config.directory(), config.indexCacheBytes());
    server =
        new ShuffleServer(config.workerId(), config.bindAddress(), config.security(), segments);
    transferCost =
        new TransferCost(
            !Addresses.resolveAddress(config.bindAddress()).getAddress().isLoopbackAddress());
    prefetchThrottle = new PrefetchThrottle(config.prefetchBudget(), transferCost);
    client =
        new ShuffleClient(config.security(), new LargePageReceiver(config.fetchBudget(), segments));
    largeCheckpointReads =
        new Semaphore(
            Math.clamp(
                config.fetchBudget().getLimitBytes() / BYTES_PER_LARGE_READ, 2, Integer.MAX_VALUE));
    memoryCopies = new MemoryCopies(config.fetchBudget());
    uploads = new CheckpointQueue(Math.max(MIN_UPLOAD_COUNT, config.slotCount() / 2), segments);
    downloads = new SegmentDownloads(client, segments);
  }

  public int getPort() {
    return server.getPort();
  }

  /**
   * @param self the address under which the leader lists this worker
   * @param reporter receives failed fetches and the outcomes of prefetches and checkpoints, from
   *     any thread
   */
  public JobExchange openJob(
      CoordinatorMessage.StartJob job, WorkerAddress self, Consumer<WorkerMessage> reporter) {
    return new JobExchange(
        this,
        job,
        new ReadEnvironment(
            self,
            segments,
            client,
            pool,
            config.fetchBudget(),
            largeCheckpointReads,
            transferCost,
            reporter::accept),
        new Checkpoints(
            store, ObjectPlacement.selectDirectories(store, job.checkpointDirectories())),
        reporter);
  }

  /** Tells the prefetch what else the worker is doing, so that it yields to that. */
  public void setLoad(
      boolean hasFreeSlot,
      boolean hasQueuedBatch,
      boolean hasImmediateBatch,
      BooleanSupplier hasWaitingBatch) {
    prefetchThrottle.setLoad(
        new SlotLoad(hasFreeSlot, hasQueuedBatch, hasImmediateBatch, hasWaitingBatch));
  }

  /** Returns the segments that this worker wrote or has adopted. */
  public List<BatchId> listSegments() {
    return segments.listOriginals();
  }

  public long sumSegmentBytes() {
    return segments.sumOriginalBytes();
  }

  /** Reads a whole segment, and returns true only if that shows it to be missing or corrupt. */
  public boolean detectDamage(BatchId id) {
    LocalSegment segment = segments.findSegment(id);
    if (segment != null && segment.detectDamage()) {
      memoryCopies.recordDamage(id.stage());
      return true;
    }
    return segment == null;
  }

  public void cancelCheckpoints(List<BatchId> ids) {
    uploads.cancelRequests(Set.copyOf(ids)::contains);
  }

  public void deleteSegment(BatchId id) {
    segments.deleteSegment(id);
  }

  public Path getDirectory() {
    return config.directory();
  }

  /** Returns an unused path for a temporary file or directory beside the segments. */
  public Path allocatePath(String extension) throws IOException {
    return segments.allocatePath(extension);
  }

  /** Returns the failure of a batch that cannot write to a path of {@link #allocatePath}. */
  public LinealException createWriteFailure(IOException cause) {
    return DiskSpace.createWriteFailure(config.directory(), cause);
  }

  /** Closes the connections that have been idle for minutes; the others serve the next job. */
  public void forgetInactivePeers() {
    client.forgetInactivePeers();
  }

  /** Stops serving, which peers see as the loss of the worker. */
  public void stopServing() {
    server.close();
  }

  @Override
  public void close() {
    server.close();
    client.close();
  }

  /** The running batches and one queued batch share the fetch budget. */
  long getMaxReaderBytes() {
    return config.fetchBudget().getLimitBytes() / (config.slotCount() + 1);
  }

  void discardStages(Predicate<StageAttempt> filter) {
    uploads.cancelRequests(id -> filter.test(id.stage()));
    memoryCopies.forgetStages(filter);
    segments.deleteSegments(filter);
    server.removeStages(filter);
  }
}
