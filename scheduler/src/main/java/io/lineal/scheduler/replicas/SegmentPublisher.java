package io.lineal.scheduler.replicas;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Worker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends an attempt's segment list once to each worker that reads it, and then its changes. Changes
 * are coalesced, because each one goes to every reader.
 */
public final class SegmentPublisher {
  private static final long LAZY_INTERVAL_MILLIS = 1000;

  /** Bounds the leader's messages while every accepted batch changes the owners' lists. */
  private static final int MESSAGES_PER_MILLI = 2;

  private final Timers timers;
  private final JobRun job;
  private final AttemptState attempt;
  private final Function<Segment, @Nullable Worker> holders;
  private final Set<Worker> subscribers = new LinkedHashSet<>();

  /** The first task of each segment that has changed since the last publication. */
  private final Set<Integer> changedSegments = new TreeSet<>();

  private CoordinatorMessage.@Nullable UpdateSegments completeList;
  private boolean urgent;
  private long publishTimeMillis;

  SegmentPublisher(
      Timers timers,
      JobRun job,
      AttemptState attempt,
      Function<Segment, @Nullable Worker> holders) {
    this.timers = timers;
    this.job = job;
    this.attempt = attempt;
    this.holders = holders;
  }

  public void markChanged(int firstTask, boolean urgentChange) {
    if (completeList != null || !subscribers.isEmpty()) {
      changedSegments.add(firstTask);
      urgent |= urgentChange;
    }
  }

  /** Brings a worker's list up to date, before it prefetches or reads the attempt. */
  public void subscribeWorker(Worker worker) {
    publishUrgentChanges();
    if (subscribers.add(worker)) {
      if (completeList == null) {

        completeList = createUpdate(attempt.getSegments(), true);
      }
      job.channel.sendMessage(worker, completeList);
    }
  }

  /** Stops the changes. A worker that reads the attempt again gets the complete list again. */
  public void removeSubscribers() {
    subscribers.clear();
    changedSegments.clear();
    completeList = null;
    urgent = false;
  }

  void publishUrgentChanges() {
    if (urgent) {
      publishChanges();
    }
  }

  void publishDueChanges() {
    long urgentIntervalMillis = attempt.isSealed() ? 0 : subscribers.size() / MESSAGES_PER_MILLI;
    if (timers.getNowMillis() - publishTimeMillis
        >= (urgent ? urgentIntervalMillis : LAZY_INTERVAL_MILLIS)) {
      publishChanges();
    }
  }

  private void publishChanges() {
    if (changedSegments.isEmpty()) {
      return;
    }
    List<Segment> segments =
        changedSegments.stream()
            .map(firstTask -> Objects.requireNonNull(attempt.findSegment(firstTask)))
            .toList();

    job.channel.multicastMessage(subscribers, createUpdate(segments, false));
    changedSegments.clear();
    completeList = null;
    urgent = false;
    publishTimeMillis = timers.getNowMillis();
  }

  private CoordinatorMessage.UpdateSegments createUpdate(
      Collection<Segment> segments, boolean complete) {
    Map<@Nullable Worker, List<SegmentSource.Segment>> entriesByHolder = new LinkedHashMap<>();
    for (Segment segment : segments) {
      Worker holder = holders.apply(segment);
      entriesByHolder
          .computeIfAbsent(holder, _ -> new ArrayList<>())
          .add(
              new SegmentSource.Segment(
                  segment.id().executionId(), segment.getTasks(), segment.checkpointed()));
    }
    List<SegmentSource> sources = new ArrayList<>();
    entriesByHolder.forEach(
        (holder, entries) ->
            sources.add(new SegmentSource(holder == null ? null : holder.getAddress(), entries)));
    return new CoordinatorMessage.UpdateSegments(
        attempt.getId(), attempt.getTaskCount(), complete, sources);
  }
}
