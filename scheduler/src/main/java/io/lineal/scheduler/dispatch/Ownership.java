package io.lineal.scheduler.dispatch;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.RelayGroup;
import io.lineal.core.plan.StageInput;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.jobs.TaskOwners.OwnedRange;
import io.lineal.scheduler.policy.SkewPlanner;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.Worker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Arrays;
import java.util.Comparator;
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

  /** The partitions of one producer attempt that each worker prefetches, and who has them all. */
  private record Prefetch(Map<Worker, TaskRange> partitions, Set<Worker> completeWorkers) {}

  private final WorkerPool workers;
  private final ReplicaMap replicas;
  private final JobRun job;
  private final OwnerPlanner planner;

  /** The attempts that have started, by stage id. */
  private final Map<Integer, StageRun> startedRuns = new HashMap<>();

  private final Map<StageRun, Prefetch> prefetches = new LinkedHashMap<>();
  private long nextReviewMillis = Long.MIN_VALUE;

  Ownership(WorkerPool workers, ReplicaMap replicas, JobRun job) {
    this.workers = workers;
    this.replicas = replicas;
    this.job = job;
    planner = new OwnerPlanner(workers, job);
  }

  /** Follows the attempts that have started, advanced or been rolled back since the last call. */
  void updateOwners(long nowMillis) {
    boolean changed = false;
    for (StageState stage : job.state.getStages()) {
      StageRun run = job.findRun(stage.getId());
      StageRun previous = startedRuns.get(stage.getId());
      if (previous != null && !previous.equals(run)) {
        // The rollback's own message drops the caches.
        prefetches.remove(previous);
        startedRuns.remove(stage.getId());
        planner.forgetPlan(stage.getId());
      }
      if (run != null && startedRuns.putIfAbsent(stage.getId(), run) == null) {
        assignOwners(run);
        changed = true;
      }
    }
    if ((changed || nowMillis >= nextReviewMillis) && !job.isAwaitingAdoption()) {
      nextReviewMillis = nowMillis + SchedulerConfig.TICK_INTERVAL_MILLIS;
      job.getRuns().forEach(this::updatePrefetch);
    }
  }

  void recordPrefetch(StageRun producer, Worker worker) {
    Prefetch prefetch = prefetches.get(producer);
    if (prefetch != null && prefetch.partitions().containsKey(worker)) {
      prefetch.completeWorkers().add(worker);
    }
  }

  /** Returns whether the worker has prefetched its part of each input that is not readable. */
  boolean hasInput(StageRun run, Worker worker, TaskRange tasks) {
    for (StageInput input : run.stage.getPlan().inputs()) {
      StageRun producer = job.findRun(input.stageId());
      if (producer == null) {
        return false;
      }
      Prefetch prefetch = input.broadcast() ? null : prefetches.get(producer);
      boolean prefetched =
          prefetch != null
              && prefetch.completeWorkers().contains(worker)
              && prefetch.partitions().getOrDefault(worker, NO_PARTITIONS).contains(tasks);
      if (!prefetched
          && (!replicas.isReadable(producer)
              || replicas.getStage(producer).countDirectReads()
                  > ReplicaMap.MAX_DIRECT_READ_COUNT)) {
        return false;
      }
    }
    return true;
  }

  /** An attempt that an earlier leader began has no owners. */
  private void assignOwners(StageRun run) {
    if (job.isAwaitingAdoption() || run.claims.pending.getCount() < run.attempt.getTaskCount()) {
      return;
    }
    List<OwnedRange> plan = planner.findPlan(run.stage.getPlan());
    if (plan != null) {
      plan.forEach(range -> run.claims.pending.assignOwner(range.tasks(), range.owner()));
      run.attempt
          .getSkewSplits()
          .keySet()
          .forEach(task -> run.claims.pending.owners.removeTasks(new TaskRange(task, task + 1)));
    }
  }

  private void updatePrefetch(StageRun producer) {
    Prefetch prefetch = prefetches.get(producer);
    // A reader with a cached slice never reads its checkpoint, so no quorum would confirm the
    // damage.
    boolean isUseful = producer.isNeeded() && !replicas.getStage(producer).hasUnconfirmedDamage();
    if (prefetch != null && !isUseful) {
      job.channel.multicastMessage(
          new LinkedHashSet<>(prefetch.partitions().keySet()),
          new CoordinatorMessage.PrefetchPartitions(producer.getId(), NO_PARTITIONS, 0, null));
      prefetches.remove(producer);
    } else if (prefetch == null && isUseful && OwnerPlanner.isSampled(producer.stage)) {
      List<OwnedRange> plan = findConsumerPlan(producer);
      if (plan != null) {
        prefetches.put(producer, startPrefetch(producer, plan));
      }
    }
  }

  /** Returns the owners of the first consumer that has yet to assign its tasks, or null. */
  private @Nullable List<OwnedRange> findConsumerPlan(StageRun producer) {
    for (int stageId :
        job.state.getGraph().getConsumers(producer.stage.getId()).stream().toArray()) {
      StageState consumer = job.state.getStage(stageId);
      StageRun run = job.findRun(stageId);
      if ((run == null || !run.claims.pending.owners.getOwners().isEmpty())
          && planner.listProducers(consumer.getPlan()).anyMatch(producer.stage::equals)) {
        return planner.findPlan(consumer.getPlan());
      }
    }
    return null;
  }

  /** Each worker prefetches one range: its largest, without the partitions that may be split. */
  private Prefetch startPrefetch(StageRun producer, List<OwnedRange> plan) {
    Prefetch prefetch = new Prefetch(new LinkedHashMap<>(), new HashSet<>());
    long[] bytes = OwnerPlanner.estimatePartitionBytes(producer.stage);
    long totalBytes = Arrays.stream(bytes).sum();
    if (!planner.mayPrefetch(totalBytes)) {
      return prefetch;
    }
    long maxBytes =
        SkewPlanner.getMaxTaskBytes(totalBytes, bytes.length, workers.getPlanningSlotCount());
    Map<Worker, Long> rangeBytes = new HashMap<>();
    for (OwnedRange range : plan) {
      int start = range.tasks().start();
      long byteCount = 0;
      for (int partition = start; partition < range.tasks().end(); partition++) {
        byteCount += bytes[partition];
        if (bytes[partition] > maxBytes) {
          start = partition + 1;
          byteCount = 0;
        } else if (range.owner().isEligible()
            && job.fitsWorker(range.owner())
            && byteCount >= rangeBytes.getOrDefault(range.owner(), 0L)) {
          rangeBytes.put(range.owner(), byteCount);
          prefetch.partitions().put(range.owner(), new TaskRange(start, partition + 1));
        }
      }
    }
    long pairCount = Math.max(1, (long) rangeBytes.size() * rangeBytes.size());
    Map<Worker, RelayGroup> groups =
        totalBytes / pairCount < job.state.getSetting(ShuffleSettings.RELAY_THRESHOLD)
            ? createRelayGroups(prefetch.partitions(), bytes)
            : Map.of();
    prefetch
        .partitions()
        .forEach(
            (owner, partitions) -> {
              job.addWorker(owner);
              replicas.getStage(producer).getPublisher().subscribeWorker(owner);
              job.channel.sendMessage(
                  owner,
                  new CoordinatorMessage.PrefetchPartitions(
                      producer.getId(),
                      partitions,
                      rangeBytes.getOrDefault(owner, 0L),
                      groups.get(owner)));
            });
    return prefetch;
  }

  private static Map<Worker, RelayGroup> createRelayGroups(
      Map<Worker, TaskRange> partitions, long[] bytes) {
    List<Map.Entry<Worker, TaskRange>> owners =
        partitions.entrySet().stream()
            .sorted(Comparator.comparingInt(entry -> entry.getValue().start()))
            .toList();
    int groupCount = (int) Math.sqrt(owners.size());
    Map<Worker, RelayGroup> groups = new HashMap<>();
    for (int index = 0; index < groupCount; index++) {
      List<Map.Entry<Worker, TaskRange>> members =
          owners.subList(
              index * owners.size() / groupCount, (index + 1) * owners.size() / groupCount);
      TaskRange range =
          new TaskRange(members.getFirst().getValue().start(), members.getLast().getValue().end());
      RelayGroup group =
          new RelayGroup(
              members.stream().map(member -> member.getKey().getAddress()).toList(),
              range,
              Arrays.stream(bytes, range.start(), range.end()).sum());
      members.forEach(member -> groups.put(member.getKey(), group));
    }
    return groups;
  }
}
