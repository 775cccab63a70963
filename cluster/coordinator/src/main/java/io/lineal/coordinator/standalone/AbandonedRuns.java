package io.lineal.coordinator.standalone;

import io.lineal.coordinator.common.RunLock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.leader.Leader;
import io.lineal.coordinator.leader.Standby;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.storage.Store;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Ends the jobs of killed runs in the same warehouse, and deletes what they left. */
final class AbandonedRuns {
  private static final System.Logger LOG = System.getLogger(AbandonedRuns.class.getName());

  /** For a run on another machine, whose lock is not visible. Both times are the store's. */
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  /** Also the time that other runs get to renew their heartbeats after an outage of the store. */
  private static final Duration REPEAT_INTERVAL = Duration.ofMinutes(2);

  /** A longer gap between two observed heartbeats of this run counts as an outage. */
  private static final Duration MAX_HEARTBEAT_GAP = Duration.ofMinutes(1);

  private final LeaderContext context;
  private final RunDirectory ownRun;
  private final KeyedRuns keyedRuns;
  private final Set<String> attemptedRunUris = new HashSet<>();
  private long ownHeartbeatMillis;
  private long intervalStartMillis;

  AbandonedRuns(LeaderContext context, RunDirectory ownRun, KeyedRuns keyedRuns) {
    this.context = context;
    this.ownRun = ownRun;
    this.keyedRuns = keyedRuns;
  }

  /** A run that cannot be cleaned stays for the next attempt, and does not stop this one. */
  void cleanRuns() {
    ownRun.listSiblings().forEach(run -> Threads.runLoggingFailure(() -> cleanRunIfAbandoned(run)));
  }

  /**
   * Cleans the runs whose lock shows that they have died since the last call. Failed attempts and
   * the runs of other machines wait for REPEAT_INTERVAL.
   */
  void cleanNewlyKilledRuns() {
    if (hasIntervalEnded()) {
      intervalStartMillis = ownHeartbeatMillis;
      cleanRuns();
      return;
    }
    ownRun.listSiblings().stream()
        .filter(
            run ->
                !attemptedRunUris.contains(run.uri())
                    && Files.exists(RunLock.getLockPath(run.uri())))
        .forEach(run -> Threads.runLoggingFailure(() -> cleanRunIfAbandoned(run)));
  }

  private boolean hasIntervalEnded() {
    Store.ObjectInfo heartbeat = ownRun.findHeartbeat();
    if (heartbeat == null) {
      return false;
    }
    if (heartbeat.modifiedTimeMillis() - ownHeartbeatMillis > MAX_HEARTBEAT_GAP.toMillis()) {
      intervalStartMillis = heartbeat.modifiedTimeMillis();
    }
    ownHeartbeatMillis = heartbeat.modifiedTimeMillis();
    return ownHeartbeatMillis - intervalStartMillis >= REPEAT_INTERVAL.toMillis();
  }

  private void cleanRunIfAbandoned(RunDirectory run) {
    Path lockPath = RunLock.getLockPath(run.uri());
    if (!run.isReadable()) {
      // The run is private to another user, whose next run cleans it.
      return;
    }
    if (run.isCopy()) {
      // Its lock is free although the original may be running, or may have committed since.
      return;
    }
    if (Files.exists(lockPath)) {
      try (RunLock lock = RunLock.tryLock(lockPath)) {
        if (lock != null && (run.findHeartbeat() == null || discardJobs(run, true))) {
          run.deleteAll(lock);
        }
      }
    } else if (isHeartbeatExpired(run) && discardJobs(run, false)) {
      // The owner may only be paused, so the log stays: it holds the fence.
      run.deleteHeartbeat();
    }
  }

  private boolean isHeartbeatExpired(RunDirectory run) {
    Store.ObjectInfo heartbeat = run.findHeartbeat();
    Store.ObjectInfo ownHeartbeat = ownRun.findHeartbeat();
    return heartbeat != null
        && ownHeartbeat != null
        && ownHeartbeat.modifiedTimeMillis() - heartbeat.modifiedTimeMillis()
            > HEARTBEAT_TIMEOUT.toMillis();
  }

  private boolean discardJobs(RunDirectory run, boolean isKnownDead) {
    attemptedRunUris.add(run.uri());
    LOG.log(Level.INFO, "Cleaning the abandoned run " + run.uri());
    try (Leader leader =
        new Standby(context.createForAbandonedRun(new StateLayout(run.uri()))).forceTakeover()) {
      if (run.findHeartbeat() == null) {
        // Another process has begun to delete the log that was just replayed.
        return false;
      }
      leader.startLoops();
      return leader.discardAllJobs(COMMIT_TIMEOUT, isKnownDead, keyedRuns::recordOutcome);
    }
  }
}
