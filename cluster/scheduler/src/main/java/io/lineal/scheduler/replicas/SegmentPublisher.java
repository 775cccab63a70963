package io.lineal.scheduler.replicas;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link SegmentDirectory} once to each worker that reads it, and then its changes. A
 * worker is brought up to date before its own batch, and otherwise in turn, with a limit for each
 * tick.
 */
public final class SegmentPublisher {
  /** The version that a worker was last sent, and when. */
  private record Subscription(long version, long timeMillis) {}

  private static final long LAZY_INTERVAL_MILLIS = 1000;

  /** The limit while every accepted batch changes the list, and its readers only prefetch. */
  private static final int UNSEALED_MESSAGES_PER_TICK = 100;

  /** After the seal, running batches may wait for a change. */
  private static final int SEALED_MESSAGES_PER_TICK = 500;

  private final Timers timers;
  private final JobRuntime job;
  private final AttemptState attempt;
  private final SegmentDirectory directory;

  /** The least recently updated worker is first. */
  private final LinkedHashMap<RegisteredWorker, Subscription> subscriptions = new LinkedHashMap<>();

  private CoordinatorMessage.@Nullable UpdateSegments completeList;
  private long completeListVersion;

  /** The version of the last change that a batch must know before it starts. */
  private long urgentVersion;

  /** No subscriber is below this version. */
  private long publishedVersion;

  SegmentPublisher(
      Timers timers,
      JobRuntime job,
      AttemptState attempt,
      Function<Segment, @Nullable RegisteredWorker> holders) {
    this.timers = timers;
    this.job = job;
    this.attempt = attempt;
    this.directory = new SegmentDirectory(attempt, holders);
  }

  public void markChanged(int firstTask, boolean urgentChange) {
    if (completeList != null) {
      directory.recordChange(firstTask);
      if (urgentChange) {
        urgentVersion = directory.getVersion();
      }
    }
  }

  /** Brings a worker's list up to date, before it prefetches or reads the attempt. */
  public void subscribeWorker(RegisteredWorker worker) {
    Subscription subscription = subscriptions.get(worker);
    if (subscription == null) {
      if (completeList == null || completeListVersion < Math.max(urgentVersion, publishedVersion)) {
        completeList = directory.createCompleteList();
        completeListVersion = directory.getVersion();
      }
      job.channel.sendMessage(worker, completeList);
      recordVersion(worker, completeListVersion);
    } else if (subscription.version() < urgentVersion) {
      job.channel.sendMessage(worker, directory.getChangesSince(subscription.version()));
      recordVersion(worker, directory.getVersion());
    }
  }

  /** Stops the changes. A worker that reads the attempt again gets the complete list again. */
  public void removeSubscribers() {
    subscriptions.clear();
    completeList = null;
  }

  /** Updates all readers at once, because one of the listed copies is about to be deleted. */
  void publishUrgentChanges() {
    if (publishedVersion < urgentVersion) {
      publishChanges(subscription -> subscription.version() < urgentVersion, Integer.MAX_VALUE);
    }
  }

  void publishDueChanges() {
    long version = directory.getVersion();
    long lazyDeadlineMillis = timers.getNowMillis() - LAZY_INTERVAL_MILLIS;
    if (publishedVersion < version) {
      publishChanges(
          subscription ->
              subscription.version()
                  < (subscription.timeMillis() <= lazyDeadlineMillis ? version : urgentVersion),
          attempt.isSealed() ? SEALED_MESSAGES_PER_TICK : UNSEALED_MESSAGES_PER_TICK);
    }
  }

  private void publishChanges(Predicate<Subscription> isDue, int maxWorkerCount) {
    subscriptions
        .keySet()
        .removeIf(worker -> worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED));
    Map<Long, Set<RegisteredWorker>> workersByVersion = new TreeMap<>();
    subscriptions.entrySet().stream()
        .filter(entry -> isDue.test(entry.getValue()))
        .limit(maxWorkerCount)
        .forEach(
            entry ->
                workersByVersion
                    .computeIfAbsent(entry.getValue().version(), _ -> new LinkedHashSet<>())
                    .add(entry.getKey()));
    workersByVersion.forEach(
        (version, workers) -> {
          job.channel.multicastMessage(workers, directory.getChangesSince(version));
          workers.forEach(worker -> recordVersion(worker, directory.getVersion()));
        });
    publishedVersion =
        subscriptions.values().stream()
            .mapToLong(Subscription::version)
            .min()
            .orElse(directory.getVersion());
  }

  private void recordVersion(RegisteredWorker worker, long version) {
    subscriptions.putLast(worker, new Subscription(version, timers.getNowMillis()));
  }
}
