package io.lineal.scheduler.workers;

import io.lineal.client.ClusterStatus;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.Decay;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The workers, indexed by load so that every operation takes at most logarithmic time. */
public final class WorkerPool {
  /** {@code sequence} breaks ties, so that equally loaded workers take turns. */
  private record Rank(double load, long sequence, int freeSlotCount) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
      int order = Double.compare(load, other.load);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  /** How long the replacement of a lost worker may take. */
  public static final long REPLACEMENT_MILLIS = 300_000;

  /** Workers that register within this time of the first one start the cluster together. */
  private static final long CLUSTER_START_MILLIS = 3000;

  /** How long a new process may need to load and compile its code. */
  private static final long WARM_UP_MILLIS = 30_000;

  private static final int MAX_LOST_WORKER_COUNT = 100;

  private final LongSupplier clock;
  private final SequencedMap<String, ClusterStatus.LostWorker> lostWorkers = new LinkedHashMap<>();
  private final Map<String, RegisteredWorker> workersById = new LinkedHashMap<>();
  private final Map<Long, RegisteredWorker> workersByConnection = new HashMap<>();

  /** The connected workers, oldest connection first. */
  private final NavigableMap<Long, RegisteredWorker> connectedWorkers = new TreeMap<>();

  private final PeerPlacement placement = new PeerPlacement();

  private final Map<RegisteredWorker, Rank> ranks = new HashMap<>();
  private final NavigableMap<Rank, RegisteredWorker> eligibleWorkers = new TreeMap<>();
  private final Set<RegisteredWorker> immediateWorkers = new LinkedHashSet<>();
  private final Set<RegisteredWorker> changedWorkers = new LinkedHashSet<>();

  /** Oldest first. {@link #countWarmingUpSlots} removes those whose warm-up has ended. */
  private final SequencedSet<RegisteredWorker> warmingUpWorkers = new LinkedHashSet<>();

  /** The executions that hold a slot or wait for one, including the cancelled ones. */
  private final Map<String, Integer> slotBatchCountsByJobId = new HashMap<>();

  private int slotBatchCount;
  private int warmingUpSlotCount;
  private long nextSequence;
  private long memoryBytes;
  private int slotCount;
  private int freeSlotCount;
  private int eligibleSlotCount;
  private double medianSlowdown = 1;
  private boolean warm;
  private long firstRegistrationMillis;

  /** Whether the first registration will be that of a cluster which an earlier leader started. */
  private boolean isInherited;

  /** Until when the cluster counts as having several workers, although at most one is left. */
  private long replacementDeadlineMillis = Long.MIN_VALUE;

  public WorkerPool(LongSupplier clock) {
    this.clock = clock;
  }

  public void addWorker(RegisteredWorker worker) {
    if (workersById.isEmpty()) {
      firstRegistrationMillis = clock.getAsLong() - (isInherited ? CLUSTER_START_MILLIS + 1 : 0);
      isInherited = false;
    }
    workersById.put(worker.getId(), worker);
    lostWorkers.remove(worker.getId());
    workersByConnection.put(worker.getConnectionId(), worker);
    connectedWorkers.put(worker.getConnectionId(), worker);
    placement.addWorker(worker);
    slotCount += worker.getSlotCount();
    memoryBytes += worker.memoryBytes;
    updateRank(worker);
  }

  /** Stops the worker's messages and assignments. It stays known until {@link #removeWorker}. */
  public void disconnectWorker(RegisteredWorker worker) {
    if (getConnectedWorkerCount() > 1) {
      replacementDeadlineMillis = clock.getAsLong() + REPLACEMENT_MILLIS;
    }
    workersByConnection.remove(worker.getConnectionId());
    connectedWorkers.remove(worker.getConnectionId());
    placement.removeWorker(worker);
    slotCount -= worker.getSlotCount();
    if (warmingUpWorkers.remove(worker)) {
      warmingUpSlotCount -= worker.getSlotCount();
    }
    memoryBytes -= worker.memoryBytes;
    setCondition(worker, RegisteredWorker.Condition.DISCONNECTED, true);
  }

  public void removeWorker(RegisteredWorker worker) {
    workersById.remove(worker.getId());
    if (!worker.hasCondition(RegisteredWorker.Condition.DRAINED)) {
      lostWorkers.putFirst(
          worker.getId(),
          new ClusterStatus.LostWorker(worker.getId(), worker.formatAddress(), clock.getAsLong()));
      if (lostWorkers.size() > MAX_LOST_WORKER_COUNT) {
        lostWorkers.pollLastEntry();
      }
    }
  }

  /** Returns the latest loss first. */
  public List<ClusterStatus.LostWorker> getLostWorkers() {
    return List.copyOf(lostWorkers.values());
  }

  public void setCondition(
      RegisteredWorker worker, RegisteredWorker.Condition condition, boolean present) {
    if (present ? worker.conditions.add(condition) : worker.conditions.remove(condition)) {
      updateRank(worker);
    }
  }

  public void addExecution(Execution execution) {
    execution.getWorker().getExecutions().put(execution.getBatch().executionId(), execution);
    execution.markAssigned(clock.getAsLong());
    changeLoad(execution, 1);
  }

  /** Queues no batch on the worker until one of its running batches ends. */
  public void closeQueue(RegisteredWorker worker) {
    worker.queueClosed = true;
    updateRank(worker);
  }

  /**
   * Each job's messages wait for its own log records, so a worker can receive and start batches in
   * another order than they were assigned. A heartbeat shows which ones have the slots.
   *
   * @param minAgeMillis the age at which a heartbeat must have listed a batch that has started
   */
  public void correctQueue(
      RegisteredWorker worker, List<BatchProgress> running, long minAgeMillis) {
    if (worker.queue.isEmpty()) {
      return;
    }
    Set<ExecutionId> runningIds =
        running.stream().map(BatchProgress::executionId).collect(Collectors.toSet());
    Predicate<Execution> isRunning =
        execution -> runningIds.contains(execution.getBatch().executionId());
    for (Execution started : worker.queue.stream().filter(isRunning).toList()) {
      worker.getExecutions().values().stream()
          .filter(isRunning.negate())
          .filter(other -> !other.isImmediate() && other.findReport() == null)
          .filter(
              other ->
                  other.getStepCount() == 0 && other.getAgeMillis(clock.getAsLong()) > minAgeMillis)
          .findFirst()
          .ifPresent(
              waiting -> {
                worker.queue.remove(started);
                started.markStarted(waiting.takeStartTimeMillis());
                worker.queue.addFirst(waiting);
              });
    }
  }

  /** Frees the slot of an execution that has succeeded and now waits for its checkpoint. */
  public void holdReport(Execution execution, WorkerMessage.BatchSucceeded report) {
    execution.setReport(report, clock.getAsLong());
    changeLoad(execution, -1);
  }

  public void removeExecution(Execution execution) {
    execution.getWorker().getExecutions().remove(execution.getBatch().executionId());
    if (execution.findReport() == null) {
      changeLoad(execution, -1);
    }
  }

  private void changeLoad(Execution execution, int change) {
    RegisteredWorker worker = execution.getWorker();
    if (execution.isImmediate()) {
      worker.immediateBatchCount += change;
      execution.markStarted(clock.getAsLong());
    } else {
      worker.slotBatchCount += change;
      slotBatchCount += change;
      slotBatchCountsByJobId.merge(
          execution.getBatch().stage().jobId(),
          change,
          (count, _) -> count + change == 0 ? null : count + change);
      if (change > 0) {
        worker.queue.add(execution);
      } else if (!worker.queue.remove(execution)) {
        worker.queueClosed = false;
      }
      while (worker.queue.size() > Math.max(0, worker.slotBatchCount - worker.getSlotCount())) {
        worker.queue.removeFirst().markStarted(clock.getAsLong());
      }
    }
    updateRank(worker);
  }

  private void updateRank(RegisteredWorker worker) {
    Rank oldRank = ranks.remove(worker);
    if (oldRank != null) {
      eligibleWorkers.remove(oldRank);
      immediateWorkers.remove(worker);
      freeSlotCount -= oldRank.freeSlotCount();
      eligibleSlotCount -= worker.getSlotCount();
    }
    if (worker.isEligible()) {
      Rank rank =
          new Rank(
              (double) worker.getLoad() / worker.getSlotCount(),
              nextSequence++,
              Math.max(0, worker.getSlotCount() - worker.slotBatchCount));
      ranks.put(worker, rank);
      changedWorkers.add(worker);
      eligibleWorkers.put(rank, worker);
      freeSlotCount += rank.freeSlotCount();
      eligibleSlotCount += worker.getSlotCount();
      if (worker.hasImmediateCapacity()) {
        immediateWorkers.add(worker);
      }
    }
  }

  /** Returns the workers whose load or eligibility has changed since the last call. */
  public List<RegisteredWorker> takeChangedWorkers() {
    List<RegisteredWorker> changed = List.copyOf(changedWorkers);
    changedWorkers.clear();
    return changed;
  }

  /** Returns the least loaded worker that may get batches and passes the filter, or null. */
  public @Nullable RegisteredWorker findLeastLoadedWorker(Predicate<RegisteredWorker> filter) {
    for (RegisteredWorker worker : eligibleWorkers.values()) {
      if (filter.test(worker)) {
        return worker;
      }
    }
    return null;
  }

  /** Returns a queued execution of unowned tasks on one of the most loaded workers, or null. */
  public @Nullable Execution findQueuedExecution() {
    for (RegisteredWorker worker : eligibleWorkers.descendingMap().values()) {
      if (worker.getLoad() <= worker.getSlotCount()) {
        break;
      }
      for (Execution queued : worker.queue.reversed()) {
        if (!queued.isCancelled() && !queued.isOwned()) {
          return queued;
        }
      }
    }
    return null;
  }

  public @Nullable RegisteredWorker findImmediateWorker(Predicate<RegisteredWorker> filter) {
    return immediateWorkers.stream().filter(filter).findFirst().orElse(null);
  }

  public PeerPlacement getPlacement() {
    return placement;
  }

  public @Nullable RegisteredWorker findWorker(String workerId) {
    return workersById.get(workerId);
  }

  public @Nullable RegisteredWorker findConnectedWorker(long connectionId) {
    return workersByConnection.get(connectionId);
  }

  public Collection<RegisteredWorker> getWorkers() {
    return workersById.values();
  }

  public List<ClusterStatus.WorkerStatus> createStatuses() {
    return getWorkers().stream().map(worker -> worker.createStatus(clock.getAsLong())).toList();
  }

  public int getConnectedWorkerCount() {
    return workersByConnection.size();
  }

  /** Returns whether one of several workers has left so recently that it may be replaced. */
  public boolean expectsReplacement() {
    return clock.getAsLong() < replacementDeadlineMillis;
  }

  /** Returns the slots of all connected workers. */
  public int getSlotCount() {
    return slotCount;
  }

  /** Returns the mean memory per slot of the connected workers. */
  public long getSlotMemoryBytes() {
    return memoryBytes / Math.max(1, slotCount);
  }

  /** Returns the slots of the workers that may get batches. */
  public int getEligibleSlotCount() {
    return eligibleSlotCount;
  }

  public int getFreeSlotCount() {
    return freeSlotCount;
  }

  /** Counts the batches of all other jobs that hold a slot or wait for one. */
  public int countOtherSlotBatches(String jobId) {
    return slotBatchCount - slotBatchCountsByJobId.getOrDefault(jobId, 0);
  }

  /** Returns the slots for which work is divided, at least 1. */
  public int getPlanningSlotCount() {
    return Math.max(1, slotCount);
  }

  /** Believes a fault's slowdown at once. */
  public void raiseSlowdown(RegisteredWorker worker, double slowdown) {
    worker.slowdown = Math.max(worker.slowdown, slowdown);
  }

  /** Believes a finished batch's slowdown by half. */
  public void recordFinishedBatch(RegisteredWorker worker, double slowdown) {
    worker.slowdown = Math.sqrt(worker.slowdown * slowdown);
    warm = true;
  }

  /** The workers have run batches of an earlier leader, so a new process joins older ones. */
  public void markInherited() {
    warm = true;
    isInherited = true;
  }

  /** A worker that joins others which have run batches must first compile its code. */
  public void markNewProcess(RegisteredWorker worker) {
    if (warm) {
      worker.speed.assumeLowestSpeed();
      worker.shuffleSpeed.assumeLowestSpeed();
    }
    if (clock.getAsLong() - firstRegistrationMillis > CLUSTER_START_MILLIS) {
      worker.warmUpEndMillis = clock.getAsLong() + WARM_UP_MILLIS;
      warmingUpWorkers.add(worker);
      warmingUpSlotCount += worker.getSlotCount();
    }
  }

  /** Returns whether it is a new process that has recently joined older workers. */
  public boolean isWarmingUp(RegisteredWorker worker) {
    return clock.getAsLong() < worker.warmUpEndMillis;
  }

  /** Returns whether it is warming up, and has joined after {@code timeMillis}. */
  public boolean isWarmingUpSince(RegisteredWorker worker, long timeMillis) {
    return isWarmingUp(worker) && worker.warmUpEndMillis - WARM_UP_MILLIS > timeMillis;
  }

  public int countWarmingUpSlots() {
    while (!warmingUpWorkers.isEmpty() && !isWarmingUp(warmingUpWorkers.getFirst())) {
      warmingUpSlotCount -= warmingUpWorkers.removeFirst().getSlotCount();
    }
    return warmingUpSlotCount;
  }

  /** An idle slow worker is not measured, so its slowdown decays until it is tried again. */
  public void decaySlowdowns(long intervalMillis) {
    double decay = Decay.computeWeight((double) intervalMillis);
    connectedWorkers
        .values()
        .forEach(worker -> worker.slowdown = 1 + (worker.slowdown - 1) * decay);
    double[] slowdowns =
        connectedWorkers.values().stream()
            .mapToDouble(worker -> worker.slowdown)
            .sorted()
            .toArray();
    medianSlowdown = slowdowns.length == 0 ? 1 : slowdowns[(slowdowns.length - 1) / 2];
  }

  /** Returns how many times slower than the median worker it is, at least 1. */
  public double getSlowdown(RegisteredWorker worker) {
    return Math.max(1, worker.slowdown / medianSlowdown);
  }

  /** Returns the throughput of one of its slots, relative to the mean. */
  public double getSpeed(RegisteredWorker worker) {
    return limitSpeed(worker, worker.speed.getRatio());
  }

  /** Like {@link #getSpeed}, for work that does not wait for the store. */
  public double getShuffleSpeed(RegisteredWorker worker) {
    return limitSpeed(worker, worker.shuffleSpeed.getRatio());
  }

  private double limitSpeed(RegisteredWorker worker, double speed) {
    return isSlow(worker) ? Math.min(speed, 1 / getSlowdown(worker)) : speed;
  }

  /** Returns whether even the shortest batch would be late on the worker. */
  public boolean isSlow(RegisteredWorker worker) {
    return BreakEvenRule.delaysEveryBatch(getSlowdown(worker));
  }
}
