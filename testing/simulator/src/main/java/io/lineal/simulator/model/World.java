package io.lineal.simulator.model;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.simulator.engine.VirtualEventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state that the simulated processes share: time, randomness, the store and each other. */
public final class World {
  final VirtualEventLoop loop = new VirtualEventLoop();
  final SplittableRandom random;
  final RemovedProtection removedProtection;
  final boolean checkInvariants;
  final SchedulerConfig config;
  final CommitFaults commitFaults = new CommitFaults(this);
  final ModelWarehouse warehouse;
  final SimulatedStore store;
  final List<SimulatedWorker> workers = new ArrayList<>();
  final List<SimulatedCoordinator> coordinators = new ArrayList<>();
  final Map<String, SimulatedClient> clientsByJobId = new HashMap<>();

  /** A log entry holds an index into this list, which spares encoding the records. */
  final List<List<LogRecord>> logPayloads = new ArrayList<>();

  /** The segments that were ever copied to a peer or to the store. */
  final Set<BatchId> copiedSegments = new HashSet<>();

  /** The segments of which a fault has destroyed a copy on a worker. */
  final Set<BatchId> destroyedSegments = new HashSet<>();

  final StoreCapacity capacity = new StoreCapacity(this);
  final long[] counts = new long[Counter.values().length];
  FaultRates faultRates = FaultRates.NONE;
  Consumer<Object> observer = _ -> {};

  /**
   * The reported size of a partition of a task. Only large segments make the store count as slow.
   */
  final long partitionBytes;

  private final SplittableRandom deletionRandom;
  private long nextId = 1;

  World(long seed, RemovedProtection removedProtection, boolean checkInvariants) {
    this.random = new SplittableRandom(seed);
    this.deletionRandom = new SplittableRandom(~seed);
    this.removedProtection = removedProtection;
    this.checkInvariants = checkInvariants;
    // Shorter timeouts than the defaults keep schedules short.
    this.config =
        new SchedulerConfig(
            500,
            1_500,
            4_000,
            1_000,
            2_000,
            2_000,
            16 << 10,
            1,
            true,
            removedProtection.getSchedulerProtections(),
            "",
            Long.MAX_VALUE);
    this.partitionBytes = random.nextInt(3) == 0 ? 10_000_000 : 100;
    this.warehouse = new ModelWarehouse(this);
    this.store = new SimulatedStore(this);
  }

  long allocateId() {
    return nextId++;
  }

  void countEvent(Counter counter) {
    counts[counter.ordinal()]++;
  }

  boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns the latency of a message or of a store request. */
  long drawLatencyMillis() {
    return drawChance(faultRates.messageDelay())
        ? random.nextLong(50, 3000)
        : random.nextLong(1, 15);
  }

  /** Returns the duration of an upload, a commit step or a cleanup pass. */
  long drawOperationMillis() {
    return random.nextLong(5, drawChance(faultRates.storeError()) ? 3000 : 150);
  }

  /** Has its own generator, so that deletions leave the other draws of a seed as they are. */
  long drawDeletionMillis() {
    return deletionRandom.nextLong(5, deletionRandom.nextInt(10) == 0 ? 10_000 : 150);
  }

  /** Returns the name of a segment on a worker or in the store. */
  Object getSegmentKey(BatchId id) {
    return removedProtection == RemovedProtection.EXECUTION_IDS
        ? List.of(id.stage(), id.tasks())
        : id;
  }

  SimulatedClient getClient(String jobId) {
    return Objects.requireNonNull(clientsByJobId.get(jobId));
  }

  /** Returns the live leader of the highest epoch, or null. */
  @Nullable SimulatedCoordinator findLeader() {
    SimulatedCoordinator leader = null;
    for (SimulatedCoordinator coordinator : coordinators) {
      if (coordinator.getEpoch() > (leader == null ? 0 : leader.getEpoch())) {
        leader = coordinator;
      }
    }
    return leader;
  }

  @Nullable SimulatedWorker findWorker(String workerId) {
    for (SimulatedWorker worker : workers) {
      if (worker.getId().equals(workerId)) {
        return worker;
      }
    }
    return null;
  }
}
