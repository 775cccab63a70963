package io.lineal.worker;

import io.lineal.core.DiskSpace;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.rpc.LeaderLink;
import io.lineal.rpc.MessageChannel;
import io.lineal.shuffle.api.Exchange;
import io.lineal.storage.Uris;
import java.io.File;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Registers with each leader, sends heartbeats, and passes the leader's commands to the worker's
 * state.
 */
final class LeaderSession implements LeaderLink.Handler<CoordinatorMessage>, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(LeaderSession.class.getName());

  /**
   * A worker that is cut off cannot learn that its jobs ended, and P3 bounds the life of their
   * files.
   */
  private static final Duration ISOLATION_TIMEOUT = Duration.ofMinutes(5);

  private final Function<InetAddress, WorkerAddress> addressResolver;
  private final WorkerState state;
  private final Exchange exchange;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("heartbeat").daemon().factory());

  /** The heartbeats while there is a leader, or else the isolation timeout. */
  private Future<?> timerTask = CompletableFuture.completedFuture(null);

  private final Map<String, String> rootUrisByJobId = new HashMap<>();
  private @Nullable WorkerAddress address;
  private long highestEpoch;

  /**
   * @param addressResolver maps the local address of the first connection to the advertised address
   */
  LeaderSession(
      Function<InetAddress, WorkerAddress> addressResolver, WorkerState state, Exchange exchange) {
    this.addressResolver = addressResolver;
    this.state = state;
    this.exchange = exchange;
  }

  @Override
  public synchronized void onLeaderConnected(long epoch, MessageChannel channel) {
    timerTask.cancel(false);
    if (address == null) {
      address = addressResolver.apply(channel.getLocalAddress());
    }
    LOG.log(Level.INFO, "Worker " + address + " registers with the leader of epoch " + epoch);
    state.registerWithLeader(address, Math.min(highestEpoch, epoch), channel::sendMessage);
    highestEpoch = epoch;
  }

  @Override
  public synchronized void onMessage(CoordinatorMessage message) {
    if (message instanceof CoordinatorMessage.Registered registered && !timer.isShutdown()) {
      String stateUri = registered.stateUri();
      DiskSpace.setStateDirectory(
          Uris.isLocal(stateUri) ? Uris.convertToPath(stateUri).toFile() : null);
      timerTask.cancel(false);
      long intervalMillis = registered.heartbeatIntervalMillis();
      timerTask =
          timer.scheduleWithFixedDelay(
              () -> sendHeartbeat(Duration.ofMillis(intervalMillis)),
              0,
              intervalMillis,
              TimeUnit.MILLISECONDS);
    }
    if (message instanceof CoordinatorMessage.StartJob start) {
      checkRoot(start);
    } else if (message instanceof CoordinatorMessage.EndJob end) {
      rootUrisByJobId.remove(end.jobId());
    }
    state.applyCommand(message);
  }

  /**
   * Forgets a job whose state directory has moved. The exception closes the connection, so that the
   * next registration tells the leader that the job's batches and segments are gone.
   */
  private void checkRoot(CoordinatorMessage.StartJob start) {
    if (!state.hasJobs()) {
      rootUrisByJobId.clear();
    }
    String previousUri = rootUrisByJobId.put(start.jobId(), start.rootUri());
    if (previousUri != null && !previousUri.equals(start.rootUri())) {
      state.applyCommand(new CoordinatorMessage.EndJob(start.jobId()));
      throw new IllegalStateException(
          "The root of job %s has moved from %s to %s"
              .formatted(start.jobId(), previousUri, start.rootUri()));
    }
  }

  @Override
  public synchronized void onLeaderDisconnected() {
    state.disconnectFromLeader();
    timerTask.cancel(false);
    if (!timer.isShutdown()) {
      timerTask =
          timer.schedule(state::endAllJobs, ISOLATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public boolean isIdle() {
    return !state.hasJobs();
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
  }

  private void sendHeartbeat(Duration interval) {
    try {
      Runtime runtime = Runtime.getRuntime();
      File disk = Objects.requireNonNull(exchange.getDirectory().getParent()).toFile();
      state.sendMessage(
          new WorkerMessage.Heartbeat(
              exchange.sumSegmentBytes(),
              disk.getUsableSpace(),
              disk.getTotalSpace(),
              state.listProgress(interval),
              runtime.totalMemory() - runtime.freeMemory(),
              runtime.maxMemory()));
    } catch (OutOfMemoryError e) {
      // An exception would end the schedule, although the batch that exhausted the heap soon
      // releases it.
      LOG.log(Level.WARNING, "Skipped a heartbeat", e);
    }
  }
}
