package io.lineal.scheduler.workers;

import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.ReactionTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Owns the time of each worker's last sign of life, and finds the workers whose timeouts have
 * passed.
 */
public final class FailureDetector {
  /** One late worker among this many is a fault, and no sign of a saturated cluster. */
  private static final int WORKERS_PER_FAULT = 50;

  private final SchedulerConfig config;
  private final LongSupplier clock;

  /** On a large cluster, leaves out new processes, which are late while they load their code. */
  private final ReactionTime reactionTime;

  /** Follows any two late workers, for the lease and for the silence of a new process. */
  private final ReactionTime longestReactionTime;

  // Each map is ordered by time, so that a tick visits only the entries that have expired.
  private final Map<RegisteredWorker, Long> lastMessageMillis = new LinkedHashMap<>();
  private final Map<RegisteredWorker, Long> silentSinceMillis = new LinkedHashMap<>();
  private final Map<RegisteredWorker, Long> disconnectionMillis = new LinkedHashMap<>();
  private long resumeTimeMillis = Long.MIN_VALUE;

  public FailureDetector(SchedulerConfig config, LongSupplier clock) {
    this.config = config;
    this.clock = clock;
    this.reactionTime = new ReactionTime(config.reactionMillis(), config.lossTimeoutMillis() / 2);
    this.longestReactionTime =
        new ReactionTime(config.reactionMillis(), config.lossTimeoutMillis() / 2);
  }

  /** Restarts all timeouts after a pause of the leader, whose workers were not silent. */
  public void observeEventGap(long gapMillis) {
    if (gapMillis > config.reactionMillis()) {
      resumeTimeMillis = clock.getAsLong();
    }
  }

  /** Returns the time since the worker's previous sign of life, or 0 for its first. */
  public long observeMessage(RegisteredWorker worker) {
    long nowMillis = clock.getAsLong();
    Long previousMillis = lastMessageMillis.remove(worker);
    if (previousMillis == null) {
      previousMillis = silentSinceMillis.remove(worker);
    }
    lastMessageMillis.put(worker, nowMillis);
    long gapMillis =
        previousMillis == null ? 0 : nowMillis - Math.max(previousMillis, resumeTimeMillis);
    longestReactionTime.observeGap(worker.getId(), gapMillis, nowMillis);
    if (nowMillis >= worker.warmUpEndMillis || lastMessageMillis.size() < WORKERS_PER_FAULT) {
      reactionTime.observeGap(worker.getId(), gapMillis, nowMillis);
    }
    return gapMillis;
  }

  public void observeDisconnection(RegisteredWorker worker) {
    removeWorker(worker);
    disconnectionMillis.put(worker, clock.getAsLong());
  }

  public void removeWorker(RegisteredWorker worker) {
    lastMessageMillis.remove(worker);
    silentSinceMillis.remove(worker);
    disconnectionMillis.remove(worker);
  }

  /** Returns the workers that have just become silent. */
  public List<RegisteredWorker> takeSilentWorkers() {
    List<RegisteredWorker> silent = findExpired(lastMessageMillis, getReactionMillis());
    long nowMillis = clock.getAsLong();
    silent.removeIf(
        worker ->
            nowMillis < worker.warmUpEndMillis
                && nowMillis - getLastMessageMillis(worker)
                    < longestReactionTime.getMillis(nowMillis, 1));
    for (RegisteredWorker worker : silent) {
      silentSinceMillis.put(worker, Objects.requireNonNull(lastMessageMillis.remove(worker)));
    }
    return silent;
  }

  /** Returns the time since a silent worker's last sign of life, or 0 for any other. */
  public long getSilenceMillis(RegisteredWorker worker) {
    return clock.getAsLong() - silentSinceMillis.getOrDefault(worker, clock.getAsLong());
  }

  /** Returns the time of the worker's last sign of life, or 0 if it is disconnected. */
  public long getLastMessageMillis(RegisteredWorker worker) {
    return lastMessageMillis.getOrDefault(worker, silentSinceMillis.getOrDefault(worker, 0L));
  }

  private long getReactionMillis() {
    return reactionTime.getMillis(
        clock.getAsLong(), Math.max(1, lastMessageMillis.size() / WORKERS_PER_FAULT));
  }

  public BreakEvenRule getRule() {
    return new BreakEvenRule(getReactionMillis());
  }

  /** A false loss costs a rollback, so the lease grows twice as fast as the reaction time. */
  public long getLeaseMillis() {
    return config.lossTimeoutMillis()
        + 2 * (longestReactionTime.getMillis(clock.getAsLong(), 1) - config.reactionMillis());
  }

  /**
   * Renews the lease of a worker whose data still arrives, and may be what delays its heartbeats.
   */
  public void observeTransfer(RegisteredWorker source) {
    if (silentSinceMillis.remove(source) != null) {
      silentSinceMillis.put(source, clock.getAsLong());
    }
  }

  /** Returns the connected workers whose lease has expired. */
  public List<RegisteredWorker> findExpiredLeases() {
    return findExpired(silentSinceMillis, getLeaseMillis());
  }

  /** Returns the disconnected workers that have not registered again in time. */
  public List<RegisteredWorker> findExpiredDisconnections() {
    return findExpired(disconnectionMillis, config.reconnectTimeoutMillis());
  }

  private List<RegisteredWorker> findExpired(
      Map<RegisteredWorker, Long> timesMillis, long timeoutMillis) {
    List<RegisteredWorker> expired = new ArrayList<>();
    for (Map.Entry<RegisteredWorker, Long> entry : timesMillis.entrySet()) {
      if (clock.getAsLong() - Math.max(entry.getValue(), resumeTimeMillis) < timeoutMillis) {
        break;
      }
      expired.add(entry.getKey());
    }
    return expired;
  }
}
