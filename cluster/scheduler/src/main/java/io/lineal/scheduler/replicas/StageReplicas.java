package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which workers hold each accepted segment of a shuffle attempt. A segment without a
 * checkpoint is <em>unreadable</em> while its holder is suspected, or is <em>bypassed</em> in
 * favour of a recomputation or an upload, and <em>lost</em> once it has no holder. Unreadable is
 * enough to recompute; only lost is enough to roll back.
 */
public final class StageReplicas {
  private final ReplicaMap map;
  private final StageRuntime run;
  private final JobRuntime job;
  private final AttemptState attempt;
  private final TaskClaims claims;
  private final SegmentPublisher publisher;
  private final AwaitedDownloads restores;
  private final boolean recomputable;
  private final Map<BatchId, List<RegisteredWorker>> holders = new LinkedHashMap<>();

  // Both sets hold the first task of each such segment.
  private final Set<Integer> unreadableSegments = new HashSet<>();
  private final NavigableSet<Integer> lostSegments = new TreeSet<>();

  /** The ids of the workers that have reported a segment's current checkpoint as damaged. */
  private final Map<BatchId, Set<String>> checkpointDamageReporters = new HashMap<>();

  /** Whether a restore is deciding if a reported checkpoint is damaged. */
  private boolean beingVerified;

  /**
   * The holders that delay the readers of a segment, so that any other way to its rows is
   * preferred.
   */
  private final Map<BatchId, Set<RegisteredWorker>> bypassedHolders = new LinkedHashMap<>();

  /** The segments that readers must not fetch until their slow holder has copied them. */
  private final Set<BatchId> withheldSegments = new LinkedHashSet<>();

  private boolean repairPossible;

  /** Whether a copy on a peer counted when {@link WorkerReplicas#uncopiedSegments} was derived. */
  private boolean peersAllowed;

  /** The segments that readers would fetch from the store, one request per batch and segment. */
  private final Set<BatchId> storeOnlySegments = new LinkedHashSet<>();

  /** The segments whose files were freed on purpose, and so are not restored. */
  private final Set<BatchId> freedSegments = new HashSet<>();

  /** By first task, the last holder of each unreadable segment, for {@link AwaitedRepairs}. */
  private final Map<Integer, RegisteredWorker> formerHolders = new HashMap<>();

  /** Whether readers have stopped waiting for the current repair. */
  private boolean repairDelayed;

  StageReplicas(Timers timers, ReplicaMap map, StageRuntime run) {
    this.map = map;
    this.run = run;
    this.job = run.job;
    this.attempt = run.attempt;
    this.claims = run.claims;
    this.publisher = new SegmentPublisher(timers, job, attempt, this::findListedHolder);
    this.restores = new AwaitedDownloads(map, job, this);
    this.recomputable = run.isRecomputable();
    this.peersAllowed = CheckpointTargets.mayUsePeers(run);
    if (run.stage.isShuffle()) {
      attempt.getSegments().forEach(this::updateAvailability);
    }
  }

  public SegmentPublisher getPublisher() {
    return publisher;
  }

  /** Returns the writer of the segment and the peers that have copied it, while they hold it. */
  List<RegisteredWorker> getHolders(Segment segment) {
    return getHolders(segment.id());
  }

  List<RegisteredWorker> getHolders(BatchId id) {
    return holders.getOrDefault(id, List.of());
  }

  /** Returns the best holder: a prompt one, or else a bypassed one, or else a suspected one. */
  @Nullable RegisteredWorker findHolder(Segment segment) {
    RegisteredWorker best = null;
    for (RegisteredWorker candidate : getHolders(segment)) {
      if (isPrompt(segment, candidate)) {
        return candidate;
      }
      if (best == null || (candidate.isServing() && !best.isServing())) {
        best = candidate;
      }
    }
    return best;
  }

  boolean isPrompt(Segment segment, RegisteredWorker holder) {
    return holder.isServing() && !isBypassed(segment.id(), holder);
  }

  boolean isBypassed(BatchId id, RegisteredWorker holder) {
    return bypassedHolders.getOrDefault(id, Set.of()).contains(holder);
  }

  /** Counts the bypassed holders that no known partition explains. */
  long countSlowHolders(BatchId id) {
    return bypassedHolders.getOrDefault(id, Set.of()).stream()
        .filter(RegisteredWorker::isReachable)
        .count();
  }

  boolean hasBypassedHolders() {
    return !bypassedHolders.isEmpty() || !withheldSegments.isEmpty();
  }

  /** Returns the holder to which readers are sent. A slow one stays if nothing else is planned. */
  private @Nullable RegisteredWorker findListedHolder(Segment segment) {
    RegisteredWorker awaitedHolder = restores.findAwaitedHolder(segment.id());
    if (awaitedHolder != null) {
      return awaitedHolder;
    }
    RegisteredWorker holder = findHolder(segment);
    if (holder == null && mayListFormerHolders()) {
      return formerHolders.get(segment.getTasks().start());
    }
    boolean replaceable = segment.checkpointed() || withheldSegments.contains(segment.id());
    return holder != null && replaceable && !isPrompt(segment, holder) ? null : holder;
  }

  void bypassHolder(Segment segment, RegisteredWorker holder) {
    bypassedHolders.computeIfAbsent(segment.id(), _ -> new HashSet<>()).add(holder);
    updateAvailability(segment);
  }

  /** Records whether recomputing would succeed, without which bypassed holders stay in use. */
  void setRepairPossible(boolean possible) {
    if (repairPossible != possible) {
      repairPossible = possible;
      for (BatchId id : bypassedHolders.keySet()) {
        updateAvailability(Objects.requireNonNull(attempt.findSegment(id.tasks().start())));
      }
    }
  }

  /** Withholds exactly the segments that pass {@code filter} with one of their bypassed holders. */
  void withholdSegments(BiPredicate<BatchId, RegisteredWorker> filter) {
    Set<BatchId> ids = new LinkedHashSet<>(bypassedHolders.keySet());
    ids.addAll(withheldSegments);
    for (BatchId id : ids) {
      boolean withheld =
          bypassedHolders.getOrDefault(id, Set.of()).stream()
              .anyMatch(holder -> filter.test(id, holder));
      if (withheld ? withheldSegments.add(id) : withheldSegments.remove(id)) {
        updateAvailability(Objects.requireNonNull(attempt.findSegment(id.tasks().start())));
      }
    }
  }

  public void addHolder(Segment segment, RegisteredWorker worker) {
    if (map.getWorker(worker).segments.add(segment.id())) {
      map.markChanged(segment.id());
      holders.computeIfAbsent(segment.id(), _ -> new ArrayList<>(1)).add(worker);
      updateAvailability(segment);
    }
  }

  void removeHolder(Segment segment, RegisteredWorker worker) {
    detachHolder(segment.id(), worker);
    map.markChanged(segment.id());
    updateAvailability(segment);
    publisher.markChanged(segment.getTasks().start(), true);
  }

  /** Stops counting a holder's copy, which is then deleted. */
  void discardReplica(Segment segment, RegisteredWorker holder) {
    removeHolder(segment, holder);
    map.addObsoleteFile(job, holder, segment.id());
  }

  /** Discards a copy to save disk space. */
  void freeReplica(Segment segment, RegisteredWorker holder) {
    freedSegments.add(segment.id());
    discardReplica(segment, holder);
  }

  /** Follows the accepted recomputation of {@code tasks}, a part of an unreadable segment. */
  public void splitSegment(Segment replaced, TaskRange tasks) {
    for (RegisteredWorker holder : List.copyOf(getHolders(replaced))) {
      detachHolder(replaced.id(), holder);

      map.addObsoleteFile(job, holder, replaced.id());
    }
    TaskRange whole = replaced.getTasks();
    unreadableSegments.remove(whole.start());
    lostSegments.remove(whole.start());
    RegisteredWorker formerHolder = formerHolders.remove(whole.start());
    if (whole.start() < tasks.start()) {
      addRemainder(whole.start(), formerHolder);
    }
    if (tasks.end() < whole.end()) {
      addRemainder(tasks.end(), formerHolder);
    }
    job.markChanged();
  }

  private void addRemainder(int firstTask, @Nullable RegisteredWorker formerHolder) {
    if (formerHolder != null) {
      formerHolders.put(firstTask, formerHolder);
    }
    unreadableSegments.add(firstTask);
    lostSegments.add(firstTask);
    publisher.markChanged(firstTask, true);
  }

  /** Derives a segment's availability after a change of its holder or its checkpoint. */
  public void updateAvailability(Segment segment) {
    RegisteredWorker holder = findHolder(segment);
    boolean prompt = holder != null && isPrompt(segment, holder);
    boolean replaceable = repairPossible || withheldSegments.contains(segment.id());
    boolean served = prompt || (holder != null && holder.isServing() && !replaceable);
    boolean unreadable = !segment.checkpointed() && !served;
    boolean lost = !segment.checkpointed() && holder == null;
    if (segment.checkpointed() && !prompt && !freedSegments.contains(segment.id())) {
      if (storeOnlySegments.isEmpty()) {
        restores.resetTimes();
      }
      storeOnlySegments.add(segment.id());
    } else {
      storeOnlySegments.remove(segment.id());
    }
    TaskRange tasks = segment.getTasks();
    if (!unreadable) {
      formerHolders.remove(tasks.start());
    } else if (recomputable && holder != null) {
      formerHolders.put(tasks.start(), holder);
    }
    repairDelayed &= !unreadableSegments.isEmpty();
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
    publisher.markChanged(
        tasks.start(),
        !(prompt && segment.checkpointed() && !bypassedHolders.containsKey(segment.id())));
    if (holder != null && !prompt) {
      map.markChanged(segment.id());
    }
    indexUncopiedSegment(segment);
  }

  /** Follows a rollback or repeated repairs, after which only the store counts as a copy. */
  void updateCopyTarget() {
    if (run.needsCopies() && peersAllowed != CheckpointTargets.mayUsePeers(run)) {
      peersAllowed = !peersAllowed;
      attempt.getSegments().forEach(this::indexUncopiedSegment);
    }
  }

  void indexUncopiedSegment(Segment segment) {
    if (!run.needsCopies()) {
      return;
    }
    List<RegisteredWorker> segmentHolders = getHolders(segment);
    for (RegisteredWorker holder : segmentHolders) {
      Set<BatchId> ids = map.getWorker(holder).uncopiedSegments;
      if (segment.checkpointed()
          || !run.replication.expectsCopy(segment.id())
          || (peersAllowed
              && segmentHolders.stream()
                  .anyMatch(peer -> !peer.equals(holder) && peer.isServing()))) {
        ids.remove(segment.id());
      } else {
        ids.add(segment.id());
      }
    }
  }

  private void detachHolder(BatchId id, RegisteredWorker holder) {
    holders.computeIfPresent(
        id, (_, workers) -> workers.remove(holder) && workers.isEmpty() ? null : workers);
    bypassedHolders.computeIfPresent(
        id, (_, workers) -> workers.remove(holder) && workers.isEmpty() ? null : workers);
    map.getWorker(holder).removeSegment(id);
  }

  void forgetHolders() {
    for (Map.Entry<BatchId, List<RegisteredWorker>> entry : List.copyOf(holders.entrySet())) {
      List.copyOf(entry.getValue()).forEach(holder -> detachHolder(entry.getKey(), holder));
    }
  }

  boolean hasHolders() {
    return !holders.isEmpty();
  }

  /** Returns whether workers serve all segments that contain any of {@code tasks}. */
  public boolean areServed(TaskRange tasks) {
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); ) {
      Segment segment = attempt.findSegment(taskIndex);
      if (segment == null
          || isUnreadable(segment)
          || getHolders(segment).stream().noneMatch(RegisteredWorker::isServing)) {
        return false;
      }
      taskIndex = segment.getTasks().end();
    }
    return true;
  }

  public boolean hasUnreadableSegments() {
    return !unreadableSegments.isEmpty();
  }

  /** Returns whether readers run during the repair, and wait for its segments. */
  boolean isRepairAwaited() {
    return mayListFormerHolders() && formerHolders.size() == unreadableSegments.size();
  }

  boolean mayListFormerHolders() {
    return !repairDelayed && !formerHolders.isEmpty();
  }

  Collection<RegisteredWorker> getFormerHolders() {
    return formerHolders.values();
  }

  /** Lists the lost segments without a holder, so that their readers free their slots. */
  void stopAwaitingRepair() {
    repairDelayed = true;
    lostSegments.forEach(firstTask -> publisher.markChanged(firstTask, true));
    job.markChanged();
  }

  /** Returns the first lost segment, or null. */
  public @Nullable Segment findLostSegment() {
    return lostSegments.isEmpty() ? null : attempt.findSegment(lostSegments.first());
  }

  Set<BatchId> getStoreOnlySegments() {
    return Collections.unmodifiableSet(storeOnlySegments);
  }

  public AwaitedDownloads getRestores() {
    return restores;
  }

  boolean isUnreadable(Segment segment) {
    return unreadableSegments.contains(segment.getTasks().start());
  }

  /** Returns the ids of all reporters. A freed segment is restored too from now on. */
  Set<String> addDamageReporter(Segment segment, RegisteredWorker reporter) {
    if (freedSegments.remove(segment.id())) {
      updateAvailability(segment);
    }
    Set<String> ids = checkpointDamageReporters.computeIfAbsent(segment.id(), _ -> new HashSet<>());
    ids.add(reporter.getId());
    return ids;
  }

  Set<String> getDamageReporters(BatchId id) {
    return checkpointDamageReporters.getOrDefault(id, Set.of());
  }

  void removeDamageReporters(BatchId id) {
    checkpointDamageReporters.remove(id);
  }

  void setBeingVerified(boolean value) {
    if (beingVerified != value) {
      beingVerified = value;
      job.markChanged();
    }
  }

  boolean isBeingVerified() {
    return beingVerified;
  }

  /** Returns whether fewer workers than a quorum have reported some checkpoint as damaged. */
  public boolean hasUnconfirmedDamage() {
    return !checkpointDamageReporters.isEmpty();
  }
}
