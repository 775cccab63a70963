package io.lineal.coordinator.standalone;

import io.lineal.client.ClusterStatus;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.RunLock;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.leader.ControlServer;
import io.lineal.coordinator.leader.Leader;
import io.lineal.coordinator.leader.Leadership;
import io.lineal.coordinator.leader.Standby;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.transaction.JobIdentity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The single term of one run, whose state directory is removed when the run ends normally. */
public final class StandaloneLeadership implements Leadership {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(20);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  /** How long a run waits for its directory if that was deleted or moved, and not unmounted. */
  private static final Duration MOUNT_TIMEOUT = Duration.ofSeconds(20);

  private final RunDirectory run;
  private final RunLock lock;
  private final KeyedRuns keyedRuns;
  private final ScheduledExecutorService executor = Threads.createScheduledExecutor("run");
  private final ScheduledExecutorService cleanupExecutor =
      Threads.createScheduledExecutor("killed-runs");
  private final Future<Leader> term;

  /** Cleans abandoned runs, then starts the term in the background while the job is planned. */
  public StandaloneLeadership(LeaderContext context, ControlServer controlServer) {
    run = new RunDirectory(context.store(), context.layout().rootUri());
    keyedRuns = new KeyedRuns(run);
    AbandonedRuns abandonedRuns = new AbandonedRuns(context, run, keyedRuns);
    lock = RunLock.createLock(run.uri());
    try {
      run.writeHeartbeat();
      abandonedRuns.cleanRuns();
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
    term = executor.submit(() -> startTerm(context, controlServer));
    Threads.repeatTask(executor, HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL, run::writeHeartbeat);
    Threads.repeatTask(
        cleanupExecutor,
        HEARTBEAT_INTERVAL,
        HEARTBEAT_INTERVAL,
        abandonedRuns::cleanNewlyKilledRuns);
  }

  /** Lists the live and the killed runs that would share a warehouse with {@code runUri}. */
  public static List<String> listRuns(Store store, String runUri) {
    return new RunDirectory(store, runUri)
        .listSiblings().stream()
            .filter(run -> !run.isReadable() || (run.findHeartbeat() != null && !run.isCopy()))
            .map(RunDirectory::uri)
            .toList();
  }

  @Override
  public Leader getLeader() {
    return Futures.awaitResult(term);
  }

  @Override
  public @Nullable Leader findLeader() {
    return term.state() == Future.State.SUCCESS ? term.resultNow() : null;
  }

  @Override
  public @Nullable JobRecord findJobByKey(Leader leader, String submissionKey) {
    JobRecord earlierRun = keyedRuns.findJob(submissionKey);
    if (earlierRun == null) {
      return leader.getJobs().findJobByKey(submissionKey);
    }
    // The client then asks this leader for the job by its id.
    leader.getHistory().addJob(earlierRun);
    return earlierRun;
  }

  @Override
  public void reserveKey(String submissionKey, JobIdentity job) {
    keyedRuns.reserveKey(submissionKey, job);
  }

  @Override
  public void recordRecoveredJob(Leader leader, JobRecord job) {
    keyedRuns.recordOutcome(job);
    leader.getHistory().addJob(job);
  }

  @Override
  public List<ClusterStatus.CoordinatorStatus> listCoordinators() {
    return List.of();
  }

  /** If this fails, the state directory stays, and the next run in the warehouse cleans it. */
  @Override
  public void close() {
    Threads.awaitShutdown(List.of(cleanupExecutor));
    executor.close();
    try (lock) {
      Threads.runLoggingFailure(this::removeState);
    }
  }

  private static Leader startTerm(LeaderContext context, ControlServer controlServer) {
    Store store =
        new VolumeGuard(context.store()).guardDirectory(context.layout().rootUri(), MOUNT_TIMEOUT);
    Leader leader = new Standby(context.withStore(store)).forceTakeover();
    leader.startTerm(controlServer, _ -> {});
    return leader;
  }

  private void removeState() {
    try (Leader leader = findLeader()) {
      if (leader != null
          && !leader.discardAllJobs(COMMIT_TIMEOUT, true, keyedRuns::recordOutcome)) {
        return;
      }
    }
    run.deleteAll(lock);
    run.store().deleteEmptyDirectories(run.getSharedStateUri());
  }
}
