package io.lineal.simulator.model;

import io.lineal.simulator.check.Violation;
import io.lineal.simulator.engine.PausableExecutor;
import io.lineal.simulator.engine.VirtualEventLoop;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in virtual time, on one thread. A supervisor replaces dead workers and starts a
 * coordinator whenever none is responsive. Any broken invariant or promise throws a {@link
 * Violation} from the call that advances time.
 */
public final class Simulation {
  private static final long SUPERVISION_INTERVAL_MILLIS = 700;

  /** P3's bound for cleanup, and also the bound for completion once faults have stopped. */
  private static final long TIMEOUT_MILLIS = 600_000;

  private final World world;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final int workerCount;
  private final int slotCount;

  /**
   * Starts one leader and the workers.
   *
   * @param checkInvariants false leaves only the checks of what users can observe
   */
  public Simulation(
      long seed,
      int workerCount,
      int slotCount,
      RemovedProtection removedProtection,
      boolean checkInvariants) {
    this.world = new World(seed, removedProtection, checkInvariants);
    this.workerCount = workerCount;
    this.slotCount = slotCount;
    startCoordinator();
    world.loop.runUntil(() -> world.findLeader() != null, TIMEOUT_MILLIS);
    superviseProcesses();
    new PausableExecutor(world.loop)
        .repeatAction(SUPERVISION_INTERVAL_MILLIS, this::superviseProcesses);
    world.loop.runFor(20);
  }

  private void superviseProcesses() {
    if (world.commitFaults.isRestoring()) {
      return;
    }
    while (world.workers.size() < workerCount) {
      world.workers.add(new SimulatedWorker(world, slotCount));
    }
    if (world.coordinators.stream().noneMatch(coordinator -> coordinator.process.isRunning())) {
      startCoordinator();
    }
  }

  /** Starts a coordinator that takes over whether or not the leader is alive. */
  public void startCoordinator() {
    SimulatedCoordinator coordinator =
        new SimulatedCoordinator(world, SimulatedStore.LOG_DIRECTORY);
    world.coordinators.add(coordinator);
    coordinator.startTakeover();
  }

  public SimulatedClient submitJob(SimulatedPlan plan) {
    SimulatedClient client = new SimulatedClient(world, plan, workerCount);
    clients.add(client);
    client.submitJob();
    return client;
  }

  /** Stops random faults, then requires that all jobs end and that nothing of them is left. */
  public void runToCompletion() {
    world.faultRates = FaultRates.NONE;
    if (!world.loop.runUntil(
        () -> haveAllJobsEnded() && !world.commitFaults.isPending(), TIMEOUT_MILLIS)) {
      throw new Violation(
          "The jobs did not end after faults stopped: "
              + clients.stream().map(SimulatedClient::findStatus).toList());
    }
    // Longer than any delayed request, so that each late write and late commit is seen.
    world.loop.runFor(3000);
    for (long waitedMillis = 0; !isClean(); waitedMillis += 1000) {
      Violation.checkThat(
          waitedMillis < TIMEOUT_MILLIS,
          "P3: a worker keeps job state, or %s is left",
          world.warehouse.findStrayObject());
      world.loop.runFor(1000);
    }
  }

  public boolean haveAllJobsEnded() {
    for (SimulatedClient client : clients) {
      if (!client.hasEnded()) {
        return false;
      }
    }
    return true;
  }

  private boolean isClean() {
    return world.workers.stream().allMatch(SimulatedWorker::isEmpty)
        && world.warehouse.findStrayObject() == null;
  }

  /** Checks from now on that every runnable job advances; see {@link ProgressChecker}. */
  public void startProgressChecks() {
    if (world.checkInvariants) {
      new PausableExecutor(world.loop)
          .repeatAction(
              ProgressChecker.INTERVAL_MILLIS,
              new ProgressChecker(world, clients, workerCount, slotCount)::checkJobs);
    }
  }

  public CommitFaults getCommitFaults() {
    return world.commitFaults;
  }

  public StoreCapacity getStoreCapacity() {
    return world.capacity;
  }

  public VirtualEventLoop getLoop() {
    return world.loop;
  }

  public void setFaultRates(FaultRates faultRates) {
    world.faultRates = faultRates;
  }

  /** Passes each event, log record and command of every leader to the observer. */
  public void setObserver(Consumer<Object> observer) {
    world.observer = observer;
  }

  public List<SimulatedClient> getClients() {
    return List.copyOf(clients);
  }

  /** Returns the live workers. */
  public List<SimulatedWorker> getWorkers() {
    return List.copyOf(world.workers);
  }

  public @Nullable SimulatedCoordinator findLeader() {
    return world.findLeader();
  }

  public void damageCheckpoints(double probability) {
    world.warehouse.damageCheckpoints(probability);
  }

  public void commitExternally(String tableName) {
    world.warehouse.commitExternally(tableName);
  }

  public long getCount(Counter counter) {
    return world.counts[counter.ordinal()];
  }
}
