package io.lineal.coordinator;

import io.lineal.client.ClusterStatus;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.client.Readiness;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.access.ClientTokens;
import io.lineal.coordinator.commit.CommitTimeouts;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.election.ClusterIds;
import io.lineal.coordinator.election.ElectedLeadership;
import io.lineal.coordinator.http.ApiBackend;
import io.lineal.coordinator.http.ApiServer;
import io.lineal.coordinator.leader.ControlServer;
import io.lineal.coordinator.leader.Leader;
import io.lineal.coordinator.leader.Leadership;
import io.lineal.coordinator.metrics.ClusterGauges;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.coordinator.service.LocalJobService;
import io.lineal.coordinator.service.SessionJobService;
import io.lineal.coordinator.standalone.StandaloneLeadership;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.RejectedEntries;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Stores;
import io.lineal.storage.file.VolumeGuard;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** A coordinator: its ports, its leadership and the job service on top of them. */
public final class Coordinator implements AutoCloseable {
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final StoreMetrics storeMetrics;
  private final LeaderContext context;
  private final ControlServer controlServer;
  private final @Nullable ClientTokens clientTokens;
  private final @Nullable String url;
  private final Leadership leadership;
  private final LocalJobService jobService;

  Coordinator(CoordinatorConfig config, Store store, StoreMetrics storeMetrics) {
    this(config, store, storeMetrics, CoordinatorClock.SYSTEM);
  }

  Coordinator(
      CoordinatorConfig config, Store store, StoreMetrics storeMetrics, CoordinatorClock clock) {
    this.storeMetrics = storeMetrics;
    // A malformed value must stop the start, not each later takeover.
    CommitTimeouts.readRenewalTimeout();
    restrictStateToOwner(config, store);
    context =
        new LeaderContext(
            UUID.randomUUID().toString(),
            config.standalone() ? store : new VolumeGuard(store).guardDirectory(config.stateUri()),
            new StateLayout(config.stateUri()),
            SchedulerConfig.DEFAULT
                .withStateUri(config.stateUri())
                .withMaxJobStateBytes(Runtime.getRuntime().maxMemory() / 3),
            new CoordinatorMetrics(),
            new RejectedEntries(),
            ConcurrentHashMap.newKeySet(),
            config.standalone(),
            false,
            clock);
    try {
      controlServer =
          new ControlServer(config.controlAddress(), config.workerSecurity(), config.standalone());
      closeActions.push(controlServer::close);
      clientTokens =
          config.http() == null ? null : new ClientTokens(config, context.coordinatorId());
      ApiServer apiServer =
          config.http() == null ? null : new ApiServer(config.http(), getClientTokens());
      url = apiServer == null ? null : apiServer.getUrl();
      if (apiServer != null) {
        closeActions.push(apiServer::close);
        Objects.requireNonNull(config.http()).bindListener().accept(apiServer.getUrl());
      }
      leadership = startLeadership(config);
      closeActions.push(leadership::close);
      jobService = new LocalJobService(config, context, leadership);
      if (apiServer != null) {
        apiServer.startServing(
            new Backend(ClusterIds.readOrCreateId(store, context.layout())), clock);
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns once the ports are bound and the store is usable, maybe as a standby. */
  public static Coordinator start(CoordinatorConfig config) {
    return start(config, Stores.create());
  }

  /** Starts a coordinator that closes {@code store} when it is closed. */
  public static Coordinator start(CoordinatorConfig config, Stores store) {
    Warmup.startWarmup(config.standalone());
    Coordinator coordinator = new Coordinator(config, store, store.getMetrics());
    coordinator.closeActions.addLast(store::close);
    return coordinator;
  }

  public SessionJobService getJobService() {
    return jobService;
  }

  /** Returns the store of the state directory. */
  public Store getStore() {
    return context.store();
  }

  /**
   * Returns the mutable set of killed runs' transactions that this process has finished. The next
   * job without a key that writes and uses one of their tables fails with TRANSACTION_RECOVERED.
   */
  public Set<String> getRecoveredTransactionUris() {
    return context.recoveredTransactionUris();
  }

  public InetSocketAddress getControlAddress() {
    return controlServer.getAddress();
  }

  public String getUrl() {
    return Objects.requireNonNull(url, "This coordinator serves no HTTP");
  }

  public ClientTokens getClientTokens() {
    return Objects.requireNonNull(clientTokens, "This coordinator serves no HTTP");
  }

  public boolean isLeader() {
    return leadership.findLeader() != null;
  }

  public void awaitTermination() throws InterruptedException {
    closed.await();
  }

  /** A cluster's jobs continue under the next leader; a standalone run's jobs are cancelled. */
  @Override
  public synchronized void close() {
    while (!closeActions.isEmpty()) {
      Threads.runLoggingFailure(closeActions.pop());
    }
    closed.countDown();
  }

  private Leadership startLeadership(CoordinatorConfig config) {
    if (config.standalone()) {
      return new StandaloneLeadership(context, controlServer);
    }
    LocalJobService.writeCheckpointProbe(config, context.store());
    ElectedLeadership elected = new ElectedLeadership(config, context, controlServer, url);
    elected.startElection();
    return elected;
  }

  /** The roots themselves are not restricted, because they may also hold a warehouse. */
  private static void restrictStateToOwner(CoordinatorConfig config, Store store) {
    if (config.standalone()) {
      store.restrictToOwner(config.stateUri());
      return;
    }
    new StateLayout(config.stateUri()).listDirectories().forEach(store::restrictToOwner);
    JobLayout.listJobDataRoots(
            Objects.requireNonNullElse(config.checkpointUri(), config.stateUri()))
        .forEach(store::restrictToOwner);
  }

  private final class Backend implements ApiBackend {
    private final String clusterId;

    Backend(String clusterId) {
      this.clusterId = clusterId;
    }

    @Override
    public JobService getJobService(Caller caller) {
      return jobService.restrictToCaller(caller);
    }

    @Override
    public JobStatus submitJob(Caller caller, JobRequest request, @Nullable Long submitId) {
      return jobService.restrictToCaller(caller).submitRepeatableJob(request, submitId);
    }

    @Override
    public Readiness getReadiness() {
      return new Readiness(
          isLeader(),
          leadership.listCoordinators().stream().map(ClusterStatus.CoordinatorStatus::url).toList(),
          clusterId,
          context.coordinatorId(),
          context.clock().readMillis(),
          null);
    }

    @Override
    public @Nullable String findLeaderUrl() {
      return leadership.listCoordinators().stream()
          .filter(coordinator -> coordinator.leader() && !coordinator.url().equals(url))
          .map(ClusterStatus.CoordinatorStatus::url)
          .findFirst()
          .orElse(null);
    }

    @Override
    public String formatMetrics() {
      Leader leader = leadership.findLeader();
      ClusterGauges gauges =
          leader == null
              ? new ClusterGauges(0, List.of(), List.of())
              : new ClusterGauges(
                  leader.getEpoch(), leader.getJobs().listRunningJobs(), leader.listWorkers());
      return context.metrics().formatMetrics(gauges, storeMetrics);
    }
  }
}
