package io.lineal.testing.faults.cluster;

import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.TcpProxy;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.cluster.ClusterProcess.Link;
import io.lineal.testing.faults.history.FaultKind;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts a fault at random intervals. Faults overlap, but a node has at most one at a time. */
public final class FaultInjector implements AutoCloseable {
  /** {@code maxOutage} bounds the duration of a pause or partition. */
  public record Schedule(
      List<FaultKind> kinds, Duration meanInterval, Duration maxOutage, long seed) {}

  private static final int MAX_RESTART_DELAY_MILLIS = 2000;

  private static final List<Link[]> PARTITIONS =
      List.of(
          Link.values(),
          Link.values(),
          new Link[] {Link.CONTROL},
          new Link[] {Link.INBOUND},
          new Link[] {Link.STORE, Link.INBOUND});

  private static final List<FaultyProxy.Fault> CATALOG_FAULTS =
      List.of(
          FaultyProxy.Fault.REPLY_503,
          FaultyProxy.Fault.REPLY_409,
          FaultyProxy.Fault.LOSE_REPLY,
          FaultyProxy.Fault.REPLACE_REPLY_WITH_503);

  private final ProxiedCluster cluster;
  private final @Nullable FaultyProxy catalogProxy;
  private final Store store;
  private final String checkpointUri;
  private final HistoryFile history;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> faults = new ArrayList<>();
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final Schedule schedule;
  private final Future<?> scheduling;

  public FaultInjector(
      ProxiedCluster cluster,
      @Nullable FaultyProxy catalogProxy,
      Store store,
      String checkpointUri,
      HistoryFile history,
      Schedule schedule) {
    this.schedule = schedule;
    this.cluster = cluster;
    this.catalogProxy = catalogProxy;
    this.store = store;
    this.checkpointUri = checkpointUri;
    this.history = history;
    scheduling = threads.submit(this::scheduleFaults);
  }

  /** Stops injecting, and waits until every fault is undone. */
  @Override
  public void close() throws ExecutionException {
    stopRequest.countDown();
    try (threads) {
      scheduling.get();
      for (Future<?> fault : faults) {
        fault.get();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Void scheduleFaults() throws InterruptedException {
    List<FaultKind> kinds =
        schedule.kinds().stream()
            .flatMap(kind -> Collections.nCopies(kind.getWeight(), kind).stream())
            .toList();
    SplittableRandom random = new SplittableRandom(schedule.seed());
    while (!stopRequest.await(
        random.nextLong(2 * schedule.meanInterval().toMillis() + 1), TimeUnit.MILLISECONDS)) {
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
      SplittableRandom faultRandom = random.split();
      faults.add(threads.submit(() -> runFault(kind, faultRandom)));
    }
    return null;
  }

  private Void runFault(FaultKind kind, SplittableRandom random)
      throws IOException, InterruptedException {
    List<ClusterProcess> targets = reserveTargets(kind, random);
    if (targets.isEmpty()) {
      return null;
    }
    try {
      history.recordEvent(
          new HistoryEvent.Fault(
              history.getTimeMillis(),
              kind.name(),
              targets.stream().map(ClusterProcess::getName).toList()));
      injectFault(kind, targets, random);
      for (ClusterProcess node : targets) {
        node.startIfStopped();
      }
      history.recordEvent(new HistoryEvent.FaultEnd(history.getTimeMillis(), kind.name()));
    } finally {
      targets.forEach(ClusterProcess::releaseReservation);
    }
    return null;
  }

  private List<ClusterProcess> reserveTargets(FaultKind kind, SplittableRandom random)
      throws InterruptedException {
    List<ClusterProcess> workers = new ArrayList<>(cluster.getWorkers());
    Collections.shuffle(workers, random);
    return switch (kind) {
      case KILL_LEADER, PAUSE_LEADER, PARTITION_LEADER -> reserveFreeNodes(cluster.findLeader(), 1);
      case PAUSE_STORE ->
          reserveFreeNodes(cluster.getMinio() == null ? List.of() : cluster.findLeader(), 1);
      case FAIL_CATALOG_REQUESTS ->
          reserveFreeNodes(catalogProxy == null ? List.of() : cluster.findLeader(), 1);
      case BAD_CREDENTIALS, UNREACHABLE_STORE ->
          reserveFreeNodes(cluster.getMinio() == null ? List.of() : workers, 1);
      case RESET_CONNECTIONS ->
          reserveFreeNodes(random.nextBoolean() ? workers : cluster.findLeader(), 1);
      case KILL_30_PERCENT -> reserveFreeNodes(workers, Math.ceilDiv(3 * workers.size(), 10));
      case KILL_ALL_WORKERS -> cluster.reserveAllNodes(cluster.getWorkers());
      case KILL_ALL_PROCESSES -> cluster.reserveAllNodes(cluster.getNodes().reversed());
      // A JVM that lacks descriptors at its start exits, which other faults already cover.
      case EXHAUSTED_DESCRIPTORS ->
          reserveFreeNodes(
              workers.stream().filter(cluster.listRegisteredWorkers()::contains).toList(), 1);
      default -> reserveFreeNodes(workers, 1);
    };
  }

  private static List<ClusterProcess> reserveFreeNodes(List<ClusterProcess> candidates, int count) {
    return candidates.stream().filter(ClusterProcess::tryReserve).limit(count).toList();
  }

  private void injectFault(FaultKind kind, List<ClusterProcess> targets, SplittableRandom random)
      throws IOException, InterruptedException {
    ClusterProcess node = targets.getFirst();
    switch (kind) {
      case KILL_WORKER, KILL_30_PERCENT, KILL_ALL_WORKERS, KILL_LEADER, KILL_ALL_PROCESSES ->
          killNodes(targets, random);
      case RESTORE_OLD_DISK -> restoreOldDisk(node, random);
      case ERASE_DISK -> {
        killNodes(targets, random);
        Disks.deleteFiles(node.getDataDirectory());
      }
      case TERMINATE_WORKER -> {
        LinealCommand.sendSignal("TERM", List.of(node.getProcess().pid()));
        node.getProcess().onExit().orTimeout(30, TimeUnit.SECONDS).join();
      }
      case PAUSE_WORKER, PAUSE_LEADER -> pauseProcess(node.getProcess().pid(), random);
      case PAUSE_STORE ->
          pauseProcess(Objects.requireNonNull(cluster.getMinio()).getProcessId(), random);
      case FAIL_CATALOG_REQUESTS ->
          random
              .ints(6, 0, CATALOG_FAULTS.size())
              .forEach(
                  index ->
                      Objects.requireNonNull(catalogProxy)
                          .addFaults("POST", CATALOG_FAULTS.get(index)));
      case DAMAGE_WORKER_FILES -> {
        for (Path file : Disks.listFiles(node.getDataDirectory())) {
          // A JVM maps the jars that it has opened, and a change to one crashes it.
          if (!file.toString().endsWith(".jar") && random.nextInt(3) == 0) {
            Disks.damageFile(file, random);
          }
        }
      }
      case DAMAGE_CHECKPOINTS -> {
        damageCheckpoints(random);
        killNodes(targets, random);
      }
      case PARTITION_WORKER, PARTITION_LEADER ->
          blockProxies(node.getProxies(PARTITIONS.get(random.nextInt(PARTITIONS.size()))), random);
      case BAD_CREDENTIALS, UNREACHABLE_STORE, EXHAUSTED_DESCRIPTORS -> {
        try (var _ = BrokenWorker.breakWorker(kind, node)) {
          waitForOutage(random);
        }
      }
      case RESET_CONNECTIONS -> node.getProxies(Link.values()).forEach(TcpProxy::resetConnections);
    }
  }

  private void killNodes(List<ClusterProcess> nodes, SplittableRandom random)
      throws InterruptedException {
    nodes.forEach(node -> node.getProcess().destroyForcibly());
    nodes.forEach(ClusterProcess::killProcess);
    waitUnlessStopped(random.nextInt(MAX_RESTART_DELAY_MILLIS));
  }

  private void restoreOldDisk(ClusterProcess node, SplittableRandom random)
      throws IOException, InterruptedException {
    Path backup = node.getDataDirectory().resolveSibling(node.getName() + "-backup");
    Disks.copyFiles(node.getDataDirectory(), backup);
    waitUnlessStopped(random.nextInt(MAX_RESTART_DELAY_MILLIS));
    killNodes(List.of(node), random);
    Disks.deleteFiles(node.getDataDirectory());
    Disks.copyFiles(backup, node.getDataDirectory());
    Disks.deleteFiles(backup);
  }

  private void pauseProcess(long processId, SplittableRandom random) throws InterruptedException {
    LinealCommand.sendSignal("STOP", List.of(processId));
    waitForOutage(random);
    LinealCommand.sendSignal("CONT", List.of(processId));
  }

  private void blockProxies(List<TcpProxy> proxies, SplittableRandom random)
      throws InterruptedException {
    proxies.forEach(TcpProxy::blockTraffic);
    waitForOutage(random);
    proxies.forEach(TcpProxy::unblockTraffic);
  }

  /** It must not recreate an object that cleanup deletes meanwhile, so on S3 it only deletes. */
  private void damageCheckpoints(SplittableRandom random) throws IOException {
    for (Store.ObjectInfo object : store.listObjects(checkpointUri)) {
      if (random.nextInt(4) > 0) {
        continue;
      }
      if (cluster.getMinio() == null) {
        Disks.damageFile(Uris.convertToPath(object.uri()), random);
      } else {
        store.deleteObjects(List.of(object.uri()));
      }
    }
  }

  /** Short outages are the most frequent. */
  private void waitForOutage(SplittableRandom random) throws InterruptedException {
    waitUnlessStopped((long) (Math.pow(random.nextDouble(), 2) * schedule.maxOutage().toMillis()));
  }

  private void waitUnlessStopped(long millis) throws InterruptedException {
    var _ = stopRequest.await(millis, TimeUnit.MILLISECONDS);
  }
}
