package io.lineal.scheduler.leader;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.cluster.Worker;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which worker holds each accepted segment of a shuffle attempt. A segment without a
 * checkpoint is <em>unreadable</em> while its holder is suspected, and <em>lost</em> once it has no
 * holder. Unreadable is enough to recompute; only lost is enough to roll back.
 */
final class SegmentLocations {
  private final SchedulerConfig config;
  private final JobRun job;
  private final AttemptState attempt;
  private final TaskClaims claims;
  private final SegmentPublisher publisher;
  private final boolean recomputable;
  private final Map<BatchId, Worker> holders = new LinkedHashMap<>();

  // Both sets hold the first task of each such segment.
  private final Set<Integer> unreadableSegments = new HashSet<>();
  private final NavigableSet<Integer> lostSegments = new TreeSet<>();

  SegmentLocations(
      SchedulerConfig config,
      JobRun job,
      AttemptState attempt,
      TaskClaims claims,
      SegmentPublisher publisher,
      boolean recomputable) {
    this.config = config;
    this.job = job;
    this.attempt = attempt;
    this.claims = claims;
    this.publisher = publisher;
    this.recomputable = recomputable;
  }

  /** Returns the accepted segment that this very execution wrote, or null (invariant 4). */
  @Nullable Segment findAcceptedSegment(BatchId id) {
    Segment segment = attempt.findSegment(id.tasks().start());
    if (segment == null || !segment.getTasks().equals(id.tasks())) {
      return null;
    }
    return segment.id().executionId().equals(id.executionId())
            || !config.isEnabled(Protection.EXECUTION_IDS)
        ? segment
        : null;
  }

  @Nullable Worker findHolder(Segment segment) {
    return holders.get(segment.id());
  }

  void addHolder(Segment segment, Worker worker) {
    holders.put(segment.id(), worker);
    worker.getSegments().add(segment.id());
    updateAvailability(segment);
  }

  void removeHolder(Segment segment) {
    detachHolder(segment.id());
    updateAvailability(segment);
  }

  /** Deletes the local copies of segments, with one message per holder. */
  void freeSegments(Collection<Segment> segments) {
    Map<Worker, List<BatchId>> freedIds = new LinkedHashMap<>();
    for (Segment segment : segments) {
      Worker holder = findHolder(segment);
      if (holder != null) {
        freedIds.computeIfAbsent(holder, _ -> new ArrayList<>()).add(segment.id());
        removeHolder(segment);
      }
    }
    job.channel.addBarrier();
    publisher.publishUrgentChanges();
    freedIds.forEach(
        (holder, ids) -> job.channel.sendMessage(holder, new CoordinatorMessage.FreeSegments(ids)));
  }

  /** Follows the accepted recomputation of {@code tasks}, a part of an unreadable segment. */
  void splitSegment(Segment replaced, TaskRange tasks) {
    Worker holder = detachHolder(replaced.id());
    if (holder != null) {
      job.channel.addBarrier();
      job.channel.sendMessage(holder, new CoordinatorMessage.FreeSegments(List.of(replaced.id())));
    }
    TaskRange whole = replaced.getTasks();
    unreadableSegments.remove(whole.start());
    lostSegments.remove(whole.start());
    if (whole.start() < tasks.start()) {
      addRemainder(whole.start());
    }
    if (tasks.end() < whole.end()) {
      addRemainder(tasks.end());
    }
    job.markChanged();
  }

  private void addRemainder(int firstTask) {
    unreadableSegments.add(firstTask);
    lostSegments.add(firstTask);
    publisher.markChanged(firstTask, true);
  }

  /** Derives a segment's availability after a change of its holder or its checkpoint. */
  void updateAvailability(Segment segment) {
    Worker holder = findHolder(segment);
    boolean served = holder != null && holder.isServing();
    boolean unreadable = !segment.checkpointed() && !served;
    boolean lost = !segment.checkpointed() && holder == null;
    TaskRange tasks = segment.getTasks();
    if (lost ? lostSegments.add(tasks.start()) : lostSegments.remove(tasks.start())) {
      job.markChanged();
    }
    if (unreadable
        ? unreadableSegments.add(tasks.start())
        : unreadableSegments.remove(tasks.start())) {
      job.markChanged();
      if (recomputable && unreadable) {
        claims.pending.addTasks(tasks);
      } else if (recomputable) {
        claims.cancelClaims(tasks);
        claims.pending.removeTasks(tasks);
      }
    }
    // Readers need not hear at once of a checkpoint while they can fetch from the holder.
    publisher.markChanged(tasks.start(), !(served && segment.checkpointed()));
  }

  private @Nullable Worker detachHolder(BatchId id) {
    Worker holder = holders.remove(id);
    if (holder != null) {
      holder.getSegments().remove(id);
      holder.getPendingCopies().remove(id);
    }
    return holder;
  }

  void forgetHolders() {
    List.copyOf(holders.keySet()).forEach(this::detachHolder);
  }

  boolean hasHolders() {
    return !holders.isEmpty();
  }

  boolean hasUnreadableSegments() {
    return !unreadableSegments.isEmpty();
  }

  /** Returns the first lost segment, or null. */
  @Nullable Segment findLostSegment() {
    return lostSegments.isEmpty() ? null : attempt.findSegment(lostSegments.first());
  }
}
