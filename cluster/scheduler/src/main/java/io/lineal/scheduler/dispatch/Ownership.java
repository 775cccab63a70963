package io.lineal.scheduler.dispatch;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.RelayGrid;
import io.lineal.core.plan.StageInput;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskOwners.OwnedRange;
import io.lineal.scheduler.policy.OutputForecast;
import io.lineal.scheduler.policy.SkewPlanner;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the tasks of one job their owners, and tells the owners which input to prefetch. */
final class Ownership {
  private static final TaskRange NO_PARTITIONS = new TaskRange(0, 0);

  /** What the workers prefetch of one producer attempt. */
  private static final class Prefetch {
    final Map<RegisteredWorker, CoordinatorMessage.PrefetchPartitions> commands =
        new LinkedHashMap<>();
    final Set<RegisteredWorker> completeWorkers = new HashSet<>();
    final Set<RegisteredWorker> abandoningWorkers = new HashSet<>();

    /** The workers that have {@link #relayCommand}. */
    final Set<RegisteredWorker> relayedWorkers = new LinkedHashSet<>();

    CoordinatorMessage.@Nullable RelayPartitions relayCommand;

    /** Every worker that was a relay or an owner, and so may be asked by a prefetch. */
    final Set<RegisteredWorker> peers = new LinkedHashSet<>();

    List<String> bypassedWorkerIds = List.of();

    /** The stage whose owners have the {@link #commands}; null once they have given up. */
    @Nullable StageState consumer;

    /** An owner would fetch a range that spans two rows of relays from every source. */
    boolean shouldReplaceRange(RegisteredWorker worker, TaskRange partitions) {
      CoordinatorMessage.PrefetchPartitions command = commands.get(worker);
      RelayGrid grid = relayCommand == null ? null : relayCommand.grid();
      return (command == null || !command.partitions().contains(partitions))
          && (grid == null
              || grid.rows().stream().anyMatch(row -> row.partitions().contains(partitions)));
    }

    boolean hasPartitions(RegisteredWorker worker, TaskRange partitions) {
      CoordinatorMessage.PrefetchPartitions command = commands.get(worker);
      return command != null
          && completeWorkers.contains(worker)
          && command.partitions().contains(partitions);
    }
  }

  private final WorkerPool workers;
  private final ReplicaMap replicas;
  private final JobRuntime job;
  private final long minSplitBytes;
  private final OwnerPlanner planner;
  private final RelayPlanner relayPlanner;

  /** The attempts that have started, by stage id. */
  private final Map<Integer, StageRuntime> startedRuns = new HashMap<>();

  /** The attempts of an earlier leader, until the workers have registered with this one. */
  private final List<StageRuntime> resumedRuns = new ArrayList<>();

  private final Map<StageRuntime, Prefetch> prefetches = new LinkedHashMap<>();
  private long nextReviewMillis = Long.MIN_VALUE;
  private int revisionCount;

  Ownership(WorkerPool workers, ReplicaMap replicas, JobRuntime job, long minSplitBytes) {
    this.minSplitBytes = minSplitBytes;
    this.workers = workers;
    this.replicas = replicas;
    this.job = job;
    planner = new OwnerPlanner(workers, job);
    relayPlanner = new RelayPlanner(workers, job);
  }

  /** Follows the attempts that have started, advanced or been rolled back since the last call. */
  void updateOwners(long nowMillis) {
    boolean changed = revisionCount != job.state.getPlanState().getRevisionCount();
    if (changed) {
      revisionCount = job.state.getPlanState().getRevisionCount();
      stopKeptPrefetches();
    }
    // A revision removes started stages from those of the job.
    for (int stageId = 1; stageId <= job.state.getMaxStageId(); stageId++) {
      StageRuntime run = job.findRun(stageId);
      StageRuntime previous = startedRuns.get(stageId);
      if (previous != null && !previous.equals(run)) {
        // The rollback's own message drops the caches.
        prefetches.remove(previous);
        startedRuns.remove(stageId);
        planner.forgetPlan(stageId);
      }
      if (run != null && startedRuns.putIfAbsent(stageId, run) == null) {
        changed = true;
        if (job.isAwaitingAdoption()) {
          resumedRuns.add(run);
        } else if (run.claims.pending.getCount() == run.attempt.getTaskCount()) {
          assignOwners(run);
        }
      }
    }
    if (!job.isAwaitingAdoption()) {
      resumeLookups();
    }
    if ((changed || nowMillis >= nextReviewMillis) && !job.isAwaitingAdoption()) {
      nextReviewMillis = nowMillis + SchedulerConfig.TICK_INTERVAL_MILLIS;
      planner.replaceLostOwners().forEach(this::movePrefetches);
      job.getRuns().forEach(this::updatePrefetch);
      prefetches.forEach(this::updateBypassedWorkers);
    }
  }

  /** After a revision, the consumers of a kept stage can have other columns and owners. */
  private void stopKeptPrefetches() {
    prefetches.forEach(
        (producer, prefetch) -> {
          if (producer.equals(job.findRun(producer.stage.getId()))) {
            stopPrefetch(producer, prefetch);
          }
        });
    prefetches.clear();
  }

  void recordPrefetch(StageRuntime producer, RegisteredWorker worker) {
    Prefetch prefetch = prefetches.get(producer);
    if (prefetch != null && prefetch.commands.containsKey(worker)) {
      prefetch.completeWorkers.add(worker);
    }
  }

  /**
   * Without their prefetches, owners would read all parts of each source's files at once. Tasks in
   * rising order read them sequentially, which slow disks need.
   */
  void recordAbandonedPrefetch(StageRuntime producer, RegisteredWorker worker) {
    Prefetch prefetch = prefetches.get(producer);
    if (prefetch != null
        && prefetch.commands.containsKey(worker)
        && prefetch.abandoningWorkers.add(worker)
        && 2 * prefetch.abandoningWorkers.size() >= prefetch.commands.size()
        && planner.tryRemoveOwners(producer.stage)) {
      stopPrefetch(producer, prefetch);
      prefetches.put(producer, new Prefetch());
    }
  }

  /**
   * Returns whether the worker has prefetched its part of each input that is not readable, or needs
   * none of its unreadable segments.
   */
  boolean hasInput(StageRuntime run, RegisteredWorker worker, TaskRange tasks) {
    for (StageInput input : run.stage.getPlan().inputs()) {
      StageRuntime producer = job.findRun(input.stageId());
      if (producer == null) {
        return false;
      }
      Prefetch prefetch = input.broadcast() ? null : prefetches.get(producer);
      boolean prefetched =
          (prefetch != null && prefetch.hasPartitions(worker, tasks))
              || (!input.broadcast() && canReadAlignedInput(producer, tasks));
      if (!prefetched
          && (!replicas.isReadable(producer)
              || !replicas
                  .getStage(producer)
                  .getRestores()
                  .permitsDirectReads(run.attempt.getTaskCount()))) {
        return false;
      }
    }
    return true;
  }

  private boolean canReadAlignedInput(StageRuntime producer, TaskRange tasks) {
    return producer.attempt.isSealed()
        && OwnerPlanner.isAligned(producer.stage)
        && replicas.getStage(producer).areServed(tasks);
  }

  /**
   * A failover drops the prefetched shuffles, so an attempt of an earlier leader needs no owners.
   * The input caches stay, and without owners a lookup would read its whole table again.
   */
  private void resumeLookups() {
    for (StageRuntime run : resumedRuns) {
      if (run.equals(job.findRun(run.stage.getId()))
          && !run.attempt.isSealed()
          && planner.looksUpRows(run.stage.getPlan())) {
        assignOwners(run);
      }
    }
    resumedRuns.clear();
  }

  private void assignOwners(StageRuntime run) {
    List<OwnedRange> plan = planner.findPlan(run.stage.getPlan());
    if (plan != null) {
      plan.forEach(range -> run.claims.pending.assignOwner(range.tasks(), range.owner()));
      run.attempt
          .getSkewSplits()
          .keySet()
          .forEach(task -> run.claims.pending.owners.removeTasks(new TaskRange(task, task + 1)));
    }
  }

  private void updatePrefetch(StageRuntime producer) {
    Prefetch prefetch = prefetches.get(producer);
    // A reader with a cached slice never reads its checkpoint, so no quorum would confirm the
    // damage.
    boolean isUseful = producer.isNeeded() && !replicas.getStage(producer).hasUnconfirmedDamage();
    if (prefetch != null && !isUseful) {
      stopPrefetch(producer, prefetch);
      prefetches.remove(producer);
    } else if (prefetch == null && isUseful && OwnerPlanner.isSampled(producer.stage)) {
      StageState consumer = findConsumer(producer);
      List<OwnedRange> plan = consumer == null ? null : findReaders(producer, consumer);
      if (consumer != null && plan != null) {
        prefetches.put(producer, startPrefetch(producer, consumer, plan));
      }
    } else if (prefetch != null && prefetch.consumer != null && prefetch.consumer.isSealed()) {
      prefetchForNextConsumer(producer, prefetch);
    }
  }

  /** A later consumer has other owners if its largest input is another stage. */
  private void prefetchForNextConsumer(StageRuntime producer, Prefetch prefetch) {
    StageState consumer = findConsumer(producer);
    List<OwnedRange> plan =
        consumer == null || consumer.isSealed() ? null : findReaders(producer, consumer);
    if (consumer == null || plan == null || !planner.mayPrefetch()) {
      return;
    }
    prefetch.consumer = consumer;
    StageRuntime run = job.findRun(consumer.getId());
    // The batches of a running consumer have fetched a part of each range already.
    if (run != null && run.claims.pending.getCount() < run.attempt.getTaskCount()) {
      return;
    }
    selectRanges(producer, OutputForecast.estimatePartitionBytes(producer.stage), plan)
        .forEach(
            (owner, command) -> {
              if (prefetch.shouldReplaceRange(owner, command.partitions())) {
                sendCommand(producer, prefetch, owner, command);
              }
            });
  }

  /**
   * A reader cannot tell a dead relay from a busy one, so without this each of its batches would
   * wait for the relay's timeout. See journal/400-workers.md.
   */
  private void updateBypassedWorkers(StageRuntime producer, Prefetch prefetch) {
    List<String> workerIds =
        prefetch.peers.stream()
            .filter(peer -> !peer.isReachable())
            .map(RegisteredWorker::getId)
            .toList();
    if (!workerIds.equals(prefetch.bypassedWorkerIds)) {
      prefetch.bypassedWorkerIds = workerIds;
      job.channel.multicastMessage(
          new LinkedHashSet<>(prefetch.peers),
          new CoordinatorMessage.BypassWorkers(producer.getId(), workerIds));
    }
  }

  /** Returns the first consumer that has yet to assign its tasks, or null. */
  private @Nullable StageState findConsumer(StageRuntime producer) {
    for (int stageId :
        job.state.getGraph().getConsumers(producer.stage.getId()).stream().toArray()) {
      StageRuntime run = job.findRun(stageId);
      if (run == null
          || !run.claims.pending.owners.getOwners().isEmpty()
          || run.claims.pending.getCount() == run.attempt.getTaskCount()) {
        return job.state.getStage(stageId);
      }
    }
    return null;
  }

  /**
   * Returns the owners that read their partitions of the producer, or null if they are not yet
   * known or, for an aligned output, have nothing to prefetch.
   */
  private @Nullable List<OwnedRange> findReaders(StageRuntime producer, StageState consumer) {
    if (isBroadcast(producer, consumer)) {
      return List.of();
    }
    if (OwnerPlanner.isAligned(producer.stage)) {
      return null;
    }
    StageRuntime run = job.findRun(consumer.getId());
    return run != null && run.claims.pending.owners.getOwners().isEmpty()
        ? List.of()
        : planner.findPlan(consumer.getPlan());
  }

  private boolean isBroadcast(StageRuntime producer, StageState consumer) {
    return planner.listProducers(consumer.getPlan()).noneMatch(producer.stage::equals);
  }

  private Prefetch startPrefetch(
      StageRuntime producer, StageState consumer, List<OwnedRange> plan) {
    Prefetch prefetch = new Prefetch();
    prefetch.consumer = consumer;
    long[] bytes = OutputForecast.estimatePartitionBytes(producer.stage);
    RelayGrid grid =
        isBroadcast(producer, consumer)
            ? relayPlanner.planBroadcast(producer.stage, bytes, consumer.getPlan())
            : relayPlanner.planShuffle(
                producer.stage, bytes, plan, planner.countLookupBatches(producer.stage, consumer));
    if (grid != null) {
      prefetch.relayCommand = new CoordinatorMessage.RelayPartitions(producer.getId(), grid);
      prefetch.relayedWorkers.addAll(relayPlanner.listMembers());
      prefetch.relayedWorkers.forEach(worker -> subscribeWorker(producer, prefetch, worker));
      job.channel.multicastMessage(prefetch.relayedWorkers, prefetch.relayCommand);
    }
    if (planner.mayPrefetch()) {
      selectRanges(producer, bytes, plan)
          .forEach((owner, command) -> sendCommand(producer, prefetch, owner, command));
    }
    return prefetch;
  }

  /** Each worker prefetches one range: its largest, without the partitions that may be split. */
  private Map<RegisteredWorker, CoordinatorMessage.PrefetchPartitions> selectRanges(
      StageRuntime producer, long[] bytes, List<OwnedRange> plan) {
    long maxBytes =
        Math.max(
            minSplitBytes,
            SkewPlanner.getMaxTaskBytes(
                Arrays.stream(bytes).sum(), bytes.length, workers.getPlanningSlotCount()));
    boolean shared = job.state.getGraph().getConsumers(producer.stage.getId()).cardinality() > 1;
    Map<RegisteredWorker, CoordinatorMessage.PrefetchPartitions> commands = new LinkedHashMap<>();
    for (OwnedRange range : plan) {
      int start = range.tasks().start();
      long byteCount = 0;
      for (int partition = start; partition < range.tasks().end(); partition++) {
        CoordinatorMessage.PrefetchPartitions largest = commands.get(range.owner());
        byteCount += bytes[partition];
        if (bytes[partition] > maxBytes) {
          start = partition + 1;
          byteCount = 0;
        } else if (range.owner().isEligible()
            && job.fitsWorker(range.owner())
            && (largest == null || byteCount >= largest.estimatedBytes())) {
          commands.put(
              range.owner(),
              new CoordinatorMessage.PrefetchPartitions(
                  producer.getId(), new TaskRange(start, partition + 1), byteCount, shared));
        }
      }
    }
    return commands;
  }

  private void movePrefetches(RegisteredWorker lostOwner, RegisteredWorker successor) {
    prefetches.forEach(
        (producer, prefetch) -> {
          CoordinatorMessage.PrefetchPartitions command = prefetch.commands.get(lostOwner);
          if (command != null && !prefetch.commands.containsKey(successor) && producer.isNeeded()) {
            prefetch.commands.remove(lostOwner);
            stopOwners(producer, Set.of(lostOwner));
            sendCommand(producer, prefetch, successor, command);
          }
        });
  }

  private void sendCommand(
      StageRuntime producer,
      Prefetch prefetch,
      RegisteredWorker owner,
      CoordinatorMessage.PrefetchPartitions command) {
    subscribeWorker(producer, prefetch, owner);
    if (prefetch.relayCommand != null && prefetch.relayedWorkers.add(owner)) {
      job.channel.sendMessage(owner, prefetch.relayCommand);
    }
    prefetch.commands.put(owner, command);
    prefetch.completeWorkers.remove(owner);
    job.channel.sendMessage(owner, command);
  }

  private void subscribeWorker(StageRuntime producer, Prefetch prefetch, RegisteredWorker worker) {
    job.addWorker(worker);
    replicas.getStage(producer).getPublisher().subscribeWorker(worker);
    if (prefetch.peers.add(worker) && !prefetch.bypassedWorkerIds.isEmpty()) {
      job.channel.sendMessage(
          worker,
          new CoordinatorMessage.BypassWorkers(producer.getId(), prefetch.bypassedWorkerIds));
    }
  }

  private void stopPrefetch(StageRuntime producer, Prefetch prefetch) {
    stopOwners(producer, prefetch.commands.keySet());
    job.channel.multicastMessage(
        prefetch.relayedWorkers, new CoordinatorMessage.RelayPartitions(producer.getId(), null));
  }

  private void stopOwners(StageRuntime producer, Set<RegisteredWorker> owners) {
    job.channel.multicastMessage(
        new LinkedHashSet<>(owners),
        new CoordinatorMessage.PrefetchPartitions(producer.getId(), NO_PARTITIONS, 0, false));
  }
}
