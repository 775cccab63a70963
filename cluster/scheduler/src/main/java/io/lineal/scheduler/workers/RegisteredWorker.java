package io.lineal.scheduler.workers;

import io.lineal.client.ClusterStatus;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.ExecutionId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of one registration of a worker. {@link WorkerPool} makes all changes of load.
 */
public final class RegisteredWorker {
  /** A reason for which a worker gets no new batch. */
  public enum Condition {
    DISCONNECTED(false),
    /** It has sent nothing for the reaction time. */
    SILENT(false),
    /** Its recent batches have failed. */
    BACKING_OFF(true),
    /** It is on the smaller side of a partition between the workers, and can still upload. */
    PARTITIONED(true),
    DRAINING(true),
    /** It has finished draining and was told to exit. */
    DRAINED(true);

    private final boolean serving;

    Condition(boolean serving) {
      this.serving = serving;
    }
  }

  /** Admission allows half of this share, so only a worker that joined later can reach it. */
  private static final int PLAN_MEMORY_DIVISOR = 4;

  private final long connectionId;
  private final WorkerAddress address;
  private final long pid;
  private final int slotCount;
  public final long memoryBytes;
  public final WorkerSpeed speed = new WorkerSpeed();

  /** Without the waits for the store, which depend more on the server than on the worker. */
  public final WorkerSpeed shuffleSpeed = new WorkerSpeed();

  long warmUpEndMillis = Long.MIN_VALUE;
  private final Map<ExecutionId, Execution> executions = new LinkedHashMap<>();
  private long excludedUntilMillis = Long.MIN_VALUE;
  private long acceptanceTimeMillis = Long.MIN_VALUE;
  private long storeSuccessTimeMillis = Long.MIN_VALUE;
  private long planBytes;
  private ClusterStatus.@Nullable WorkerResources resources;
  private double maxUsableDiskBytes;
  final Set<Condition> conditions = EnumSet.noneOf(Condition.class);

  /** The executions that wait for a slot, judging by the order of assignments and reports. */
  final Deque<Execution> queue = new ArrayDeque<>();

  /** How many times longer than expected its recent work has taken, at least 1. */
  double slowdown = 1;

  /** Whether its running batches have lasted so long that no batch should wait for them. */
  boolean queueClosed;

  int slotBatchCount;
  int immediateBatchCount;

  public RegisteredWorker(long connectionId, WorkerMessage.Register registration) {

    this.connectionId = connectionId;
    this.address = registration.address();
    this.memoryBytes = registration.memoryBytes();
    this.pid = registration.pid();
    this.slotCount = Math.max(1, registration.slotCount());
  }

  public String getId() {
    return address.workerId();
  }

  public long getConnectionId() {
    return connectionId;
  }

  public WorkerAddress getAddress() {
    return address;
  }

  public String formatAddress() {
    return address.host() + ":" + address.port();
  }

  public int getSlotCount() {
    return slotCount;
  }

  public boolean hasCondition(Condition condition) {
    return conditions.contains(condition);
  }

  /** Returns whether readers can be expected to fetch its segments. */
  public boolean isServing() {
    for (Condition condition : conditions) {
      if (!condition.serving) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether it serves, and the workers that get batches can connect to it. */
  public boolean isReachable() {
    return isServing() && !hasCondition(Condition.PARTITIONED);
  }

  /** Returns whether it may get new batches. */
  public boolean isEligible() {
    return conditions.isEmpty();
  }

  public boolean hasFreeSlot() {
    return slotBatchCount < slotCount;
  }

  /** Returns whether a batch may wait on it, ready for the next free slot. */
  public boolean hasQueueCapacity() {
    return getLoad() < getCapacity();
  }

  /**
   * Like {@link #hasQueueCapacity}, with a further position per slot. A batch that only waits for
   * its uploads has passed its slot on, but keeps its position until it ends.
   */
  public boolean hasCapacityBesideUploads() {
    return !queueClosed && slotBatchCount < getCapacity() + slotCount;
  }

  /** Returns the occupied slots and queue positions. A closed queue counts as full. */
  int getLoad() {
    return queueClosed && !hasFreeSlot() ? Math.max(slotBatchCount, getCapacity()) : slotBatchCount;
  }

  private int getCapacity() {
    return slotCount + Math.ceilDiv(slotCount, 4);
  }

  /**
   * Immediate batches use memory beyond the slots' budgets, so they are limited to half as many.
   */
  public boolean hasImmediateCapacity() {
    return immediateBatchCount < Math.ceilDiv(slotCount, 2);
  }

  /** Returns the executions that are running, queued or waiting for their checkpoint. */
  public Map<ExecutionId, Execution> getExecutions() {
    return executions;
  }

  /** Returns the executions that wait for a slot, in the order in which they will start. */
  public List<Execution> getQueuedExecutions() {
    return List.copyOf(queue);
  }

  public void recordAcceptance(long nowMillis) {
    acceptanceTimeMillis = nowMillis;
  }

  /** Returns when one of its batches was last accepted. */
  public long getAcceptanceTimeMillis() {
    return acceptanceTimeMillis;
  }

  public void recordStoreSuccess(long nowMillis) {
    storeSuccessTimeMillis = nowMillis;
  }

  /** Returns when it last finished an upload, or a batch that reads or writes the store. */
  public long getStoreSuccessTimeMillis() {
    return storeSuccessTimeMillis;
  }

  /** Records that some job excludes it. */
  public void markExcludedUntil(long timeMillis) {
    excludedUntilMillis = Math.max(excludedUntilMillis, timeMillis);
  }

  public void recordResources(WorkerMessage.Heartbeat heartbeat) {
    resources =
        new ClusterStatus.WorkerResources(
            heartbeat.usedHeapBytes(),
            heartbeat.maxHeapBytes(),
            heartbeat.freeDiskBytes(),
            heartbeat.totalDiskBytes(),
            heartbeat.segmentBytes());
    maxUsableDiskBytes =
        Math.max(maxUsableDiskBytes, (double) heartbeat.freeDiskBytes() + heartbeat.segmentBytes());
  }

  /**
   * Returns the most space that its disk has had for the worker's own files, which leaves out
   * permanent files such as the system's. It is at least half of the disk, since a worker may start
   * while other files briefly fill that.
   */
  public double getUsableDiskBytes() {
    return Math.clamp(maxUsableDiskBytes, getMaxDiskBytes() / 2, getMaxDiskBytes());
  }

  /** Returns the size of its disk, which is infinite unless it has reported one. */
  public double getMaxDiskBytes() {
    return resources != null && resources.diskBytes() > 0
        ? (double) resources.diskBytes()
        : Double.POSITIVE_INFINITY;
  }

  public void addPlanBytes(long byteCount) {
    planBytes += byteCount;
  }

  public boolean hasRoomForPlan(long byteCount) {
    return planBytes + byteCount <= memoryBytes / PLAN_MEMORY_DIVISOR;
  }

  public boolean isExcluded(long nowMillis) {
    return nowMillis < excludedUntilMillis;
  }

  private String getState(long nowMillis) {
    if (!isServing()) {
      return "SUSPECTED";
    }
    if (hasCondition(Condition.DRAINING)) {
      return "DRAINING";
    }
    return isExcluded(nowMillis) || hasCondition(Condition.PARTITIONED) ? "EXCLUDED" : "ACTIVE";
  }

  public ClusterStatus.WorkerStatus createStatus(long nowMillis) {
    return new ClusterStatus.WorkerStatus(
        getId(),
        formatAddress(),
        pid,
        getState(nowMillis),
        slotCount,
        Math.min(slotBatchCount, slotCount) + immediateBatchCount,
        listRunningStages(nowMillis),
        resources);
  }

  /** Executions are in the order of assignment, so the first of a stage is its oldest. */
  private List<ClusterStatus.RunningStage> listRunningStages(long nowMillis) {
    return executions.values().stream()
        .filter(execution -> execution.hasStarted() && execution.findReport() == null)
        .collect(
            Collectors.groupingBy(
                execution -> execution.getBatch().stage(), LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(
            stage ->
                new ClusterStatus.RunningStage(
                    stage.getKey().jobId(),
                    stage.getKey().stageId(),
                    stage.getValue().size(),
                    stage.getValue().getFirst().getAgeMillis(nowMillis) / 1000.0))
        .toList();
  }
}
