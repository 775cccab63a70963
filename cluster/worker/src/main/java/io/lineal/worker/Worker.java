package io.lineal.worker;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.lineal.core.Serialization;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.LeaderLink;
import io.lineal.shuffle.api.Exchange;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.write.BatchManifests;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A running worker: a shuffle server, slots for batches, and a link to the current leader. */
public final class Worker implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Worker.class.getName());
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final WorkerConfig config;

  /** New for each start, so that nothing that a previous process held is attributed to this one. */
  private final String workerId =
      HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());

  private final CountDownLatch shutdownSignal = new CountDownLatch(1);
  private final WorkerResources resources;

  private final WorkerState state;
  private final LeaderSession session;
  private final LeaderLink<CoordinatorMessage> link;
  private boolean closed;

  private Worker(WorkerConfig config, Store store) {
    this.config = config;
    DataDirectory directory = new DataDirectory(config.dataDirectory());
    MemoryPlan memory = new MemoryPlan(config.memoryBytes(), config.getSlotCount());
    Exchange exchange =
        new Exchange(
            new Exchange.Config(
                workerId,
                config.bindAddress(),
                config.security(),
                directory.getPath(),
                config.getSlotCount(),
                memory.getFetchBudget(),
                memory.getPrefetchBudget(),
                memory.getIndexCacheBytes()),
            store);
    resources =
        new WorkerResources(
            store, exchange, memory, new CpuClock(), directory, VolumeGuard.createForWorker(store));
    state = new WorkerState(config, resources, shutdownSignal::countDown);
    session = new LeaderSession(this::resolveAddress, state, exchange);
    link =
        new LeaderLink<>(
            config.coordinators(), config.security(), CoordinatorMessage.class, session);
  }

  /**
   * Starts a worker, which connects to the coordinators in the background. The caller owns {@code
   * store}.
   */
  public static Worker startWorker(WorkerConfig config, Store store) {
    Thread.ofPlatform().name("warmup").daemon().start(Worker::preloadLibraries);
    if (config.getSlotCount() < config.coreCount()) {
      LOG.log(
          Level.WARNING,
          "Using %d of %d cores, because the heap has only %d MiB"
              .formatted(config.getSlotCount(), config.coreCount(), config.memoryBytes() >> 20));
    }
    FileInitializers.initializePoller();
    Worker worker = new Worker(config, store);
    worker.link.startConnecting();
    return worker;
  }

  /**
   * Linking zstd would otherwise block every slot in the first batch; see journal/cold-start.md.
   */
  private static void preloadLibraries() {
    new ZstdDecompressCtx().close();
    Serialization.preloadBinaryCodecs(CoordinatorMessage.class, WorkerMessage.class);
    BatchManifests.preloadClasses();
    FileInitializers.initializeLibraries();
  }

  public String getWorkerId() {
    return workerId;
  }

  /** Waits until the leader tells the worker to stop, or it is closed. */
  public void awaitShutdown() throws InterruptedException {
    shutdownSignal.await();
  }

  /**
   * Keeps serving until the leader has copied what is needed or the drain timeout passes, then
   * closes.
   */
  public void drainAndClose() {
    try {
      if (state.startDraining()) {
        var _ = shutdownSignal.await(config.drainTimeout().toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      close();
    }
  }

  /**
   * Stops at once, which the cluster sees as the loss of the worker, and deletes the worker's
   * files.
   */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    link.close();
    session.close();
    resources.exchange().stopServing();
    try {
      state.stopBatches(STOP_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    resources.exchange().close();
    resources.directory().close();
    shutdownSignal.countDown();
  }

  private WorkerAddress resolveAddress(InetAddress routeToLeader) {
    InetAddress bound = Addresses.resolveAddress(config.bindAddress()).getAddress();
    String derivedHost = (bound.isAnyLocalAddress() ? routeToLeader : bound).getHostAddress();
    return new WorkerAddress(
        workerId,
        Objects.requireNonNullElse(config.advertisedHost(), derivedHost),
        resources.exchange().getPort());
  }
}
